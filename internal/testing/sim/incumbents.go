package sim

import (
	"math/rand/v2"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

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

// drawRollCallFaults gives a fifth of the seeds a fault that is aimed at a roll call. It has a
// random stream of its own, like [plan.drawThresholds].
func (p *plan) drawRollCallFaults(seed uint64) {
	if r := rand.New(rand.NewPCG(seed, 0x726f6c6c63616c6c)); r.IntN(5) == 0 {
		p.rollCallFault = pick(r, (*world).deathInRollCall)
	}
}

// deathInRollCall has a restarted replica call the roll among voters, and takes a member away while that call
// runs. The restarted replica may be a second process, whose paused original then returns.
func (w *world) deathInRollCall(t *task, m *machine) {
	dropLeadership := w.intercept(func(p *packet) bool {
		kind := kindOf(p.message)
		return kind == "Prepare" || kind == "Keepalive" || kind == "StartViewChange"
	})
	call := w.onEvent("roll call begins", func(*process) {})
	if w.chance(0.3) {
		w.spawn(func(t *task) { w.twinSlot(t, m) })
	} else {
		w.kill(m, killed)
		w.start(m, 0)
	}
	t.await(15*election, func() bool { return call.firedOn != nil })
	w.removeRule(dropLeadership)
	t.sleep(w.upTo(pick(w.rand, 0, 4*w.net.latency, 4*tick)))
	victim := w.pickTarget()
	if call.firedOn != nil && w.chance(0.3) {
		victim = w.machines[call.firedOn.slot]
	}
	reconnect := w.isolate(only(victim.slot))
	w.spawn(func(t *task) {
		t.sleep(w.upTo(8 * election))
		pick(w.rand, triggeredFaults...).run(w, t, w.pickTarget())
	})
	t.sleep(6*election + w.faultDuration())
	reconnect()
}
