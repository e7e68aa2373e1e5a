package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// drawColdStart gives two thirds of the seeds watermarks. In half of those a bare quorum goes on after a
// short wait, and in most of the rest all members but one do. It has a random stream of its own, like [plan.drawThresholds].
func (p *plan) drawColdStart(seed uint64) {
	r := rand.New(rand.NewPCG(seed, 0x636f6c6473746172))
	if r.IntN(3) == 0 {
		return
	}
	p.watermarks = true
	p.replica.Protocol.Watermark = pick(r, election/2, election, 3*election)
	// Some waits are so short that every partition tests the short call. Safety must not depend on the length.
	waits := []time.Duration{tick, election, 4 * election}
	if r.IntN(2) == 0 {
		p.replica.Protocol.ColdStart, p.replica.Protocol.BareQuorum = pick(r, waits...), true
	}
	for range r.IntN(3) {
		p.faults = append(p.faults, pick(r, watermarkFaults...))
	}
	if !p.bareQuorum() {
		p.replica.Protocol.ColdStart = pick(r, append(waits, vsr.Forever)...)
	}
}

const watermarkName = "watermark"

var watermarkFaults = []*fault{
	{"bad watermark", (*world).badWatermark},
	{"old machine", (*world).oldMachine},
	{"long power cut", (*world).longPowerCut},
}

// shortWait reports whether a run lasts long enough for a roll call to go without silent slots by itself.
func (p *plan) shortWait() bool { return p.replica.Protocol.ColdStart > 0 }

// bareQuorum reports whether any quorum of vouched disks may make that call.
func (p *plan) bareQuorum() bool { return p.replica.Protocol.BareQuorum }

// enoughVouched reports whether the guarantees let some vouched disks of a roster go on by themselves, at a cluster version.
func (p *plan) enoughVouched(roster *vsr.Roster, vouched slotSet, version vsr.Version) bool {
	members := slotSet(roster.Members)
	switch {
	case p.replica.Protocol.ColdStart == vsr.Forever:
		return false
	case version < vsr.Version8:
		return p.bareQuorum() && mostOf(roster, vouched&seatsOf(roster))
	case p.bareQuorum():
		return mostOf(roster, vouched)
	}
	left := (members &^ vouched).size()
	return left == 0 || left == 1 && members.size() > 3
}

// watermarkDevice returns the device on which a machine keeps its watermark, or nil if the plan
// has no watermarks.
func (w *world) watermarkDevice(m *machine) *memfs.FS {
	if w.plan.watermarks && m.watermark == nil {
		m.watermark = memfs.New()
	}
	return m.watermark
}

// restoreMachine puts back an old image of both devices, which no watermark can show.
func (w *world) restoreMachine(m *machine, image *disk) {
	w.restore(m, image)
	w.note("so is the watermark of %d", m.slot)
	m.watermark = nil
	if image.watermark != nil {
		m.watermark = image.watermark.Clone()
	}
}

// checkDiskState checks what a process has made of its watermark, before the process has sent
// anything. It reports false if the process must start again.
//
// Random faults silence any number of slots, and a short call then survives only so many old images: see
// [world.imagesSurvived]. So during those faults, an image beyond that number loses its watermark. Beside a
// disk that was written off, any call is as weak as a short one, so such an image is wiped.
// [world.requireShortColdStart] tests more images, while few slots are silent.
func (w *world) checkDiskState(p *process) bool {
	w.checkCopy(p)
	a, state := &w.amnesia[p.slot], p.replica.Protocol().DiskState()
	if state == vsr.GoneBack && !a.forgot && !p.disk.everDamaged {
		violate(durability, "%v has forgotten nothing, and gave up its history because of its watermark", p)
	}
	if !a.forgot || state < vsr.Unvouched {
		return true
	}
	if state == vsr.Vouched {
		w.probes["sim: watermark is fooled"]++
	}
	switch {
	case w.silenceIsBounded:
	case w.writtenOff&w.members() != 0 && !w.survivesImage(p.slot, vsr.Unvouched):
		w.wipe(p.machine)
		return false
	case state == vsr.Vouched && !w.survivesImage(p.slot, vsr.Vouched):
		w.kill(p.machine, killed)
		p.machine.watermark = nil
		return false
	}
	a.passesFor = state
	return true
}

// imagesSurvived returns beside how many old images a short call must lose nothing, however many slots are silent.
func (w *world) imagesSurvived() int {
	if w.plan.bareQuorum() {
		return 0
	}
	return max(w.membership.tolerance-1, 1)
}

// survivesImage reports whether the promises allow a slot to be one more old image that passes for a given state, or a better one.
func (w *world) survivesImage(slot vsr.Slot, state vsr.DiskState) bool {
	others := vsr.SlotSet(w.everyone() &^ only(slot)).Where(func(other vsr.Slot) bool {
		return w.twins[other] != nil || w.amnesia[other].forgot && w.amnesia[other].passesFor >= state
	})
	return !w.plan.shortWait() || others.Len() < w.imagesSurvived()
}

// mayGoWithout reports whether a roll call that some slots of a roster have not answered was
// entitled to close.
func (w *world) mayGoWithout(caller *process, roster *vsr.Roster) bool {
	call, version := w.oracle.calls[caller.state.Incarnation], caller.state.Roster.Version
	if caller.resumedAs == caller.state.Incarnation {
		trusted := call.answered&^call.blank | only(caller.slot)
		return mostOf(roster, trusted&seatsOf(roster)) || version >= vsr.Version8 && mostOf(roster, trusted)
	}
	vouched := call.vouched
	if caller.state.Vouched || caller.calledVouched {
		vouched |= only(caller.slot)
	}
	if !w.plan.enoughVouched(roster, vouched, version) {
		return false
	}
	if !w.plan.bareQuorum() {
		w.probes["sim: all members but one restart by themselves"]++
		if vsr.SlotSet(vouched).Where(func(slot vsr.Slot) bool { return w.amnesia[slot].forgot }) != 0 {
			w.probes["sim: all members but one restart beside an old image"]++
		}
	}
	return true
}

// heardIncumbents reports whether a roll call has heard a quorum of the very processes that a roster
// seats, each of which has voted. It goes by which process sent each frame, and not by what the frames claim.
func (o *oracle) heardIncumbents(caller *process, roster *vsr.Roster) bool {
	answerers := o.calls[caller.state.Incarnation].answerers
	answerers[caller.slot] = append(answerers[caller.slot], caller)
	return mostOf(roster, seatsWhere(roster, func(seat vsr.Incarnation) bool {
		holder := o.senders[seat]
		return holder != nil && o.hasVoted[holder] && slices.Contains(answerers[holder.slot], holder)
	}))
}

// badWatermark deletes, corrupts, hangs or breaks a machine's watermark.
func (w *world) badWatermark(t *task, m *machine) {
	device, p := m.watermark, m.process
	if device == nil || p == nil {
		return
	}
	switch w.rand.IntN(4) {
	case 0:
		w.note("watermark %d is deleted", m.slot)
		_ = device.Remove(watermarkName) // it may be missing already
	case 1:
		w.note("watermark %d is corrupted", m.slot)
		for range pick(w.rand, 1, 8) {
			device.Corrupt(w.rand, func(string) bool { return true })
		}
	case 2:
		w.note("watermark %d hangs", m.slot)
		free := p.hang(work.Watermark)
		t.sleep(2 * w.faultDuration())
		free()
	default:
		w.note("watermark %d fails", m.slot)
		device.FailAfter(w.rand.IntN(3), syscall.EIO)
		t.sleep(2 * w.faultDuration())
		device.FailAfter(0, nil)
	}
}

// oldMachine restores a whole machine from a snapshot.
func (w *world) oldMachine(t *task, m *machine) {
	m.images = append(m.images, w.image(m))
	t.sleep(w.faultDuration())
	if w.mayForget(m.slot) && m == w.machines[m.slot] && len(m.images) > 0 { // a removal erases the images
		w.restoreMachine(m, pick(w.rand, m.images...))
		w.restartLater(t, m.slot)
	}
}

// longPowerCut takes the whole cluster down, and keeps up to f machines down for longer than any wait.
func (w *world) longPowerCut(t *task, _ *machine) {
	late := w.some(1+w.rand.IntN(w.plan.slots/2), w.everyone())
	for _, m := range w.machines {
		w.kill(m, powerLost)
		if w.chance(0.2) {
			w.forgetSomehow(m)
		}
		if !late.has(m.slot) {
			w.start(m, 0)
		}
	}
	t.sleep(5*election + w.faultDuration())
	for slot := range late.each {
		w.start(w.machines[slot], 0)
	}
}

// resume plays the operator of `ledgerlog resume` at one replica. With an empty token it only asks
// for a plan.
func (w *world) resume(p *process, without slotSet, token string) (plan vsr.ResumePlan, err error) {
	err = errors.New("the process is paused")
	if p.paused == 0 {
		p.input(func() {
			plan, err = p.replica.Resume(vsr.SlotSet(without), token)
			if err == nil && token != "" {
				p.resumedAs = p.replica.Protocol().Self().Incarnation
			}
		})
	}
	return plan, err
}

// resumer repeats `ledgerlog resume` at every replica, until it is stopped.
func (w *world) resumer(t *task, without slotSet) {
	for {
		t.sleep(2 * election)
		for p := range w.running {
			if plan, err := w.resume(p, without, ""); err == nil {
				_, err = w.resume(p, without, plan.Token)
				w.note("%v is told to resume: %v", p, err)
			}
		}
	}
}

// requireShortColdStart cuts the power to a healthy cluster under load. Up to f machines are then
// gone, have forgotten, or have been restored whole. The rest must take writes again: by
// themselves if the plan allows a bare quorum, and otherwise at an operator's command.
func (w *world) requireShortColdStart() {
	w.require("every disk is vouched for", w.every(func(p *process) bool { return p.state.Vouched || !w.plan.watermarks }))
	w.spawn(w.load)
	w.runFor(w.plan.replica.Protocol.Watermark + 2*election) // a write mends a watermark that was deleted or corrupted
	w.stopTasks()
	w.note("the power fails, and some machines never return")
	var faulty, gone slotSet
	for _, m := range w.machines {
		w.kill(m, powerLost)
		if w.amnesia[m.slot].forgot || m.disk.isDamaged() {
			faulty |= only(m.slot)
		}
	}
	for slot := range w.some(w.membership.tolerance-faulty.size(), w.everyone()&^faulty).each {
		switch m := w.machines[slot]; {
		case gone == 0 || w.chance(0.4):
			gone |= only(slot)
		case len(m.images) > 0 && w.chance(0.5):
			w.restoreMachine(m, pick(w.rand, m.images...))
		default:
			w.forgetSomehow(m)
		}
	}
	w.silenceIsBounded = true
	for slot := range (w.everyone() &^ gone).each {
		w.start(w.machines[slot], 0)
	}
	if !w.plan.bareQuorum() {
		w.spawn(func(t *task) { w.resumer(t, gone) })
	}
	for slot := range (w.everyone() &^ gone).each {
		w.require("the machines that are left take writes", w.retryUntilAnswered(slot, w.writing(w.newAccount())))
	}
	w.silenceIsBounded = false
	for slot := range gone.each {
		w.probes["sim: writes resume without a machine"]++
		if w.chance(0.5) && w.mayForget(slot) {
			w.wipe(w.machines[slot])
			w.machines[slot].watermark = nil
		}
	}
}

// requireRestartByItself cuts the power to a healthy cluster under load, after some members may have lost their seats.
// As many members as the plan's wait allows never return. The rest must take writes with no operator.
// Unless a bare quorum goes on, one of them may be restored whole, to before the last writes.
func (w *world) requireRestartByItself() {
	vouched := func(p *process) bool { return p.state.Vouched }
	w.require("every disk is vouched for", w.every(vouched))
	w.spawn(w.load)
	w.runFor(w.plan.replica.Protocol.Watermark + 2*election) // a write mends a watermark that was deleted or corrupted
	w.stopTasks()
	roster := w.oracle.committed.Roster
	if roster.Version < vsr.Version8 || w.forgetful() != 0 || !w.plan.bareQuorum() && w.members().size() == 3 {
		return
	}
	if unseated := w.some(w.rand.IntN(1+w.members().size()/2), w.members()); unseated != 0 && w.standbys() == 0 {
		w.requireVacancyDespiteElections(unseated)
	}
	gone, restored := w.some(1, w.members()), slotSet(0)
	if w.plan.bareQuorum() {
		gone = w.some(1+w.rand.IntN(w.members().size()/2), w.members())
	} else if w.chance(0.5) {
		restored = w.some(1, w.members()&^gone)
	}
	var image *disk
	for slot := range restored.each {
		image = w.image(w.machines[slot])
	}
	w.spawn(w.load)
	w.runFor(w.upTo(3 * election))
	w.stopTasks()
	w.cutPower()
	for slot := range restored.each {
		w.restoreMachine(w.machines[slot], image)
	}
	w.startAll(w.everyone() &^ gone)
	for slot := range (w.members() &^ gone).each {
		w.require("the vouched disks restart by themselves", w.retryUntilAnswered(slot, w.writing(w.newAccount())))
	}
}
