package health

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// Every replica writes and executes the same log. So a disk or a processor is at fault if it
// is late, and takes several times as long over that work as a quorum's do.

const (
	// slowFactor is how many times longer than a quorum a replica must take over the same work
	// before it counts as slow. The scenario "slow-follower" set it.
	slowFactor = 3
	// A stall is judged from one entry, so it needs a wider margin. At slowFactor, a flush on one of
	// several equally overloaded disks passed for a stall.
	stallFactor = 10
	// Disks that are all too slow stall in turn, so at any moment some replica looks far worse than
	// the rest. Each therefore reports the worse of its latest figure and its average over
	// memoryFactor times Tuning.Patience. The scenario "slow-disks" called for that.
	memoryFactor = 3
	// An average forgets a quorum's stalls within a lull of a few seconds, and the next burst may stall any one disk first.
	// So a stall must also be slowFactor times a quorum's longest recent wait, which fades over peakFactor times Tuning.Patience.
	peakFactor = 30
	// turnsPerWrite is how often a write waits for the primary's loop: to be proposed, committed,
	// executed and answered.
	turnsPerWrite = 4
	// Execution that is busy for less than minBusyShare of the time is no bottleneck, and below
	// noiseBusyShare it cannot be compared with a peer's.
	minBusyShare   = 0.05
	noiseBusyShare = 0.01
)

// keepsPace reports whether a peer votes, and has found neither its disk nor its execution slow.
func (p *Peer) keepsPace() bool {
	return p.Role.Votes() && p.Progress.Fault != status.SlowDisk && p.Progress.Fault != status.SlowExecution
}

// A diskCheck tells whether entries wait much longer for this replica's disk than for a quorum's.
type diskCheck struct {
	watch    stopwatch
	wait     time.Duration // of the latest entries; it keeps its value while there are none
	meanWait float64       // a long moving average of wait, in nanoseconds
	stalled  bool          // they are late, and have waited for Tuning.DiskStall
	verdict  verdict

	quorumPeak float64 // a quorum's longest recent wait, in nanoseconds; at most Tuning.DiskStall
}

// update is given how long an entry takes to reach the disks of a quorum.
func (c *diskCheck) update(now, elapsed time.Duration, tuning Tuning, s *Sample, quorumWait time.Duration, cpuStarved bool) {
	wait := c.watch.read(now, uint64(s.State.Head.Index), uint64(s.State.Durable))
	c.wait = max(wait, c.watch.lastTook)
	c.meanWait = movingAverage(c.meanWait, float64(c.wait), elapsed, memoryFactor*tuning.Patience)
	late := s.Serving && wait/slowFactor >= quorumWait
	c.quorumPeak = movingAverage(c.quorumPeak, 0, elapsed, peakFactor*tuning.Patience)
	if quorumWait < Unreachable {
		c.quorumPeak = max(c.quorumPeak, float64(min(quorumWait, tuning.DiskStall)))
	}
	c.stalled = late && wait > tuning.DiskStall && wait/stallFactor >= quorumWait && wait/slowFactor >= time.Duration(c.quorumPeak)
	// The peers' figures include their long averages, so a fault begins only if this disk's average is far worse too.
	lasting := c.verdict.holds || time.Duration(c.meanWait)/slowFactor >= quorumWait
	c.verdict.update(late && lasting && !cpuStarved, elapsed, tuning.Patience)
}

// An executionCheck tells whether this replica executes the log much more slowly than a quorum.
//
// It compares busy time, and not delay. Under overload the whole queue stands at the slowest
// replica, even if that replica is only slightly slower than the rest.
type executionCheck struct {
	watch         stopwatch
	delay         time.Duration // from an entry's commit to its execution, or a write's wait for the loop if that is longer
	late          bool
	loopLate      bool          // the wait for the loop alone is late
	turn          time.Duration // the time since the last tick, which is how long the loop takes to come round
	busyTotal     time.Duration // the last [Sample.ExecutionBusy]
	busyShare     float64       // a moving average of the share of the time that execution is busy
	meanBusyShare float64       // the same over a longer time
	crawlShowsFor time.Duration // for how much longer the last very long turn keeps slowNow set
	slowNow       bool          // the symptom was present at the last tick, or a very long turn has just ended
	verdict       verdict
	slowFor       time.Duration // since the verdict began
}

func (c *executionCheck) measure(now, elapsed, tick time.Duration, tuning Tuning, s *Sample) {
	loopDelay := turnsPerWrite * (elapsed - tick)
	c.turn, c.loopLate = elapsed, loopDelay > tuning.Late
	c.delay = max(c.watch.read(now, uint64(s.State.Commit.Index), uint64(s.Applied)), loopDelay)
	if elapsed > 0 {
		share := min(max(s.ExecutionBusy-c.busyTotal, 0).Seconds()/elapsed.Seconds(), 1)
		c.busyShare = movingAverage(c.busyShare, share, elapsed, tuning.Patience/2)
		c.meanBusyShare = movingAverage(c.meanBusyShare, share, elapsed, memoryFactor*tuning.Patience)
	}
	c.busyTotal = s.ExecutionBusy
}

func (c *executionCheck) judge(elapsed time.Duration, tuning Tuning, voter bool, quorumBusyShare float64) {
	c.late = c.delay > tuning.Late
	slower := voter && c.busyShare > max(slowFactor*quorumBusyShare, noiseBusyShare)
	// A loop that is this slow cannot keep track of its peers, so it needs no comparison.
	// By default the limit is the election timeout, the stall after which a primary proposes nothing until a quorum answers.
	crawling := c.turn > tuning.Patience*4/9
	holdsWritesUp := c.loopLate || c.late && c.busyShare > minBusyShare
	symptom := crawling || slower && holdsWritesUp
	// A loop that runs only for moments crawls at one tick of each, and a trial may end at any of the others.
	c.crawlShowsFor = max(c.crawlShowsFor-c.turn, 0)
	if crawling {
		c.crawlShowsFor = tuning.Late
	}
	c.slowNow = symptom || c.crawlShowsFor > 0
	// A primary that has handed over has less to do, and may no longer be late. It is still slow.
	c.verdict.update(symptom || slower && c.verdict.holds, elapsed, tuning.Patience)
	c.slowFor += elapsed
	if !c.verdict.holds {
		c.slowFor = 0
	}
}

// quorumDiskWait returns how long an entry takes to reach the disks of the quickest quorum of peers.
// The peers measure their waits in ticks, so it is at least one tick.
func (p *Progress) quorumDiskWait(now time.Duration) time.Duration {
	waits := make([]time.Duration, 0, vsr.MaxSlots)
	for slot := range p.peers.slots().All {
		if p.peers.eligible(now, slot) {
			waits = append(waits, p.peers.Peer(slot).Progress.DiskWait)
		}
	}
	return max(p.peers.worstOfBestQuorum(waits, Unreachable), p.peers.QuorumRTT(now), p.peers.config.Tick)
}

// quorumBusyShare returns the share of the time for which execution is busy on the quickest
// quorum of peers that have executed what this replica has. It returns 1 if there are too few.
func (p *Progress) quorumBusyShare(now time.Duration, applied vsr.Index) float64 {
	shares := make([]float64, 0, vsr.MaxSlots)
	for slot := range p.peers.slots().All {
		// A beacon is a little old, so a peer whose execution keeps up may seem to be behind.
		if peer := p.peers.Peer(slot); p.peers.eligible(now, slot) && (peer.Applied > applied || !peer.Progress.ExecutionLate) {
			shares = append(shares, peer.Progress.BusyShare)
		}
	}
	needed := p.peers.followersNeeded()
	if len(shares) < needed {
		return 1
	}
	slices.Sort(shares)
	return shares[needed-1]
}
