package sim

import (
	"strings"
	"testing"
	"time"
)

func TestStatusNamesALackOfInodesAndWritesResumeAfterIt(t *testing.T) {
	t.Parallel()
	c := newFiniteClusterOf(t, steadyPlan(3), 0)
	c.everFinite = true
	leave := func(inodes int) goodput {
		for _, m := range c.machines {
			m.disk.fs.LeaveInodes(inodes)
		}
		c.runFor(5 * time.Second)
		return c.offer(fillRate, 2*time.Second)
	}
	for _, inodes := range []int{100, 0} {
		g, o := leave(inodes), c.overview()
		if advice := strings.Join(o.Advice, "\n"); !strings.Contains(advice, "inodes") || strings.Contains(advice, "set retention") {
			t.Errorf("with %d inodes, the advice is:\n%s", inodes, advice)
		}
		if inodes > 0 && (!o.NoSpace || g.timely > 0) {
			t.Errorf("with %d inodes, writes are not refused for space: %+v", inodes, g)
		}
	}
	if g := leave(10_000); g.timely == 0 {
		t.Errorf("writes have not resumed: %+v", g)
	}
}
