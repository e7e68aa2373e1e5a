package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/work"
)

func TestNothingExpiresWhileNoWriteCanBeAnswered(t *testing.T) {
	t.Parallel()
	retryThroughOutages(t, lastForgetfulVersion)
}

func TestLargeBatchesUseLittleHistoryInAStallThatStillEndsPromptly(t *testing.T) {
	t.Parallel()
	const batch = 100
	for name, test := range map[string]struct {
		begin    func(follower *machine)
		mostOps  int // that may commit in the stall
		nextSize int // of the batches after the stall
	}{
		"every entry is late":      {func(m *machine) { m.slowness[work.Apply] = 2500 * time.Millisecond }, 4 * batch, batch},
		"only large ones are late": {func(m *machine) { m.executeRate = 32 << 10 }, 12 * batch, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c, primary, follower := newForgetfulPair(t, lastForgetfulVersion, 2<<20, 0)
			before := primary.replica.Position()
			test.begin(follower.machine)
			if c.writeUntilAnswered(3*time.Minute, primary, batch) {
				t.Fatal("a write was answered during the outage")
			}
			if committed := int(primary.replica.Position() - before); committed > test.mostOps {
				t.Errorf("%d operations committed, and none was answered", committed)
			}
			follower.machine.slowness[work.Apply], follower.machine.executeRate = 0, 0
			if !c.writeUntilAnswered(5*time.Second, primary, test.nextSize) {
				t.Fatal("the stall outlasted its cause")
			}
			if !c.writeUntilAnswered(time.Millisecond, primary, batch) {
				t.Error("a large batch failed after the stall")
			}
		})
	}
}

func TestAStallEndsForALoneClientInVersion4(t *testing.T) {
	t.Parallel()
	requireStallEndsForALoneClient(t, lastForgetfulVersion)
}

// Even empty entries fill the disks, and lengthen the follower's way back.
func TestTheLogStopsGrowingWhileTheOnlyFollowerHangs(t *testing.T) {
	t.Parallel()
	c, primary, follower := newForgetfulPair(t, lastForgetfulVersion, 32<<10, 0)
	follower.hang(work.Apply)
	c.retryFor(2*shortWindow, primary, c.next())
	before := primary.replica.Protocol().State().Head.Index
	c.retryFor(2*shortWindow, primary, c.next())
	if added := primary.replica.Protocol().State().Head.Index - before; added > 0 {
		t.Errorf("the log grew by %d entries", added)
	}
}

// The window has earned room under a load, and takes seconds to lose it.
func TestTheLogStopsGrowingWhileTheOnlyFollowerHangsThoughTheWindowHasRoom(t *testing.T) {
	t.Parallel()
	c, primary, follower := newForgetfulPair(t, lastForgetfulVersion, 32<<10, 0)
	c.offer(linkCapacity/2, 3*time.Second)
	c.offer(0, time.Second)
	follower.hang(work.Apply)
	c.offer(5, 2500*ms)
	before := primary.replica.Protocol().State().Head.Index
	c.offer(5, 5*time.Second)
	if added := primary.replica.Protocol().State().Head.Index - before; added > 0 {
		t.Errorf("the log grew by %d entries", added)
	}
}
