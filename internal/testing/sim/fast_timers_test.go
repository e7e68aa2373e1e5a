package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// speedUpTimer runs a machine's monotonic clock at a multiple of the true rate, from now on.
func (w *world) speedUpTimer(m *machine, times int) {
	w.jumpTimer(m, time.Duration(times-1)*time.Millisecond)
	w.after(time.Millisecond, func() { w.speedUpTimer(m, times) })
}

func TestASoundPrimaryStaysAlthoughTwoMonotonicClocksAreFast(t *testing.T) {
	knownbug.Open(t, "stall-fast-monotonic-clocks-cause-elections")
	c := newGreyCluster(t, 3, 0)
	c.speedUpTimer(c.follower(1), 10)
	c.speedUpTimer(c.follower(2), 31)
	c.runFor(30 * time.Second)
	if changes := c.viewChanges(); changes > 0 {
		t.Fatalf("no replica or link has failed, yet there were %d view changes", changes)
	}
}
