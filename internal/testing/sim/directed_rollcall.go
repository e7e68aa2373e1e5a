package sim

import (
	"math/rand/v2"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// staleRollCall delays a roll call while the cluster recovers without it. Replicas whose disks have
// forgotten then answer the old call, one after another.
func (w *world) staleRollCall(t *task, m *machine) {
	for _, m := range w.machines {
		m.images = []*disk{w.image(m)}
	}
	if p := w.primary(); p != nil && w.chance(0.8) {
		m = w.machines[p.slot] // only the best log may call
	}
	calls := w.intercept(func(p *packet) bool { return kindOf(p.message) == "RollCall" })
	a := w.onEvent("roll call begins", (*process).stopClock)
	// No replica hears a primary or wins an election, so a restarted replica falls back on a roll
	// call.
	dropLeadership := w.intercept(func(p *packet) bool {
		kind := kindOf(p.message)
		return kind == "Prepare" || kind == "Keepalive" || kind == "StartViewChange"
	})
	t.sleep(election)
	w.kill(m, killed)
	w.start(m, 0)
	if m.process != nil && w.chance(0.8) {
		m.process.offset += 10 * election // it seems to have waited long enough
	}
	t.await(15*election, func() bool { return a.firedOn != nil })
	t.sleep(tick)
	w.removeRule(dropLeadership)
	if caller := a.firedOn; caller != nil {
		dropToCaller := w.intercept(func(p *packet) bool {
			kind := kindOf(p.message)
			return p.to == caller.slot && (kind == "Prepare" || kind == "Keepalive" || kind == "Poll")
		})
		w.answerInTurn(t, caller, calls)
		w.removeRule(dropToCaller)
		caller.startClock()
	}
	w.removeRule(calls)
}

// answerInTurn lets the replicas other than the caller commit a write. Then f of them answer the
// call from blank disks and regain their seats, and the other f answer it from old images.
func (w *world) answerInTurn(t *task, caller *process, calls *rule) {
	reconnect := w.cut(only(caller.slot), w.everyone())
	t.await(10*election, func() bool { return w.primary() != nil })
	w.awaitWrite(t)

	others := w.everyone() &^ only(caller.slot)
	images := w.some(w.membership.tolerance, others)
	answer := func(slot vsr.Slot) {
		w.start(w.machines[slot], 0)
		w.release(calls, func(p *packet) bool { return p.to == slot })
		t.sleep(2 * tick)
	}
	for slot := range (others &^ images).each {
		if m := w.machines[slot]; w.mayForget(slot) {
			w.wipe(m)
			answer(slot)
			if w.mayForget(slot) {
				w.wipe(m)
				w.reseat(t, slot)
			}
		}
	}
	reconnect()
	reconnect = w.cut(others&^images, images)
	for slot := range images.each {
		if m := w.machines[slot]; w.mayForget(slot) && len(m.images) > 0 {
			w.restore(m, m.images[0])
			answer(slot)
		}
	}
	t.sleep(w.faultDuration())
	reconnect()
}

// partialVacancy cuts the power while the entry that vacates a slot is on only some disks, and
// restarts that slot last.
func (w *world) partialVacancy(t *task, m *machine) {
	primary := w.primary()
	if primary == nil || primary.slot == m.slot {
		return
	}
	unaware := w.some(w.plan.slots-w.rand.IntN(w.plan.slots), w.everyone())
	a := w.onEvent("vacate", func(*process) {})
	dropPrepares := w.intercept(func(p *packet) bool {
		return a.firedOn != nil && kindOf(p.message) == "Prepare" && unaware.has(p.to)
	})
	w.kill(m, killed)
	w.start(m, 0)
	t.await(5*election, func() bool { return a.firedOn != nil })
	t.sleep(w.upTo(2 * tick))
	w.removeRule(dropPrepares)
	for _, other := range w.machines {
		w.kill(other, powerLost)
		if other != m {
			w.start(other, 0)
		}
	}
	t.sleep(2*election + w.faultDuration())
	w.start(m, 0)
}

// drawRollCallFaults gives a fifth of the seeds a fault that is aimed at a roll call. It has a
// random stream of its own, like [plan.drawThresholds].
func (p *plan) drawRollCallFaults(seed uint64) {
	if r := rand.New(rand.NewPCG(seed, 0x726f6c6c63616c6c)); r.IntN(5) == 0 {
		p.rollCallFault = pick(r, (*world).deathInRollCall, (*world).deathInRollCall, (*world).coldStartOverBrokenLinks, (*world).coldStartOverBrokenLinks, (*world).banReplica)
	}
}

// deathInRollCall has a restarted replica call the roll among voters, and takes a member away while that call
// runs. The restarted replica may be a second process, whose paused original then returns.
func (w *world) deathInRollCall(t *task, m *machine) {
	dropLeadership := w.intercept(func(p *packet) bool {
		kind := kindOf(p.message)
		return kind == "Prepare" || kind == "Keepalive" || kind == "StartViewChange"
	})
	call := w.onEvent(pick(w.rand, "roll call begins", "RollAnswer", "roll call closes"), func(p *process) {
		w.isolate(only(pick(w.rand, p.slot, w.pickTarget().slot))) // until the cluster is healed
	})
	if w.chance(0.3) {
		w.spawn(func(t *task) { w.twinSlot(t, m) })
	} else {
		w.kill(m, killed)
		w.start(m, 0)
	}
	t.await(15*election, func() bool { return call.firedOn != nil })
	w.removeRule(dropLeadership)
	w.spawn(func(t *task) {
		t.sleep(w.upTo(8 * election))
		pick(w.rand, triggeredFaults...).run(w, t, w.pickTarget())
	})
	t.sleep(6*election + w.faultDuration())
}

// coldStartOverBrokenLinks cuts the power, and breaks one link of each machine. Another fault may strike meanwhile.
func (w *world) coldStartOverBrokenLinks(t *task, victim *machine) {
	for _, m := range w.machines {
		w.kill(m, powerLost)
		if w.chance(0.2) {
			w.forgetSomehow(m)
		}
		w.cut(only(m.slot), w.some(1, w.everyone()&^only(m.slot))) // until the cluster is healed
		w.start(m, 0)
	}
	if w.chance(0.5) {
		t.sleep(w.upTo(14 * election))
		pick(w.rand, triggeredFaults...).run(w, t, victim)
	}
	t.await(20*election, func() bool { return w.primary() != nil })
}

// requireRecoveryFrom runs a directed fault, and heals the cluster.
func (w *world) requireRecoveryFrom(fault func(*world, *task, *machine)) {
	w.runDirectedFault(fault)
	w.heal()
	w.requireRecovery()
}

// runDirectedFault runs one directed fault to its end on a healthy cluster. In the fault phase, the
// longer directed faults are nearly always disturbed by another fault, or cancelled.
func (w *world) runDirectedFault(run func(*world, *task, *machine)) {
	w.note("one more directed fault")
	ended := false
	w.faultsEnded = false
	w.spawn(w.load)
	w.spawn(func(t *task) {
		run(w, t, w.pickTarget())
		ended = true
	})
	w.runUntil(livenessTimeout, func() bool { return ended })
}
