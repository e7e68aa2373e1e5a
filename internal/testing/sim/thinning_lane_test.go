package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
)

// Execution waits for a thinning, so a thinning must not wait for the id index, which an overload keeps busy.
func TestAThinningDoesNotWaitForTheIndex(t *testing.T) {
	t.Parallel()
	c := newOverloadCluster(t, func(p *plan) {
		p.settings.SegmentBytes, p.settings.CheckpointBytes, p.settings.RetainBytes = 4<<10, 256<<10, 64<<10
		p.jobTime[work.Compact], p.jobTime[work.Thin] = 5*time.Millisecond, 5*time.Millisecond
	})
	p := c.primary()
	for began := c.now; !p.replica.Store().Thinning(); c.offer(100, 10*time.Millisecond) {
		if c.now-began > time.Minute {
			t.Fatal("no thinning began")
		}
	}
	p.hang(work.Compact)
	c.runFor(5 * time.Second)
	if p.replica.Store().Thinning() {
		t.Error("the thinning waits behind a job of the index")
	}
}

// A replay stops short at every thinning. It must not read the rest of the log again each time.
func TestAReplayOfManyThinningsIsFasterThanTheLogWas(t *testing.T) {
	t.Parallel()
	const behind = 4 * time.Second
	c := newOverloadCluster(t, func(p *plan) {
		p.settings.SegmentBytes, p.settings.CheckpointBytes, p.settings.RetainBytes = 1<<10, 2<<10, 4<<10
		p.replica.Log.FileBytes, p.replica.Protocol.WindowBytes = 2<<10, 1
	})
	c.plan.interleaving, c.faultsEnded = 1, true // disk calls take time, but none stalls
	p := c.machines[(c.primary().slot+1)%3].process
	resume := p.hang(work.Apply)
	c.offer(50, behind)
	resume()
	began, before := c.now, p.replica.Status().Counters
	for p.replica.Position() < c.primary().replica.Position() {
		c.runFor(tick)
		if c.now-began > behind/2 {
			t.Fatalf("the follower is at position %d of %d", p.replica.Position(), c.primary().replica.Position())
		}
	}
	readBytes := p.replica.Status().Counters.Disk.ReadBytes - before.Disk.ReadBytes
	thinnings := c.probes["store: segments thinned"] / 3
	t.Logf("the replay took %v, for %d thinnings, and read %d bytes for a log of %d", c.now-began, thinnings, readBytes, before.LogBytes)
	if thinnings < 50 || readBytes > 10*before.LogBytes {
		t.Error("want at least 50 thinnings, and reads of at most ten times the log")
	}
}
