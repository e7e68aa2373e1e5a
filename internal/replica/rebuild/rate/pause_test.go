package rate

import (
	"math"
	"slices"
	"testing"
	"time"
)

// After a failover, commits may wait for a far site, and then the primary may move once more.
func TestCommitsThatSlowForAnotherReasonCostACopyLittle(t *testing.T) {
	for _, latencies := range [][]time.Duration{{25}, {8}, {12, 25}, {25, 5, 25}} {
		p := newPath(gigabit, 1, 4)
		latency := 5 * time.Millisecond
		p.commitLatency = func(float64) time.Duration { return latency*9/10 + time.Duration(p.rng.Int64N(int64(latency/5))) }
		p.run(2 * time.Second)
		full := p.run(3 * time.Second).use
		var lost float64
		for _, milliseconds := range latencies {
			latency = milliseconds * time.Millisecond
			lost += 2 * (full - p.run(2*time.Second).use)
		}
		lost += 8 * (full - p.run(8*time.Second).use)
		t.Logf("latencies of %d ms cost %.2f s", latencies, lost)
		if lost > 0.7*float64(len(latencies)) {
			t.Error("that is too much")
		}
	}
}

// latencyOnADiskOf models a disk that is full at some rate. Commits then wait behind the copy.
func latencyOnADiskOf(diskRate float64) func(copyRate float64) time.Duration {
	return func(copyRate float64) time.Duration {
		if copyRate > diskRate {
			return 25 * time.Millisecond
		}
		return 5 * time.Millisecond
	}
}

func TestPausesDoNotExcuseACopyThatSlowsCommits(t *testing.T) {
	p := newPath(gigabit, 1, 4)
	p.commitLatency = latencyOnADiskOf(gigabit / 2)
	p.run(20 * time.Second)
	r := p.run(20 * time.Second)
	t.Logf("the copy used %.2f of the link, and the baseline is %v", r.use, p.guard.baseline)
	if r.use > 0.6 || r.use < 0.4 || p.guard.baseline > 6*time.Millisecond {
		t.Error("want about half of the link, and the baseline unchanged")
	}
}

func TestABaselineThatAPassingCauseHasRaisedDoesNotExcuseTheCopyForLong(t *testing.T) {
	p := newPath(gigabit, 1, 4)
	latency := 5 * time.Millisecond
	p.commitLatency = func(float64) time.Duration { return latency }
	p.run(5 * time.Second)
	latency = 25 * time.Millisecond
	p.run(5 * time.Second)
	p.commitLatency = latencyOnADiskOf(gigabit / 2)
	p.run(retestTime)
	if r := p.run(10 * time.Second); r.use > 0.6 {
		t.Errorf("the copy used %.2f of the link, and the baseline is %v", r.use, p.guard.baseline)
	}
}

// The link is faster than the disk, on which commits wait as in an M/M/1 queue, and behind any backlog of the copy.
func TestALongCopyDoesNotOvershootADiskAgainAndAgain(t *testing.T) {
	const diskRate, idleLatency = 900e6, 5 * time.Millisecond
	p := newPath(10*gigabit, 0, 1, 2)
	p.logRate, p.scheduler.Limits.MinRate = 15e6, 4<<20
	var latencies []time.Duration
	var backlog time.Duration
	var use float64
	p.commitLatency = func(copyRate float64) time.Duration {
		backlog = max(backlog+time.Duration((copyRate/diskRate-1)*float64(tick)), 0)
		use += (min(copyRate/diskRate, 0.95) - use) / 5
		latency := idleLatency + backlog + time.Duration(use/(1-use)*float64(2*time.Millisecond))
		latencies = append(latencies, latency)
		return latency
	}
	p.run(10 * time.Second)
	latencies = nil
	rate := p.run(20*time.Second).use * p.capacity
	slices.Sort(latencies)
	p99 := latencies[len(latencies)*99/100]
	t.Logf("%.0f MB/s, with a p99 of %v", rate/1e6, p99)
	if rate < 0.4*diskRate || p99 > 4*idleLatency {
		t.Error("want 40% of the disk's rate, and at most four times the idle latency")
	}
}

// A disk with a write cache stays slow for a while after the copy has filled it, so the first pause takes the copy for innocent.
func TestACopyThatSpeedsUpAfterAPauseIsTestedAgain(t *testing.T) {
	p := newPath(10*gigabit, 0, 1, 2)
	p.logRate, p.scheduler.Limits.MinRate = 15e6, 4<<20
	onTheDisk, slowUntil := latencyOnADiskOf(gigabit), time.Duration(0)
	p.commitLatency = func(copyRate float64) time.Duration {
		if slowUntil == 0 && copyRate > gigabit {
			slowUntil = p.now + time.Second
		}
		if p.now < slowUntil {
			return onTheDisk(unlimited)
		}
		return onTheDisk(copyRate)
	}
	p.run(10 * time.Second)
	if rate := p.run(5*time.Second).use * p.capacity; rate > 2*gigabit {
		t.Errorf("the copy runs at %.0f MB/s, and the baseline is %v", rate/1e6, p.guard.baseline)
	}
}

// noisyLatency follows the commits on one machine of 32 cores, whose disk all replicas shared: the worst in each tick took 4.3 ms without a
// copy, and two thirds more at 1,250 MB/s. The noise has a part that lasts about half a second, and one that differs at every tick.
func noisyLatency(p *path) func(copyRate float64) time.Duration {
	const memory, drift = 0.98, 0.05
	var slow, rate float64
	return func(copyRate float64) time.Duration {
		rate += (copyRate - rate) / 4
		slow = memory*slow + drift*math.Sqrt(1-memory*memory)*p.rng.NormFloat64()
		rise := 1 + 2*math.Pow(rate/1250e6, 2)/3
		return time.Duration(4.3e6 * rise * math.Exp(slow+0.2*p.rng.NormFloat64()))
	}
}

// Without noise, the guard's limit would allow this copy 980 MB/s.
func TestNoiseDoesNotExcuseMoreAndMoreOfALongCopy(t *testing.T) {
	p := newPath(13*gigabit, 0, 1, 2)
	p.logRate, p.scheduler.Limits.MinRate = 8e6, 4<<20
	p.commitLatency = noisyLatency(p)
	for range time.Minute / tick {
		p.guard.Observe(p.commitLatency(0), false)
	}
	limit := p.guard.Limit()
	p.run(4 * time.Minute)
	rate := p.run(2*time.Minute).use * p.capacity
	t.Logf("%.0f MB/s, and the limit went from %v to %v", rate/1e6, limit, p.guard.Limit())
	if rate < 900e6 || rate > 1150e6 || p.guard.Limit() > limit+limit/10 {
		t.Error("want about that rate, and the limit unchanged")
	}
}

func TestAFewGoodPeriodsDoNotHideASlowCopy(t *testing.T) {
	var g LatencyGuard
	for i := range 100 * guardTicks {
		g.Observe(3*time.Millisecond, i > 50*guardTicks)
	}
	for i := 0; !g.Tripped(); i++ {
		if i == 4*slowPeriods*guardTicks {
			t.Fatal("three periods in four were too slow, and the guard never tripped")
		}
		g.Observe([]time.Duration{3, 5, 5, 5}[i/guardTicks%4]*time.Millisecond, true)
	}
}
