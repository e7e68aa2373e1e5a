package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
)

func TestAReadThroughAnExpiredPositionIsNotEmpty(t *testing.T) {
	for _, expired := range []int{5, 8} {
		inWorld(t, []float64{1}, func(w *world) {
			c, ops := w.connected(client.Options{InOrder: true}), make([]client.Op, 8)
			for i := range ops {
				ops[i] = payment().Op()
			}
			_, err := c.Submit(w.Context(), ops)
			w.must(err)
			w.log.Expire(expired)
			for _, query := range []client.LogQuery{{Through: 5}, {Through: 5, Account: ops[0].Debit}} {
				err := c.ReadLog(w.within(500*time.Millisecond), query, func(client.LogPage) error { return nil })
				if got, ok := errors.AsType[*client.ExpiredError](err); !ok || got.Oldest != uint64(expired)+1 {
					w.Errorf("with %d expired, %+v gives %v", expired, query, err)
				}
			}
			err = c.ReadLog(w.Context(), client.LogQuery{Through: 5, Follow: true}, func(client.LogPage) error { return nil })
			if got, ok := errors.AsType[*client.ExpiredError](err); !ok || got.Oldest != uint64(expired)+1 {
				w.Errorf("with %d expired, a follower gets %v", expired, err)
			}
		})
	}
}

func TestAReadThroughAPositionThatExpiresMeanwhileIsNotEmpty(t *testing.T) {
	for delay := time.Duration(0); delay < 40*time.Millisecond; delay += time.Millisecond {
		inWorld(t, []float64{1}, func(w *world) {
			c, _ := paid(w)
			paid(w)
			expiry := time.AfterFunc(delay, func() { w.log.Expire(1) })
			defer expiry.Stop()
			records := 0
			err := c.ReadLog(w.Context(), client.LogQuery{Through: 1}, func(page client.LogPage) error {
				records += len(page.Records)
				return nil
			})
			if _, expired := errors.AsType[*client.ExpiredError](err); !expired && (err != nil || records != 1) {
				w.Errorf("with an expiry after %v, the read gives %d records and %v", delay, records, err)
			}
		})
	}
}
