package sim

import "github.com/ledgerlog/ledgerlog/internal/vsr"

// staleRollCall holds back a roll call while the cluster recovers without it, and
// then has it answered by one forgetful disk after another.
func (w *world) staleRollCall(t *task, m *machine) {
	for _, m := range w.machines {
		m.images = []*disk{w.image(m)}
	}
	if p := w.primary(); p != nil && w.chance(0.8) {
		m = w.machines[p.slot] // only the best log may call
	}
	calls := w.intercept(func(p *packet) bool { return kindOf(p.message) == "RollCall" })
	a := w.onEvent("roll call begins", (*process).stopClock)
	// Nobody hears a primary or wins an election, so that one who restarts gives up on both.
	silence := w.intercept(func(p *packet) bool {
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
	w.removeRule(silence)
	if caller := a.firedOn; caller != nil {
		deaf := w.intercept(func(p *packet) bool {
			kind := kindOf(p.message)
			return p.to == caller.slot && (kind == "Prepare" || kind == "Keepalive" || kind == "Poll")
		})
		w.answerInTurn(t, caller, calls)
		w.removeRule(deaf)
		caller.startClock()
	}
	w.removeRule(calls)
}

// answerInTurn lets the others take a write. Then f of them answer a call blank
// and regain their seats, and the other f answer it from old images.
func (w *world) answerInTurn(t *task, caller *process, calls *rule) {
	reconnect := w.cut(only(caller.slot), w.everyone())
	t.await(10*election, func() bool { return w.primary() != nil })
	w.awaitWrite(t)

	others := w.everyone() &^ only(caller.slot)
	images := w.some(w.plan.slots/2, others)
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

// partialVacancy cuts the power while the entry that vacates a slot is on only some
// disks, and brings that slot back last.
func (w *world) partialVacancy(t *task, m *machine) {
	primary := w.primary()
	if primary == nil || primary.slot == m.slot {
		return
	}
	unaware := w.some(w.plan.slots-w.rand.IntN(w.plan.slots), w.everyone())
	a := w.onEvent("vacate", func(*process) {})
	muffle := w.intercept(func(p *packet) bool {
		return a.firedOn != nil && kindOf(p.message) == "Prepare" && unaware.has(p.to)
	})
	w.kill(m, killed)
	w.start(m, 0)
	t.await(5*election, func() bool { return a.firedOn != nil })
	t.sleep(w.upTo(2 * tick))
	w.removeRule(muffle)
	for _, other := range w.machines {
		w.kill(other, powerLost)
		if other != m {
			w.start(other, 0)
		}
	}
	t.sleep(2*election + w.faultDuration())
	w.start(m, 0)
}

// runDirectedFault springs one trap on a sound cluster, and lets it run to its end. In the
// storm, the longer ones are nearly always spoilt by another fault, or cut short.
func (w *world) runDirectedFault(trap func(*world, *task, *machine)) {
	w.note("one more trap")
	ended := false
	w.faultsEnded = false
	w.spawn(w.load)
	w.spawn(func(t *task) {
		trap(w, t, w.pickTarget())
		ended = true
	})
	w.runUntil(livenessTimeout, func() bool { return ended })
}
