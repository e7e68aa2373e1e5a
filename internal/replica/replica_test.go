package replica

import (
	"testing"
	"time"
)

// The mechanisms tested here affect only speed, so the simulator's checks pass without them.

// evenDistances gives a round trip of 4 ms between any two machines.
var evenDistances = [5]time.Duration{ms, ms, ms, ms, ms}

// streamedWrites is how many writes [machine.stream] makes.
const streamedWrites = 2000

// stream makes a write every 20 µs, each in a step of its own, and returns the worst latency.
func (m *machine) stream() (worst time.Duration) {
	committed := 0
	for range streamedWrites {
		m.write(func(latency time.Duration) {
			committed++
			worst = max(worst, latency)
		})
		m.c.runFor(20 * time.Microsecond)
	}
	m.c.runFor(100 * ms)
	if committed != streamedWrites {
		m.c.t.Fatalf("%d of %d writes committed", committed, streamedWrites)
	}
	return worst
}

func TestThePrimarySpacesEntriesUnderLoad(t *testing.T) {
	primary := newCluster(t, evenDistances).primary()
	before := primary.replica.state.Head.Index
	worst := primary.stream()
	if entries := primary.replica.state.Head.Index - before; entries > streamedWrites/10 {
		t.Errorf("%d writes took %d entries", streamedWrites, entries)
	}
	if worst > 10*ms {
		t.Errorf("a write took %v, with one round trip of 4ms to commit it and one to confirm its receipt", worst)
	}
}

func TestAFollowerSpacesBatchesUnderLoad(t *testing.T) {
	follower := newCluster(t, evenDistances).machines[1]
	worst := follower.stream()
	if follower.forwards > streamedWrites/10 {
		t.Errorf("%d writes took %d batches", streamedWrites, follower.forwards)
	}
	if worst > 11*ms {
		t.Errorf("a write took %v, with two round trips of 4ms", worst)
	}
}

func TestALoneWriteIsNotDelayedBySpacing(t *testing.T) {
	c := newCluster(t, evenDistances)
	var latency time.Duration
	c.machines[1].write(func(d time.Duration) { latency = d })
	c.runFor(100 * ms)
	if latency != 8*ms {
		t.Errorf("the write took %v, with two round trips of 4ms", latency)
	}
}

func TestLeadershipMovesNearerToAQuorum(t *testing.T) {
	c := newCluster(t, [5]time.Duration{10 * ms, 10 * ms, ms, ms, ms})
	c.runFor(5 * time.Second)
	if primary := c.primary(); primary.distance != ms {
		t.Errorf("slot %d leads, from %v away", primary.slot, primary.distance)
	}
}

func TestLeadershipDoesNotMoveForASmallGain(t *testing.T) {
	c := newCluster(t, [5]time.Duration{2 * ms, ms, ms, ms, ms})
	c.runFor(10 * time.Second)
	if primary := c.primary(); primary.slot != 0 {
		t.Errorf("leadership moved to slot %d", primary.slot)
	}
}

func TestTheRebuildIsToldTheCommitLatency(t *testing.T) {
	c := newCluster(t, evenDistances)
	follower := c.machines[1]
	var latency, told time.Duration
	follower.write(func(d time.Duration) {
		latency = d
		told = follower.replica.local().CommitLatency
	})
	c.runFor(100 * ms)
	if latency == 0 || told != latency {
		t.Errorf("the rebuild was told %v of a commit that took %v", told, latency)
	}
	if later := follower.replica.local().CommitLatency; later != 0 {
		t.Errorf("the rebuild is still told %v, ticks after the last commit", later)
	}
}

func TestTheRebuildIsToldWhichFollowersAreOutsideTheQuorum(t *testing.T) {
	for _, m := range newCluster(t, [5]time.Duration{ms, ms, ms, ms, 10 * ms}).machines {
		if got, want := m.replica.local().OutsideQuorum, m.distance > ms; got != want {
			t.Errorf("slot %d, %v away: OutsideQuorum is %v", m.slot, m.distance, got)
		}
	}
}
