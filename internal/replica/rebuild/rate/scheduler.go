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
	// Three times as much queued commits for 50 to 330 ms on links of 100 and 250 Mbit/s.
	initialGain = 8 << 20
	// unlimited stands for the rate of a flow that has no limit.
	unlimited = 1 << 40
	// maxGain bounds how much faster or slower than usual a flow grows, to reach its weighted share.
	// Without a bound, a slow donor of high weight would overshoot its own path by far.
	maxGain = 4
	// A flow grows by takeoverGain while all the flows together have under spareFraction of what last filled its path.
	// In the model, two flows that had a twentieth of a link then fill it in about three seconds.
	spareFraction, takeoverGain = 0.75, 24
	// decay is the fraction of its rate, per second, that a flow loses when it must back off for
	// a reason other than its path. The flow returns quickly to the Controller's last
	// maximum once the reason has gone.
	decay = 0.7
	// maxElapsed caps the time that one tick counts for, so that a pause causes no jump in rate.
	maxElapsed = 50 * time.Millisecond
)

// Limits are the operator's bounds on a copy, in bytes a second.
type Limits struct {
	MinRate int64 // the copy may always run this much faster than the log grows
	// MaxRate and Unthrottled are off by default: see Rebuild in internal/server/config.
	MaxRate     int64 // the most for all flows together; zero for no limit; overrides MinRate
	Unthrottled bool  // ignore every limit but MaxRate, and the donors' own
}

// A Scheduler divides a receiver's bandwidth among its donors.
//
// Each flow's [Controller] adapts to its own path. Flows that share a bottleneck see its queue
// together, and cut their rates in the same proportion. Between cuts, a flow grows faster while it
// has less than its weighted share. So, as with weighted AIMD, the rates approach the ratio of the
// weights. A flow that is held back elsewhere leaves its share to the others.
//
// After each step, the Scheduler scales the active flows so that their sum is at least the log's
// growth plus MinRate, which lets the copy end, and at most MaxRate. Last, it holds each flow to
// the limit that its donor reports.
type Scheduler struct {
	// Limits may be changed at any time.
	Limits Limits
	// FollowsLog says that the receiver gets the live log by other means, so the copy need not outrun that log.
	FollowsLog bool

	Paced   Pacer         // for the archive
	timeout time.Duration // the shortest wait before a request or a poll is taken for lost
	flows   []*Flow
	pause   pause
	stalls  stallMeter

	startedAt     time.Duration // when polling last began
	fallbackUntil time.Duration // until then the primary is in the Follower class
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
	s.startedAt, s.stalls, s.pause = now, stallMeter{tickedAt: now}, pause{}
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
	// An answer may have waited for this process. It then shows only as much of a queue as that wait cannot explain.
	trip, stall := now-report.Sent, s.stalls.since(now, report.Sent)
	if base := f.controller.baseTrip(); stall == 0 || base == 0 {
		f.observe(now, trip)
	} else if trip-stall > base {
		f.observe(now, trip-stall)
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

// LogRate returns how fast the log that the copy must outrun grows. It takes the primary's figure if there is one, and
// otherwise the lowest, because a replica that is catching up appends faster than the log grows.
func (s *Scheduler) LogRate(now time.Duration) float64 {
	if s.FollowsLog {
		return 0
	}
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

// minTotalRate returns the least that the flows' rates may add up to.
func (s *Scheduler) minTotalRate(now time.Duration) float64 {
	return s.LogRate(now) + float64(s.Limits.MinRate)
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

// share returns an active flow's weight, as a fraction of all the active flows' weights.
func (s *Scheduler) share(f *Flow) float64 {
	var weights float64
	for _, other := range s.flows {
		if other.active {
			weights += other.weight()
		}
	}
	return f.weight() / weights
}

// Paused reports whether nothing may be requested now. See [pause].
func (s *Scheduler) Paused(now time.Duration) bool { return now < s.pause.until }

// AtSpeed reports whether the copy runs at more than twice its minimum total rate.
func (s *Scheduler) AtSpeed(now time.Duration) bool {
	return !s.Paused(now) && s.totalRate()+s.Paced.Rate() > 2*s.minTotalRate(now)
}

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
	s.chargeMaxRate(now, bytes)
	return f.add(now, bytes)
}

// activate gives a flow its first rate. The first flow gets enough to gain on the log at once.
// By the time that a later flow starts, the link may be full, so that flow takes its share out of
// the other flows' rates. It takes no more than a first flow would, since its own path may be far thinner than theirs.
func (s *Scheduler) activate(now time.Duration, f *Flow) {
	initial := initialGain + s.LogRate(now)
	total := cmp.Or(s.totalRate(), initial)
	f.active = true
	share := min(s.share(f), initial/total)
	for _, other := range s.flows {
		other.controller.rate *= 1 - share
		other.controller.lastMax *= 1 - share
	}
	f.controller.rate = share * total
	f.controller.lastMax, f.controller.backedOff = 0, false
	f.growth = min(f.growth, 0)
	s.applyLimits(now)
}

// Tick times out requests and updates every rate.
//
// A flow has one input besides its round trips, which tells it to back off. Its rate then decays.
// Every flow backs off if the receiver is backlogged, because it can't store or index the data as fast as it arrives,
// or if commits are slow at the receiver or at the primary. One flow does if commits are slow at its donor.
func (s *Scheduler) Tick(now time.Duration, commitsSlow, backlogged bool) {
	elapsed := min(s.stalls.tick(now), maxElapsed)
	commitsSlow = commitsSlow || s.anyFresh(now, func(f *Flow) bool { return f.report.Leading && f.report.CommitsSlow })
	s.considerPause(now, commitsSlow)
	paused := s.Paused(now)
	s.Paced.tick(now, elapsed, backlogged || commitsSlow && !paused, s.minTotalRate(now))
	for _, f := range s.flows {
		rateLimited := f.rateLimited(now)
		f.noteStalls(s.stalls)
		stalled := f.expire(now)
		if stalled {
			f.Distrust(now)
		}
		f.active = f.active && (f.Busy() || now-f.requestedAt < IdleTime)
		alarmed := (commitsSlow || f.report.CommitsSlow) && !paused
		if alarmed && f.active && !f.backingOff {
			// The flow returns quickly to the rate that slowed commits, and passes that rate slowly, as it does its path's limit.
			f.controller.lastMax = f.controller.rate
		}
		f.backingOff = backlogged || alarmed
		switch {
		case !f.active:
		case f.backingOff:
			f.controller.backOff(1 - decay*elapsed.Seconds())
		case paused: // the path is empty, so its round trips say nothing about the rate
		case rateLimited:
			f.controller.adjust(now, elapsed, s.gain(f))
		default:
			f.controller.adjust(now, elapsed, 0)
		}
		if f.controller.full() {
			f.totalWhenFull = s.totalRate()
		}
	}
	s.applyLimits(now)
}

// considerPause pauses the copy to test an alarm that would slow most of it. commitsSlow is an alarm for every flow.
func (s *Scheduler) considerPause(now time.Duration, commitsSlow bool) {
	if !s.AtSpeed(now) || s.Limits.Unthrottled {
		s.pause.alarmedSince = 0
		return
	}
	var alarmedRate float64
	var trip time.Duration
	for _, f := range s.flows {
		if f.Fresh(now) {
			trip = max(trip, f.controller.baseTrip())
			if f.active && f.report.CommitsSlow {
				alarmedRate += f.controller.rate
			}
		}
	}
	s.pause.tick(now, commitsSlow || alarmedRate > s.totalRate()/2, s.totalRate(), min(trip, s.timeout))
}

// gain returns the factor by which f's growth is multiplied, which is above 1 while f has less
// than its weighted share. The factor is steep, because a flow with much jitter overlooks some
// queues and so is cut less often. In the model, one of three equal donors that was busy took 65%
// of the work with the plain ratio, and takes 45% with its cube.
//
// If the other flows have slowed down and f has not, they have met a limit of their own, and f takes what they leave.
func (s *Scheduler) gain(f *Flow) float64 {
	if c := &f.controller; s.totalRate() < spareFraction*f.totalWhenFull && c.rate >= c.lastMax {
		return takeoverGain
	}
	ratio := s.share(f) * s.totalRate() / f.controller.rate
	return min(max(ratio*ratio*ratio, 1.0/maxGain), maxGain)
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
	total := max(sum, s.minTotalRate(now))
	if s.Limits.MaxRate > 0 {
		total = min(total, float64(s.Limits.MaxRate))
	}
	for _, f := range s.flows {
		if f.active {
			f.controller.rate *= total / sum
			f.controller.rate = min(f.controller.rate, float64(cmp.Or(f.report.MaxRate, unlimited)))
		}
	}
}
