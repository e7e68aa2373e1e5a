package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
)

func TestACallThatWaitsForTheDiskHoldsUpNoOther(t *testing.T) {
	for _, ending := range []error{nil, replica.ErrNoSpace, replica.ErrUnknown} {
		inWorld(t, []float64{1}, func(w *world) {
			m, old := w.machines[0], payment()
			m.OnDisk, m.DiskRead = ledger.ID(old.ID), make(chan error, 2)
			c := w.client(client.Options{}) // not yet connected, so the calls share a batch
			calls := [][]client.Op{{payment().Op(), payment().Op()}, {payment().Op(), old.Op()}, {payment().Op()}}
			results := make([]chan error, len(calls))
			for i, ops := range calls {
				results[i] = make(chan error, 2)
				c.SubmitAsync(time.Time{}, ops, func(receipts []client.Receipt, err error) {
					if err == nil && (len(receipts) != len(ops) || receipts[0].Position == 0 || receipts[0].Duplicate) {
						t.Errorf("call %d got %+v", i, receipts)
					}
					results[i] <- err
				})
			}
			w.must(<-results[0])
			w.must(<-results[2])
			for range 20 { // nor does the client take the wait for a queue
				time.Sleep(20 * time.Millisecond)
				_, err := c.Transfer(w.Context(), payment())
				w.must(err)
			}

			m.DiskRead <- ending
			if errors.Is(ending, replica.ErrNoSpace) {
				m.DiskRead <- ending // the call is tried once by itself
				w.wantFailure(<-results[1], client.ErrRefused, client.ErrNoSpace)
			} else {
				m.DiskRead <- nil
				w.must(<-results[1])
			}
			if len(results[0])+len(results[2]) > 0 {
				t.Error("a call ended twice")
			}
		})
	}
}
