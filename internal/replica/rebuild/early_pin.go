package rebuild

import (
	"math"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// A copy that follows the latest checkpoint fetches new records as history, which can be larger than their log:
// segments store a hold's legs twice, and a kept receipt repeats most of its record. So following can lose ground
// on a link that outruns the log. A pinned copy fetches new records as log. It pays for that with disk space for
// the staged log, and with the time to execute it. So a copy pins early only if following takes much of its gain,
// and only at a moment from which it can finish the target.

const (
	// growthSampleTime is the least time that a sample of history's growth covers. Donors measure the log
	// over logRatePeriod, so a sample's log is then right to about a tenth.
	growthSampleTime = 10 * logRatePeriod
	// growthSamples is about how many samples the moving average covers.
	growthSamples = 8
	// maxAmplification is the most history that a byte of log leaves for long: twice in segments, and once as a receipt.
	// More comes only from a backlog of thinning, which ends by itself.
	maxAmplification = 3
)

// historyGrowth is a moving average of write amplification: the bytes that new checkpoints add, for each byte of log.
type historyGrowth struct {
	average   growthSample  // the finished samples, of which the older weigh less
	sample    growthSample  // the sample that is being taken; its logBytes is not yet known
	sampledAt time.Duration // when that sample began; zero if none has
	logBefore float64       // the log's total bytes at sampledAt

	oldest   storage.Position // the latest plan's first retained position
	expiring bool             // some history has expired during this copy
}

type growthSample struct{ recordBytes, keptBytes, logBytes float64 }

// observe takes in a new plan, and the log's total growth. timely says that the plan's checkpoint has only just appeared.
func (g *historyGrowth) observe(now time.Duration, plan *copyPlan, logBytes float64, timely bool) {
	g.expiring = g.expiring || g.oldest != 0 && plan.Oldest > g.oldest || timely && plan.newKeptBytes > 0
	g.oldest = plan.Oldest
	if !timely {
		g.sampledAt = 0
		return
	}
	if g.sampledAt != 0 {
		g.sample.recordBytes += float64(plan.newRecordBytes)
		g.sample.keptBytes += float64(plan.newKeptBytes)
		if now-g.sampledAt < growthSampleTime {
			return
		}
		const weight = 1 - 1.0/growthSamples
		g.average = growthSample{
			recordBytes: weight*g.average.recordBytes + g.sample.recordBytes,
			keptBytes:   weight*g.average.keptBytes + g.sample.keptBytes,
			logBytes:    weight*g.average.logBytes + logBytes - g.logBefore,
		}
	}
	g.sample = growthSample{}
	g.sampledAt = now
	g.logBefore = logBytes
}

func (g *historyGrowth) measured() bool { return g.average.logBytes > 0 }

// amplification returns the bytes of history for each byte of log, with or without the kept receipts. It is at least 1.
func (g *historyGrowth) amplification(withReceipts bool) float64 {
	if !g.measured() {
		return 1
	}
	bytes := g.average.recordBytes
	if withReceipts {
		bytes += g.average.keptBytes
	}
	return min(max(bytes/g.average.logBytes, 1), maxAmplification)
}

// amplification returns how many bytes the copy must now fetch for each new byte of log, so as not to lose ground.
// Receipts count once the copy has worked its way back to them. Before that they replace segments that it lacks.
func (c *checkpointCopy) amplification() float64 {
	if c.pinned || c.plan.receipts == receiptsCatchUp {
		return 1
	}
	return c.growth.amplification(c.plan.reachedKept)
}

// followingHalvesTheGain reports whether the copy would gain over twice as fast if it fetched new records as log.
func (r *Receiver) followingHalvesTheGain() bool {
	copyRate, logRate := r.progress.throughput.MeanRates()
	extraRate := (r.copy.amplification() - 1) * logRate
	return copyRate > logRate && 2*extraRate > copyRate-logRate
}

// shouldPinEarly reports whether to pin the planned target, although some of its segments are missing.
func (r *Receiver) shouldPinEarly() bool {
	recordsComeInTime := r.copy.hasRecords() || r.copy.recordsTrailing || r.segmentsCanWait()
	return recordsComeInTime && r.followingHalvesTheGain() && r.hasRoomToPin()
}

// linkIsAmple reports whether the copy is so much faster than the log that it will need no early pin. It is true until the rates are known.
func (r *Receiver) linkIsAmple() bool {
	copyRate, logRate := r.progress.throughput.MeanRates()
	return !r.copy.hasPlan() || copyRate > (2*maxAmplification-1)*logRate
}

// nextReceiptsOrder chooses the order of the next plan. On an ample link, what lasts longest goes first: the receipts, and then the
// segments from the newest. So little that is copied expires before the install. A narrower link must prepare for an early pin.
//
// With room for the pin, the receipts wait, so that none is in flight ahead of the last segments and the first log.
// Without room they go first. New segments then expire unfetched, so the copy gains on the receipts. It pins after
// a second pass over the segments, when it lacks only the receipts of that pass. That pays if it lacks more receipts than there are segments.
func (r *Receiver) nextReceiptsOrder() receiptsOrder {
	plan := &r.copy.plan
	switch {
	case r.linkIsAmple():
		return receiptsGoFirst
	case plan.receipts == receiptsCatchUp && !r.copy.pinned:
		return receiptsCatchUp
	case !r.followingHalvesTheGain():
	case r.hasRoomToPin():
		return receiptsWait
	case plan.missingBytes-plan.recordBytes > plan.wholeBytes:
		return receiptsCatchUp
	}
	return receiptsFollow
}

// hasRoomToPin reports whether the disk can hold what the plan lacks, and the log that grows while that is copied.
func (r *Receiver) hasRoomToPin() bool {
	bytes := r.copy.plan.missingBytes
	return float64(bytes)+r.logGrowthWhileCopying(bytes) < float64(r.credit.left())
}

// segmentsCanWait reports whether what the link carries beyond the log will bring the missing whole segments before they expire.
// Donors drop both those segments and the log after the target, so whichever goes sooner must be fetched first.
// The log goes after two checkpoints. Under retention, a segment goes once history has grown by as much as the older segments hold.
func (r *Receiver) segmentsCanWait() bool { return r.segmentsCanWaitFor(0) }

// segmentsCanWaitFor is like segmentsCanWait, if so many bytes of other blobs are fetched before the segments.
func (r *Receiver) segmentsCanWaitFor(bytes int64) bool {
	plan, growth := &r.copy.plan, &r.copy.growth
	if growth.measured() && !growth.expiring {
		return true
	}
	return growth.amplification(false)*r.logGrowthWhileCopying(bytes+plan.recordBytes) < float64(plan.olderBytes)
}

// logGrowthWhileCopying returns by how many bytes the log grows while the link carries both that growth and so many bytes of blobs.
func (r *Receiver) logGrowthWhileCopying(bytes int64) float64 {
	copyRate, logRate := r.progress.throughput.MeanRates()
	if copyRate <= logRate {
		return math.Inf(1)
	}
	return logRate * float64(bytes) / (copyRate - logRate)
}
