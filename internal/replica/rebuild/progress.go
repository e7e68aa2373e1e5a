package rebuild

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/rebuild/rate"
)

// newRebuildGap is the idle time after which fetching counts as a new rebuild, with new totals.
const newRebuildGap = 10 * time.Second

// progress keeps the figures of the current rebuild, or of the last.
type progress struct {
	throughput   rate.Throughput
	bytesByDonor [archiveSlot + 1]int64 // received from each slot and from the archive, after decompression
	totalBytes   int64                  // received since the process started
	receivedAt   time.Duration          // when data last came
	rebuilding   bool                   // a checkpoint or the log is being fetched
	rebuildingAt time.Duration          // when rebuilding was last true
}

// setPhase notes the present phase. A repair alone does not count as a rebuild.
func (p *progress) setPhase(now time.Duration, phase status.Phase) {
	p.rebuilding = phase != status.Idle && phase != status.Repair
	if !p.rebuilding {
		return
	}
	if now-p.rebuildingAt > newRebuildGap {
		clear(p.bytesByDonor[:])
	}
	p.rebuildingAt = now
}

// received counts a reply's data. Replies that come just after a rebuild has ended still count toward it.
func (p *progress) received(now time.Duration, from vsr.Slot, bytes int) {
	p.throughput.Add(bytes)
	p.totalBytes += int64(bytes)
	if bytes > 0 {
		p.receivedAt = now
	}
	if p.rebuildingAt != 0 && now-p.rebuildingAt < rate.IdleTime {
		p.bytesByDonor[from] += int64(bytes)
	}
}

// reportedPhase returns the phase that operators see, which is coarser than a [copyPhase].
func (r *Receiver) reportedPhase() status.Phase {
	switch {
	case r.copy.pinned:
		return status.Checkpoint
	case r.copy.active():
		return status.Segments
	case r.pull.active || !r.pull.staging.empty():
		return status.Log
	case !r.repairs.empty():
		return status.Repair
	}
	return status.Idle
}

// blobBytesLeft returns the size of what is in the download queue, and of the segments that wait to enter it.
func (r *Receiver) blobBytesLeft() int64 { return r.downloads.bytesLeft() + r.copy.plan.unqueuedBytes }

// missingStateBytes returns the size of the plan's balances that are not on the disk.
func (r *Receiver) missingStateBytes() (bytes int64) {
	for _, ref := range r.copy.plan.State {
		if !r.blobs.Has(ref) && !slices.Contains(r.copy.plan.Shared, ref) {
			bytes += ref.Size
		}
	}
	return bytes
}

// checkpointBytesLeft returns the size of all the blobs that are still to be fetched.
func (r *Receiver) checkpointBytesLeft() int64 {
	c := &r.copy
	left := r.blobBytesLeft()
	switch {
	case c.active() && !c.hasPlan():
		left += c.target.Bytes
	case !c.wantsState(): // the state is not yet in the download queue
		left += r.missingStateBytes()
	}
	return left
}

// bytesLeft estimates how much is still to be fetched. It counts blobs exactly, and the log by
// the mean size of the entries that are still to come.
func (r *Receiver) bytesLeft() int64 {
	c := &r.copy
	left := r.checkpointBytesLeft()
	if r.pull.active || c.active() {
		have := max(r.pull.ranges.first()-1, c.target.Base.Index)
		var last vsr.Index
		for _, p := range r.peers.all {
			last = max(last, have, p.inventory.Last)
		}
		left += int64(last-have) * cmp.Or(r.pull.ranges.laterEntryBytes, int64(r.pull.ranges.entryBytes))
	}
	return left
}

// report describes the current rebuild, or gives the totals of the last.
func (r *Receiver) report() status.Rebuild {
	p := &r.progress
	report := status.Rebuild{
		Phase:            r.reportedPhase(),
		BytesByDonor:     slices.Clone(p.bytesByDonor[:r.peers.end]),
		BytesFromArchive: p.bytesByDonor[archiveSlot],
		BytesDone:        p.bytesByDonor[archiveSlot],
		MaxRate:          r.scheduler.Limits.MaxRate,
		Repaired:         r.repairs.repaired,
	}
	for _, bytes := range report.BytesByDonor {
		report.BytesDone += bytes
	}
	if report.Phase == status.Idle {
		return report
	}
	report.BytesLeft = r.bytesLeft()
	report.BytesPerSecond = int64(p.throughput.Rate())
	report.MaxLogRate = r.maxLogRate
	report.AllowedRate = int64(r.scheduler.Paced.Rate())
	for _, donor := range r.peers.all {
		allowed, backingOff := donor.flow.State()
		report.AllowedRate += int64(allowed)
		report.BackingOff = report.BackingOff || backingOff
	}
	copyRate, logRate := p.throughput.MeanRates()
	growthRate := r.copy.amplification() * logRate
	report.FallingBehind = p.throughput.FallingBehind() || r.copy.amplification() > 1 && growthRate > copyRate
	if gain := copyRate - growthRate; gain > 0 && !report.FallingBehind {
		if left := float64(report.BytesLeft) / gain * float64(time.Second); left < math.MaxInt64/2 { // a Duration holds no more
			report.TimeLeft = time.Duration(left)
		}
	}
	if r.copy.active() && (report.TimeLeft > 0 || r.copy.hasSegments()) {
		report.TimeLeft += r.compactionTime()
	}
	return report
}
