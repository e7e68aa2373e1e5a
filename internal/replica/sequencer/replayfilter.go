package sequencer

import (
	"cmp"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/replica/gateway"
)

const (
	// maxGateways bounds the gateways that a replay filter remembers. Each start of a replica makes a new one.
	maxGateways = 1024
	// windowAttempts is how many later attempts may overtake an attempt that is still taken.
	windowAttempts = 1024
)

// A replayFilter is a sliding window of each gateway's attempts, like the replay protection of IPsec.
// It lets attempts pass in any order, but for two rules:
//
//   - No attempt passes twice. Otherwise one copy could be refused and the other commit.
//   - No attempt passes after a later attempt of its own batch. A gateway takes the latest attempt's
//     receipts as final, and an earlier attempt could run an operation again once its id had expired.
type replayFilter struct {
	windows []attemptWindow // oldest gateway first
}

// An attemptWindow holds the latest attempts that have passed from one gateway.
type attemptWindow struct {
	gatewayID uint64
	forgotten uint64            // the highest serial that has left the window; nothing passes at or below it
	attempts  []gateway.Attempt // in order of serial
}

// pass reports whether an attempt may be acted on, and if so records it.
func (f *replayFilter) pass(a gateway.Attempt) bool {
	w := f.windowOf(a.GatewayID)
	i, _ := slices.BinarySearchFunc(w.attempts, a.Serial, func(seen gateway.Attempt, serial uint64) int {
		return cmp.Compare(seen.Serial, serial)
	})
	sameBatch := func(seen gateway.Attempt) bool { return seen.Batch == a.Batch }
	if a.Serial <= w.forgotten || slices.ContainsFunc(w.attempts[i:], sameBatch) {
		return false
	}
	w.attempts = slices.Insert(w.attempts, i, a)
	if len(w.attempts) > windowAttempts {
		w.forgotten, w.attempts = w.attempts[0].Serial, w.attempts[1:]
	}
	return true
}

func (f *replayFilter) windowOf(gatewayID uint64) *attemptWindow {
	for i := len(f.windows) - 1; i >= 0; i-- {
		if f.windows[i].gatewayID == gatewayID {
			return &f.windows[i]
		}
	}
	f.windows = append(f.windows[max(0, len(f.windows)-maxGateways):], attemptWindow{gatewayID: gatewayID})
	return &f.windows[len(f.windows)-1]
}
