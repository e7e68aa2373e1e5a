package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/apitest"
)

func TestARetryGetsItsReceiptBesideANewWriteThatLacksSpace(t *testing.T) {
	for _, mode := range []apitest.Mode{apitest.OutOfSpace, apitest.Crowded} {
		inWorld(t, []float64{1}, func(w *world) {
			old, fresh := payment(), payment()
			old.ID, fresh.ID = client.ID{'o'}, client.ID{'f'}
			_, err := w.client(client.Options{}).Transfer(w.Context(), old)
			w.must(err)
			w.machines[0].AnswersRetries = true
			w.machines[0].Set(mode)
			c := w.client(client.Options{}) // not yet connected, so the calls share a batch
			results := []chan error{make(chan error, 1), make(chan error, 1)}
			for i, transfer := range []client.Transfer{fresh, old} {
				c.SubmitAsync(time.Time{}, []client.Op{transfer.Op()}, func(_ []client.Receipt, err error) { results[i] <- err })
			}
			w.wantFailure(<-results[0], client.ErrRefused, client.ErrNoSpace)
			w.must(<-results[1])
		})
	}
}

func TestACallCanBeCancelledAfterItsBatchWasSplit(t *testing.T) {
	inWorld(t, []float64{1}, func(w *world) {
		m := w.machines[0]
		m.Set(apitest.OutOfSpace)
		m.WriteDelay = 20 * time.Millisecond
		c := w.client(client.Options{})
		ctx, cancel := context.WithCancel(w.Context())
		go func() {
			for requests := 0; requests < 3; requests, _ = m.Seen() {
				time.Sleep(time.Millisecond)
			}
			cancel()
		}()
		c.SubmitAsync(time.Time{}, []client.Op{payment().Op()}, func([]client.Receipt, error) {})
		_, err := c.Transfer(ctx, payment())
		w.wantFailure(err, client.ErrUnknown, context.Canceled)
	})
}

func TestAHoldInDoubtSparesTheOtherCallsOfTheBatch(t *testing.T) {
	inWorld(t, []float64{1}, func(w *world) {
		w.machines[0].InDoubt = [16]byte([]byte("a doubtful hold."))
		post := client.Resolve{ID: client.ID{'p'}, Hold: client.ID(w.machines[0].InDoubt), Action: client.Post}
		transfer := payment()
		c := w.client(client.Options{}) // not yet connected, so the calls share a batch
		results := []chan error{make(chan error, 1), make(chan error, 1)}
		for i, op := range []client.Op{post.Op(), transfer.Op()} {
			c.SubmitAsync(time.Time{}, []client.Op{op}, func(_ []client.Receipt, err error) { results[i] <- err })
		}
		w.wantFailure(<-results[0], client.ErrRefused)
		w.must(<-results[1])
	})
}

func TestMaxPendingStillHoldsAfterABatchWasSplit(t *testing.T) {
	inWorld(t, []float64{1}, func(w *world) {
		const limit = 2
		c, results := w.client(client.Options{MaxPending: limit}), make(chan error, limit+1)
		submit := func(mode apitest.Mode, count int) {
			w.machines[0].Set(mode)
			for range count {
				c.SubmitAsync(time.Time{}, []client.Op{payment().Op()}, func(_ []client.Receipt, err error) { results <- err })
			}
		}
		submit(apitest.OutOfSpace, limit)
		for range limit {
			w.wantFailure(<-results, client.ErrNoSpace)
		}
		submit(apitest.Hung, limit+1)
		w.wantFailure(<-results, client.ErrRefused, client.ErrOverloaded)
	})
}
