package rebuild

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

// queueWindow is how many of a plan's segments enter the download queue at a time. More enter
// when the queue is shorter than that, so the active downloads never run out.
const queueWindow = 2 * maxOpenDownloads

// A receiptsOrder says when a plan's files of kept receipts are fetched.
type receiptsOrder uint8

const (
	receiptsFollow  receiptsOrder = iota // they are requested straight after the whole segments
	receiptsWait                         // they are not requested until the whole segments are on the disk
	receiptsGoFirst                      // they come before the whole segments, oldest first, since the newest are soon merged
	receiptsCatchUp                      // they go first while some of the last plan's are missing, and then follow
)

// A copyPlan is a checkpoint's blobs, and a sliding window over the segments that the disk lacks.
//
// 2 TB is 32,000 segments. The plan is made off the replica's loop, and the loop handles only the
// window. A segment that goes bad after it was seen on the disk is found by the next plan, which a failed
// install also prompts.
type copyPlan struct {
	storage.Plan
	segments map[blob.Ref]bool // Plan.Segments as a set

	missing       []blob.Ref // the segments that are not known to be on the disk, newest first unless receipts go first
	queued        int        // how many of missing, from the first, belong in the download queue
	unqueuedBytes int64      // the size of the rest
	// overdue is those of missing that the earlier plan had too. The others are new, though
	// they need not be the newest: each checkpoint may have new files of kept receipts.
	overdue []blob.Ref

	receipts receiptsOrder

	// These are as of when the plan was made.
	missingBytes   int64 // the size of missing
	missingKept    int   // how many of missing, from the last, are files of kept receipts
	newKeptBytes   int64 // the size of the missing files of kept receipts that are not overdue
	reachedKept    bool  // the oldest whole segment, which is copied last, is on the disk
	wholeBytes     int64 // the size of all the whole segments
	recordBytes    int64 // the size of the whole segments among missing
	newRecordBytes int64 // the size of those that are not overdue
	thinningBytes  int64 // the size of the segments among missing that are being thinned
	olderBytes     int64 // the size of the whole segments that are older than all the missing ones, and so expire first
}

// newCopyPlan compares a checkpoint's segments with the disk. earlier is the last plan's segments.
func newCopyPlan(listed storage.Plan, earlier map[blob.Ref]bool, blobs *blob.Store, receipts receiptsOrder) copyPlan {
	p := copyPlan{Plan: listed, segments: make(map[blob.Ref]bool, len(listed.Segments)), receipts: receipts}
	whole := len(listed.Segments) - listed.Kept
	p.reachedKept = whole == 0 || blobs.Has(listed.Segments[whole-1])
	keptOverdue := false
	for i, ref := range listed.Segments {
		p.segments[ref] = true
		kept := i >= whole
		if !kept {
			p.wholeBytes += ref.Size
			p.olderBytes += ref.Size
		}
		if blobs.Has(ref) {
			continue
		}
		p.missing = append(p.missing, ref)
		p.unqueuedBytes += ref.Size
		if kept {
			p.missingKept++
		} else {
			p.recordBytes += ref.Size
			p.olderBytes = 0
			if i >= whole-listed.Thinning {
				p.thinningBytes += ref.Size
			}
		}
		switch {
		case earlier[ref]:
			p.overdue = append(p.overdue, ref)
			keptOverdue = kept
		case kept:
			p.newKeptBytes += ref.Size
		default:
			p.newRecordBytes += ref.Size
		}
	}
	if receipts == receiptsCatchUp && !keptOverdue {
		p.receipts = receiptsFollow
	}
	if p.receipts == receiptsGoFirst || p.receipts == receiptsCatchUp {
		slices.Reverse(p.missing)
		slices.Reverse(p.missing[p.missingKept:])
		p.missingKept = 0
	}
	p.missingBytes = p.unqueuedBytes
	p.queueMore(0)
	return p
}

func (p *copyPlan) hasSegment(ref blob.Ref) bool { return p.segments[ref] }

func (p *copyPlan) allQueued() bool { return p.queued == len(p.missing) }

// dropHeld moves the start of the window past the segments that have arrived.
func (p *copyPlan) dropHeld(blobs *blob.Store) {
	for p.queued > 0 && blobs.Has(p.missing[0]) {
		p.missing = p.missing[1:]
		p.queued--
	}
}

// queueMore moves the end of the window if the window or the download queue is short, and reports whether it did.
func (p *copyPlan) queueMore(queueLength int) bool {
	end := min(p.queued+queueWindow, len(p.missing))
	if records := len(p.missing) - p.missingKept; records > 0 && p.receipts == receiptsWait {
		end = min(end, records)
	}
	if end <= p.queued || min(queueLength, p.queued) >= queueWindow {
		return false
	}
	for _, ref := range p.missing[p.queued:end] {
		p.unqueuedBytes -= ref.Size
	}
	p.queued = end
	return true
}

// A trail is a sample of a copy's plan, taken at most once in each checkpointTime.
//
// If checkpoints come faster than a segment can be requested and received, the last plan's segments are
// still on their way whenever the next plan is made, however fast the link is. The samples show
// that such a copy has come as close to the latest checkpoint as it can.
type trail struct {
	sampledAt time.Duration
	segments  map[blob.Ref]bool // the sampled plan's segments, or nil before the first sample
	missing   int               // how many of them the disk lacked
}

// stoppedGaining samples a new plan's segments, and some that it lacks, if a sample is due. It reports
// whether the missing segments are all newer than the last sample, and yet no fewer than that sample's.
func (t *trail) stoppedGaining(now time.Duration, segments map[blob.Ref]bool, missing []blob.Ref) bool {
	if t.segments != nil && now-t.sampledAt < checkpointTime {
		return false
	}
	last := *t
	*t = trail{sampledAt: now, segments: segments, missing: len(missing)}
	lacksSampled := slices.ContainsFunc(missing, func(ref blob.Ref) bool { return last.segments[ref] })
	return last.segments != nil && len(missing) >= max(last.missing, 1) && !lacksSampled
}
