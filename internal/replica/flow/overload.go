package flow

import (
	"math"
	"time"
)

const (
	// overloadPause is the longest pause within one overload. Refused clients back off, and then return.
	overloadPause = 500 * time.Millisecond
	// retestAfter is for how long writes are slowed before an overload must be shown again. That takes
	// capacitySpan, so in a true overload a returning follower loses a sixteenth of its help.
	retestAfter = 15 * capacitySpan
	// leastShare is the part of the capacity that clients keep, whatever a returning follower needs.
	leastShare = 0.54
	// bestPaceSpan is the time over which a follower's best pace is forgotten.
	bestPaceSpan = 30 * time.Second

	// longestStop is the longest that a failure may stop writes, even if status did not allow that failure.
	longestStop = 10 * time.Second
	// urgentShare is the part of their rate that clients keep while a returning spare needs about longestStop or more.
	urgentShare = 0.25
	// A spare with half of the log's rate gains a quarter of that rate while clients keep urgentShare. So help lasts for at most
	// helpPerAbsence times as long as the spare was away. An absence of more than longestAbsence costs it its seat.
	helpPerAbsence = 4
	longestAbsence = time.Minute
)

// An overloadMeter measures the rate at which the log grows during a lasting overload. That is the
// cluster's capacity, whether its links, its disks or its processors are the bottleneck.
//
// Slowing writes for a returning follower keeps their queue long, which looks like overload. So after
// retestAfter the meter forgets how long the overload has lasted. That lifts the limit, and only a true overload brings the limit back.
type overloadMeter struct {
	since, until   time.Duration // the present overload, with pauses of up to overloadPause
	limitedFor     time.Duration // for how long writes have been slowed in that time
	bytesPerSecond float64       // a moving average over capacitySpan
}

// tick takes in the bytes proposed since the last tick. The average stands still while it is what limits writes.
func (o *overloadMeter) tick(now time.Duration, a Activity, bytes int, limiting bool) {
	if limiting {
		o.limitedFor += a.Elapsed
	}
	if a.Overloaded {
		if now >= o.until || o.limitedFor >= retestAfter {
			o.since, o.limitedFor = now, 0
		}
		o.until = now + overloadPause
	}
	if a.Elapsed > 0 && !limiting {
		span := min(max(now-o.since, a.Elapsed), capacitySpan)
		o.bytesPerSecond += (float64(bytes)/a.Elapsed.Seconds() - o.bytesPerSecond) * min(a.Elapsed.Seconds()/span.Seconds(), 1)
	}
}

// capacity is infinite unless the overload has lasted for capacitySpan.
func (o *overloadMeter) capacity(now time.Duration) float64 {
	if now >= o.until || o.until-overloadPause-o.since < capacitySpan {
		return math.Inf(1)
	}
	return o.bytesPerSecond
}

// A comeback is what the primary remembers of a follower that has been away.
type comeback struct {
	active   bool    // the follower has not been a level voter since
	bestPace float64 // bytes a second; it decays over bestPaceSpan

	// awayFor is for how long it has been away during an overload, since it was last level. Without an overload,
	// a follower that is merely slow and stalls now and then could make a sound quorum refuse writes.
	// It runs down at all other times, or a follower that never becomes level would set the pace for good.
	awayFor time.Duration
}

func (b *comeback) tick(elapsed time.Duration, f Follower, overloaded bool) {
	away := !f.Votes || f.WorkingFor == 0
	b.active = away || b.active && !f.level()
	switch {
	case !b.active:
		b.awayFor = 0
	case away && overloaded:
		b.awayFor = min(b.awayFor+elapsed, longestAbsence)
	default:
		b.awayFor = max(b.awayFor-elapsed/helpPerAbsence, 0)
	}
	b.bestPace *= max(1-elapsed.Seconds()/bestPaceSpan.Seconds(), 0)
	if f.WorkingFor > 0 {
		b.bestPace = max(b.bestPace, f.BytesPerSecond)
	}
	b.bestPace = max(b.bestPace, f.FetchBytesPerSecond)
}

// overloadRate returns the rate that lets the follower catch up during an overload, which leaves it nothing
// otherwise. The rate is at least leastShare of the capacity.
//
// A follower's pace is uneven while it fetches from its peers, and is zero while it copies a checkpoint.
// So the follower is helped if it has lately shown half of the capacity. A slower one could not keep up as a voter.
func (b *comeback) overloadRate(f Follower, capacity float64) float64 {
	rate := catchUpShare * f.BytesPerSecond
	switch {
	case f.Votes:
		rate = f.rateAt(catchUpShare)
	case f.WorkingFor == 0 || f.BytesPerSecond == 0: // a new process counts as working from its first report, but a copy executes nothing
		rate = catchUpShare * f.FetchBytesPerSecond
	case f.FetchBytesPerSecond > 0:
		// Entries that came out of order are done in a burst, which says nothing of the link.
		rate = min(rate, catchUpShare*f.FetchBytesPerSecond)
	}
	rate = max(rate, capacity*leastShare)
	needsHelp := f.FetchBytesPerSecond > 0 || f.WorkingFor > 0 && !f.level()
	if !needsHelp || b.bestPace <= capacity/2 || rate >= capacity {
		return math.Inf(1)
	}
	return rate
}

// spareRate returns the rate that brings a returning spare well within longestStop, given the rate at which
// the log grew before. The rate is the follower's pace at a third of longestStop, and catchUpShare of
// that pace at a half. From there it falls to urgentShare. A follower with half of logRate or less is not helped.
func (b *comeback) spareRate(f Follower, logRate float64) float64 {
	if paceIsKnown := f.WorkingFor >= paceSpan; !paceIsKnown || f.BytesPerSecond <= logRate/2 {
		return math.Inf(1)
	}
	multiple := max(1.5*(1-float64(f.CatchUp)/float64(longestStop)), urgentShare)
	return max(f.rateAt(multiple), urgentShare*logRate)
}
