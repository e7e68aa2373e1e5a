package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// drawColdStart gives two thirds of the seeds watermarks, and half of those a cold start that
// waits for a limited time. It has a random stream of its own, like [plan.drawThresholds].
func (p *plan) drawColdStart(seed uint64) {
	r := rand.New(rand.NewPCG(seed, 0x636f6c6473746172))
	if r.IntN(3) == 0 {
		return
	}
	p.watermarks = true
	p.replica.Protocol.Watermark = pick(r, election/2, election, 3*election)
	if r.IntN(2) == 0 {
		// Some waits are so short that every partition tests the short call. Safety must not
		// depend on the length, as long as no watermark is fooled.
		p.replica.Protocol.ColdStart = pick(r, tick, election, 4*election)
	}
	for range r.IntN(3) {
		p.faults = append(p.faults, pick(r, watermarkFaults...))
	}
}

const watermarkName = "watermark"

var watermarkFaults = []*fault{
	{"bad watermark", (*world).badWatermark},
	{"old machine", (*world).oldMachine},
	{"long power cut", (*world).longPowerCut},
}

// shortWait reports whether a roll call may go without silent slots by itself.
func (p *plan) shortWait() bool { return p.replica.Protocol.ColdStart > 0 }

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
// A short wait promises nothing if a watermark has been fooled while too many slots are silent,
// and random faults silence any number. So during those faults, a machine whose watermark has been
// fooled loses the watermark. [world.requireShortColdStart] tests a fooled watermark.
func (w *world) checkDiskState(p *process) bool {
	w.checkCopy(p)
	forgot := w.amnesia[p.slot].forgot
	switch p.replica.Protocol().DiskState() {
	case vsr.GoneBack:
		if !forgot && !p.disk.everDamaged {
			violate(durability, "%v has forgotten nothing, and gave up its history because of its watermark", p)
		}
	case vsr.Vouched:
		if !forgot {
			break
		}
		w.probes["sim: watermark is fooled"]++
		if w.plan.shortWait() && !w.silenceIsBounded {
			w.kill(p.machine, killed)
			p.machine.watermark = nil
			return false
		}
	default:
	}
	return true
}

// mayGoWithout reports whether a roll call that some slots of a roster have not answered was
// entitled to close.
func (w *world) mayGoWithout(caller *process, roster *vsr.Roster) bool {
	call := w.oracle.calls[caller.state.Incarnation]
	trusted := call.vouched
	switch {
	case caller.resumedAs == caller.state.Incarnation:
		trusted = call.answered&^call.blank | only(caller.slot)
	case !w.plan.shortWait():
		return false
	case caller.state.Vouched || caller.calledVouched:
		trusted |= only(caller.slot)
	}
	return mostOf(roster, trusted&seatsOf(roster))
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
// themselves if the plan has a short wait, and otherwise at an operator's command.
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
	if !w.plan.shortWait() {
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
