package flow

import "time"

// The comparisons in journal/one-window.md set these.
const (
	// While confirmations are prompt, the window is at least restingWindowBytes. So a light load leaves room for a burst.
	restingWindowBytes = 64 << 10
	// FirstWindowSpan is how much of the recent load a view's first window holds besides. Without
	// that, a failover between sites 80 ms apart lost over twice as many writes.
	FirstWindowSpan = 150 * time.Millisecond
	// The first window falls to laggingQuorumBytes if the quorum has to catch up, since a faster quorum carried that load.
	laggingQuorumBytes = 16 << 10
	// maxWindowBytes bounds the memory that unexecuted entries hold.
	maxWindowBytes = 16 << 20
	// slowStartGain quadruples the window in each round trip.
	slowStartGain = 3
	// burstsPerWindow paces proposals. A primary that is short of processor time would otherwise
	// spend over an election timeout on sending one window, and send no heartbeat meanwhile.
	burstsPerWindow = 16
)

// A Window is the primary's congestion window. It limits the bytes of operations that are proposed and not
// yet confirmed. An entry is confirmed, and can be answered, once a quorum has stored it, and both the primary
// and a peer have executed it. So one window covers every link, disk and processor that an answer needs.
//
// Only confirmations earn bytes for the window, and the window decays while any entry is unconfirmed. Under
// overload it settles at what the cluster confirms in one span. A proposed write can no longer
// be refused, so the span also bounds the work that is done for callers who have left.
//
// Each view has a new Window, in slow start: a window that another primary and quorum earned proves nothing.
type Window struct {
	minSpan, maxSpan time.Duration // see [Window.span]

	bytes            float64
	unconfirmed      []proposal // oldest first
	unconfirmedBytes int
	draining         bool // nothing is proposed until the window is empty

	burstAt    time.Duration // when an entry was last proposed
	burstBytes int           // proposed at that time

	// These run from proposal to confirmation.
	baseLatency   time.Duration // of an entry that meets no queue
	latestLatency time.Duration
	queue         queueSample

	confirmedAt time.Duration // when an entry was last confirmed
	resumedAt   time.Duration // when the last pause ended; see [Window.notePause]
}

// A queueSample says how long some bytes in flight took to be confirmed.
type queueSample struct {
	bytes     int
	latency   time.Duration // the lesser of two successive round trips, so that no single pause shows
	expiresAt time.Duration // until then, a much smaller flight does not replace the sample
}

// A proposal is an unconfirmed entry.
type proposal struct {
	index        uint64
	bytes        int
	at           time.Duration
	flightBytes  int           // unconfirmed just after the proposal
	unqueued     bool          // the window was nearly empty, so the entry's latency is the base latency
	priorLatency time.Duration // [Window.latestLatency] at the proposal
}

// NewWindow returns the window of a view that has just begun, given the rate at which the log has lately grown.
func NewWindow(t Tuning, bytesPerSecond float64) Window {
	return Window{
		minSpan: t.WindowSpan, maxSpan: t.BatchLifetime,
		bytes: min(restingWindowBytes+bytesPerSecond*FirstWindowSpan.Seconds(), maxWindowBytes),
	}
}

// Bytes returns the window's size.
func (w *Window) Bytes() int { return max(int(w.bytes), 1) }

// UnconfirmedBytes returns how much of the window is in use.
func (w *Window) UnconfirmedBytes() int { return w.unconfirmedBytes }

// BaseLatency returns how long an entry that meets no queue takes to be confirmed.
func (w *Window) BaseLatency() time.Duration { return w.baseLatency }

// Full reports whether nothing more may be proposed until some entry is confirmed. An empty window is never full.
func (w *Window) Full() bool { return w.draining || w.unconfirmedBytes >= w.Bytes() }

// Room returns how many more bytes may be proposed now. While Room is positive, one batch may be proposed whatever its size.
func (w *Window) Room(now time.Duration) int {
	if w.Full() {
		return 0
	}
	burstRoom := w.Bytes()/burstsPerWindow + 1
	if now == w.burstAt {
		burstRoom -= w.burstBytes
	}
	return min(w.Bytes()-w.unconfirmedBytes, burstRoom)
}

// Propose notes an entry that is being proposed.
func (w *Window) Propose(now time.Duration, index uint64, bytes int) {
	if now != w.burstAt {
		w.burstAt, w.burstBytes = now, 0
	}
	w.burstBytes += bytes
	w.unconfirmedBytes += bytes
	unqueued := len(w.unconfirmed) == 0 || w.unconfirmedBytes <= 2*w.Bytes()/burstsPerWindow
	w.unconfirmed = append(w.unconfirmed, proposal{
		index: index, bytes: bytes, at: now, flightBytes: w.unconfirmedBytes, unqueued: unqueued, priorLatency: w.latestLatency,
	})
}

// Confirm notes that the log is confirmed through an index.
//
// If confirmations are late even though the window has become small, the base latency may have grown. So the
// window drains, as in BBR's ProbeRTT: that ends any queue, and the next entry measures the base latency.
func (w *Window) Confirm(now time.Duration, index uint64) {
	for w.reaches(index) {
		p := w.unconfirmed[0]
		w.unconfirmed = w.unconfirmed[1:]
		w.unconfirmedBytes -= p.bytes

		w.notePause(now, p)
		latency := max(now-p.at, 1)
		w.latestLatency = latency
		if 2*p.flightBytes >= w.queue.bytes || now > w.queue.expiresAt {
			w.queue = queueSample{p.flightBytes, min(latency, p.priorLatency), now + w.maxSpan}
		}
		if waitedForLaterEntries := w.reaches(index); p.unqueued && !waitedForLaterEntries || latency < w.baseLatency {
			w.baseLatency = latency
		}
		w.bytes = min(w.bytes+w.earned(p, latency), maxWindowBytes)
		w.draining = (w.draining || latency > w.span() && w.bytes < restingWindowBytes) && len(w.unconfirmed) > 0
	}
}

// notePause records the end of a pause, if an entry's confirmation is the first for a whole span.
//
// A stall that outlasts a batch's lifetime is no mere pause. Its callers are about to retry, and the queue is refused to make way
// for them. Before cluster version 5, that queue could push their records out of history, and a retry would then run twice.
func (w *Window) notePause(now time.Duration, confirmed proposal) {
	if now-max(confirmed.at, w.confirmedAt) > w.span() && now-confirmed.at <= w.maxSpan {
		w.resumedAt = now
	}
	w.confirmedAt = now
}

// earned returns the bytes that a confirmed entry adds. That is its size, or less if the entry took longer than a span. It is more
// while the entry's flight shows that a larger window would fit in a span. A flight shows little about a window many times its size.
func (w *Window) earned(p proposal, latency time.Duration) float64 {
	headroom := float64(w.span()-w.baseLatency) / float64(max(latency-w.baseLatency, 1))
	provenBytes := float64(p.flightBytes) * min(headroom, 1+slowStartGain)
	if w.rests(latency) {
		provenBytes = max(provenBytes, restingWindowBytes)
	}
	usual := min(float64(w.span())/float64(latency), 1) * float64(p.bytes)
	return max(usual, min(provenBytes-w.bytes, slowStartGain*float64(p.bytes)))
}

// Tick lets the window decay. So the window shrinks when the cluster slows down, but not when clients pause.
func (w *Window) Tick(now, elapsed time.Duration) {
	if len(w.unconfirmed) == 0 {
		return
	}
	wait := now - w.unconfirmed[0].at
	if !w.rests(wait) {
		w.bytes *= max(1-float64(elapsed)/float64(w.span()), 0)
	}
	if noneConfirmed := w.latestLatency == 0; noneConfirmed && wait > levelDelay {
		w.bytes = min(w.bytes, laggingQuorumBytes)
	}
}

// ExpectedLatency returns how long an entry would take to be confirmed, if it were proposed now. The latest entry may
// have met a pause that is over. So its latency counts only as far as an earlier or a later entry has waited as long.
// The later entry may have met the same pause, so its wait counts only from that pause's end.
func (w *Window) ExpectedLatency(now time.Duration) time.Duration {
	if len(w.unconfirmed) == 0 {
		return 0
	}
	queued := w.queue.latency * time.Duration(min(w.unconfirmedBytes, w.queue.bytes)) / time.Duration(max(w.queue.bytes, 1))
	return max(queued, min(w.latestLatency, now-max(w.unconfirmed[0].at, w.resumedAt)))
}

// reaches reports whether an entry at or before an index is unconfirmed.
func (w *Window) reaches(index uint64) bool {
	return len(w.unconfirmed) > 0 && w.unconfirmed[0].index <= index
}

// span returns the time that a full window takes. A smaller window would not shorten distance, or a job whose time does not
// depend on its size. An entry may wait for one such job before its own, so the span is over twice the base latency.
func (w *Window) span() time.Duration { return min(max(w.minSpan, w.baseLatency*5/2), w.maxSpan) }

// rests reports whether the window is within its resting size, and a latency shows next to no queue.
func (w *Window) rests(latency time.Duration) bool {
	return w.bytes <= restingWindowBytes && latency <= min(w.baseLatency+w.minSpan/8, w.minSpan/2)
}
