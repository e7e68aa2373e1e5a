package sim

import (
	"fmt"
	"math"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// anotherDisk reports whether a roster names a disk in a slot, and a given disk is neither that one nor its copy.
func anotherDisk(roster *vsr.Roster, slot vsr.Slot, disk vsr.DiskID) bool {
	return roster.Disks[slot] != 0 && roster.Disks[slot]>>32 != disk>>32
}

// succeeded returns the slots that answered with history, from a disk that a roster shows to be replaced.
func (c *roll) succeeded(roster *vsr.Roster) slotSet {
	return slotSet(vsr.SlotSet(c.answered &^ c.blank).Where(func(slot vsr.Slot) bool { return anotherDisk(roster, slot, c.disks[slot]) }))
}

// emptyReplacedDisks handles a cold start that waits because replaced disks answer in place of their successors. That
// breaks P5: see journal/bugs/stall-snapshot-from-before-a-wipe.md. It records the breach, and empties the disks so that the
// run can check the other promises. It reports whether there were any. Status must name the wait, and no such disk may be a sound one.
func (w *world) emptyReplacedDisks() bool {
	caller := w.holderOfBestLog()
	if caller == nil || w.primary() != nil {
		return false
	}
	replaced := w.disksThatBlock(caller)
	if notice := caller.replica.Status().Notice; replaced != 0 && !strings.Contains(notice, "taken the place") {
		violate(liveness, "%v waits because of the replaced disks %v, and says %q", caller, replaced, notice)
	}
	for slot := range replaced.each {
		if !w.amnesia[slot].forgot {
			violate(liveness, "%v takes the sound disk %d for a replaced one\n  %s", caller, slot, w.describeAll())
		}
		w.probes["sim: cold start waits for a replaced disk's successor"]++
		w.knownStall = &Violation{liveness, fmt.Sprintf("a cold start waited until the replaced disk of replica %d was emptied", slot)}
		w.wipe(w.machines[slot])
		w.start(w.machines[slot], 0)
	}
	return replaced != 0
}

// holderOfBestLog returns the running process with history whose log ends last, or nil.
func (w *world) holderOfBestLog() (best *process) {
	for p := range w.running {
		if p.state.EverSeated && (best == nil || p.state.Head.Beats(best.state.Head)) {
			best = p
		}
	}
	return best
}

// disksThatBlock returns the slots whose replaced disks keep a process from calling the roll.
func (w *world) disksThatBlock(caller *process) slotSet {
	protocol := caller.replica.Protocol()
	rosters := []*vsr.Roster{new(protocol.CommittedBase().Roster)}
	for _, e := range protocol.Upcoming(caller.state.Commit.Index, caller.state.Commit.Index, math.MaxInt64) {
		if e.Kind.SetsRoster() {
			rosters = append(rosters, e.Roster)
		}
	}
	var running, replaced, vouched, listed slotSet
	for p := range w.running {
		running |= only(p.slot)
		if p.state.Vouched {
			vouched |= only(p.slot)
		}
		for _, roster := range rosters {
			if p.state.EverSeated && anotherDisk(roster, p.slot, p.state.Disk) {
				replaced |= only(p.slot)
			}
		}
	}
	waitEnds := w.plan.shortWait()
	for _, roster := range rosters {
		if silent := w.everyone()&^running | replaced; silent.size() > roster.Members.Len()/2 {
			return replaced
		}
		listed |= seatsOf(roster) & slotSet(roster.Members)
		waitEnds = waitEnds && w.plan.enoughVouched(roster, vouched&^replaced, caller.state.Roster.Version)
	}
	if waitEnds {
		return 0
	}
	return replaced & listed
}
