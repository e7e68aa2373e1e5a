package gateway

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/flow"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
)

// Partial refusal is load shedding within a request.
//
// An old retry costs the disk as much as a hundred new transfers, and in a retry storm nearly every
// request holds one or two. Refusing those requests would refuse everything, and taking them would
// give the whole disk to the pre-check. But a client's request is a batch of separate calls, and
// under overload the client marks where each call begins. The gateway then refuses only the calls
// that would need the disk.

// Calls is a bitmap with a bit for each operation of a write, lowest first. A set bit marks the
// first operation of a call.
type Calls []byte

// Begins reports whether the operation at a place is the first of its call.
func (c Calls) Begins(place int) bool { return place/8 < len(c) && c[place/8]>>(place%8)&1 == 1 }

// around returns the half-open range of the call that includes a place, among count operations.
func (c Calls) around(place, count int) (from, to int) {
	for from = place; from > 0 && !c.Begins(from); {
		from--
	}
	for to = place + 1; to < count && !c.Begins(to); {
		to++
	}
	return from, to
}

// refuseCallsWithLookups returns a request without the calls that hold possible duplicates. Those
// calls get zero receipts. They go no further than this, so they certainly do not commit.
//
// It refuses nothing, and returns false, in three cases:
//
//   - The client has not marked its calls.
//   - The pre-check's duty cycle has room for a request. Some requests are thus always checked
//     whole, so a retry that is sent often enough is answered.
//   - Over a quarter of the request would be refused. Then the calls are large, or the index is
//     short of Bloom filters and gives many false positives. Either way new transfers would be refused.
func (g *Gateway) refuseCallsWithLookups(now time.Duration, req request, calls Calls, possible []statemachine.PossibleDuplicate) (rest request, refusedSome bool) {
	p := &g.precheck
	if len(calls) == 0 {
		return req, false
	}
	if now >= p.nextWholeAt {
		jobs := time.Duration(1 + len(possible)/lookupsPerJob)
		p.nextWholeAt = now + min(flow.BackgroundPeriod(jobs*p.lastTook), g.tuning.MaxBackgroundPause)
		return req, false
	}
	refused, count := make([]bool, req.count), 0
	for _, c := range possible {
		if !refused[c.Place] {
			for from, to := calls.around(c.Place, req.count); from < to; from++ {
				refused[from] = true
				count++
			}
		}
	}
	if count > req.count/4 {
		return req, false
	}
	g.host.Probe("old retry is refused without the rest of its request")
	g.counters.Refused += int64(count)
	return req.without(func(place int) bool { return refused[place] }, make([]ledger.Receipt, req.count)), true
}

// without returns a request for the operations that are not omitted. When that request commits, its
// receipts fill their places in all, and the original callback is given all.
func (q request) without(omitted func(place int) bool, all []ledger.Receipt) request {
	rest := request{ops: make([]byte, 0, len(q.ops)), horizon: q.horizon, maxHorizon: q.maxHorizon}
	for place, op := range ledger.Split(q.ops) {
		if !omitted(place) {
			rest.ops = append(rest.ops, op...)
			rest.count++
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
