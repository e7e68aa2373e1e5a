package clientflow

import "time"

const (
	// A response is late if its latency exceeds the base by a threshold. The threshold is the base
	// itself, kept within these bounds. The scenario "hostile/crowd" set them.
	minThreshold = 50 * time.Millisecond
	maxThreshold = 250 * time.Millisecond
	// maxQueueDelay bounds the delay that is reported, and so how far timeouts are extended.
	maxQueueDelay = time.Second
	// delayMemory is how long a late response is remembered when no other follows it.
	delayMemory = 5 * time.Second
	// baseMemory is about how long an old minimum takes to be forgotten.
	baseMemory = 2 * time.Minute

	// A response has queued if its latency is over twice the base, and at least queueTarget above it. Many
	// clients together hold a busy cluster's median latency there (journal/small-requests-fill-the-cluster.md).
	// It is above the jitter of an idle cluster. With 5 ms, the requests in flight swung between their most and their least.
	queueTarget = 1500 * time.Microsecond
	// maxQueued bounds [Latency.queued], so that a few responses can reverse the verdict.
	maxQueued = 8
	// queueInterval is how long responses must go on queueing before the queue counts as standing, as in CoDel.
	// A stall of the cluster is over by then, and a client that waited for it would double it (journal/patient-client.md).
	queueInterval = 100 * time.Millisecond
)

// A Latency divides the latency of one connection's responses into a base and a queueing delay,
// as TCP Vegas does. A queueing delay means that the replica is alive, and has too much to do.
//
// The zero value has seen no response.
type Latency struct {
	base, latest time.Duration
	latestQueued time.Duration // the latency of the latest response that had queued
	observedAt   time.Duration // zero until there has been a response
	queuedSince  time.Duration // when the response came that made most recent responses queued ones
	queued       int           // a saturating counter: the responses that have queued, less those that have not
}

// Observe records the latency of one request.
func (l *Latency) Observe(latency, now time.Duration) {
	forgotten := time.Duration(float64(l.base) * float64(now-l.observedAt) / float64(baseMemory))
	l.base = min(l.base+forgotten, latency)
	if l.observedAt == 0 {
		l.base = latency
	}
	l.latest, l.observedAt = latency, now
	if !l.mostHaveQueued() {
		l.queuedSince = now
	}
	if latency-l.base > max(l.base, queueTarget) {
		l.queued, l.latestQueued = min(l.queued+1, maxQueued), latency
	} else {
		l.queued = max(l.queued-1, 0)
	}
}

func (l *Latency) mostHaveQueued() bool { return l.queued > maxQueued/2 }

// standingQueue reports whether most responses have queued, for at least queueInterval.
func (l *Latency) standingQueue(now time.Duration) bool {
	return l.mostHaveQueued() && l.observedAt-l.queuedSince >= queueInterval && now-l.observedAt <= delayMemory
}

// Base returns about the lowest recent latency, or zero if there has been no response.
func (l *Latency) Base() time.Duration { return l.base }

// QueueDelay returns by how much the latest response was late, or zero if it was not.
func (l *Latency) QueueDelay(now time.Duration) time.Duration {
	if !l.isLate(l.latest) || now-l.observedAt > delayMemory {
		return 0
	}
	return min(l.latest-l.base, maxQueueDelay)
}

func (l *Latency) isLate(latency time.Duration) bool {
	return latency-l.base > min(max(l.base, minThreshold), maxThreshold)
}
