package endtoend

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
)

// The client is 300 ms away, and the limit on age is the shortest that the cluster file accepts.
func TestADistantClientCommitsDespiteAShortDuplicateWindow(t *testing.T) {
	payFromAfar(t, 0, config.MinRetainAge)
}

// History holds about a tenth of a second of the load.
func TestADistantClientCommitsHoweverSmallTheRetainedSize(t *testing.T) { payFromAfar(t, 64<<10, 0) }

func payFromAfar(t *testing.T, size config.SizeWithUnit, age time.Duration) {
	c := testcluster.Start(t, 3, 0, func(file *config.Cluster) {
		file.Log = config.Log{SegmentSize: 32 << 10, ChunkSize: 16 << 10, CheckpointInterval: 32 << 10, RetainSize: size, RetainAge: config.Duration{Duration: age}}
	})
	near := c.Client(client.Options{})
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	load.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, _ = near.Submit(ctx, testcluster.Payments(500)) // history expires only at a checkpoint
		}
	})
	time.Sleep(2 * time.Second)

	address := c.Proxy(c.Config.Replicas[0].Client, func(int, bool) { time.Sleep(150 * time.Millisecond) })
	distant := c.Client(client.Options{Addresses: []string{address}})

	for range 5 {
		if _, err := distant.Submit(c.Within(10*time.Second), testcluster.Payments(1)); err != nil {
			t.Fatalf("a sound cluster did not take a new transfer: %v", err)
		}
	}
}
