package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// showsWithin is how long status may take to show that a follower has become slow, or that a link has failed.
const showsWithin = 2 * time.Second

// expectShown applies a fault to a sound cluster of five, and requires that status soon counts fewer than two spares.
// Links are tested periodically, so the fault begins at several points of that period.
func expectShown(t *testing.T, load int, fault func(c *greyCluster, follower *machine)) {
	t.Helper()
	var longest time.Duration
	for start := time.Second; start < 2500*time.Millisecond; start += 600 * time.Millisecond {
		c := newGreyCluster(t, 5, 0)
		follower := c.follower(4)
		c.gateways &^= only(follower.slot)
		run := func(span time.Duration) {
			if load == 0 {
				c.runFor(span)
			} else {
				c.serve(load, span)
			}
		}
		run(start)
		if said := c.askStatus(); said.Spare != 2 {
			t.Fatalf("before the fault %d more may fail, and the advice is %q", said.Spare, said.Advice)
		}
		fault(c, follower)
		began := c.now
		for c.askStatus().Spare == 2 && c.now-began < 10*showsWithin {
			run(50 * time.Millisecond)
		}
		longest = max(longest, c.now-began)
	}
	if longest > showsWithin {
		t.Errorf("status counted two spares for %v after the fault", longest)
	}
}

// toOtherFollowers returns the links from a follower that carry nothing but tests while the primary works.
func (c *greyCluster) toOtherFollowers(m *machine) route {
	return route{only(m.slot), c.everyone() &^ only(c.primary().slot), allClasses}
}

func TestStatusShowsASlowFollowerWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	for _, part := range []string{"link", "disk", "execution", "processor"} {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			expectShown(t, greyLoad, func(c *greyCluster, m *machine) { c.slowDown(m, part, 5) })
		})
	}
}

func TestStatusShowsAFailedLinkWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*greyCluster, *machine){
		"from the primary":  func(c *greyCluster, m *machine) { c.cut(only(c.primary().slot), only(m.slot)) },
		"to the primary":    func(c *greyCluster, m *machine) { c.cut(only(m.slot), only(c.primary().slot)) },
		"between followers": func(c *greyCluster, m *machine) { c.loseFrames(c.toOtherFollowers(m), 1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectShown(t, 0, fault)
			expectShown(t, 100, fault)
		})
	}
}

func TestStatusShowsAGreyLinkBetweenFollowersWithinTwoSeconds(t *testing.T) {
	knownbug.Open(t, "operator-status-shows-a-grey-link-late")
	expectShown(t, 0, func(c *greyCluster, m *machine) { c.thinLink(c.toOtherFollowers(m), 16<<10) })
	expectShown(t, 0, func(c *greyCluster, m *machine) { c.blockLargeFrames(c.toOtherFollowers(m), 1000) })
}
