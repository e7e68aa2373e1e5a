package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
)

// An old retry costs the disk as much as a hundred new transfers, and in a storm nearly every
// request has one or two. To refuse those requests is to refuse everything, and to take
// them is to give the disk to the screen. So a client that is being refused anyway says
// how its request divides into calls, and only the calls that would need the disk are refused.

// Calls has a bit for each operation of a write, lowest first, set where a call begins.
type Calls []byte

// Begins reports whether the operation at a place is the first of its call.
func (c Calls) Begins(place int) bool { return place/8 < len(c) && c[place/8]>>(place%8)&1 == 1 }

// around returns the bounds of the call that has a place, among count operations.
func (c Calls) around(place, count int) (from, to int) {
	for from = place; from > 0 && !c.Begins(from); {
		from--
	}
	for to = place + 1; to < count && !c.Begins(to); {
		to++
	}
	return from, to
}

// shed returns a write without the calls that have suspects, and a done that gives those
// zero receipts. They go no further than this, so they certainly don't commit.
//
// It sheds nothing if the screen is due a turn, so that any retry gets through in the end.
// Nor if much would go: then the calls are large, or the index is short of filters, and
// the reads are the price of new transfers.
func (r *Replica) shed(req request, calls Calls, suspects []statemachine.PossibleDuplicate) (rest request, ok bool) {
	s := &r.screen
	if len(calls) == 0 {
		return req, false
	}
	if r.now >= s.nextTurn {
		passes := time.Duration(1 + len(suspects)/passSuspects)
		s.nextTurn = r.now + min((1+lookupRest)*passes*s.took, r.tuning.Election)
		return req, false
	}
	refused, count := make([]bool, req.count), 0
	for _, suspect := range suspects {
		if !refused[suspect.Place] {
			for from, to := calls.around(suspect.Place, req.count); from < to; from++ {
				refused[from], count = true, count+1
			}
		}
	}
	if count > req.count/4 {
		return req, false
	}
	r.probe("old retry is refused without the rest of its request")
	r.counters.Refused += int64(count)
	return req.without(func(place int) bool { return refused[place] }, make([]ledger.Receipt, req.count)), true
}

// without returns a request for the other operations, whose receipts complete those given.
func (q request) without(omitted func(place int) bool, all []ledger.Receipt) request {
	rest := request{ops: make([]byte, 0, len(q.ops)), horizon: q.horizon, latest: q.latest}
	for place, op := range ledger.Split(q.ops) {
		if !omitted(place) {
			rest.ops, rest.count = append(rest.ops, op...), rest.count+1
		}
	}
	done := q.done
	rest.done = func(receipts []ledger.Receipt, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		for place := range all {
			if !omitted(place) {
				all[place], receipts = receipts[0], receipts[1:]
			}
		}
		done(all, nil)
	}
	return rest
}
