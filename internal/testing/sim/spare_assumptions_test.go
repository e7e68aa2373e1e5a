package sim

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// requireCount checks how many spares status counts, and whether it names an assumption.
func (c *overloadCluster) requireCount(t *testing.T, spares int, assumption string, assumed bool) {
	t.Helper()
	said := c.askStatus()
	named := slices.ContainsFunc(said.SpareAssumes, func(text string) bool { return strings.Contains(text, assumption) })
	if said.Spare != spares || named != assumed {
		t.Fatalf("at %v, %d more may fail, assuming %q", c.now, said.Spare, said.SpareAssumes)
	}
}

func TestAnIdleClusterAssumesExecutionAndSaysSo(t *testing.T) {
	t.Parallel()
	c := newGreyCluster(t, 3, 0)
	c.offer(10, 2*time.Second)
	c.requireCount(t, 1, "Execution", false)
	c.follower(1).executeRate = 15 * largeOpBytes
	c.runFor(31 * time.Second)
	c.requireCount(t, 1, "Execution", true)
	c.offer(10, 2*time.Second)
	c.requireCount(t, 0, "Execution", false)
}

func TestASlowFollowerStaysUnprovenWhileTheClusterIsIdle(t *testing.T) {
	t.Parallel()
	c := newGreyCluster(t, 3, 0)
	slow := c.follower(1)
	slow.executeRate = 15 * largeOpBytes
	c.offer(10, 2*time.Second)
	c.runFor(time.Minute)
	if said := c.askStatus(); said.Spare != 0 || said.Members[c.follower(2).slot].SafeToStop {
		t.Fatalf("%d more may fail, of %+v", said.Spare, said.Members)
	}
	slow.executeRate = 0
	c.write(c.primary(), c.transfer(0))
	c.runFor(time.Second)
	if said := c.askStatus(); said.Spare != 1 {
		t.Errorf("after a fast write, no replica may fail: %q", said.Advice)
	}
}

// Both sides of the limit. The shaper's rate, an eighth of what a spare needs, refills its bucket between two canaries.
func TestAQuietClusterFindsOnlyAShaperWhoseBurstIsSmallerThanACanary(t *testing.T) {
	t.Parallel()
	c := newGreyCluster(t, 3, 0)
	on := c.linkOfPrimary("from", c.follower(1))
	end := c.shapeLink(on, 20<<10, 16<<10)
	c.runFor(10 * time.Second)
	c.requireCount(t, 1, "shaper", true)
	end()
	c.shapeLink(on, 20<<10, 8<<10)
	c.runFor(4 * time.Second)
	c.requireCount(t, 0, "shaper", false)
}
