package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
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

// Both ids are in doubt when they are first read, and run before the client can ask the archive.
func TestALookUpTakesNothingFromAfterItsPosition(t *testing.T) {
	inWorld(t, []float64{1}, func(w *world) {
		ids := []client.ID{{6: 0x70, 8: 0x80}, {'w'}}
		w.machines[0].ArchiveDown = true
		w.machines[0].AfterRead = func() {
			for _, id := range ids {
				w.log.CommitSince((&ledger.Op{Kind: ledger.Cut, ID: ledger.ID(id)}).Append(nil), 2)
			}
		}
		c, _ := paid(w)
		w.log.Forget(1)
		records, position, err := c.Lookups(w.Context(), ids)
		w.wantInDoubt(err)
		if position != 1 || records[0].Outcome != client.IDInDoubt || records[1].Outcome != client.IDInDoubt || w.position(ids[0]) != 2 {
			w.Errorf("at position %d, got %+v and %+v", position, records[0], records[1])
		}
	})
}
