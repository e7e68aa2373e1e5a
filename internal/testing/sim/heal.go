package sim

import (
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
)

// livenessTimeout is how long a healed cluster gets for each thing that it must do.
const livenessTimeout = 100 * election

// found sends init to a process, and asks for an empty ledger.
func (w *world) found(p *process) *request { return w.foundBy(p, (*replica.Replica).Found) }

func (w *world) foundBy(p *process, found func(*replica.Replica, statemachine.Settings, func(vsr.LogID, error))) *request {
	w.note("%v is told to init", p)
	r := w.begin(p)
	p.input(func() {
		found(p.replica, w.plan.settings, func(id vsr.LogID, err error) {
			w.end(r, err, func() {
				if err != nil {
					w.note("init at %v fails: %v", p, err)
					return
				}
				w.note("init at %v succeeds", p)
				if id != w.oracle.committed.Roster.Log {
					violate(durability, "init at %v founded log %v, and the committed log is %v", p, id, w.oracle.committed.Roster.Log)
				}
			})
		})
	})
	return r
}

// founder acts as the operator of a new cluster. It repeats init until the cluster has committed
// beyond its founding entry.
func (w *world) founder(t *task) {
	slot := pick(w.rand, w.machines...).slot
	for !w.founded() {
		if p := w.machines[slot].process; p != nil {
			r := w.found(p)
			t.await(livenessTimeout, func() bool { return r.ended })
			if wrong, ok := errors.AsType[*replica.WrongFounderError](r.err); ok {
				w.probes["sim: init is sent to another replica"]++
				slot = wrong.Slot
				t.sleep(tick)
				continue
			}
		}
		slot = pick(w.rand, w.machines...).slot
		t.sleep(tick + w.upTo(election))
	}
}

func (w *world) founded() bool {
	log := w.oracle.log
	return len(log) > 0 && log[len(log)-1].Commit > 0
}

// endClusterFaults cancels all running faults, and ends the faults of the network.
func (w *world) endClusterFaults() {
	w.stopInjecting()
	w.reconnectAll()
	for _, r := range w.net.rules {
		w.release(r, nil)
	}
	w.net.rules = nil
	w.removeBottlenecks()
}

// stopInjecting cancels all running faults, and ends the faults that strike every machine or link alike.
func (w *world) stopInjecting() {
	w.stopTasks()
	w.faultsEnded, w.triggers = true, nil
	if b := w.plan.bucket; b != nil {
		b.failing, b.mangling = 0, 0
	}
	// A link that is slower than the log's rate of growth is a fault too. So is a disk that takes
	// too long over each small chunk to copy at that rate.
	for _, lane := range [...]work.Lane{work.Serve, work.Receive} {
		w.plan.jobTime[lane] = min(w.plan.jobTime[lane], tick/20)
	}
	w.net.loss, w.net.duplicate, w.net.longDelay, w.net.bulkRate = 0, 0, 0, 0
}

// endMachineFaults ends the faults of one machine, and leaves the machine running.
func (w *world) endMachineFaults(m *machine) {
	m.disk.fs.SetCapacity(0)
	if m.watermark != nil {
		m.watermark.FailAfter(0, nil)
	}
	m.diskFull, m.corruptsBulk = false, false
	m.endSlowness()
	w.upgradeIfNeeded(m)
	if p := m.process; p != nil && (p.crashAtCall > 0 || p.stopping) {
		w.kill(m, p.crashKind)
	} else if p != nil {
		p.startClock()
		for lane := range work.Lanes {
			p.unhang(lane)
		}
		if p.paused > 0 {
			p.resume()
		}
		p.input(func() { p.replica.SetRebuildMaxRate(0) })
	}
	w.start(m, 0)
}

// heal ends every fault. It repairs nothing: what was lost stays lost.
func (w *world) heal() {
	w.note("all faults end")
	w.endClusterFaults()
	for slot := range w.everyone().each {
		w.untwin(slot, w.chance(0.5))
		w.endMachineFaults(w.machines[slot])
	}
}

// requireQuorumProgress heals only a bare quorum of voters, if there is one, cuts the other
// replicas off, and requires that writes commit. If everything were healed, a roll call could hide
// an election that can never be won.
func (w *world) requireQuorumProgress() {
	var voters slotSet
	for slot, m := range w.machines {
		if !w.seated(m.slot) {
			continue
		}
		willStop := m.process.crashAtCall != 0 || m.process.stopping
		if !willStop && w.twins[slot] == nil && !m.disk.everDamaged {
			voters |= only(m.slot)
		}
	}
	quorum := w.members().size()/2 + 1
	core := w.some(quorum, voters&w.members())
	broken := w.losesSeat(core)
	if core.size() < quorum || broken() {
		return
	}
	if w.chance(0.5) {
		w.requireProgressDespite(core, broken)
		return
	}
	w.note("faults end for %v only", core)
	w.endClusterFaults()
	w.isolate(core)
	for slot := range core.each {
		w.endMachineFaults(w.machines[slot])
	}
	for slot := range core.each {
		answered := w.retryUntilAnswered(slot, w.writing(w.newAccount()))
		w.require("a quorum of voters takes writes", func() bool { return broken() || answered() })
	}
	end := w.oracle.reference.position()
	for slot := range core.each {
		w.require("a quorum of voters lets readers reach the end of the log", func() bool {
			return broken() || w.machines[slot].process.replica.History().ConfirmedPosition() >= end
		})
	}
	if !broken() {
		w.probes["sim: a bare quorum carries on"]++
	}
}

// losesSeat returns a condition that holds once some voter in a set has lost its seat. A roster
// change or a roll call that is under way may cause that even after the faults have ended.
func (w *world) losesSeat(core slotSet) func() bool {
	return func() bool {
		for a := range core.each {
			if w.seated(a) && !w.quorumByOwnLog(a, core) {
				return true // the members are changing
			}
			for b := range core.each {
				if !w.seated(a) || !w.seated(b) || !w.machines[a].process.state.Roster.Has(b, w.machines[b].process.state.Incarnation) {
					return true
				}
			}
		}
		return false
	}
}

// requireRestart cuts the power to a healthy cluster, and corrupts some disks or restores old
// images. The other replicas must accept writes again, even though the damaged replicas cannot
// rebuild.
func (w *world) requireRestart() {
	// Some logs may hold undetected corruption, but no more logs than the fault budget allows.
	w.note("the power fails once more")
	var stale slotSet
	for _, m := range w.machines {
		w.kill(m, powerLost)
		if !w.mayForget(m.slot) || w.chance(0.5) {
			continue
		}
		stale |= only(m.slot)
		if len(m.images) > 0 && w.chance(0.8) {
			w.restore(m, pick(w.rand, m.images...))
			continue
		}
		for range 20 {
			w.corruptSector(m, "blobs/") // the replica's log is current, so it may be the roll call's caller
		}
	}
	w.heal()
	w.intercept(func(p *packet) bool { return stale.has(p.to) && kindOf(p.message) == "Rebuild" })
	for slot := range w.some(1, w.everyone()&^stale).each {
		w.require("the current disks take writes", w.retryUntilAnswered(slot, w.writing(w.newAccount())))
	}
	for slot := range stale.each {
		if p := w.machines[slot].process; p != nil && p.state.EverSeated && p.state.MustPull {
			w.probes["sim: writes resume before an old image has caught up"]++
		}
	}
}

// require runs the simulation until a condition holds. Taking longer than livenessTimeout is a
// violation of P5, which ends the run unless it is a [Result.KnownStall].
func (w *world) require(what string, holds func() bool) {
	for deadline := w.now + livenessTimeout; !holds(); w.runFor(tick) {
		if w.now >= deadline && w.hasOperator && w.emptyReplacedDisks() {
			deadline = w.now + livenessTimeout
		}
		if w.now >= deadline {
			violate(liveness, "after %v without a fault it is still not so that %s\n  %s", livenessTimeout, what, w.describeAll())
		}
	}
}

func (w *world) every(holds func(*process) bool) func() bool {
	return func() bool {
		for _, m := range w.machines {
			if m.process == nil || !holds(m.process) {
				return false
			}
		}
		return true
	}
}

// retryUntilAnswered returns a condition for [world.require]. The condition sends a request again
// after each failure, and holds once the request has succeeded.
func (w *world) retryUntilAnswered(slot vsr.Slot, send func(*process) *request) (answered func() bool) {
	var r *request
	return func() bool {
		if p := w.machines[slot].process; p != nil && needsSending(r) {
			r = send(p)
		}
		return r != nil && r.ended && r.err == nil
	}
}

// needsSending reports whether a request has not been sent yet, or its last attempt failed.
func needsSending(r *request) bool { return r == nil || r.ended && r.err != nil }

func (w *world) writing(op *operation) func(*process) *request {
	return func(p *process) *request { return w.write(p, op) }
}

// requireRecovery checks P5 on a healed cluster. It then checks that every replica holds every
// acknowledged write that has not expired.
func (w *world) requireRecovery() {
	w.require("every replica votes", w.every(func(p *process) bool { return w.seated(p.slot) }))
	w.stopTasks()
	w.requireMemoryRepair()
	for slot := range w.everyone().each {
		w.require("every replica takes a write", w.retryUntilAnswered(slot, w.writing(w.newAccount())))
	}
	var ids []ledger.ScopedID
	for _, o := range w.clients.sent {
		ids = append(ids, o.Scoped())
	}
	for slot := range w.everyone().each {
		for _, space := range w.spaces() {
			for part := range slices.Chunk(idsIn(space, ids), streamcodec.MaxIDs) { // the most that one call may ask for
				query := replica.Query{Operations: part, Space: space, Accounts: w.clients.accounts}
				w.require("every replica answers for every id", w.retryUntilAnswered(slot, func(p *process) *request { return w.read(p, query) }))
			}
		}
	}
	w.requirePayments()
	w.requireStatements()
	w.require("every request has had an answer", func() bool { return len(w.clients.waiting) == 0 })
	w.require("every replica has executed the whole log, and is sound", w.every(func(p *process) bool {
		state := p.replica.Store().State()
		return w.seated(p.slot) && state.Applied.Index == w.oracle.committed.Index && state.Damaged == 0 && !state.FlushDue
	}))
	for _, m := range w.machines {
		// Verify reads a copy of the disk, so the replica's scrubber must find the corruption by
		// itself.
		w.require("all corruption is repaired", func() bool {
			report, err := statemachine.Verify(m.disk.contents())
			return err == nil && len(report.Problems)+len(report.CorruptTables)+len(report.Repeats)+report.Released == 0
		})
		w.require("every replica serves its whole history", func() bool { return m.process != nil && w.servesHistory(m.process) })
	}
}

func (w *world) servesHistory(p *process) bool {
	for from := ledger.Position(1); from <= w.oracle.reference.position(); {
		next, err := w.tail(p, from, 1<<20)
		if err != nil || next == from {
			return false
		}
		from = next
	}
	return true
}
