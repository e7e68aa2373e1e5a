package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// Under a light load, the log says nothing of what the primary's links could carry.
func TestStatusReliesOnNoThinLinkOfAQuietPrimary(t *testing.T) {
	knownbug.Open(t, "known-quiet-links-of-the-primary-need-no-evidence")
	t.Parallel()
	for _, members := range []int{3, 5} {
		for _, way := range []string{"from", "to"} {
			for _, kibibytes := range []int64{20, 100} {
				t.Run(fmt.Sprint(members, " members, ", kibibytes, " KiB/s ", way, " the primary"), func(t *testing.T) {
					t.Parallel()
					c := newGreyCluster(t, members, 0)
					view, sound, thin := c.view(), c.follower(1).slot, c.follower(2).slot
					on := route{only(c.primary().slot), only(thin), allClasses}
					if way == "to" {
						on = route{only(thin), only(c.primary().slot), allClasses}
					}
					end := c.thinLink(on, kibibytes<<10)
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
	for range 100 {
		before := c.oracle.reference.position()
		c.write(c.primary(), c.transfer(0))
		c.runFor(150 * time.Millisecond)
		if c.oracle.reference.position() == before {
			t.Fatalf("at %v, a write has waited for 150 ms", c.now)
		}
	}
}
