package rebuild

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// A copy that follows the latest checkpoint fetches new records as history, which can be far larger than their log.
// A pinned copy fetches them as log, so it gains on any link that is faster than the log. But a pin takes disk space:
// the receiver stages the log, and the donors keep the segments that the receiver lacks. So:
//
//  1. A copy follows for as long as that gains at least half as fast as a pin would.
//  2. Otherwise it pins its target, however far behind it is.
//  3. If the disks have no room for that, it asks the primary to slow the writes.
//
// A link that is slower than the log slows no writes, since its replica could not keep up as a voter.

const (
	// growthSampleTime is the least time that a sample of the backlog's growth covers. Donors measure the log
	// over logRatePeriod, so a sample's log is then right to about a tenth.
	growthSampleTime = 10 * logRatePeriod
	// growthSamples is about how many samples the moving average covers.
	growthSamples = 4
	// growthShare is the part of the link that new history may take while writes are slowed. The copy gains the rest.
	growthShare = 0.75
	// stagingShare is the part of the disk's room that the staged log may take. The rest is for the index, and for executing that log.
	stagingShare = 2.0 / 3
	// leastWriteShare is the part of their rate that writes keep, whatever a copy needs. Not all growth
	// comes from writes, so without a floor a copy could stop them. The last spare has the same floor.
	leastWriteShare = 1.0 / 8
)

// backlogGrowth is a moving average of how much a following copy must fetch for each byte of log, just to stand still.
// It is what was fetched less what that gained. So it includes manifests and all waste, and leaves out what expired unfetched.
type backlogGrowth struct {
	addedBytes, logBytes float64 // the finished samples, of which the older weigh less

	sampledAt time.Duration // when the present sample began; zero if none has
	// These are the totals at sampledAt.
	workBefore int64
	logBefore  float64
}

// observe is called when a checkpoint has just appeared. workBytes is all that was ever received, plus the blobs that are left to fetch.
func (g *backlogGrowth) observe(now time.Duration, workBytes int64, logBytes float64) {
	if g.sampledAt != 0 {
		if now-g.sampledAt < growthSampleTime {
			return
		}
		const weight = 1 - 1.0/growthSamples
		// History cannot go on shrinking, so a fall in the backlog says nothing about the future.
		g.addedBytes = max(weight*g.addedBytes+float64(workBytes-g.workBefore), 0)
		g.logBytes = weight*g.logBytes + logBytes - g.logBefore
	}
	g.sampledAt, g.workBefore, g.logBefore = now, workBytes, logBytes
}

// interrupt drops the sample that is being taken, because the copy has missed some checkpoints.
func (g *backlogGrowth) interrupt() { g.sampledAt = 0 }

// amplification returns the bytes that are fetched for each byte of log. It is 1 until it has been measured.
func (g *backlogGrowth) amplification() float64 {
	if g.logBytes == 0 {
		return 1
	}
	return g.addedBytes / g.logBytes
}

// amplification returns how many bytes the copy must now fetch for each new byte of log, so as not to lose ground.
func (c *checkpointCopy) amplification() float64 {
	if c.pinned {
		return 1
	}
	return c.growth.amplification()
}

// followingStalls reports whether a pin would gain over twice as fast as following does, if no writes were slowed.
func (r *Receiver) followingStalls() bool {
	copyRate, _ := r.progress.throughput.MeanRates()
	logRate := r.progress.throughput.FreeLogRate()
	return copyRate > logRate && 2*(copyRate-r.copy.amplification()*logRate) < copyRate-logRate
}

// shouldPinEarly reports whether to pin the planned target, although many of its segments are missing.
// If writes must be slowed either way, the copy takes the way that slows them less.
func (r *Receiver) shouldPinEarly() bool {
	if r.copy.donorsLackRoom() || r.awaitsCompaction() || !r.followingStalls() {
		return false
	}
	return r.logRateToPin() >= min(r.progress.throughput.FreeLogRate(), r.logRateToFollow())
}

// logRateToFollow returns the log's rate at which new history would take growthShare of the link.
func (r *Receiver) logRateToFollow() float64 {
	copyRate, _ := r.progress.throughput.MeanRates()
	return growthShare * copyRate / r.copy.growth.amplification()
}

// stagingRoom returns the disk space that the planned checkpoint leaves for staged log, including what is already staged.
func (r *Receiver) stagingRoom() float64 {
	return float64(r.credit.left()) - float64(r.checkpointBytesLeft()-r.pull.staging.fileBytes)
}

// logRateToPin returns the log's rate at which a pinned copy would end just as the staged log had taken its share of the room.
func (r *Receiver) logRateToPin() float64 {
	q := &r.pull.staging
	moreBytes := stagingShare*r.stagingRoom() - float64(q.fileBytes) + float64(max(q.maxMemoryBytes-q.memoryBytes, 0))
	if moreBytes <= 0 {
		return 0
	}
	copyRate, _ := r.progress.throughput.MeanRates()
	return copyRate * moreBytes / (moreBytes + float64(r.checkpointBytesLeft()))
}

// neededLogRate returns the rate to which the primary should slow the log, so that the copy can end. Zero is no limit.
func (r *Receiver) neededLogRate() int64 {
	c := &r.copy
	copyRate, _ := r.progress.throughput.MeanRates()
	freeRate := r.progress.throughput.FreeLogRate()
	if !c.hasPlan() || copyRate <= freeRate || r.local.DiskFull {
		return 0
	}
	limit := freeRate
	if c.pinned {
		limit = min(limit, r.logRateToPin())
	}
	if c.donorsLackRoom() || r.followingStalls() && !r.awaitsCompaction() && !r.shouldPinEarly() {
		limit = min(limit, r.logRateToFollow())
	}
	// Fewer writes do not help a disk that is too small for the checkpoint itself.
	if limit >= freeRate || r.stagingRoom() <= 0 {
		return 0
	}
	return int64(max(limit, leastWriteShare*freeRate))
}

// recheckTightDonors lets the copy pin again, once a donor that lacked room could keep all that the copy lacks.
// It is not enough that the donor is no longer tight, since giving up the lease's segments can bring that about.
func (r *Receiver) recheckTightDonors() {
	c := &r.copy
	hasRoom := func(p *peer) bool {
		return c.tightDonors.Has(p.slot) && p.inventory.SpareBytes > r.checkpointBytesLeft()
	}
	if r.peers.any(r.now, hasRoom) {
		c.tightDonors = 0
	}
}

// lackingRoomFor returns the donors that have given up a leased checkpoint's segments, to spare their disks.
func (s *peerSet) lackingRoomFor(now time.Duration, c storage.Checkpoint) (donors vsr.SlotSet) {
	for _, p := range s.all {
		if p.flow.Fresh(now) && p.inventory.Leased == c && p.inventory.LeaseLacksRoom {
			donors |= vsr.SetOf(p.slot)
		}
	}
	return donors
}
