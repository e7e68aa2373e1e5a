package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
)

func TestALookUpAwaitsTheArchiveUntilItsOwnDeadline(t *testing.T) {
	inWorld(t, []float64{1}, func(w *world) {
		w.machines[0].ArchiveDown = true
		_, transfer := paid(w)
		w.log.Expire(1)
		c := w.connected(client.Options{Timeout: 2 * time.Second})
		began := time.Now()
		_, _, err := c.Lookup(w.within(20*time.Second), transfer.ID)
		w.wantFailure(err, client.ErrRefused, context.DeadlineExceeded)
		if took := time.Since(began); took != 20*time.Second {
			w.Errorf("the look-up ended after %v", took)
		}
	})
}
