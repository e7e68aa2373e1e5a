package sim

import (
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// An idleMachine is a slot's second machine, which is switched off.
type idleMachine struct {
	disk      *disk
	watermark *memfs.FS
}

// replaceMachine switches a machine off, and puts another in its slot. The new machine is blank, or
// has a copy of the old one's data. It has no watermark yet, and is left down.
func (w *world) replaceMachine(m *machine, copied bool) {
	w.kill(m, powerLost)
	m.idle = idleMachine{disk: &disk{fs: memfs.New()}}
	if copied {
		m.idle.disk = w.image(m)
	}
	w.switchMachine(m)
}

// switchMachine switches a machine off, and puts the slot's other machine in its place, still down.
func (w *world) switchMachine(m *machine) {
	w.kill(m, powerLost)
	w.note("slot %d changes machines", m.slot)
	w.forget(m.slot)
	m.disk, m.idle.disk = m.idle.disk, m.disk
	m.watermark, m.idle.watermark = m.idle.watermark, m.watermark
}

// runOldMachines gives a healthy cluster's old machines the chance to start a second cluster. The
// oracle reports any commit of theirs, because it contradicts a write that they have missed.
func (w *world) runOldMachines() {
	w.require("every disk is vouched for", w.every(func(p *process) bool { return p.state.Vouched || !w.plan.watermarks }))
	w.silenceIsBounded = true
	if w.standbys() != 0 && w.chance(0.8) {
		w.formerMembersReturn()
	} else {
		w.replacedMachinesReturn()
	}
	w.silenceIsBounded = false
}

// secondClusterTime is long enough for any cold start that is going to happen.
const secondClusterTime = 20 * election

// formerMembersReturn swaps members and grows the cluster. A quorum of the new members then runs on, cut
// off from all other machines. Any of those may be wiped, or restored whole to the time before the changes.
func (w *world) formerMembersReturn() {
	images := make([]*disk, len(w.machines))
	for slot, m := range w.machines {
		images[slot] = w.image(m)
	}
	changed := false
	w.spawn(func(t *task) {
		for range 1 + w.rand.IntN(4) {
			w.swapOrGrow(t)
		}
		changed = true
	})
	w.require("the changes of members end", func() bool { return changed })
	core := w.awaitSoundQuorum()
	if core == 0 {
		return
	}
	w.probes["sim: former members return"]++
	w.isolate(core)
	for slot := range (w.everyone() &^ core).each {
		m := w.machines[slot]
		if w.chance(0.2) {
			w.wipe(m)
			m.watermark = nil
		} else if m.process != nil || w.chance(0.5) {
			w.restoreMachine(m, images[slot])
		}
		w.start(m, 0)
	}
	w.runFor(secondClusterTime)
	for slot := range core.each {
		w.require("a quorum of the new members takes writes", w.retryUntilAnswered(slot, w.writing(w.newAccount())))
	}
}

// swapOrGrow makes one such change. A member that is swapped out may be down, and so never hear of it.
func (w *world) swapOrGrow(t *task) {
	c := vsr.Change{Epoch: w.oracle.committed.Roster.Epoch, AllowSiteMajority: true, AllowUnvouched: true}
	ready := w.standbys() & w.seatedSlots()
	if ready.size() >= 2 && w.members().size() < 7 && w.chance(0.3) {
		c.Promote = vsr.SlotSet(w.some(2, ready))
	} else {
		c.Promote, c.Demote = vsr.SlotSet(w.some(1, ready)), vsr.SlotSet(w.some(1, w.members()))
	}
	if c.Promote != 0 && w.members()&^w.seatedSlots() == 0 && w.chance(0.5) {
		for slot := range c.Demote.All {
			w.kill(w.machines[slot], powerLost)
		}
	}
	w.insistOn(t, c)
}

func (w *world) seatedSlots() slotSet { return slotSet(vsr.SlotSet(w.everyone()).Where(w.seated)) }

// awaitSoundQuorum returns a bare quorum of members that vote and hold the whole log, with nothing left
// to commit. It returns the empty set if there is none in time.
func (w *world) awaitSoundQuorum() (core slotSet) {
	w.runUntil(livenessTimeout, func() bool {
		end, primary := w.oracle.committed.Index, w.primary()
		sound := vsr.SlotSet(w.members() & w.seatedSlots()).Where(func(slot vsr.Slot) bool {
			return w.machines[slot].process.state.ReadableThrough == end
		})
		if quorum := w.members().size()/2 + 1; primary != nil && primary.state.Head.Index == end && sound.Len() >= quorum {
			core = w.some(quorum, slotSet(sound))
		}
		return core != 0
	})
	return core
}

// replacedMachinesReturn replaces most machines, one at a time. The machines in service are then
// out of reach for a while. In their slots run the old machines, or blank ones, or nothing.
func (w *world) replacedMachinesReturn() {
	replaced := w.some(w.plan.slots-w.rand.IntN(1+w.members().size()/2), w.everyone())
	for slot := range replaced.each {
		w.replaceMachine(w.machines[slot], false)
		w.start(w.machines[slot], 0)
		w.require("a new machine gets a seat", func() bool { return w.seatedSlots() == w.everyone() })
	}
	w.require("the new machines take a write", w.retryUntilAnswered(0, w.writing(w.newAccount())))
	w.probes["sim: replaced machines return"]++
	for _, m := range w.machines {
		if replaced.has(m.slot) {
			w.switchMachine(m)
		} else {
			w.replaceMachine(m, false)
		}
	}
	for _, m := range w.machines {
		if w.chance(0.9) {
			w.start(m, 0)
		}
	}
	w.runFor(secondClusterTime)
	for _, m := range w.machines {
		w.switchMachine(m)
	}
}
