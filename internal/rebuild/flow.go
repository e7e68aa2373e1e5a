package rebuild

import (
	"slices"
	"time"
)

const (
	// windowSlack is how long a donor can go on sending without new requests.
	windowSlack    = 40 * time.Millisecond
	maxWindowBytes = 8 << 20
	maxRequests    = 128
	// On a saturated machine a request waits for a processor at each stage of its way.
	// A probe shows how long that takes, but has no disk to read and no pace to keep.
	stagesPerProbe = 4
	// slowestTimeouts bounds what a reply's time counts for. Otherwise a run of very
	// late ones, as after a pause, makes the next lost request wait for hours.
	slowestTimeouts = 32
	// meterTime is the shortest span over which a flow's delivery is measured.
	meterTime = 300 * time.Millisecond
	// A donor that sends less than shortfall of its rate is taken for slow, for slowTime.
	shortfall = 0.7
	slowTime  = 8 * time.Second
)

// A flow is the requests that one donor has yet to answer. The donor spaces its
// replies at the throttle's rate, and the flow keeps just enough asked for that
// it never runs dry.
type flow struct {
	throttle throttle
	delay    time.Duration // what probes have met beyond the base, over the last second or so

	pending   []*request
	bytes     int // that they will put on the wire
	tickets   uint64
	askedAt   time.Duration
	repliedAt time.Duration
	latest    ticket        // that data has come for
	response  time.Duration // the usual time from request to reply

	saving float64 // the part of a chunk that packing usually saves

	meterAt    time.Duration // zero unless the window has been full ever since
	meterBytes int
	meterRate  float64       // the throttle's, at meterAt
	slowUntil  time.Duration // the donor has lately sent much less than it was asked to
}

type request struct {
	number         uint64
	bytes          int
	sent, deadline time.Duration
}

// observe takes a probe's round trip.
func (f *flow) observe(now, trip time.Duration) {
	f.throttle.observe(now, trip)
	f.delay += (trip - f.throttle.base() - f.delay) / 64
}

func (f *flow) busy() bool { return len(f.pending) > 0 }

// hasRoom leaves the oldest request out of the count, as it is partly here.
func (f *flow) hasRoom() bool {
	if !f.busy() {
		return true
	}
	lead := f.throttle.base() + max(windowSlack, stagesPerProbe*f.delay)
	window := min(f.throttle.rate*lead.Seconds(), maxWindowBytes)
	return len(f.pending) < maxRequests && float64(f.bytes-f.pending[0].bytes) < window
}

// patience returns how long a reply may take before something is likely wrong.
func (f *flow) patience(least time.Duration) time.Duration { return max(least, 3*f.response) }

// deadline returns when all that has been asked for should have come, at the present rate.
func (f *flow) deadline(now, timeout time.Duration) time.Duration {
	sending := time.Duration(float64(f.bytes) / f.throttle.rate * float64(time.Second))
	return now + f.patience(timeout) + 2*sending
}

func (f *flow) ask(now time.Duration, bytes int, timeout time.Duration) (ticket, *request) {
	f.tickets, f.bytes, f.askedAt = f.tickets+1, f.bytes+bytes, now
	r := &request{number: f.tickets, bytes: bytes, sent: now, deadline: f.deadline(now, timeout)}
	f.pending = append(f.pending, r)
	return ticket{Number: r.number, Sent: now}, r
}

// answered takes a reply, even one that was given up for lost: a link too slow
// for the timeout is found out only from those.
func (f *flow) answered(now time.Duration, t ticket, bytes int, timeout time.Duration) {
	if t.Sent > now { // for an earlier process
		return
	}
	f.meter(now, bytes)
	f.repliedAt = now
	if i := slices.IndexFunc(f.pending, func(r *request) bool { return r.number == t.Number }); i >= 0 {
		f.bytes -= f.pending[i].bytes
		f.pending = slices.Delete(f.pending, i, i+1)
	}
	// Data comes in order. A refusal or a stray repeat says nothing about the line.
	if bytes == 0 || !f.latest.before(t) {
		return
	}
	f.latest = t
	slowest := slowestTimeouts * timeout
	f.response += (min(now-t.Sent, 2*f.patience(timeout), slowest) - f.response) / 4
	// Later requests are not lost, only in line. Asking again would lengthen the
	// line, until a slow link carried nothing but repeats.
	for _, r := range f.pending {
		if t.before(ticket{Number: r.number, Sent: r.sent}) {
			r.deadline = max(r.deadline, min(now+f.patience(timeout), r.sent+slowest))
		}
	}
}

func (t ticket) before(u ticket) bool {
	return t.Sent < u.Sent || t.Sent == u.Sent && t.Number < u.Number
}

// meter keeps the rate within reach of what arrives. One that had run far ahead
// of a slow donor would flood the path when that donor recovered. If the path seems
// to have lengthened as well, that may be a queue of our own, which the floor kept
// standing until it passed for distance. Asking for less than arrives drains it.
func (f *flow) meter(now time.Duration, bytes int) {
	f.meterBytes += bytes
	if f.meterAt != 0 {
		if now-f.meterAt < meterTime {
			return
		}
		delivered := float64(f.meterBytes) / (now - f.meterAt).Seconds()
		if delivered < shortfall*min(f.meterRate, f.throttle.rate) {
			share := 1 / shortfall
			if f.throttle.lengthened() {
				share = shortfall
			}
			f.slowUntil = now + slowTime
			f.throttle.cut(share * delivered / f.throttle.rate)
		}
	}
	f.meterAt, f.meterBytes, f.meterRate = now, 0, f.throttle.rate
}

// tick gives up on overdue requests. It reports whether the donor has sent
// nothing at all since one of them was made.
func (f *flow) tick(now, timeout time.Duration) (stalled bool) {
	if f.hasRoom() {
		f.meterAt = 0
	}
	if !f.busy() {
		return false
	}
	// A request that was made when the rate was low must not keep that rate's deadline.
	latest := f.deadline(now, timeout)
	f.pending = slices.DeleteFunc(f.pending, func(r *request) bool {
		r.deadline = min(r.deadline, latest)
		if now < r.deadline {
			return false
		}
		f.bytes -= r.bytes
		stalled = stalled || f.repliedAt <= r.sent
		return true
	})
	return stalled
}

// hungry reports whether the rate is all that holds the flow back.
func (f *flow) hungry(now time.Duration) bool {
	return !f.hasRoom() && now-max(f.repliedAt, f.pending[0].sent) < meterTime+f.response
}
