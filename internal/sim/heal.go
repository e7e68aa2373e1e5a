package sim

import (
	"errors"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// patience is how long a healed cluster gets for each thing that it must do.
const patience = 100 * election

// found sends init to a process.
func (w *world) found(p *process) *request {
	w.note("%v is told to init", p)
	r, founded := w.begin(p), w.oracle.committed.Index > 1
	p.input(func() {
		p.replica.Found(w.plan.settings, func(id vsr.LogID, err error) {
			w.end(r, err, func() {
				if err != nil {
					w.note("init at %v fails: %v", p, err)
				} else if w.note("init at %v succeeds", p); id != w.oracle.committed.Roster.Log || founded && w.oracle.committed.Index == 0 {
					violate(durability, "init at %v founded log %v, and the committed log is %v", p, id, w.oracle.committed.Roster.Log)
				}
			})
		})
	})
	return r
}

// founder is the operator of a new cluster, who repeats init until the cluster
// has got beyond its founding entry.
func (w *world) founder(t *task) {
	slot := pick(w.rand, w.machines...).slot
	for !w.founded() {
		if p := w.machines[slot].process; p != nil {
			r := w.found(p)
			t.await(patience, func() bool { return r.ended })
			if wrong, ok := errors.AsType[*replica.WrongFounderError](r.err); ok {
				w.probes["sim: init is sent to another replica"]++
				slot = wrong.Slot
				t.sleep(tick)
				continue
			}
		}
		slot = pick(w.rand, w.machines...).slot
		t.sleep(tick + w.span(election))
	}
}

func (w *world) founded() bool {
	log := w.oracle.log
	return len(log) > 0 && log[len(log)-1].Commit > 0
}

// heal ends every fault. It repairs nothing: what was lost stays lost.
func (w *world) heal() {
	w.note("all faults end")
	w.stopTasks()
	w.ambushes = nil
	w.mendAll()
	for _, r := range w.net.rules {
		w.release(r, nil)
	}
	w.net.rules = nil
	// A link or a ceiling that is narrower than the live log is a fault too.
	w.net.loss, w.net.duplicate, w.net.straggle, w.net.bulkRate = 0, 0, 0, 0
	for slot := range w.everyone().each {
		w.untwin(slot, w.chance(0.5))
		m := w.machines[slot]
		m.disk.fs.SetCapacity(0)
		m.cramped, m.slowness = false, [work.Lanes]time.Duration{}
		if p := m.process; p != nil && (p.fuse > 0 || p.stopping) {
			w.kill(m, p.ending)
		} else if p != nil {
			p.startClock()
			p.replica.SetRebuildCeiling(0)
			for lane := range work.Lanes {
				p.unhang(lane)
			}
			if p.paused > 0 {
				p.resume()
			}
		}
		w.start(m, 0)
	}
	w.calm = true
}

// demand runs until something holds, and calls it a violation of P5 if it doesn't.
func (w *world) demand(what string, holds func() bool) {
	for deadline := w.now + patience; !holds(); w.runFor(tick) {
		if w.now >= deadline {
			violate(liveness, "after %v without a fault it is still not so that %s\n  %s", patience, what, w.describeAll())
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

// demandAnswer repeats a request until it succeeds.
func (w *world) demandAnswer(what string, slot vsr.Slot, send func(*process) *request) (r *request) {
	w.demand(what, func() bool {
		if p := w.machines[slot].process; p != nil && (r == nil || r.ended && r.err != nil) {
			r = send(p)
		}
		return r != nil && r.ended && r.err == nil
	})
	return r
}

// demandRecovery holds a healed cluster to P5, and then checks that every
// replica holds all that was ever acknowledged and has not expired.
func (w *world) demandRecovery() {
	w.demand("every replica votes", w.every(func(p *process) bool { return w.seated(p.slot) }))
	w.stopTasks()
	for slot := range w.everyone().each {
		op := w.newAccount()
		w.demandAnswer("every replica takes a write", slot, func(p *process) *request { return w.write(p, op) })
	}
	var query replica.Query
	for _, o := range w.clients.sent {
		query.Operations = append(query.Operations, o.ID)
	}
	query.Accounts = w.clients.accounts
	for slot := range w.everyone().each {
		w.demandAnswer("every replica answers for every id", slot, func(p *process) *request { return w.read(p, query) })
	}
	w.demand("every request has had an answer", func() bool { return len(w.clients.waiting) == 0 })
	w.demand("every replica has executed the whole log, and is sound", w.every(func(p *process) bool {
		state := p.replica.Store().State()
		return w.seated(p.slot) && state.Applied.Index == w.oracle.committed.Index && state.Damaged == 0 && !state.FlushDue
	}))
	for _, m := range w.machines {
		// A check of the disk, behind the replica's back, leaves rot to the scrubber.
		w.demand("all rot is repaired", func() bool {
			report, err := storage.Verify(m.disk.fs.Clone())
			return err == nil && len(report.Problems) == 0
		})
		w.demand("every replica serves its whole history", func() bool { return m.process != nil && w.servesHistory(m.process) })
	}
}

func (w *world) servesHistory(p *process) bool {
	for from := ledger.Position(1); from <= w.oracle.truth.position(); {
		next, err := w.tail(p, from, 1<<20)
		if err != nil || next == from {
			return false
		}
		from = next
	}
	return true
}
