package sim

import (
	"fmt"
	"testing"
	"time"
)

// Under a light load, the log says nothing of what the primary's links could carry.
func TestStatusReliesOnNoThinLinkOfAQuietPrimary(t *testing.T) {
	t.Parallel()
	for _, members := range []int{3, 5} {
		for _, way := range []string{"from", "to"} {
			for _, kibibytes := range []int64{20, 100} {
				t.Run(fmt.Sprint(members, " members, ", kibibytes, " KiB/s ", way, " the primary"), func(t *testing.T) {
					t.Parallel()
					c := newGreyCluster(t, members, 0)
					view, sound := c.view(), c.follower(1).slot
					end := c.thinLink(c.linkOfPrimary(way, c.follower(2)), kibibytes<<10)
					c.runFor(4 * time.Second)
					for range 100 {
						if said := c.askStatus(); said.Spare != members/2-1 || members == 3 && said.Members[sound].SafeToStop {
							t.Fatalf("at %v, %d more may fail, of %+v", c.now, said.Spare, said.Members)
						}
						c.runFor(100 * time.Millisecond)
					}
					end()
					c.runFor(5 * time.Second)
					if said := c.askStatus(); said.Spare != members/2 || c.view() != view {
						t.Errorf("afterwards %d more may fail, in view %d, and the advice is %q", said.Spare, c.view(), said.Advice)
					}
				})
			}
		}
	}
}

// A canary would hold this link for 0.3 s.
func TestNoCanaryDelaysTheCommitsOfABareQuorum(t *testing.T) {
	t.Parallel()
	c := newGreyCluster(t, 3, 0)
	primary, last := only(c.primary().slot), only(c.follower(1).slot)
	c.kill(c.follower(2), powerLost)
	c.runFor(2 * time.Second)
	c.thinLink(route{primary, last, allClasses}, 40<<10)
	c.thinLink(route{last, primary, allClasses}, 40<<10)
	c.requirePromptCommits(t, 150*time.Millisecond)
}

// While the sound follower is away, the thin link serves a bare quorum, and gets no canary. That must not clear its record.
func TestAThinLinkOfThePrimaryStaysUnprovenThroughABareQuorum(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"from", "to"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			c := newGreyCluster(t, 3, 0)
			sound := c.follower(1)
			c.thinLink(c.linkOfPrimary(way, c.follower(2)), 100<<10)
			c.offer(10, 5*time.Second)
			resume := sound.process.pause()
			c.offer(10, 600*time.Millisecond)
			resume()
			for range 500 {
				if said := c.askStatus(); said.Spare != 0 || said.Members[sound.slot].SafeToStop {
					t.Fatalf("at %v, %d more may fail, and the sound follower is %+v", c.now, said.Spare, said.Members[sound.slot])
				}
				c.runFor(10 * time.Millisecond)
			}
		})
	}
}

// Each machine's canaries would hold its link for over a second, and with it every commit and heartbeat.
func TestCanariesStopDelayingCommitsOnceLinksAreKnownToBeThin(t *testing.T) {
	t.Parallel()
	c := newGreyCluster(t, 5, 0)
	for slot := range c.everyone().each {
		c.thinLink(c.outOf(slot), 40<<10)
	}
	c.runFor(10 * time.Second)
	c.requirePromptCommits(t, 300*time.Millisecond)
}

// requirePromptCommits sends a hundred writes, one at a time. Each must commit within a limit.
func (c *greyCluster) requirePromptCommits(t *testing.T, limit time.Duration) {
	for range 100 {
		before := c.oracle.reference.position()
		c.write(c.primary(), c.transfer(0))
		c.runFor(limit)
		if c.oracle.reference.position() == before {
			t.Fatalf("at %v, a write has waited for %v", c.now, limit)
		}
	}
}

// linkOfPrimary returns the route "from" the primary to a follower, or the one back.
func (c *greyCluster) linkOfPrimary(way string, follower *machine) route {
	if way == "from" {
		return route{only(c.primary().slot), only(follower.slot), allClasses}
	}
	return route{only(follower.slot), only(c.primary().slot), allClasses}
}
