package client

import (
	"errors"
	"math"
	"slices"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// Sending a batch again is harmless only while its ids are retained, and an attempt
// that was given up may turn up at any time. So each attempt names a horizon, and
// runs only while all of history from there on is retained. These are the two ways in
// which a call could still take effect twice, and it ends with one of them instead.
var (
	errOutlived  = errors.New("an earlier attempt may have committed so long ago that its ids have expired")
	errAtTheEdge = failure(true, errors.New("an id is older than the duplicate window, and an earlier attempt may yet run it again"))
)

// A window is what a replica last said of the log.
type window struct {
	horizon uint64 // where the duplicate window begins
	next    uint64 // whatever is sent now will commit here or later
}

func windowOf(response *pb.ExchangeResponse) window {
	return window{response.GetHorizon(), response.GetPosition() + 1}
}

// strays are a batch's attempts that ended in doubt.
type strays struct {
	horizon uint64 // none can run once this has expired
	first   uint64 // none has committed before this; zero if there is no stray
}

func (s *strays) add(attempt window) {
	s.horizon, s.first = max(s.horizon, attempt.horizon), min(s.limit(), attempt.next)
}

// limit returns the furthest horizon under which an attempt is sure to meet what they did.
func (s *strays) limit() uint64 {
	if s.first == 0 {
		return math.MaxUint64
	}
	return s.first
}

// mayOverturn reports whether one could yet run an operation that has these receipts.
func (s *strays) mayOverturn(receipts []Receipt) bool {
	return slices.ContainsFunc(receipts, func(r Receipt) bool { return r.Position < s.horizon })
}
