package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/work"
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
