package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// drawMembership gives a third of the seeds more machines than members, and an operator who changes
// the membership. It has a random stream of its own, like [plan.drawThresholds].
func (p *plan) drawMembership(seed uint64) {
	r := rand.New(rand.NewPCG(seed, 0x6d656d6265727321))
	if r.IntN(3) != 0 {
		return
	}
	extra := min(pick(r, 1, 1, 2, 2, 2, 4), 8-p.slots)
	late := pick(r, 0, 0, 1, extra)
	p.addMachines(extra-late, late)
	for slot := p.members; slot < p.slots; slot++ {
		p.replica.Sites[slot] = pick(r, "east", "west", "north", "south")
	}
	// The other faults must not be crowded out, so the changes make up about half of the list.
	for range r.IntN(len(p.faults) + 2) {
		p.faults = append(p.faults, pick(r, membershipFaults...))
	}
}

// addMachines adds standbys with which the cluster is founded, and then machines that only their
// own cluster files list. An operator adds those once the cluster runs.
func (p *plan) addMachines(standbys, late int) {
	p.slots += standbys + late
	p.replica.Sites = append(p.replica.Sites, make([]string, standbys+late)...)
	p.replica.Standbys = vsr.FirstSlots(p.slots) &^ vsr.FirstSlots(p.members)
	p.replica.Unlisted = vsr.FirstSlots(p.slots) &^ vsr.FirstSlots(p.slots-late)
}

var membershipFaults = []*fault{
	{"change of members", (*world).changeMembers},
	{"fault in a change", (*world).faultInChange},
	{"fault in a change", (*world).faultInChange},
	{"split in a change", (*world).splitInChange},
	{"straggler in a move", (*world).stragglerInMove},
}

// membership is what the simulator knows of the changes of members, and of the fault budget that follows them.
type membership struct {
	requested []vsr.Change // every change that an operator has asked for, except dry runs
	changedAt vsr.Index    // the last committed entry that changed the members

	// tolerance is f: how many disks may forget. It falls as soon as an operator asks for fewer members.
	// It rises only once every replica knows of the growth, and only if there are watermarks.
	tolerance      int
	leastTolerance int           // the lowest so far, which is the budget for wrong clocks
	shrinkEpoch    uint64        // one more than the epoch of the last request for fewer members
	grewAt         time.Duration // when tolerance last rose
	addedAt        time.Duration // when a slot was last added

	everMembers slotSet           // the slots that any roster has ever made members, committed or not
	everRemoved slotSet           // the slots that have ever been removed
	retiring    slotSet           // the slots that are removed, and whose disks are yet to be wiped
	admissions  [vsr.MaxSlots]int // how often each slot has been retired, which gives it a new address
}

func newMembership(p *plan) membership {
	return membership{tolerance: p.members / 2, leastTolerance: p.members / 2, everMembers: slotSet(vsr.FirstSlots(p.members))}
}

// members returns the members of the committed roster, or those of the founding before there is one.
func (w *world) members() slotSet {
	if w.oracle.committed.Index == 0 {
		return slotSet(vsr.FirstSlots(w.plan.members))
	}
	return slotSet(w.oracle.committed.Roster.Members)
}

func (w *world) standbys() slotSet { return slotSet(w.oracle.committed.Roster.Standbys) }

// hasAddress reports whether a process could dial a slot, as the real transport would.
func (p *process) hasAddress(to vsr.Slot) bool {
	if p.w.plan.slots == p.w.plan.members {
		return true
	}
	peers := p.replica.Peers()
	return peers.Slots.Has(to) && (!p.w.plan.replica.Unlisted.Has(to) || peers.Directory.Locations()[to].Peer != "")
}

// drawChange draws a change of the committed roster. Most are valid, but need not be wise.
func (w *world) drawChange() vsr.Change {
	some := func(count int, from slotSet) vsr.SlotSet { return vsr.SlotSet(w.some(count, from)) }
	c := vsr.Change{Epoch: w.oracle.committed.Roster.Epoch, AllowSiteMajority: w.chance(0.8), AllowUnvouched: w.chance(0.5)}
	c.AllowOldDisks = c.AllowUnvouched
	switch verb := w.rand.IntN(10); {
	case verb < 3 && w.standbys().size() >= 2:
		c.Promote = some(2, w.standbys())
	case verb < 5 && w.members().size() > 3 && w.forgetful().size() < w.members().size()/2:
		c.Demote = some(2, w.members())
	case verb == 5:
		c.Remove = some(1+w.rand.IntN(2), w.standbys())
	case verb == 6 && w.chance(0.3):
		c.Promote, c.Demote = some(1, w.everyone()), some(w.rand.IntN(2), w.everyone())
	default:
		c.Promote, c.Demote = some(1, w.standbys()), some(1, w.members())
	}
	return c
}

// requestChange gives a process one copy of a change, checks the answer, and passes it to done.
func (w *world) requestChange(p *process, c vsr.Change, done func(error)) {
	if p == nil {
		return
	}
	m := &w.membership
	m.requested = append(m.requested, c)
	if c.Demote.Len() == 2 && c.Epoch == w.oracle.committed.Roster.Epoch {
		m.tolerance = min(m.tolerance, max(w.members().size()/2-1, 1))
		m.leastTolerance, m.shrinkEpoch = min(m.leastTolerance, m.tolerance), c.Epoch+1
	}
	p.input(func() {
		p.replica.ChangeMembership(c, func(err error) {
			// The oracle learns of a commit only once the step that made it is over.
			w.after(0, func() {
				if err == nil && w.oracle.committed.Roster.Epoch <= c.Epoch {
					violate(order, "the change %+v was reported as made, and no later epoch has committed", c)
				}
				done(err)
			})
		})
	})
}

// insistOn asks one replica after another for a change, as a client does, and reports whether the change was made.
func (w *world) insistOn(t *task, c vsr.Change) bool {
	w.note("the operator asks for %+v", c)
	for range 6 {
		ended, result := false, vsr.ErrChangeUnknown
		w.requestChange(pick(w.rand, w.machines...).process, c, func(err error) { ended, result = true, err })
		t.await(pick(w.rand, tick/10, 2*election), func() bool { return ended })
		if refusal, refused := errors.AsType[vsr.Refusal](result); result == nil || refused && !refusal.Temporary() {
			w.note("the operator is told: %v", result)
			return result == nil
		}
		t.sleep(w.upTo(election))
	}
	return false
}

// changeMembers makes a change or two, and later repeats the first, as a client may whose answer was lost.
func (w *world) changeMembers(t *task, _ *machine) {
	first := w.drawChange()
	if !w.insistOn(t, first) {
		return
	}
	second := w.drawChange()
	if w.chance(0.5) && first.Promote.Len() == 1 {
		second = vsr.Change{Epoch: first.Epoch + 1, Promote: first.Demote, Demote: first.Promote, AllowSiteMajority: true}
	}
	w.insistOn(t, second)
	w.requestChange(pick(w.rand, w.machines...).process, first, func(error) {})
}

// faultInChange strikes when a primary has just appended a change, which an operator or a wipe has caused.
func (w *world) faultInChange(t *task, m *machine) {
	w.onEvent("membership changes", func(p *process) {
		w.probes["sim: fault strikes during a change of membership"]++
		w.spawn(func(t *task) {
			t.sleep(w.upTo(pick(w.rand, 0, 4*w.net.latency)))
			pick(w.rand, triggeredFaults...).run(w, t, pick(w.rand, p.machine, w.pickTarget()))
		})
	})
	if w.chance(0.3) {
		w.wipeDisk(t, m)
	} else {
		w.insistOn(t, w.drawChange())
	}
}

// splitInChange leaves a primary that has just appended a change with a bare majority of only the
// old members, or of only the new. The other side is then free to elect.
func (w *world) splitInChange(t *task, _ *machine) {
	w.onEvent("membership changes", func(p *process) {
		m := p.state.Membership
		kept, other := slotSet(m.Members), slotSet(m.Outgoing)
		if other != 0 && w.chance(0.5) {
			kept, other = other, kept
		}
		side := only(p.slot) | w.some(kept.size()/2, kept&^other)
		side |= w.some(kept.size()/2+1-side.size(), kept&^side)
		reconnect := w.isolate(side)
		w.spawn(func(t *task) {
			t.sleep(3*election + w.faultDuration())
			reconnect()
		})
	})
	w.insistOn(t, w.drawChange())
}

// stragglerInMove replaces a member and removes it, while another member hears nothing. The
// straggler then meets the removed machine and an old image, which are all that it knows to ask.
func (w *world) stragglerInMove(t *task, m *machine) {
	images := make([]*disk, len(w.machines))
	for slot, m := range w.machines {
		images[slot] = w.image(m)
	}
	straggler := w.some(1, w.members()&^only(m.slot))
	reconnect := w.isolate(straggler)
	swap := vsr.Change{
		Epoch: w.oracle.committed.Roster.Epoch, AllowSiteMajority: true,
		Promote: vsr.SlotSet(w.some(1, w.standbys())), Demote: vsr.SetOf(m.slot),
	}
	if w.insistOn(t, swap) && w.insistOn(t, vsr.Change{Epoch: swap.Epoch + 1, Remove: swap.Demote}) {
		for slot := range (w.members() &^ straggler &^ slotSet(swap.Promote)).each {
			if w.mayForget(slot) && w.twins[slot] == nil {
				w.restore(w.machines[slot], images[slot])
				w.start(w.machines[slot], 0)
			}
		}
	}
	reconnect()
}

// retire is what an operator does once a slot has been removed. The machine is erased, which costs
// nothing from the fault budget, and then runs again, blank, until the slot is added anew.
func (w *world) retire(slot vsr.Slot) {
	w.note("machine %d is retired", slot)
	w.probes["sim: removed machine is erased"]++
	w.untwin(slot, false)
	m := w.machines[slot]
	w.wipe(m)
	w.amnesia[slot], m.watermark, m.images = amnesia{}, nil, nil
	w.membership.retiring &^= only(slot)
	w.membership.admissions[slot]++
	if w.chance(0.5) {
		w.locate(slot, statemachine.Location{Removed: true})
	}
	w.start(m, 0)
}

// locate sends some replica a change of one slot's location.
func (w *world) locate(slot vsr.Slot, location statemachine.Location) {
	edit := func(next *statemachine.Settings) { next.Directory = next.Directory.With(slot, location) }
	w.sendSettingsChange(pick(w.rand, w.machines...).process, w.newSettingsChange(edit))
}

// tendMembership runs once in each election timeout, also after the faults have ended. It adds every
// machine that is outside the cluster, and raises the fault budget after a growth.
func (w *world) tendMembership() {
	w.after(election, w.tendMembership)
	roster, m := &w.oracle.committed.Roster, &w.membership
	if !w.founded() {
		return
	}
	for slot := range w.some(1, w.everyone()&^slotSet(roster.Slots())&^m.retiring).each {
		w.admit(slot)
	}
	informed := w.every(func(p *process) bool { return w.seated(p.slot) && p.state.ReadableThrough > m.changedAt })
	settled := m.shrinkEpoch <= roster.Epoch && w.forgetful() == 0
	if f := w.members().size() / 2; f > m.tolerance && w.plan.watermarks && settled && informed() {
		w.probes["sim: fault budget rises"]++
		m.tolerance, m.grewAt = f, w.now
	}
}

// admit takes the next step of `ledgerlog member add`: first the address, and then the slot.
func (w *world) admit(slot vsr.Slot) {
	location := statemachine.Location{Site: w.plan.replica.Sites[slot], Peer: fmt.Sprint("address-", w.membership.admissions[slot])}
	if w.committedSettings().Directory.Locations()[slot] != location {
		w.locate(slot, location)
		return
	}
	add := vsr.Change{Epoch: w.oracle.committed.Roster.Epoch, Add: vsr.SetOf(slot), AllowOldDisks: true}
	w.requestChange(pick(w.rand, w.machines...).process, add, func(error) {})
}
