package sim

import (
	"math/rand/v2"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// These checks cut the power of a healthy cluster, and demand writes while some other fault lasts.
// Healing everything first would hide a cold start that waits for the wrong thing.

// drawColdStartCheck gives a fifth of the seeds such a check. It has a random stream of its own, like [plan.drawThresholds].
func (p *plan) drawColdStartCheck(seed uint64) {
	if r := rand.New(rand.NewPCG(seed, 0x636f6c64656e6473)); r.IntN(5) == 0 {
		p.coldStartCheck = pick(r, (*world).requireRestartBesideOneWayLinks, (*world).requireRestartAfterAbsences)
	}
}

// requireRestartBesideOneWayLinks has one member that hears every answer to its polls, but not every acknowledgement.
func (w *world) requireRestartBesideOneWayLinks() {
	victim := w.some(1, w.members())
	witness := w.some(1, w.members()&^victim)
	peers := w.some(1+w.rand.IntN(w.plan.slots), w.everyone()&^victim&^witness)
	w.cutPower()
	if w.chance(0.5) {
		w.refuse(peers, victim)
	} else {
		w.note("acknowledgements are lost %v -> %v", peers, victim)
		w.intercept(func(p *packet) bool {
			kind := kindOf(p.message)
			return victim.has(p.to) && peers.has(p.from.slot) && (kind == "PrepareOK" || kind == "Progress" || kind == "KeepaliveOK")
		})
	}
	w.startAll(w.everyone())
	w.requireColdStart("a cold start ends beside one-way links")
}

// requireRestartAfterAbsences has members die and lose their seats, and then cuts the power. If the cluster tolerates two
// faults, the first to die returns with a copy that never ends, and the second boots late.
func (w *world) requireRestartAfterAbsences() {
	stale := w.some(1, w.members())
	w.spawn(w.load)
	w.requireVacancyDespiteElections(stale)
	w.stopTasks()
	if w.membership.tolerance < 2 {
		w.cutPower()
		w.startAll(w.everyone() &^ stale)
		w.requireColdStart("a cold start ends without a member that has long been dead")
		return
	}
	late := w.some(1, w.members()&^stale)
	w.requireVacancyDespiteElections(late)
	w.cutPower()
	for slot := range w.some(w.membership.tolerance-1, w.members()&^stale&^late).each {
		if w.mayForget(slot) {
			w.wipe(w.machines[slot])
		}
	}
	w.intercept(func(p *packet) bool { return stale.has(p.to) && kindOf(p.message) == "Rebuild" })
	w.startAll(w.everyone() &^ late)
	w.spawn(func(t *task) {
		t.sleep(w.upTo(15 * election))
		w.startAll(late)
	})
	w.requireColdStart("a cold start ends with a member that boots late")
}

// requireVacancyDespiteElections kills some members, and requires that they lose their seats although no view lasts for all of Vacate.
func (w *world) requireVacancyDespiteElections(dead slotSet) {
	for slot := range dead.each {
		w.kill(w.machines[slot], killed)
	}
	unlisted := func() bool {
		for p := range w.running {
			if vsr.SlotSet(dead).Where(p.replica.Protocol().Listed) != 0 {
				return false
			}
		}
		return true
	}
	for reigns := 0; !w.runUntil(max(w.plan.replica.Protocol.Vacate*2/3, 6*election), unlisted); reigns++ {
		if reigns == 10 {
			violate(liveness, "the dead members %v still have seats\n  %s", dead, w.describeAll())
		}
		reconnect := w.cut(w.everyone(), w.everyone())
		w.require("a primary that is cut off resigns", func() bool { return w.primary() == nil })
		reconnect()
		w.require("a primary is elected", func() bool { return w.primary() != nil })
	}
	for p := range w.running { // until then a disk may not show that the vacancy has committed
		head := w.oracle.committed.Index
		w.require("a write commits", w.retryUntilAnswered(p.slot, w.writing(w.newAccount())))
		w.require("every replica stores that write", func() bool { return p.dead || p.state.Durable > head })
	}
}

func (w *world) cutPower() {
	w.note("the power fails")
	for _, m := range w.machines {
		w.kill(m, powerLost)
	}
}

func (w *world) startAll(slots slotSet) {
	for slot := range slots.each {
		w.start(w.machines[slot], 0)
	}
}

func (w *world) requireColdStart(what string) {
	before := w.oracle.committed.Index
	w.require(what, func() bool { return w.oracle.committed.Index > before })
}
