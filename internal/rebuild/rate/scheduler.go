package rate

import (
	"cmp"
	"slices"
	"time"
)

const (
	// IdleTime without a request takes a flow out of the sharing of rates.
	IdleTime = time.Second
	// initialGain is how much faster than the log's growth the first flow starts, in bytes a second.
	initialGain = 24 << 20
	// unlimited stands for the rate of a flow that has no limit.
	unlimited = 1 << 40
	// A flow keeps about 1/minShare of the total rate however much it yields, so that the requests
	// that it has already been given still finish in good time.
	minShare = 64
	// A flow that yields from its start begins with 1/yieldingShare of the total rate.
	yieldingShare = 32
	// Rate moves from the most loaded flow to the least loaded while their loads differ by more
	// than the factor imbalance. In a second, rebalanceSpeed times the lower of their rates moves.
	imbalance      = 1.5
	rebalanceSpeed = 0.15
	// decay is the fraction of its rate, per second, that a flow loses when it must back off for
	// a reason other than its path. The Controller's last maximum stays as it is, so the flow
	// returns there quickly once the reason has gone.
	decay = 0.7
	// maxElapsed caps the time that one tick counts for, so that a pause causes no jump in rate.
	maxElapsed = 50 * time.Millisecond
)

// Limits are the operator's bounds on a copy, in bytes a second.
type Limits struct {
	MinRate     int64 // the copy may always run this much faster than the log grows
	MaxRate     int64 // the most for all flows together; zero for no limit; overrides MinRate
	Unthrottled bool  // ignore every limit but MaxRate, and the donors' own
}

// A Scheduler divides a receiver's bandwidth among its donors.
//
// Each flow's [Controller] adapts to its own path. After each such step, the Scheduler scales the
// active flows so that their sum is at least the log's growth plus MinRate, which lets the copy
// end, and at most MaxRate. Last, it holds each flow to the limit that its donor reports.
//
// The choice among donors is in flow.go.
type Scheduler struct {
	// Limits may be changed at any time.
	Limits  Limits
	timeout time.Duration // the shortest wait before a request or a poll is taken for lost
	flows   []*Flow

	startedAt     time.Duration // when polling last began
	tickedAt      time.Duration // when Tick last ran
	fallbackUntil time.Duration // until then the primary is in the Follower class

	// peakLogRate is the log's highest recent growth, in bytes a second. It decays, except
	// while the primary is throttling writes so that a replica can catch up.
	peakLogRate float64
}

// NewScheduler returns a Scheduler with no flows. The timeout is the shortest wait before a
// request or a poll is taken for lost.
func NewScheduler(limits Limits, timeout time.Duration) *Scheduler {
	return &Scheduler{Limits: limits, timeout: timeout}
}

// AddFlow adds a donor. A near donor is one in the receiver's own site.
func (s *Scheduler) AddFlow(near bool) *Flow {
	f := &Flow{Window: Window{timeout: s.timeout}, near: near}
	s.flows = append(s.flows, f)
	return f
}

// Start notes that the receiver begins to poll its donors. Their earlier reports become stale.
func (s *Scheduler) Start(now time.Duration) {
	s.startedAt, s.tickedAt = now, now
	s.peakLogRate = 0
	for _, f := range s.flows {
		f.freshUntil = 0
	}
}

// Observe takes a donor's answer to a poll, which is also a sample of the round-trip time.
// It returns false, and does nothing, if the answer is out of date.
func (s *Scheduler) Observe(now time.Duration, f *Flow, report Report) bool {
	forEarlierProcess := report.Sent > now
	if forEarlierProcess || report.Sent < max(s.startedAt, f.report.Sent) {
		return false
	}
	f.observe(now, now-report.Sent)
	if report.CommitsSlow || f.controller.jittery() {
		f.busyUntil = now + penaltyTime
	}
	f.report = report
	f.freshUntil = now + FreshTimeouts*s.timeout
	return true
}

// AllPolled reports whether every donor has either answered a poll or had time to.
func (s *Scheduler) AllPolled(now time.Duration) bool {
	return now-s.startedAt >= s.timeout || !slices.ContainsFunc(s.flows, func(f *Flow) bool { return !f.Fresh(now) && !f.gone })
}

// anyFresh reports whether some flow with a fresh report matches.
func (s *Scheduler) anyFresh(now time.Duration, match func(*Flow) bool) bool {
	return slices.ContainsFunc(s.flows, func(f *Flow) bool { return f.Fresh(now) && match(f) })
}

// LogRate returns how fast the log grows. It takes the primary's figure if there is one, and
// otherwise the lowest, because a replica that is catching up appends faster than the log grows.
func (s *Scheduler) LogRate(now time.Duration) float64 {
	var lowest int64
	for _, f := range s.flows {
		switch {
		case !f.Fresh(now):
		case f.report.Leading:
			return float64(f.report.LogRate)
		case f.report.LogRate > 0:
			lowest = min(cmp.Or(lowest, f.report.LogRate), f.report.LogRate)
		}
	}
	return float64(lowest)
}

// minTotalRate returns the least that the flows' rates may add up to. It uses the log's peak
// rate, so that the copy doesn't slow down when the primary throttles writes to help the copy.
func (s *Scheduler) minTotalRate(now time.Duration) float64 {
	return max(s.LogRate(now), s.peakLogRate) + float64(s.Limits.MinRate)
}

// totalRate returns the sum of the active flows' rates.
func (s *Scheduler) totalRate() (sum float64) {
	for _, f := range s.flows {
		if f.active {
			sum += f.controller.rate
		}
	}
	return sum
}

// AtSpeed reports whether the copy runs at more than twice its minimum total rate.
func (s *Scheduler) AtSpeed(now time.Duration) bool { return s.totalRate() > 2*s.minTotalRate(now) }

// PendingRequests returns the number of outstanding requests to all donors.
func (s *Scheduler) PendingRequests() (count int) {
	for _, f := range s.flows {
		count += len(f.pending)
	}
	return count
}

// Pace returns the rate to ask of f's donor, or zero for no limit.
func (s *Scheduler) Pace(f *Flow) int64 {
	if s.Limits.Unthrottled && s.Limits.MaxRate == 0 {
		return 0
	}
	return int64(max(f.controller.rate, 1))
}

// TooSlowFor reports whether f has only a small part of the total rate, and would need more
// than a timeout to deliver so many bytes.
func (s *Scheduler) TooSlowFor(f *Flow, bytes int) bool {
	rate := f.controller.rate
	return f.active && rate < s.totalRate()/8 && float64(bytes) > rate*s.timeout.Seconds()
}

// Request adds a request to f's window. The reply is expected to have the given size on the wire.
func (s *Scheduler) Request(now time.Duration, f *Flow, bytes int) *Request {
	if !f.active {
		s.activate(now, f)
	}
	return f.add(now, bytes)
}

// activate gives a flow its first rate. The first flow gets enough to gain on the log at once.
// By the time that a later flow starts, the link may be full. So a later flow either starts
// small, if it is yielding, or takes its weighted share out of the other flows' rates.
func (s *Scheduler) activate(now time.Duration, f *Flow) {
	rate := s.totalRate()
	switch {
	case rate == 0:
		rate = initialGain + s.LogRate(now)
	case s.yielding(now, f):
		rate /= yieldingShare
	default:
		others := slices.DeleteFunc(slices.Clone(s.flows), func(other *Flow) bool { return !other.active })
		weights := f.weight()
		for _, other := range others {
			weights += other.weight()
		}
		share := f.weight() / weights
		for _, other := range others {
			other.controller.rate *= 1 - share
			other.controller.lastMax *= 1 - share
		}
		rate *= share
	}
	f.controller.rate = rate
	f.controller.lastMax = 0
	f.active = true
	s.applyLimits(now)
}

// Tick times out requests and updates every rate.
//
// The caller sets backpressure if its own commits are slow, or if it can't store or index the
// data as fast as it arrives. Every rate then decays. If rates went on rising instead, donors
// would answer each group of requests in a burst, at the full speed of links that carry commits.
func (s *Scheduler) Tick(now time.Duration, backpressure bool) {
	elapsed := min(now-s.tickedAt, maxElapsed)
	s.tickedAt = now
	if !s.anyFresh(now, func(f *Flow) bool { return f.report.CatchUpThrottled }) {
		s.peakLogRate *= 1 - decay*elapsed.Seconds()
	}
	s.peakLogRate = max(s.peakLogRate, s.LogRate(now))

	primarySlow := s.anyFresh(now, func(f *Flow) bool { return f.report.Leading && f.report.CommitsSlow })
	for _, f := range s.flows {
		rateLimited := f.rateLimited(now)
		stalled := f.expire(now)
		if stalled {
			f.Distrust(now)
		}
		f.active = f.active && (f.Busy() || now-f.requestedAt < IdleTime)
		switch {
		case !f.active:
		case backpressure || primarySlow || f.report.CommitsSlow:
			f.controller.rate *= 1 - decay*elapsed.Seconds()
		default:
			f.controller.adjust(now, elapsed, rateLimited, s.yielding(now, f))
		}
	}
	s.rebalance(now, elapsed)
	s.applyLimits(now)
}

// rebalance moves the flows toward equal weighted loads, unless any flow is yielding. Without
// it, the flow with the most jitter is the last to notice each queue, so the busiest donor ends
// up with most of the work: three quarters, in journal/rate-control-tolerates-jitter.md.
func (s *Scheduler) rebalance(now, elapsed time.Duration) {
	var least, most *Flow
	for _, f := range s.flows {
		if !f.active {
			continue
		}
		if s.yielding(now, f) {
			return
		}
		if most == nil || f.weightedLoad() > most.weightedLoad() {
			most = f
		}
		if f.canTakeMore(now) && (least == nil || f.weightedLoad() < least.weightedLoad()) {
			least = f
		}
	}
	if least != nil && most.weightedLoad() > imbalance*least.weightedLoad() {
		moved := min(most.controller.rate, least.controller.rate) * rebalanceSpeed * elapsed.Seconds()
		most.controller.rate -= moved
		least.controller.rate += moved
	}
}

// applyLimits scales the active flows so that their sum is between the minimum and the maximum
// total rate, and then holds each flow to its donor's own limit.
func (s *Scheduler) applyLimits(now time.Duration) {
	if s.Limits.Unthrottled {
		for _, f := range s.flows {
			f.controller.rate = unlimited
		}
	}
	sum := s.totalRate()
	least := sum / minShare
	total := max(sum, s.minTotalRate(now))
	if s.Limits.MaxRate > 0 {
		total = min(total, float64(s.Limits.MaxRate))
	}
	for _, f := range s.flows {
		if f.active {
			f.controller.rate = max(f.controller.rate, least)
		}
	}
	sum = s.totalRate()
	for _, f := range s.flows {
		if f.active {
			f.controller.rate *= total / sum
			f.controller.rate = min(f.controller.rate, float64(cmp.Or(f.report.MaxRate, unlimited)))
		}
	}
}
