package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
)

// failoverLimit is the longest that writes may stop after a failure that status has allowed.
const failoverLimit = 5 * time.Second

// askStatus returns what `ledgerlog status` would show, if it could reach every process that is not paused.
func (w *world) askStatus() status.Overview {
	var reports []status.Report
	for _, m := range w.machines {
		if p := m.process; p != nil && p.paused == 0 {
			reports = append(reports, status.Report{Replica: new(p.replica.Status())})
		}
	}
	return status.Assess(reports...)
}

// requireSparesBesideLaggards makes some followers of a healthy cluster slow, lets their lag build
// under load, and then takes status at its word.
func (w *world) requireSparesBesideLaggards() {
	primary := w.primary()
	if primary == nil {
		return
	}
	w.faultsEnded = true
	w.plan.memoBytes = pick(w.rand, w.plan.memoBytes, 800)
	for slot := range w.some(1+w.rand.IntN(w.plan.slots/2), w.everyone()&^only(primary.slot)).each {
		if w.chance(0.6) {
			on := pick(w.rand, route{w.everyone(), only(slot), protocolClass | bulkClass}, w.into(slot), w.outOf(slot))
			w.thinLink(on, pick[int64](w.rand, 8<<10, 16<<10, 32<<10, 64<<10, 128<<10))
		} else {
			w.note("execution is slow on %d", slot)
			w.machines[slot].executeRate = pick[int64](w.rand, 1<<10, 4<<10, 16<<10)
		}
	}
	w.spawn(w.load)
	w.runFor(4 * time.Second)
	w.requireSpares(w.chance(0.5), w.runFor)
}

// requireSpares takes status at its word. If status says that k more replicas may fail, it cuts the
// power to the k voters that have done most, and requires a write to commit within failoverLimit.
// The primary is one of those voters, unless sparePrimary is set. wait lets some time pass.
//
// It returns k, and for how long writes stopped. The machines are left down.
func (w *world) requireSpares(sparePrimary bool, wait func(time.Duration)) (failed int, stoppedFor time.Duration) {
	overview := w.askStatus()
	if overview.Spare == 0 {
		return 0, 0
	}
	var voters []*process
	for _, m := range w.machines {
		if w.seated(m.slot) && !(sparePrimary && m.process == w.primary()) {
			voters = append(voters, m.process)
		}
	}
	done := func(p *process) uint64 { return uint64(min(p.state.Durable, p.applied)) }
	slices.SortStableFunc(voters, func(a, b *process) int { return cmp.Compare(done(b), done(a)) })
	if i := slices.Index(voters, w.primary()); i > 0 {
		voters[0], voters[i] = voters[i], voters[0]
	}
	w.note("status says that %d more may fail", overview.Spare)
	for _, p := range voters[:min(overview.Spare, len(voters))] {
		w.kill(p.machine, powerLost)
	}

	stoppedFor = w.timeUntilAnswered(failoverLimit, func() { wait(tick) })
	if stoppedFor > failoverLimit {
		violate(honestStatus, "status said that %d more may fail, and writes have stopped for %v\n  %s", overview.Spare, failoverLimit, w.describeAll())
	}
	w.probes["sim: as many fail as status allows"]++
	return overview.Spare, stoppedFor
}

// timeUntilAnswered has one client at each replica keep trying a new write, and returns how long the
// first took to succeed. It gives up once more than limit has passed. step lets a tick pass.
func (w *world) timeUntilAnswered(limit time.Duration, step func()) time.Duration {
	var clients []func() bool
	for _, m := range w.machines {
		clients = append(clients, w.retryUntilAnswered(m.slot, w.writing(w.newAccount())))
	}
	began := w.now
	for w.now-began <= limit && !slices.ContainsFunc(clients, func(answered func() bool) bool { return answered() }) {
		step()
	}
	return w.now - began
}
