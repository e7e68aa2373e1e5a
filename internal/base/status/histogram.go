package status

import (
	"slices"
	"time"
)

const ms = time.Millisecond

// LatencyBounds are the inclusive upper bounds of a [Histogram]'s buckets. One more bucket holds
// all greater latencies.
var LatencyBounds = [...]time.Duration{
	ms / 4, ms / 2, 1 * ms, 3 * ms / 2, 2 * ms, 3 * ms, 4 * ms, 5 * ms, 6 * ms, 8 * ms, 10 * ms, 12 * ms, 15 * ms,
	20 * ms, 25 * ms, 30 * ms, 40 * ms, 50 * ms, 75 * ms, 100 * ms, 150 * ms, 250 * ms, 500 * ms, 1000 * ms, 2000 * ms,
}

// A Histogram counts latencies in fixed buckets. It is a plain value that belongs to the
// replica's loop and is copied with the rest of the status, so it needs no lock.
type Histogram struct {
	Counts  [len(LatencyBounds) + 1]int64 `json:"counts"`  // by bucket, not cumulative
	Seconds float64                       `json:"seconds"` // the sum of all latencies; in nanoseconds it would overflow within a year
}

// Observe counts a number of operations that all took the same time.
func (h *Histogram) Observe(latency time.Duration, operations int) {
	bucket, _ := slices.BinarySearch(LatencyBounds[:], latency)
	h.Counts[bucket] += int64(operations)
	h.Seconds += latency.Seconds() * float64(operations)
}
