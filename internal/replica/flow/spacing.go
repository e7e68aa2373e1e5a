package flow

import "time"

// maxSpacingSteps caps the gap between batches.
const maxSpacingSteps = 32

// Spacing returns the time that must pass after one batch before another is sent.
//
// This is adaptive batching, in the manner of Nagle's algorithm: the gap is one step for each
// batch in flight. A lone request therefore never waits. No timer is needed, because the answer
// to a batch in flight wakes the sender. Under load the gap settles at the geometric mean of the
// step and the round trip. That is a small part of the latency on any network, and yet the fixed
// cost of a batch is paid far less often.
func Spacing(inFlight int, step time.Duration) time.Duration {
	return time.Duration(min(inFlight, maxSpacingSteps)) * step
}
