package clientflow

import (
	"time"
)

const (
	// A busy connection aims to have one request of each verb in flight for every
	// requestInterval of latency, within these bounds. So a client that is far from the
	// quorum sends as often as a near one. The steady scenario set these values: with four
	// requests in flight in place of eight, p99 rose by 1.7 ms (journal/paced-batching.md).
	minInFlight     = 8
	maxInFlight     = 32
	requestInterval = 600 * time.Microsecond
	// A connection with a base latency under nearBase has fewer than minInFlight, in proportion, and at least half as many.
	// With all eight, such clients filled the processors with requests. With two, a lone client waited (journal/reads-beside-a-busy-disk.md).
	nearBase = 2500 * time.Microsecond

	// smallBatch is the size, in items, below which a batch costs more to deliver than to execute.
	smallBatch = 32
	// largeBatch is the size, in items, above which a batch gains nothing by growing.
	largeBatch = 256
)

// A Batch describes a batch that is waiting to be sent.
type Batch struct {
	Items  int
	Sealed bool // it can take no more calls
}

// InFlight counts what one connection has sent of one verb, and not had a response to.
type InFlight struct {
	Batches int
	Items   int
	Since   time.Duration // when the last response came, or the wait for one began
}

// ShouldSend is adaptive batching: it reports whether a batch should be sent now, rather than gather
// more calls. The other arguments are those of the batch's verb and connection. Like Nagle's algorithm
// it needs no timer, since what is already in flight decides.
//
// While few requests are in flight, a call is sent at once. Beyond the target number of
// requests, a batch is sent when it holds its share of all the items in flight, which comes
// about as calls arrive or as responses do. So at any rate of calls, requests leave at even
// intervals, and a call waits on average for half an interval. With a fixed window, requests
// would bunch up behind the responses, and calls would wait for most of a round trip.
func ShouldSend(batch Batch, inFlight InFlight, latency *Latency, limit *ConcurrencyLimit, now time.Duration) bool {
	target := targetInFlight(batch, latency, now)
	late := target == 1 || latency.QueueDelay(now) > 0 || latency.isLate(now-inFlight.Since)
	switch {
	case batch.Sealed:
		return true
	case inFlight.Batches > 0 && batch.Items < smallBatch && late:
		// Backpressure: while responses are late, a small batch waits for the response to the
		// last request. The later the responses, the fewer the requests. So many quiet clients
		// settle at the rate of requests that the cluster can take, and all their calls are sent.
		return false
	case inFlight.Batches < target || batch.Items*target >= inFlight.Items:
		return true
	}
	// Under overload, a large batch doesn't wait to reach its share of a long queue.
	// Its refusal would come that much later, and fail that many more calls.
	return batch.Items >= largeBatch && limit.Overloaded(now)
}

// targetInFlight returns how many requests a busy connection aims to have in flight.
//
// While a queue stands, the target falls in inverse proportion to the latency. If small requests are the cause, the queue
// shrinks with the target. Otherwise the fall only adds to the latency, so it is gradual (journal/patient-client.md).
// A batch that is not small gains nothing by waiting, and in an overload would take the queue twice.
func targetInFlight(batch Batch, latency *Latency, now time.Duration) int {
	target := min(max(int(latency.Base()/requestInterval), minInFlight), maxInFlight)
	if base := latency.Base(); base > 0 && base < nearBase {
		target = max(int(minInFlight*base/nearBase), minInFlight/2)
	}
	if batch.Items >= smallBatch || !latency.standingQueue(now) {
		return target
	}
	return min(max(int(2*latency.Base()*time.Duration(target)/latency.latestQueued), 1), target)
}
