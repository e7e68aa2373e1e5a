package replica

import (
	"errors"
	"math"

	"github.com/ledgerlog/ledgerlog/internal/gateway"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// submitInTime gives a write to the gateway. If the primary cannot tell whether the write's posts are in time, it looks up
// their holds, and sends the write once more with its [gateway.PreparedWrite.PostsBy].
func (r *Replica) submitInTime(w gateway.PreparedWrite, done func([]ledger.Receipt, error)) {
	r.gateway.Submit(r.now, r.Position(), w, func(receipts []ledger.Receipt, err error) {
		switch {
		case !errors.Is(err, ErrTimeInDoubt):
			done(receipts, err)
		case w.PostsBy != 0:
			r.refuse(w.Count, err, done)
		case w.Checksum.Syndrome(w.Ops) != 0, !r.maySubmit(w):
			r.refuse(w.Count, ErrNotReady, done)
		default:
			r.submitWithDeadline(w, done)
		}
	})
}

func (r *Replica) submitWithDeadline(w gateway.PreparedWrite, done func([]ledger.Receipt, error)) {
	ops := r.expand(w)
	query := Query{Holds: true, Tenant: w.Tenant, Timeout: w.Timeout}
	for i := range ops {
		if ops[i].IsPost() {
			query.Operations = append(query.Operations, ops[i].Resolve().Hold)
		}
	}
	r.Read(query, func(holds Answer, err error) {
		if err != nil || !r.maySubmit(w) {
			r.refuse(w.Count, ErrNotReady, done)
			return
		}
		w.PostsBy = earliestDeadline(ops, holds, r.machineState.Applied.Time)
		if w.PostsBy == 0 {
			r.refuse(w.Count, ErrTimeInDoubt, done)
			return
		}
		r.submitInTime(w, done)
	})
}

// earliestDeadline returns the first deadline after the log's time among the open holds that some operations post, given the
// hold of each post. It returns zero if a hold is unknown, since another request may yet make that hold, with any deadline.
func earliestDeadline(ops []ledger.Op, holds Answer, logTime int64) int64 {
	earliest, made, posts := int64(math.MaxInt64), map[ledger.ID][]int64{}, 0
	for i := range ops {
		op := &ops[i]
		if op.IsHold() {
			made[op.ID] = append(made[op.ID], op.Transaction().Expires)
		}
		if !op.IsPost() {
			continue
		}
		var deadlines []int64
		switch hold := holds.Operations[posts]; {
		case hold == nil:
			deadlines = made[op.Resolve().Hold]
			if deadlines == nil {
				return 0
			}
		case hold.Op.IsHold() && hold.Outcome == ledger.Applied && holds.Endings[posts] == nil:
			deadlines = []int64{hold.Op.Transaction().Expires}
		}
		for _, deadline := range deadlines {
			if deadline > logTime {
				earliest = min(earliest, deadline)
			}
		}
		posts++
	}
	return earliest
}
