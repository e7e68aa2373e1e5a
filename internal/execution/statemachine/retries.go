package statemachine

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// This file applies the rule in spent.go, while an entry is executed. It reads only memory.

// A refuser knows which ids are refused although history has no trace of them.
type refuser struct {
	spent            *spentIDs
	lastClosedMillis int64 // no later date is closed
	doubts           bool  // the log has forgotten some ids
	forgotten        Forgotten
}

func (r *refuser) reset(spent *spentIDs, rules *Rules, now int64) {
	r.spent, r.doubts = spent, spent.forgottenThrough != 0
	r.lastClosedMillis = max(spent.lostThroughMillis, spent.closed.last*1000+999)
	if r.doubts {
		r.forgotten = spent.forgotten(rules, now)
	}
}

// mayRefuse reports whether the second or the fourth row of the rule may apply to operation i of a plan, given its key.
func (r *refuser) mayRefuse(plan *ledger.Plan, i int, key *ledger.ID, since ledger.Position) bool {
	return (r.doubts || millisAt(key) <= r.lastClosedMillis) && r.refuses(plan, i, since)
}

func (r *refuser) refuses(plan *ledger.Plan, i int, since ledger.Position) bool {
	return r.spent.closes(*plan.ID(i)) || r.inDoubt(plan.Scoped(i), since)
}

func (r *refuser) inDoubt(id ledger.ScopedID, since ledger.Position) bool {
	return r.doubts && r.forgotten.MayInclude(id, since)
}

// addUnlessAnswered answers operation i of the entry, or else adds its id to the index and reports true.
func (x *planExecutor) addUnlessAnswered(i int, since ledger.Position, receipt *ledger.Receipt) (added bool) {
	x.answer(i, since, receipt)
	if receipt.Outcome != 0 {
		return false
	}
	x.inserter.Add((*[16]byte)(x.entry.plan.Key(i)))
	return true
}

// answer gives operation i of the entry the receipt that it gets without running. It leaves the receipt zero if the operation runs.
func (x *planExecutor) answer(i int, since ledger.Position, receipt *ledger.Receipt) {
	plan := x.entry.plan
	if receipt.Outcome == 0 {
		x.answerFromOpenSegment(i, receipt)
	}
	x.state.spent.refuseIfClosed(&ledger.Op{Kind: plan.Kind(i), ID: *plan.ID(i)}, receipt, x.state.rules())
	if receipt.Outcome == 0 && x.refuser.inDoubt(plan.Scoped(i), since) {
		receipt.Outcome = ledger.IDInDoubt
	}
}

// A recentSearch is the working memory for finding a retry in the open segment.
type recentSearch struct {
	positions []uint64
	block     []byte
	records   recordList
	first     firstUse
}

var errRecentIDs = errors.New("the id index in memory has lost some of the newest ids")

// answerFromOpenSegment answers operation i if its id is at a position that the inserter searches. That includes the group's own records.
func (x *planExecutor) answerFromOpenSegment(i int, receipt *ledger.Receipt) {
	s, r, id := x.state, &x.recent, x.entry.plan.Scoped(i)
	var complete bool
	r.positions, complete = x.inserter.Candidates(r.positions[:0], (*[16]byte)(x.entry.plan.Key(i)))
	if !complete {
		s.history.Corruption().Report(errRecentIDs)
	}
	buffer := func(length int) []byte {
		r.block = resize(r.block, length)
		return r.block
	}
	for _, position := range r.positions {
		image := x.open.Image()
		if err := image.ReadWith(buffer, ledger.Position(position), 1, 0, r.records.replace); err != nil {
			s.history.Corruption().Report(errors.New("a record of the open segment in memory fails its checksum"))
			continue
		}
		r.first.StoredRecord = r.records[0]
		if r.first.Op.Scoped() != id || r.first.Op.Kind.EndsHold() {
			continue
		}
		named := x.entry.plan.Op(i, &x.op)
		if x.op.Kind == ledger.Transfer && named.Known() && named == r.first.Parties && x.known.Holds(named) {
			*receipt = r.first.answer(&x.op) // the same ordinals need no ids, each of which is a cache miss
			continue
		}
		if !r.first.Expand(s.accounts.Directory()) {
			s.history.Corruption().Report(errors.New("a record of the open segment in memory names an account that does not exist"))
		}
		x.entry.plan.Expanded(i, &x.op, x.known)
		*receipt = r.first.answer(&x.op)
	}
}

// answerFromOpenHolds makes an open hold's id outlive retention: the hold's own record answers where history has nothing left.
// What counts is whether the hold is open at the start of the entry.
func (x *planExecutor) answerFromOpenHolds() {
	s, plan, forgets := x.state, x.entry.plan, x.state.spent.forgetsIDs()
	for i := range plan.Len() {
		id := plan.ID(i)
		if !forgets && millisAt(id) > x.refuser.lastClosedMillis {
			continue
		}
		receipt := &x.receipts[x.entry.from+i]
		if receipt.Position != 0 || !s.spent.mayHaveLost(*id) || !s.accounts.IsOpenHold(plan.Scoped(i)) {
			continue
		}
		if hold := s.accounts.OpenHold(plan.Scoped(i)); hold != nil {
			plan.Expanded(i, &x.op, x.known)
			s.spent.refuseIfClosed(&x.op, receipt, s.rules())
			if answer := hold.Receipt().ForUsedID(x.op.Equal(&hold.Op)); answer.Duplicate || receipt.Outcome == 0 {
				*receipt = answer
			}
		}
	}
}

// foresee returns which of some wanted operations of the entry will run. None of the entry's operations may have run yet.
func (x *planExecutor) foresee(wanted func(i int) bool) (running []int) {
	plan, undecided := x.entry.plan, map[ledger.ScopedID]bool{}
	for i := range plan.Len() {
		if wanted(i) {
			undecided[plan.Scoped(i)] = true
		}
	}
	afters := ledger.ReadAfters(x.entry.Body)
	for i := 0; i < plan.Len() && len(undecided) > 0; i++ {
		since, receipt := afters.Next(), x.receipts[x.entry.from+i]
		if !undecided[plan.Scoped(i)] {
			continue
		}
		x.answer(i, since, &receipt)
		if receipt.Outcome != 0 {
			continue
		}
		delete(undecided, plan.Scoped(i)) // the first copy that runs answers the others
		if wanted(i) {
			running = append(running, i)
		}
	}
	return running
}

// hasNewCut reports whether the group's first entry has a cut that will run.
func (x *planExecutor) hasNewCut(e *plannedEntry) bool {
	x.begin(e)
	return len(x.foresee(func(i int) bool { return e.plan.Kind(i) == ledger.Cut })) > 0
}
