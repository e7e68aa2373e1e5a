package replica

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/gateway"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// ErrTimeInDoubt is the kind of [ErrNotReady] for a write that resolves a hold which has expired by some clocks only.
var ErrTimeInDoubt error = timeInDoubtError{}

type timeInDoubtError struct{}

func (timeInDoubtError) Unwrap() error { return ErrNotReady }
func (timeInDoubtError) Error() string {
	return "the replicas' clocks disagree on whether the hold has expired; an operator must correct them, as `ledgerlog status` advises"
}

// submitInTime gives a write to the gateway, unless it resolves an open hold whose deadline lies between the cluster time and
// the latest that the time can be. The log's time only shows that a deadline has passed, and not that it is still to come.
func (r *Replica) submitInTime(w gateway.PreparedWrite, done func([]ledger.Receipt, error)) {
	var ops []ledger.Op
	if r.inDoubt(r.clock.Latest()) && w.Checksum.Syndrome(w.Ops) == 0 { // the gateway refuses a corrupt write
		ops = r.expand(w)
	}
	query := Query{Holds: true, Tenant: w.Tenant, Timeout: w.Timeout}
	for i := range ops {
		if ops[i].Kind == ledger.Resolve {
			query.Operations = append(query.Operations, ops[i].Resolve().Hold)
		}
	}
	if len(query.Operations) == 0 {
		r.gateway.Submit(r.now, r.Position(), w, done)
		return
	}
	r.Read(query, func(holds Answer, err error) {
		switch {
		case err != nil, !r.Ready(), r.executor.MayHaveInstalledSince(w.ArrivedAt):
			r.refuse(w.Count, ErrNotReady, done)
		case r.anyInDoubt(query.Operations, holds, ops):
			r.refuse(w.Count, ErrTimeInDoubt, done)
		default:
			r.gateway.Submit(r.now, r.Position(), w, done)
		}
	})
}

// anyInDoubt reports whether any of some holds has a deadline that is in doubt, and is open or is made by one of the operations.
func (r *Replica) anyInDoubt(ids []ledger.ID, holds Answer, ops []ledger.Op) bool {
	doubtful := func(op *ledger.Op) bool { return op.IsHold() && r.inDoubt(op.Transaction().Expires) }
	for i, hold := range holds.Operations {
		open := hold != nil && hold.Outcome == ledger.Applied && holds.Endings[i] == nil
		makesIt := func(op ledger.Op) bool { return op.ID == ids[i] && doubtful(&op) }
		if open && doubtful(&hold.Op) || hold == nil && slices.ContainsFunc(ops, makesIt) {
			return true
		}
	}
	return false
}

// inDoubt reports whether a time may have come, although the next entry would be dated before it.
func (r *Replica) inDoubt(time int64) bool {
	return max(r.clock.Time(), r.protocol.HeadTime()) < time && time <= r.clock.Latest()
}
