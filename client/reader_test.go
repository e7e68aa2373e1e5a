package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
)

// The next page has arrived by the time that the context ends, and the reader may notice either first.
// Statements and cuts are read by the same loop.
func TestAReadThatEndsBesideAPrefetchedPageIsRefused(t *testing.T) {
	inWorld(t, []float64{1}, func(w *world) {
		c := w.connected(client.Options{})
		for range 3 {
			ops := make([]client.Op, 8000)
			for i := range ops {
				ops[i] = payment().Op()
			}
			_, err := c.Submit(w.Context(), ops)
			w.must(err)
		}
		for range 20 {
			ctx, cancel := context.WithCancel(w.Context())
			err := c.ReadLog(ctx, client.LogQuery{From: 1}, func(client.LogPage) error {
				time.Sleep(time.Second)
				cancel()
				return nil
			})
			cancel()
			w.wantFailure(err, client.ErrRefused, context.Canceled)
		}
	})
}
