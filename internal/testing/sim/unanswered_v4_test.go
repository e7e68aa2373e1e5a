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

// No write is answered after the outage, so only the follower's confirmation can end it.
func TestAnIdleLogAgesAgainOnceItsWritesAreConfirmed(t *testing.T) {
	t.Parallel()
	c, primary, follower := newForgetfulPair(t, lastForgetfulVersion, 0, shortWindow)
	follower.hang(work.Apply)
	c.retryFor(shortWindow, primary, c.next())
	c.runFor(shortWindow)
	before := primary.replica.Protocol().HeadAge()
	follower.unhang(work.Apply)
	c.runFor(time.Minute)
	c.retryFor(time.Second, primary, c.next())
	if aged := primary.replica.Protocol().HeadAge() - before; (aged - time.Minute).Abs() > time.Second {
		t.Errorf("the log aged by %v in an idle minute", aged)
	}
}

// A primary whose state is in doubt proposes nothing, so its log looks idle.
func TestTheLogDoesNotAgeWhileThePrimaryCannotFinishARepair(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playLines("cluster 3 v4", "write w at 0", "wait 1", "kill 2", "hold marks Beacon 1 -> 0", "wait 5", "write x at 0")
	wroteAt := s.now
	s.playLines("corrupt 0 balance", "await diverged 0")
	before := s.process("0").replica.Protocol().HeadAge() + s.now - wroteAt
	s.playLines("wait 100", "expect diverged 0", "expect leader 0", "lift marks", "expect ready 0", "write y at 0", "expect committed y")
	if aged := s.process("0").replica.Protocol().HeadAge() - before; aged > 10*election {
		t.Errorf("the log aged by %v in an outage of %v", aged, 100*election)
	}
}
