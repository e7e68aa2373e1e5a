package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// A boundedFaults injects faults on at most f replicas at a time, and demands progress while those
// faults last. Unlike the other checks of liveness it heals nothing first: if a
// healthy replica loses its seat, or a roll call comes to await a faulty one, the cluster is to blame.
type boundedFaults struct {
	*world
	faulty slotSet                 // a replica is faulty from its first fault until it votes again
	ends   [vsr.MaxSlots][]func()  // the functions that end the faults in force
	endAt  [vsr.MaxSlots]vsr.Index // the commit number when the last fault ended
}

// requireProgressWithinBudget plays some rounds of [boundedFaults] on a healthy cluster.
func (w *world) requireProgressWithinBudget() {
	if wait := w.plan.replica.Protocol.ColdStart; wait > 0 && wait < 2*election {
		return // shorter than a cluster file allows: a roll call would go without replicas that are about to answer
	}
	w.note("at most f replicas are faulty from now on")
	b := &boundedFaults{world: w}
	loaded := false
	for range 8 {
		if !loaded && w.chance(0.6) {
			loaded = true
			w.spawn(w.load)
		}
		b.step()
		if w.chance(0.2) {
			b.outage()
		}
		w.runFor(w.upTo(pick(w.rand, tick, election, 3*election, 14*election)))
		if w.chance(0.5) {
			w.stopTasks() // the load of some plans is more than their slowest disks can execute
			loaded = false
			b.requireProgress()
		}
	}
	for slot := range w.everyone().each {
		b.end(slot)
	}
	w.stopTasks()
}

// step begins a fault, or ends the faults of one replica.
func (b *boundedFaults) step() {
	slot := b.pickTarget().slot
	if b.budgetLeft() == 0 || b.chance(0.3) {
		for other := range b.some(1, b.faulty).each {
			slot = other
		}
	}
	if len(b.ends[slot]) > 0 && b.chance(0.6) {
		b.end(slot)
	} else {
		b.begin(slot)
	}
}

// budgetLeft returns how many more replicas may become faulty, after noting those that have recovered.
func (b *boundedFaults) budgetLeft() int {
	primary := b.primary()
	for slot := range b.faulty.each {
		if len(b.ends[slot]) > 0 || !b.seated(slot) || primary == nil {
			continue
		}
		// A commit since the fault ended shows that no vacancy from before then is still to come.
		state := &b.machines[slot].process.state
		if state.InTouch && state.Commit.Index > b.endAt[slot] && primary.state.Roster.Has(slot, state.Incarnation) {
			b.note("replica %d is healthy again", slot)
			b.faulty &^= only(slot)
		}
	}
	return b.members().size()/2 - b.faulty.size()
}

func (b *boundedFaults) end(slot vsr.Slot) {
	b.note("the faults of replica %d end", slot)
	for _, end := range b.ends[slot] {
		end()
	}
	b.ends[slot], b.endAt[slot] = nil, b.oracle.committed.Index
}

// begin injects a fault that lasts until [boundedFaults.end].
func (b *boundedFaults) begin(slot vsr.Slot) {
	m := b.machines[slot]
	peers := b.everyone() &^ only(slot)
	if b.chance(0.6) {
		peers = b.some(1+b.rand.IntN(peers.size()), peers)
	}
	restart := func() { b.start(m, 0) }
	var ends []func()
	switch kind := b.rand.IntN(9); {
	case kind == 0:
		b.kill(m, pick(b.rand, killed, powerLost))
		ends = append(ends, restart)
	case kind == 1 && b.forgetSomehow(m):
		ends = append(ends, restart)
	case kind == 2 && m.process != nil && m.process.paused == 0:
		ends = append(ends, m.process.pause())
	case kind == 3 && m.process != nil:
		ends = append(ends, m.process.hang(work.Log))
	case kind == 4:
		ends = append(ends, b.cut(only(slot), peers))
	case kind == 5:
		ends = append(ends, b.cut(peers, only(slot)))
	case kind == 6:
		ends = append(ends, b.cut(only(slot), peers), b.cut(peers, only(slot)))
	default:
		b.kill(m, killed)
		restart()
	}
	b.faulty |= only(slot)
	b.ends[slot], b.endAt[slot] = append(b.ends[slot], ends...), b.oracle.committed.Index
}

// outage splits the network so that no part has a quorum, and may begin a fault meanwhile. No replica
// is to blame for the outage, so every voter must come through it with its seat.
func (b *boundedFaults) outage() {
	var ends []func()
	for rest := b.everyone(); rest != 0; {
		part := b.some(b.members().size()/2, rest)
		ends, rest = append(ends, b.isolate(part)), rest&^part
	}
	pause := func() time.Duration { return b.upTo(pick(b.rand, 2*election, 15*election)) }
	b.runFor(pause())
	if b.budgetLeft() > 0 {
		b.begin(b.pickTarget().slot)
	}
	b.runFor(pause())
	for _, end := range ends {
		end()
	}
}

// requireProgress requires that some healthy replica takes a write, and that every replica whose
// faults have ended gets its vote back.
func (b *boundedFaults) requireProgress() {
	var writes []func() bool
	for slot := range (b.members() &^ b.faulty).each {
		writes = append(writes, b.retryUntilAnswered(slot, b.writing(b.newAccount())))
	}
	b.require(fmt.Sprintf("a write commits while only %v are faulty", b.faulty), func() bool {
		return slices.ContainsFunc(writes, func(answered func() bool) bool { return answered() })
	})
	b.probes["sim: writes commit while faults last"]++
	for slot := range b.faulty.each {
		b.require(fmt.Sprintf("replica %d votes again while only %v are faulty", slot, b.faulty), func() bool {
			// If two replicas have broken links, no primary may be able to reach everyone.
			primary := b.primary()
			excused := b.faulty.size() > 2 && primary != nil && len(b.ends[primary.slot]) > 0
			return len(b.ends[slot]) > 0 || b.seated(slot) || excused
		})
	}
}
