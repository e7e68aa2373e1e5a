package sim

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// Random faults seldom line up in the way that the hard bugs need. A model of the protocol's rules
// took a million schedules to show one such bug, and did so only when a single step could wipe and
// reseat a replica. The directed faults in this file, and in the files named after it, each follow
// a fixed outline and leave the details to chance.

// A trigger runs a function once, when a process reaches a given probe or sends a given kind of
// message.
type trigger struct {
	event   string
	firedOn *process // nil until the trigger fires
	then    func(*process)
}

// fireTriggers is called with the name of each probe that is reached, and with each message that is
// sent.
func (w *world) fireTriggers(p *process, what any) {
	if len(w.triggers) == 0 {
		return
	}
	name, ok := what.(string)
	if !ok {
		name = kindOf(what)
	}
	w.triggers = slices.DeleteFunc(w.triggers, func(a *trigger) bool {
		if a.event == name {
			a.firedOn = p
			w.after(0, func() { a.then(p) })
		}
		return a.event == name
	})
}

// onEvent calls then on the next process that reaches a probe or sends a kind of message, before
// that process's next input.
func (w *world) onEvent(event string, then func(*process)) *trigger {
	a := &trigger{event: event, then: func(p *process) {
		if !p.dead && !w.faultsEnded {
			w.note("a trigger fires at %q", event)
			w.probes["sim: trigger fires"]++
			then(p)
		}
	}}
	w.triggers = append(w.triggers, a)
	return a
}

// transitions lists events at which some change is half done, grouped by the fault that causes
// them.
var transitions = []struct {
	cause    *fault
	triggers []string
}{
	{&fault{run: (*world).crash}, []string{"StartViewChange", "DoViewChange", "view change", "vacate", "seat", "SeatRequest"}},
	{&fault{run: (*world).partition}, []string{"DoViewChange", "view change", "follower replaces uncommitted entries", "Resign"}},
	{&fault{run: (*world).powerCut}, []string{"roll call begins", "RollAnswer", "roll call closes", "roll call closes"}},
	{&fault{run: (*world).wipeDisk}, []string{
		"vacate", "seat", "checkpoint replaces the log", "rebuild: installed a checkpoint", "rebuild: moved to a newer checkpoint",
	}},
}

var triggeredFaults = []*fault{
	{run: (*world).crash},
	{run: (*world).crashInJob},
	{run: (*world).powerCut},
	{run: (*world).pauseProcess},
	{run: (*world).partition},
	{run: (*world).wipeDisk},
	{run: (*world).holdFrames},
	{run: (*world).hungDisk},
}

// faultInTransition starts a transition, and injects a second fault in the middle of it.
func (w *world) faultInTransition(_ *task, m *machine) {
	phase := pick(w.rand, transitions...)
	w.onEvent(pick(w.rand, phase.triggers...), func(p *process) {
		victim := w.machines[p.slot]
		if w.chance(0.25) {
			victim = w.pickTarget()
		}
		w.spawn(func(t *task) {
			t.sleep(w.upTo(pick(w.rand, 0, 2*w.net.latency, 2*tick)))
			pick(w.rand, triggeredFaults...).run(w, t, victim)
		})
	})
	w.inject(phase.cause, m)
}

// awaitWrite sends the primary a write, and waits for a commit.
func (w *world) awaitWrite(t *task) {
	if p := w.primary(); p != nil {
		r := w.write(p, w.newOperation())
		t.await(2*election, func() bool { return r.ended })
	}
}

// compact drives the log through the given number of checkpoints, with writes between them.
func (w *world) compact(t *task, checkpoints int) {
	for range checkpoints {
		p := w.primary()
		if p == nil {
			t.sleep(election)
			continue
		}
		r := w.write(p, w.newOperation(), w.newOperation(), w.newOperation())
		w.sendSettingsChange(p, w.newSettingsChange(func(*statemachine.Settings) {}))
		t.await(election, func() bool { return r.ended })
	}
}

// overtakenRebuild makes a replica copy a checkpoint, and stalls the copy part of the way through
// until the donors have moved on to newer checkpoints.
func (w *world) overtakenRebuild(t *task, m *machine) {
	if !t.await(10*election, w.founded) {
		return
	}
	if w.chance(0.4) || !w.forgetSomehow(m) {
		w.kill(m, powerLost)
	}
	t.await(3*election, func() bool { return w.primary() != nil })
	w.compact(t, 6)
	w.start(m, 0)
	p, pieces := m.process, 1+w.rand.IntN(5)
	if p == nil {
		return
	}
	stall := w.intercept(func(packet *packet) bool {
		if packet.bulk && packet.to == m.slot {
			pieces--
		}
		return packet.bulk && packet.to == m.slot && pieces < 0
	})
	t.await(5*election, func() bool { return pieces < 0 || p.dead || p.state.Voter })
	w.compact(t, 2+w.rand.IntN(3))
	w.removeRule(stall)
	w.release(stall, nil)
}

// straggler keeps the primary executing without a break, and restarts a replica that is too slow to
// catch up. When the primary throttles itself for that replica, another fault may be injected into
// either.
func (w *world) straggler(t *task, m *machine) {
	before := w.oracle.committed.Index
	t.sleep(5 * election)
	var logRate int64
	for _, e := range w.oracle.log[before:] {
		logRate += 2 * int64(len(e.Encoded()))
	}
	w.note("execution takes %d bytes a second everywhere, and is slowest on %d", logRate, m.slot)
	for _, other := range w.machines {
		other.slowness[work.Apply] = 3 * tick
		other.executeRate = logRate
	}
	m.slowness[work.Apply] = pick(w.rand, 2*election, 3*election)
	w.kill(m, killed)
	w.onEvent("writes wait for a returning replica", func(p *process) {
		w.inject(pick(w.rand, triggeredFaults...), pick(w.rand, p.machine, m, w.pickTarget()))
	})
	t.sleep(w.upTo(4 * election))
	w.start(m, 0)
	t.sleep(60 * election)
}

// forgottenVote delays the votes in an election, wipes the candidate and some of its voters, and
// delivers the old votes during the candidate's next campaign.
func (w *world) forgottenVote(t *task, m *machine) {
	primary := w.primary()
	if primary == nil || primary.slot == m.slot {
		return
	}
	voters := w.some(max(w.members().size()/2-1, 1), w.everyone()&^only(primary.slot)&^only(m.slot))
	votes := w.intercept(func(p *packet) bool {
		return kindOf(p.message) == "DoViewChange" && p.from.slot != m.slot && voters.has(p.from.slot)
	})
	campaign := func(hearers slotSet) {
		primary.stopClock()
		dropRivals := w.intercept(func(p *packet) bool {
			kind := kindOf(p.message)
			return kind == "Poll" && p.from.slot != m.slot || kind == "StartViewChange" && !hearers.has(p.to)
		})
		t.await(3*election, func() bool {
			return len(dropRivals.held) > 0 && m.process != nil && m.process.state.View > primary.state.View
		})
		t.sleep(2 * (w.net.latency + w.net.jitter))
		w.removeRule(dropRivals)
		primary.startClock()
	}
	campaign(voters)
	w.removeRule(votes)
	for slot := range (voters | only(m.slot)).each {
		if w.mayForget(slot) {
			w.wipe(w.machines[slot])
		}
	}
	for slot := range (voters | only(m.slot)).each {
		w.reseat(t, slot)
	}
	campaign(w.some(1, w.everyone()&^voters&^only(primary.slot)&^only(m.slot)))
	w.release(votes, nil)
}

// forgetfulQuorum commits a write on a bare quorum, and makes all but one replica of that quorum
// forget the write. Those replicas then meet the replicas that never had the write, while the last
// holder is cut off.
func (w *world) forgetfulQuorum(t *task, _ *machine) {
	primary := w.primary()
	if primary == nil {
		return
	}
	f := w.membership.tolerance
	stragglers := w.some(f, w.everyone()&^only(primary.slot))
	holders := w.everyone() &^ stragglers
	reconnectStragglers := w.isolate(stragglers)
	for slot := range holders.each {
		w.machines[slot].images = []*disk{w.image(w.machines[slot])}
	}
	w.awaitWrite(t)

	last := w.some(1, holders)
	reconnectLast := w.isolate(last)
	for slot := range (holders &^ last).each {
		w.forgetSomehow(w.machines[slot])
		w.start(w.machines[slot], 0)
	}
	for slot := range stragglers.each {
		if w.chance(0.3) {
			w.kill(w.machines[slot], powerLost)
			w.start(w.machines[slot], 0)
		}
	}
	reconnectStragglers()
	t.sleep(3*election + w.faultDuration())
	reconnectLast()
}

// stalePrimary stops the clock of a primary or a candidate, and replaces its supporters one by one.
// It then delivers all the messages that the old supporters had sent to that process.
func (w *world) stalePrimary(t *task, m *machine) {
	p := w.primary()
	if w.chance(0.5) {
		a := w.onEvent(pick(w.rand, "StartViewChange", "view change", "seat", "vacate"), func(*process) {})
		w.inject(&fault{run: (*world).crash}, m)
		t.await(5*election, func() bool { return a.firedOn != nil })
		p = a.firedOn
	}
	if p == nil || p.dead {
		return
	}
	p.stopClock()
	held := w.intercept(func(packet *packet) bool { return packet.to == p.slot })
	t.sleep(w.upTo(tick))
	reconnect := w.cut(only(p.slot), w.everyone())
	t.sleep(2 * election)
	for slot := range w.some(w.rand.IntN(3), w.everyone()&^only(p.slot)).each {
		if w.forgetSomehow(w.machines[slot]) {
			w.reseat(t, slot)
		}
	}
	w.awaitWrite(t)
	w.removeRule(held)
	if !p.dead {
		w.anyRequest(p)
	}
	// Deliver mainly the frames of processes that have since died.
	w.release(held, func(packet *packet) bool { return packet.from.dead || w.chance(0.1) })
	t.sleep(w.faultDuration())
	reconnect()
	t.sleep(w.upTo(election))
	p.startClock()
}

// competingPrimaries lets each new primary reach only a few followers before it is cut off, so that
// conflicting uncommitted entries from many views accumulate.
func (w *world) competingPrimaries(t *task, _ *machine) {
	for range 2 + w.rand.IntN(4) {
		if !t.await(5*election, func() bool { return w.primary() != nil }) {
			return
		}
		p := w.primary()
		few := w.some(w.rand.IntN(w.plan.slots/2+1), w.everyone())
		dropPrepares := w.intercept(func(packet *packet) bool {
			_, prepare := packet.message.(vsr.Prepare)
			return prepare && packet.from == p && (!few.has(packet.to) || w.chance(0.2))
		})
		w.write(p, w.newOperation())
		t.sleep(w.upTo(3 * tick))
		reconnect := w.isolate(only(p.slot))
		w.removeRule(dropPrepares)
		t.await(5*election, func() bool { next := w.primary(); return next != nil && next != p })
		reconnect()
	}
}
