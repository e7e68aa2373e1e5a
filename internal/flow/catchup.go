package flow

import "time"

// The scenario "hostile/crowd" called for this throttle.
const (
	// maxPauseRatio is the longest pause for each unit of execution time.
	maxPauseRatio = 16
	// maxIneffective is for how many periods throttling may be ineffective before it is given up.
	maxIneffective = 2
	// A machine that is simply slow must not hold the others back for ever. So writes are
	// throttled for at most throttleBudget in any span of budgetMinutes.
	throttleBudget = 3 * time.Minute
	budgetMinutes  = 30
)

// A CatchUpThrottle is a duty cycle on the primary's execution, which lets a returning replica
// catch up under overload.
//
// An overloaded primary proposes as much as it can execute. A replica that has been away can
// execute no faster, so it would stay behind for as long as the overload lasted. The primary
// therefore pauses in proportion to the time that it spends executing.
//
// The throttle limits the primary's share of time, and not a rate. So a cluster with time to
// spare is never slowed, whatever is wrong with the replica that is behind.
//
// Normally the pauses are as long as the execution. That is too little when processors are
// scarce, since the returning replica gets no more of them for having more to do. The ratio then
// rises towards maxPauseRatio, for as long as clients keep a third of their former throughput.
type CatchUpThrottle struct {
	period time.Duration

	reviewedAt    time.Duration
	position      uint64        // the primary's position at the last review
	unthrottled   uint64        // the operations that it executed in the period before throttling began
	followers     []straggler   // by slot
	isolatedUntil time.Duration // until then, a peer's silence may be this replica's own absence
	pauseRatio    int           // the pause for each unit of execution time; zero when not throttling

	tickedAt  time.Duration
	pauseOwed time.Duration                    // earned by execution, and not yet taken
	spent     [budgetMinutes + 1]time.Duration // of the budget, by minute, latest first
}

// A straggler is what the throttle remembers of one follower.
type straggler struct {
	position    uint64 // at the last review
	returning   bool   // it has been away, and has not caught up since
	helped      bool   // the primary is throttling for it
	ineffective int    // reviews in a row at which it was too slow, or too near, to gain from throttling
}

// A Follower is the latest news of one replica. It is zero if the replica is unreachable.
type Follower struct {
	Reachable bool
	Position  uint64 // the last that it has executed
	Votes     bool
	CaughtUp  bool // by its own report, which may be out of date
}

// NewCatchUpThrottle returns an inactive throttle for a cluster of a given size.
func NewCatchUpThrottle(t Tuning, replicas int) CatchUpThrottle {
	return CatchUpThrottle{period: t.CatchUpPeriod, followers: make([]straggler, replicas)}
}

// Active reports whether the primary is throttling for some replica.
func (c *CatchUpThrottle) Active() bool { return c.pauseRatio > 0 }

// Paused reports whether the primary should propose nothing for now.
func (c *CatchUpThrottle) Paused() bool { return c.pauseOwed > c.slack() }

// slack is how much pause may be put off, so that a short burst such as a checkpoint causes none.
func (c *CatchUpThrottle) slack() time.Duration { return c.period / 4 }

// Tick counts the time since the last tick as execution, which earns a pause, or as a pause.
func (c *CatchUpThrottle) Tick(now time.Duration, executing bool) {
	elapsed := min(now-c.tickedAt, c.period)
	for range min(now/time.Minute-c.tickedAt/time.Minute, budgetMinutes+1) {
		copy(c.spent[1:], c.spent[:])
		c.spent[0] = 0
	}
	c.tickedAt = now
	switch {
	case c.pauseRatio == 0:
		c.pauseOwed = 0
	case executing:
		c.pauseOwed = min(c.pauseOwed+elapsed*time.Duration(c.pauseRatio), 2*c.slack())
	default:
		c.pauseOwed = max(c.pauseOwed-elapsed, 0)
	}
	if c.pauseOwed > c.slack()/2 { // execution and pauses are alternating
		c.spent[0] += elapsed
	}
}

// Observe notes which followers, given by slot, are behind because they have been away. A voter
// that falls behind only because it is slower gets no help: the quorum must not run at its speed.
// isolated says that this replica hears too few peers to make a quorum.
func (c *CatchUpThrottle) Observe(now time.Duration, followers []Follower, isolated bool) {
	if isolated {
		c.isolatedUntil = now + c.period
	}
	for slot, f := range followers {
		if s := &c.followers[slot]; f.Reachable || now >= c.isolatedUntil {
			behind := !f.CaughtUp || f.Position < c.position
			s.returning = !f.Votes || s.returning && behind
		}
	}
}

// ReviewDue reports whether a period has passed since the last review.
func (c *CatchUpThrottle) ReviewDue(now time.Duration) bool { return now-c.reviewedAt >= c.period }

// Review ends a period. It decides whether some follower needs throttling and would gain
// from it, and how long the pauses should be. position is the last that the primary has executed.
func (c *CatchUpThrottle) Review(now time.Duration, position uint64, followers []Follower, cpuStarved bool) {
	progress := position - min(c.position, position)
	c.reviewedAt = now
	c.position = position

	// Throttling aims for a follower to make twice the primary's progress. But it does not begin
	// for a follower that is already gaining at a fair rate.
	fairProgress := progress + progress/4
	if cpuStarved {
		fairProgress = 2 * progress
	}
	helping, sufficient := false, true
	for slot, f := range followers {
		s := &c.followers[slot]
		theirProgress := f.Position - min(s.position, f.Position)
		lag := position - min(f.Position, position)
		// Throttling cannot help a follower that is very slow, nor a follower that has caught up
		// and lacks a vote for some other reason.
		s.ineffective++
		if s.position != 0 && theirProgress > progress/3 && lag >= progress/4 {
			s.ineffective = 0
		}
		switch {
		case !s.returning || s.ineffective > maxIneffective || !c.withinBudget():
			s.helped = false
		case s.ineffective == 0 && lag > progress && theirProgress < fairProgress:
			s.helped = true
		}
		s.position = f.Position
		if s.helped {
			helping = true
			sufficient = sufficient && (theirProgress > 2*progress || lag < progress/4)
		}
	}

	switch {
	case !helping:
		c.pauseRatio = 0
	case c.pauseRatio == 0:
		c.pauseRatio = 1
		c.unthrottled = progress
	case cpuStarved && !sufficient && progress > c.unthrottled/3:
		c.pauseRatio = min(c.pauseRatio+c.pauseRatio/2+1, maxPauseRatio)
	default:
		c.pauseRatio = max(c.pauseRatio-1, 1)
	}
}

// withinBudget reports whether the budget would last until the next review.
func (c *CatchUpThrottle) withinBudget() bool {
	left := throttleBudget
	for _, spent := range c.spent {
		left -= spent
	}
	return left > c.period
}
