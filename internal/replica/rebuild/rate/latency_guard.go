package rate

import (
	"slices"
	"time"
)

const (
	// guardTicks is the number of ticks in one period of a LatencyGuard.
	guardTicks = 12
	// A lead of slowPeriods over the good periods trips the guard. A checkpoint or a garbage collection slows commits
	// too, but passes by itself. With a guard that tripped after one period, other programs' noise
	// took the copy to its minimum rate again and again (journal/delay-based-rebuild-rate-control.md).
	slowPeriods = 8
	// A period counts verySlowWeight times if its latency is over twice the limit. A copy in slow start can fill a disk within a second.
	verySlowWeight = 4
	// A copy counts as new if it follows at least quietPeriods without a copy at speed.
	quietPeriods = 42
	// latencyAllowance is the fixed part of the rise in latency that a copy may cause.
	latencyAllowance = 700 * time.Microsecond
)

// A LatencyGuard detects that a copy is slowing this replica's commits. It covers what round
// trips don't show, such as a busy disk. The zero value is ready to use.
//
// The guard compares the present latency with a baseline, which it learns while no copy runs
// at speed. Commits may slow for many other reasons, such as a failover, a surge or a busy host. So the
// receiver answers an alarm with a [pause], and the latency in that pause is the new baseline.
//
// The commonest other reason is the loss of the very replica that is now copying, since commits
// must then wait for a slower replica. So the baseline also takes in the latency at the start
// of a new copy, while that copy is still slow.
type LatencyGuard struct {
	samples [guardTicks]time.Duration // the worst commit latency in each tick of this period
	ticks   int                       // the number of samples so far

	baseline  time.Duration // moving average of the periods' median latencies
	deviation time.Duration // moving average of the medians' distance from the baseline

	slowLatency time.Duration // moving average of the medians that were too slow; zero once a pause has explained them

	atSpeed  bool // as of the last tick
	slowRun  int  // periods that were too slow, less the good ones among them
	copyRun  int  // periods in a row with a copy at speed; zero if the last period had none
	quietRun int  // the length, in periods, of the latest run without a copy at speed
}

// Tripped reports whether copies should slow down.
func (g *LatencyGuard) Tripped() bool { return g.slowRun >= slowPeriods }

// Limit returns the latency above which a period is too slow.
func (g *LatencyGuard) Limit() time.Duration { return g.baseline + g.allowance() }

// Observe takes the worst commit latency of one tick, or zero if nothing committed.
func (g *LatencyGuard) Observe(latency time.Duration, copyingAtSpeed bool) {
	if g.atSpeed && !copyingAtSpeed {
		g.ticks = 0 // a pause may have begun, and has time for only two periods
	}
	g.atSpeed = copyingAtSpeed
	g.samples[g.ticks] = latency
	g.ticks++
	if g.ticks < guardTicks {
		return
	}
	g.ticks = 0
	switch {
	case copyingAtSpeed:
		g.copyRun++
	case g.copyRun > 0:
		g.copyRun = 0
		g.quietRun = 1
	default:
		g.quietRun++
	}
	slices.Sort(g.samples[:])
	idleTicks, _ := slices.BinarySearch(g.samples[:], 1)
	if idleTicks > guardTicks*3/4 { // too few commits to judge by
		g.slowRun = 0
		return
	}
	median := g.samples[(idleTicks+guardTicks)/2]
	g.updateBaseline(median)
	g.judge(median)
}

// allowance returns the rise above the baseline that a copy may cause.
func (g *LatencyGuard) allowance() time.Duration {
	return g.baseline/10 + latencyAllowance + 2*g.deviation
}

// updateBaseline takes in the median latency of a period.
func (g *LatencyGuard) updateBaseline(median time.Duration) {
	switch {
	case g.baseline == 0:
		g.baseline = median
	case g.copyRun == 1 && g.quietRun >= quietPeriods:
		g.baseline = max(g.baseline, median)
	case g.atSpeed:
		if median < g.baseline-g.allowance() { // whatever raised the baseline has passed
			g.baseline += (median - g.baseline) / 8
		}
	case g.quietRun == 2 && median < g.baseline-g.allowance():
		g.baseline, g.slowLatency = median+g.allowance()/2, 0
	case g.quietRun == 1: // the copy's queues are still draining
	case g.slowLatency == 0 || median <= g.Limit():
		// An ordinary sample moves the baseline either way. If each pause could only raise it, noise would excuse more and more of a long copy.
		g.slowLatency = 0
		// One stall must not excuse a copy that begins soon after it, so each sample is clamped.
		median = min(median, g.baseline+2*g.allowance())
		g.deviation += ((median - g.baseline).Abs() - g.deviation) / 42
		g.baseline += (median - g.baseline) / 8
	default: // commits are too slow even in a pause
		// One period is a noisy sample. If it keeps most of the rise, the slow periods are the better measure.
		if 3*(median-g.baseline) > 2*(g.slowLatency-g.baseline) {
			median = g.slowLatency
		}
		g.baseline, g.slowLatency = max(g.baseline, median), 0
	}
}

// judge counts a period that was too slow.
func (g *LatencyGuard) judge(median time.Duration) {
	limit := g.Limit()
	if !g.atSpeed {
		g.slowRun = 0
		return
	}
	if median <= limit {
		// One good period ends an alarm. Before an alarm it offsets only one slow period, because noise brings some even when most are too slow.
		if g.Tripped() || g.slowRun <= 1 {
			g.slowRun, g.slowLatency = 0, 0
		} else {
			g.slowRun--
		}
		return
	}
	if g.slowRun == 0 {
		g.slowLatency = median
	}
	g.slowLatency += (median - g.slowLatency) / 4
	if median > 2*limit {
		g.slowRun += verySlowWeight
	} else {
		g.slowRun++
	}
}
