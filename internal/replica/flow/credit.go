package flow

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// The sweeps in journal/replication-credit.md set these, except where a scenario is named.
const (
	// levelDelay is the [Lag.Delay] up to which a follower is level with the primary, and limits nothing.
	levelDelay = 500 * time.Millisecond
	// catchUpShare is the part of a follower's pace that the log may grow at while the follower is
	// too far behind. The follower uses the rest to catch up.
	catchUpShare = 0.75
	// harmlessRipple is the [Lag.Ripple] that a follower at the default bound can have, and stay well short of lagging.
	harmlessRipple = 250 * time.Millisecond
	// phaseIn is the time over which a follower that has resumed work comes to count fully.
	phaseIn = 4 * time.Second
	// maxSlowdown is the most by which writes are slowed to keep the last spare. A slower voter counts as
	// faulty: to wait for it would be nearly as bad as the failure that it guards against.
	maxSlowdown = 8
	// earlyPaceShare is how much of its true pace a follower on a thin link shows at the start of a backlog. The wait for
	// its first step then weighs heavily, and so do the canaries that the backlog calls for. The simulator showed 0.6.
	earlyPaceShare = 0.55
	// freeRateSpan is the time over which the unlimited rate of writes is averaged. The average must be
	// ready by the time that a sudden overload has left a follower levelDelay behind.
	freeRateSpan = levelDelay / 4
	// capacitySpan is the time over which the primary's capacity to execute is averaged.
	capacitySpan = 2 * time.Second
	// entryHeaderBytes is about the size of an entry without its body.
	entryHeaderBytes = 70

	// Unspent credit from followers lasts for burstTime. A debt lasts for at most maxDebt, so
	// no follower can stop writes altogether.
	burstTime = 50 * time.Millisecond
	maxDebt   = time.Second
	// maxCopyDebt replaces maxDebt under a copy's limit. A debt that is forgiven lets large batches outrun the copy,
	// so this one lasts as long as it can without stopping writes for the five seconds that count as an outage.
	maxCopyDebt = 4 * time.Second
)

// These are values of [Tuning.MaxFollowerLag].
const (
	// DefaultMaxFollowerLag is well below the lag at which status stops counting a follower.
	DefaultMaxFollowerLag = 1500 * time.Millisecond
	// NoLagBound means that the primary never waits for a slow voter.
	NoLagBound time.Duration = -1
)

// Credit is a token bucket that paces the primary for the sake of followers that no answer waits for.
// The [Window] covers the others. The rate is the least that these allow:
//
//   - The spare, which is the fastest voter that a quorum does not need. A failure would make
//     the quorum wait for the spare, so its time to catch up is held near [Tuning.MaxFollowerLag].
//     While all members work, the slowest is never the spare: one faulty replica sets no pace. But with a
//     member away, the slowest may be the last spare, and the next failure would need it.
//   - A replica that has been away. The primary leaves it time to catch up, but only if the primary's
//     own execution is nearly saturated, or an overload lasts. A cluster with time to spare is not slowed
//     for such a replica. An overload is slowed most for one that is the spare, and is far behind.
//   - A replica whose copy cannot end at the present rate of writes, because disks lack room. That replica names the rate.
//
// Followers report in lumps, so their credit is paid out evenly, at a rate. The spare's limit
// depends only on progress, never on whether writes are waiting or being refused.
type Credit struct {
	maxLag    time.Duration
	leastPace float64 // see [Tuning.LeastSparePace]
	executor  executorMeter
	overload  overloadMeter

	comebacks []comeback      // by slot
	unfitFor  []time.Duration // by slot; see [Follower.unfitFor]

	spentBytes int     // since the last tick
	freeRate   float64 // bytes a second at which the log grew while no follower held it back

	limit     Limit         // the tightest that any follower sets
	paidUntil time.Duration // followers' credit is spent up to this time; it is in the future after a large entry
	spentAt   time.Duration // when that credit last ran out
}

// A Limit is a rate that a follower imposes on the log's growth. The zero Limit is none.
type Limit struct {
	BytesPerSecond float64
	Slot           int  // the follower
	Returning      bool // the follower is catching up after an absence; otherwise it is the spare
	forCopy        bool // the rate is a [Follower.MaxLogRate]
}

// cost returns the time that it takes to earn the credit for an entry with a body of the given size.
func (l Limit) cost(bodyBytes int) time.Duration {
	if l.forCopy {
		bodyBytes += entryHeaderBytes
	}
	return timeFor(int64(bodyBytes), l.BytesPerSecond)
}

// longestDebt returns the longest time for which one entry may hold back the next.
func (l Limit) longestDebt() time.Duration {
	if l.forCopy {
		return maxCopyDebt
	}
	return maxDebt
}

// A Follower is the latest news of one replica. It is zero for a replica that must not slow the primary.
type Follower struct {
	Lag
	Votes bool
	// FetchBytesPerSecond is the rate at which it is fetching a checkpoint or the log from its peers.
	FetchBytesPerSecond float64
	// MaxLogRate is the rate of whole entries, headers included, that its copy needs the log to stay below. Zero is no limit.
	MaxLogRate float64
}

// NewCredit returns the credit for a cluster with a given number of slots.
func NewCredit(t Tuning, slots int) Credit {
	return Credit{
		maxLag: t.MaxFollowerLag, leastPace: cmp.Or(t.LeastSparePace, MinSparePace),
		comebacks: make([]comeback, slots), unfitFor: make([]time.Duration, slots),
	}
}

// Room returns how many more bytes may be proposed now. While Room is positive, one batch may be proposed whatever its size.
func (c *Credit) Room(now time.Duration) int {
	if c.limit.BytesPerSecond == 0 {
		return math.MaxInt
	}
	unspent := min(now-c.paidUntil, burstTime)
	return int(math.Ceil(c.limit.BytesPerSecond * unspent.Seconds()))
}

// Spend takes the credit for an entry that is being proposed.
func (c *Credit) Spend(now time.Duration, bytes int) {
	c.spentBytes += bytes
	if c.limit.BytesPerSecond == 0 {
		return
	}
	c.paidUntil = min(max(c.paidUntil, now-burstTime)+c.limit.cost(bytes), now+c.limit.longestDebt())
	if c.paidUntil >= now {
		c.spentAt = now
	}
}

// Executed notes an entry that this replica has executed.
func (c *Credit) Executed(bytes int) { c.executor.recentBytes += float64(bytes) }

// RecentRate returns the bytes that this replica has lately executed in a second.
func (c *Credit) RecentRate() float64 { return c.executor.recentBytes / capacitySpan.Seconds() }

// Binding returns the limit that is holding writes back, if followers' credit has run out in the
// last second, or is still in debt. Otherwise it returns no limit.
func (c *Credit) Binding(now time.Duration) Limit {
	if c.spentAt == 0 || now-c.spentAt > time.Second && now >= c.paidUntil {
		return Limit{}
	}
	return c.limit
}

// An Activity says what a replica was doing since the last tick.
type Activity struct {
	Elapsed    time.Duration
	Executing  bool // it had committed entries to execute
	Overloaded bool // writes queued at this primary, and some gateway was busy
}

// Tick sets the limit until the next tick. The followers are given by slot.
func (c *Credit) Tick(now time.Duration, activity Activity, quorum int, followers []Follower) {
	c.executor.tick(activity, c.Binding(now).Returning)
	c.overload.tick(now, activity, c.spentBytes, c.Binding(now).Returning)
	c.measureFreeRate(now, activity.Elapsed)

	tightest := c.spareLimit(activity.Elapsed, quorum, followers)
	for slot, f := range followers {
		b := &c.comebacks[slot]
		b.tick(activity.Elapsed, f, !math.IsInf(c.overload.capacity(now), 1))
		if rate := min(c.returningRate(f), b.overloadRate(f, c.overload.capacity(now))); b.active && rate < tightest.BytesPerSecond {
			tightest = Limit{BytesPerSecond: rate, Slot: slot, Returning: true}
		}
		if f.MaxLogRate > 0 && f.MaxLogRate < tightest.BytesPerSecond && c.maxLag != NoLagBound {
			tightest = Limit{BytesPerSecond: f.MaxLogRate, Slot: slot, Returning: true, forCopy: true}
		}
	}
	if limit := c.returningSpareLimit(quorum, followers); limit.BytesPerSecond < tightest.BytesPerSecond {
		tightest = limit
	}

	c.limit = Limit{}
	if !math.IsInf(tightest.BytesPerSecond, 1) {
		c.limit = tightest
	}
	c.paidUntil = min(c.paidUntil, now+c.limit.longestDebt())
}

// measureFreeRate updates the moving average of the log's growth, unless a follower is limiting it.
func (c *Credit) measureFreeRate(now, elapsed time.Duration) {
	if elapsed > 0 && c.Binding(now) == (Limit{}) {
		rate := float64(c.spentBytes) / elapsed.Seconds()
		c.freeRate += (rate - c.freeRate) * min(elapsed.Seconds()/freeRateSpan.Seconds(), 1)
	}
	c.spentBytes = 0
}

// spareLimit returns the limit that the spare sets. Its rate is infinite if there is no spare.
// A voter that has stalled, or whose link is blocked or stays thin, is as good as failed, so it is left out: waiting for
// it would gain nothing. Nor do writes wait for a spare that does less than [MinSparePace].
//
// Waiting for a spare that is far behind takes half a minute or more to pay off. So one good report
// does not begin that wait: the spare must stay fit for as long as it was unfit, or until its pace has been measured anew.
func (c *Credit) spareLimit(elapsed time.Duration, quorum int, followers []Follower) Limit {
	none := Limit{BytesPerSecond: math.Inf(1)}
	var limits []Limit
	for slot, f := range followers {
		if !f.failed() && c.maxLag != NoLagBound {
			limits = append(limits, Limit{BytesPerSecond: c.boundingRate(f), Slot: slot})
		}
	}
	slices.SortStableFunc(limits, fastestFirst)
	limit, tooSlow := none, false
	// The followers before the spare make a quorum with the primary.
	if spare, clusterOfThree := quorum-1, quorum == 2; spare < len(limits) && !clusterOfThree {
		limit = limits[spare]
		f, last := followers[limit.Slot], spare == len(limits)-1
		tooSlow = f.provedSlowerThan(c.leastPace) || f.Thin && f.provedSlowerThan(MinSparePace) ||
			last && f.BytesPerSecond < c.freeRate/maxSlowdown
	}
	for slot, f := range followers {
		c.unfitFor[slot] = f.unfitFor(c.unfitFor[slot], elapsed, tooSlow && slot == limit.Slot)
	}
	if tooSlow || followers[limit.Slot].CatchUp > longestStop && c.unfitFor[limit.Slot] > 0 {
		return none
	}
	return limit
}

// provedSlowerThan reports whether the follower's pace is below a rate by more than the measurement's error.
func (f Follower) provedSlowerThan(bytesPerSecond float64) bool {
	if young := f.BusyFor > 0 && f.BusyFor < paceSpan; young {
		bytesPerSecond *= earlyPaceShare
	}
	return f.BytesPerSecond < bytesPerSecond
}

// unfitFor advances a leaky bucket of the time for which the follower was not worth waiting for. Catching up empties the bucket.
func (f Follower) unfitFor(before, elapsed time.Duration, tooSlow bool) time.Duration {
	switch {
	case !f.failed() && f.level():
		return 0
	case f.failed() || tooSlow:
		return min(before+elapsed, paceSpan)
	}
	return max(before-elapsed, 0)
}

// failed reports whether the follower is no voter, or is as good as failed.
func (f Follower) failed() bool {
	return !f.Votes || f.WorkingFor == 0 || f.Blocked || f.ThinFor >= paceSpan
}

// returningSpareLimit returns the limit that the spare sets while it is far behind after a pause or a
// partition in an overload. This limit holds in a cluster of three too: the follower is not faulty, and the limit soon ends.
func (c *Credit) returningSpareLimit(quorum int, followers []Follower) Limit {
	var limits []Limit
	for slot, f := range followers {
		if !f.Votes || f.WorkingFor == 0 {
			continue
		}
		limit := Limit{BytesPerSecond: math.Inf(1), Slot: slot, Returning: true}
		if b := &c.comebacks[slot]; b.awayFor >= paceSpan && c.maxLag != NoLagBound && f.CatchUp > c.maxLag {
			limit.BytesPerSecond = b.spareRate(f, c.overload.bytesPerSecond)
		}
		limits = append(limits, limit)
	}
	if len(limits) < quorum {
		return Limit{BytesPerSecond: math.Inf(1)}
	}
	slices.SortStableFunc(limits, fastestFirst)
	return limits[quorum-1]
}

func fastestFirst(a, b Limit) int { return cmp.Compare(b.BytesPerSecond, a.BytesPerSecond) }

// boundingRate returns the rate that keeps a follower's time to catch up near maxLag. This is a
// proportional controller. The rate is the follower's own pace at that lag, and half as much again at no
// lag. A higher gain would make the rate swing, because slow followers report their progress in steps.
// Beyond maxLag the rate soon levels off, so that a follower which is far behind stops no writes.
//
// The lag that counts is the worst that status sees, just before a step of the follower's work ends.
// Once writes wait for a spare, the limit stays for as long as the spare has any backlog. If the limit
// went at levelDelay, a burst would put the spare far behind again.
func (c *Credit) boundingRate(f Follower) float64 {
	waitsForSpare := c.limit != Limit{} && !c.limit.Returning
	staysBusy := f.BusyFor >= paceSpan && f.Latency == 0
	if f.level() && !(waitsForSpare && staysBusy) {
		return math.Inf(1)
	}
	catchUp := timeFor(f.PeakBytes, f.BytesPerSecond) + max(f.Ripple-harmlessRipple, 0)
	return f.rateAt(max(1.5-0.5*float64(catchUp)/float64(c.maxLag), catchUpShare))
}

// returningRate returns the rate that lets a follower which has been away catch up, while execution is the bottleneck.
//
// A follower with half of the primary's capacity or less could not keep up as a voter, and slows
// nothing. From there the primary gives up twice what the follower does beyond that half, until the
// follower gains on the log. So the rate has no jump, and never falls below 54% of the capacity.
func (c *Credit) returningRate(f Follower) float64 {
	if f.level() {
		return math.Inf(1)
	}
	capacity := c.executor.capacity
	rate := max(f.rateAt(catchUpShare), 2*(capacity-f.BytesPerSecond))
	if rate >= capacity {
		return math.Inf(1)
	}
	return rate
}

// rateAt returns a multiple of the follower's pace, as a limit on the log's growth. The limit is infinite
// for a follower that has stalled, and falls gradually to its value after a follower resumes.
func (f Follower) rateAt(multiple float64) float64 {
	if f.WorkingFor == 0 || f.BytesPerSecond == 0 {
		return math.Inf(1)
	}
	weight := min(float64(f.WorkingFor)/float64(phaseIn), 1)
	return multiple * f.BytesPerSecond / weight
}

// level reports whether fewer writes would bring the follower no nearer. An entry may wait for one step
// of the follower's work, and then takes another.
func (f Follower) level() bool { return f.Delay <= levelDelay+2*f.Latency }

// An executorMeter measures this replica's own execution.
type executorMeter struct {
	recentBytes       float64 // executed; it decays over capacitySpan
	recentBusySeconds float64 // spent executing them
	capacity          float64 // bytes a second, if execution were always busy
}

// tick counts some time as busy or as idle. While the capacity is what limits writes, it may rise but
// not fall. Smaller batches execute less efficiently, so the limit could otherwise drag itself down.
func (e *executorMeter) tick(a Activity, limiting bool) {
	elapsed := a.Elapsed
	if a.Executing {
		e.recentBusySeconds += elapsed.Seconds()
	}
	kept := max(1-elapsed.Seconds()/capacitySpan.Seconds(), 0)
	e.recentBytes *= kept
	e.recentBusySeconds *= kept

	const leastBusySeconds = 1e-6 // avoids a division by zero
	measured := e.recentBytes / max(e.recentBusySeconds, leastBusySeconds)
	if !limiting || measured > e.capacity {
		e.capacity = measured
	}
}
