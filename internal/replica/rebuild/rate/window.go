package rate

import (
	"slices"
	"time"
)

const (
	// MaxRequests and maxWindowBytes bound what is outstanding at one donor.
	MaxRequests    = 128
	maxWindowBytes = 16 << 20
	// initialRequests may be outstanding before any is answered, and one more for each answer, as
	// in TCP's slow start. The first rate is only a guess, and several donors' full windows would
	// fill a thin link for so long that some of the donors would seem dead.
	initialRequests = 10
	// minRequests may always be outstanding, so that the donor has a next reply to send.
	minRequests = 2
	// windowSlack is how long a donor should be able to go on sending without new requests.
	windowSlack = 40 * time.Millisecond
	// delayMultiple scales a poll's extra delay up to a request's. On a saturated machine, a
	// message waits for a processor at each stage of its way, and a request has more stages than
	// a poll: it also needs a disk read and a turn at the pacer.
	delayMultiple = 4
	// maxResponseTimeouts caps one sample of the response time, in timeouts. Without the cap, a
	// run of very late replies, as after a pause, makes the next lost request wait for hours.
	maxResponseTimeouts = 32

	// deliveryPeriod is the shortest time over which the delivery rate is measured.
	deliveryPeriod = 300 * time.Millisecond
	// The rate is cut if a donor delivers less than the fraction shortfall of it.
	shortfall = 0.7

	// maxCompressionSaving caps the saving that a window counts on. It thus bounds how far the
	// window overshoots when chunks stop compressing.
	maxCompressionSaving = 0.75
)

// A RequestID identifies a request. The donor returns it with the reply.
type RequestID struct {
	Number uint64        // counts the requests that this process has sent to the donor
	Sent   time.Duration // by the receiver's clock
}

func (id RequestID) before(other RequestID) bool {
	return id.Sent < other.Sent || id.Sent == other.Sent && id.Number < other.Number
}

// A Request is one request for data in a [Window].
type Request struct {
	RequestID
	// Deadline is when the request is taken for lost. The Window moves it as it learns more.
	Deadline time.Duration
	bytes    int // the expected size of the reply on the wire
}

// A Window is a sliding window of requests to one donor. The donor paces its replies at the
// [Controller]'s rate, and the Window keeps just enough requests outstanding that the donor
// never runs out of work. The Window also times requests out, and lowers the rate if the donor
// delivers much less than it was asked to.
//
// Invariant: bytes is the sum of the pending requests' bytes.
type Window struct {
	controller Controller
	stalls     stallMeter    // the receiver's, as of the latest tick
	timeout    time.Duration // the shortest wait before a request is taken for lost

	pending    []*Request // oldest first
	bytes      int        // expected on the wire for the pending requests
	lastNumber uint64     // the Number of the latest request
	growth     int        // how many more than initialRequests may be outstanding; it may be negative
	queued     bool       // the latest reply took much longer than the rate and the round trip explain

	requestedAt  time.Duration // when the latest request was sent
	repliedAt    time.Duration // when the latest reply came
	lastAnswered RequestID     // the newest request for which data has come
	responseTime time.Duration // moving average of the time from request to reply
	extraDelay   time.Duration // moving average of the round trip above its base, over about a second

	compressionSaving float64 // moving average of the fraction of a chunk that compression saves

	deliveryAt    time.Duration // when the delivery period began; reset to zero whenever the window has room
	deliveryBytes int           // received in the delivery period
	deliveryRate  float64       // the controller's rate when the delivery period began
}

// Rate returns the rate that the donor should send at.
func (w *Window) Rate() float64 { return w.controller.rate }

// Busy reports whether any request is outstanding.
func (w *Window) Busy() bool { return len(w.pending) > 0 }

// HasRoom reports whether another request may be sent. The oldest request is left out of the
// count of bytes, since part of its reply has usually arrived.
func (w *Window) HasRoom() bool {
	if !w.Busy() {
		return true
	}
	limit := min(w.controller.rate*w.lead().Seconds(), maxWindowBytes)
	return len(w.pending) < initialRequests+w.growth && float64(w.bytes-w.pending[0].bytes) < limit
}

// lead returns how long before its reply is due a request should be sent.
func (w *Window) lead() time.Duration {
	return w.controller.baseTrip() + max(windowSlack+min(w.stalls.longest, w.timeout/2), delayMultiple*w.extraDelay)
}

// resize allows one request more after a prompt reply, and one fewer after a reply that has queued.
//
// The rate alone does not bound that queue. Its minimum may be many times what a thin link carries, and
// where connections take turns, polls do not wait behind the data. Replies would then queue until
// their requests timed out, and the link would carry duplicates.
//
// A stall of the donor or of its connection makes a whole window late too. But those replies then come at the rate,
// so they reopen the window. The gap is the time since the reply before.
func (w *Window) resize(took, gap time.Duration, bytes int) {
	w.queued = took > w.timeout+2*w.lead()+w.sendingTime(minRequests*bytes)
	allowed := initialRequests + w.growth + 1
	if keepsPace := gap <= 2*w.sendingTime(bytes); w.queued && !keepsPace {
		allowed = min(allowed-2, len(w.pending))
	}
	w.growth = min(max(allowed, minRequests), MaxRequests) - initialRequests
}

// ReplyTimeout returns how long a reply may take before something is probably wrong.
func (w *Window) ReplyTimeout() time.Duration { return max(w.timeout, 3*w.responseTime) }

// WireBytes estimates the size of a chunk after compression.
func (w *Window) WireBytes(size int) int { return size - int(w.compressionSaving*float64(size)) }

// ObserveCompression notes that a chunk of the given size took wireBytes on the wire.
func (w *Window) ObserveCompression(wireBytes, size int) {
	if size > 0 {
		saving := min(max(1-float64(wireBytes)/float64(size), 0), maxCompressionSaving)
		w.compressionSaving += (saving - w.compressionSaving) / 8
	}
}

// observe takes one sample of the round-trip time.
func (w *Window) observe(now, trip time.Duration) {
	w.controller.observe(now, trip)
	w.extraDelay += (trip - w.controller.baseTrip() - w.extraDelay) / 64
}

// deadline returns the time by which every pending reply should have come, at the present rate.
func (w *Window) deadline(now time.Duration) time.Duration {
	return now + max(w.ReplyTimeout(), 2*w.controller.baseTrip()) + 2*w.sendingTime(w.bytes)
}

// sendingTime returns how long the donor takes to send some bytes at the present rate.
func (w *Window) sendingTime(bytes int) time.Duration {
	return time.Duration(float64(bytes) / w.controller.rate * float64(time.Second))
}

// add records a new request, whose reply is expected to have the given size.
func (w *Window) add(now time.Duration, bytes int) *Request {
	w.lastNumber++
	w.bytes += bytes
	w.requestedAt = now
	r := &Request{RequestID: RequestID{Number: w.lastNumber, Sent: now}, Deadline: w.deadline(now), bytes: bytes}
	w.pending = append(w.pending, r)
	return r
}

// Answered records a reply with so many bytes of data. Replies to requests that have timed out
// count too: they are the only evidence that a link is too slow for the timeout.
func (w *Window) Answered(now time.Duration, id RequestID, bytes int) {
	if id.Sent > now { // an earlier process sent the request
		return
	}
	w.measureDelivery(now, bytes)
	gap := now - w.repliedAt
	w.repliedAt = now
	if i := slices.IndexFunc(w.pending, func(r *Request) bool { return r.Number == id.Number }); i >= 0 {
		w.bytes -= w.pending[i].bytes
		w.pending = slices.Delete(w.pending, i, i+1)
	}
	// Data arrives in the order of the requests. A refusal doesn't wait its turn, and a duplicate
	// is out of order, so neither says anything about the response time.
	if bytes == 0 || !w.lastAnswered.before(id) {
		return
	}
	w.lastAnswered = id
	w.resize(now-id.Sent, gap, bytes)
	maxResponse := maxResponseTimeouts * w.timeout
	w.responseTime += (min(now-id.Sent, 2*w.ReplyTimeout(), maxResponse) - w.responseTime) / 4
	// Later requests are queued behind this one, and not lost, so extend their deadlines.
	// Retrying them would lengthen the queue, until a slow link carried nothing but duplicates.
	for _, r := range w.pending {
		if id.before(r.RequestID) {
			r.Deadline = max(r.Deadline, min(now+w.ReplyTimeout(), r.Sent+maxResponse))
		}
	}
}

// measureDelivery keeps the rate close to what the donor delivers. A rate that had grown far
// beyond a slow donor's would flood the path as soon as the donor recovered.
//
// If the base round trip has risen too, the cause may be a queue of our own, which the minimum
// rate kept standing for so long that it became part of the base. The rate is then set below
// what is delivered, which drains that queue.
//
// A period in which a stall of the receiver left the donor without requests is not judged. Such stalls take
// the same share of any rate, so cutting the rate for them would never end.
func (w *Window) measureDelivery(now time.Duration, bytes int) {
	if w.stalls.since(now, w.deliveryAt) > w.lead() {
		w.deliveryAt = 0
	}
	w.deliveryBytes += bytes
	if w.deliveryAt != 0 {
		if now-w.deliveryAt < deliveryPeriod {
			return
		}
		delivered := float64(w.deliveryBytes) / (now - w.deliveryAt).Seconds()
		if delivered < shortfall*min(w.deliveryRate, w.controller.rate) {
			multiple := 1 / shortfall
			if w.controller.baseHasRisen() {
				multiple = shortfall
			}
			w.controller.cut(multiple * delivered / w.controller.rate)
		}
	}
	w.deliveryAt = now
	w.deliveryBytes = 0
	w.deliveryRate = w.controller.rate
}

// noteStalls is called at each tick. It moves the deadlines past a stall that has just ended, since the sockets may hold the replies.
func (w *Window) noteStalls(stalls stallMeter) {
	w.stalls = stalls
	if stalls.endedAt == stalls.tickedAt {
		for _, r := range w.pending {
			r.Deadline += stalls.latest
		}
	}
}

// expire drops the requests that are past their deadlines. It reports a stall if the donor
// has sent nothing at all since one of the dropped requests was made.
func (w *Window) expire(now time.Duration) (stalled bool) {
	if w.HasRoom() {
		w.deliveryAt = 0 // a donor that may run out of requests can't be blamed for delivering little
	}
	if !w.Busy() {
		return false
	}
	// A request that was made at a low rate must not keep its distant deadline once the rate has risen.
	latest := w.deadline(now)
	w.pending = slices.DeleteFunc(w.pending, func(r *Request) bool {
		r.Deadline = min(r.Deadline, latest)
		if now < r.Deadline {
			return false
		}
		w.bytes -= r.bytes
		w.growth = minRequests - initialRequests // the reply may yet come, and new requests would queue behind it
		stalled = stalled || w.repliedAt <= r.Sent
		return true
	})
	return stalled
}

// rateLimited reports whether only the rate holds the flow back: the window is full, and the
// donor is still replying, as promptly as the rate allows.
func (w *Window) rateLimited(now time.Duration) bool {
	return !w.HasRoom() && !w.queued && now-max(w.repliedAt, w.pending[0].Sent) < deliveryPeriod+w.responseTime
}
