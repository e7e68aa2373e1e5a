package endtoend

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
)

// The replicas are 10 ms apart, and nearly idle. One caller's context is about to end, and fifty others have 30 s.
func TestShortDeadlineDoesNotFailOtherCallers(t *testing.T) {
	c := testcluster.Start(t, 5, 0, func(file *config.Cluster) {
		links := &testcluster.Cluster{TB: t}
		for from := range 5 {
			own := *file
			own.Replicas = slices.Clone(file.Replicas)
			for to := range 5 {
				if to != from {
					own.Replicas[to].Peer = links.Proxy(file.Replicas[to].Peer, func(int, bool) { time.Sleep(10 * time.Millisecond) })
				}
			}
			links.Must(own.Save(filepath.Join(filepath.Dir(file.Certs), pki.ReplicaName(from)+".toml")))
		}
	})
	elsewhere := c.Client(client.Options{})
	for range 4 { // about 100 transfers a second
		go func() {
			for t.Context().Err() == nil {
				_, _ = elsewhere.Submit(t.Context(), testcluster.Payments(1))
			}
		}()
	}
	for _, left := range []time.Duration{time.Minute, 4 * time.Millisecond} { // the first is the control
		for range 10 {
			shared := c.Client(client.Options{})
			c.Must(shared.Connect(t.Context()))
			ops := testcluster.Payments(300)
			ctx, cancel := context.WithTimeout(t.Context(), left)
			_, hurried := shared.Submit(ctx, ops)
			cancel()
			time.Sleep(80 * time.Millisecond)

			var failed atomic.Int64
			var why atomic.Value
			var callers sync.WaitGroup
			for range 50 {
				callers.Go(func() {
					if _, err := shared.Submit(t.Context(), testcluster.Payments(1)); err != nil {
						failed.Add(1)
						why.Store(err.Error())
					}
				})
			}
			callers.Wait()
			shared.Close()
			if failed.Load() > 0 && left == time.Minute {
				t.Fatalf("[setup failed] the machine is too busy: %v", why.Load())
			} else if failed.Load() > 0 {
				t.Logf("the call with %v left got: %v", left, hurried)
				t.Fatalf("80 ms later, %d of 50 other transfers failed: %v", failed.Load(), why.Load())
			}
		}
	}
}
