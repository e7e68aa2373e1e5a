package api

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ledgerlog/ledgerlog/internal/replica"
)

func TestOnceATenantIsRefusedFewOfItsWritesWaitForATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		payer, turns := &tenant{since: time.Now()}, semaphore.NewWeighted(0)
		waitOf := func() time.Duration {
			began, c := time.Now(), &caller{memory: &reservation{tenant: payer}, connected: t.Context()}
			if err := c.takeTurnToWrite(turns, int64(portProcessors())*overloadedQueueBytes+1, 3*time.Second); !errors.Is(err, replica.ErrBacklog) {
				t.Errorf("a write that had no turn got %v", err)
			}
			return time.Since(began)
		}
		for _, want := range []time.Duration{time.Second, 0} {
			go waitOf()
			synctest.Wait()
			if got := waitOf(); got != want {
				t.Errorf("the second write waited for %v, and not %v", got, want)
			}
			synctest.Wait()
			payer.refusalPause(replica.ErrBacklog, 0)
		}
		time.Sleep(time.Second)
	})
}

func TestAWriteThatWouldWaitTooLongForATurnIsRefusedAtOnce(t *testing.T) {
	payer := &tenant{since: time.Now()}
	payer.undecoded.nanosPerKiB.Store(int64(time.Second >> 20)) // a second for a GiB
	if !payer.admitsToDecoding(1<<30, 2*time.Second) || payer.admitsToDecoding(1<<30, time.Second) {
		t.Error("a second's queue should admit only the write that can wait for longer")
	}
}
