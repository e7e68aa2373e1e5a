package clientflow

import "time"

const (
	// HedgeMargin is how much later than usual a response may always be, and by how much a hedge must win. It is
	// about the time that a healthy but busy host takes to run a thread. No other value was tried.
	HedgeMargin = 6 * time.Millisecond
	// firstHedgeDelay applies until the usual latency is known.
	firstHedgeDelay = 600 * time.Millisecond
)

// A HedgeTimer says when a request is overdue, and so worth sending to a second replica too. It keeps a
// smoothed mean and mean deviation of the latency, as TCP's retransmission timer does (RFC 6298).
//
// The zero value has seen no response.
type HedgeTimer struct{ mean, deviation time.Duration }

// Observe records the latency of a request that succeeded. Of a hedged request, only the winning copy counts.
func (t *HedgeTimer) Observe(latency time.Duration) {
	if t.mean == 0 {
		t.mean = latency
	}
	t.deviation += ((latency - t.mean).Abs() - t.deviation) / 4
	t.mean += (latency - t.mean) / 8
}

// Delay returns the wait after which a request is overdue.
func (t *HedgeTimer) Delay() time.Duration {
	if t.mean == 0 {
		return firstHedgeDelay
	}
	return t.mean + max(4*t.deviation, HedgeMargin)
}

// InWindow reports whether an overdue request may be hedged, if it was sent this long after the oldest overdue request.
// The window is as long as the oldest's copy may take, on a link with this round trip, and moves on only with
// responses. So when the whole cluster pauses, little of the backlog is copied.
func (t *HedgeTimer) InWindow(afterOldest, roundTrip time.Duration) bool {
	return afterOldest <= t.Delay()+roundTrip
}
