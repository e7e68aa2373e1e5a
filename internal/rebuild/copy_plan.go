package rebuild

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

// queueWindow is how many of a plan's segments enter the download queue at a time. More enter
// when the queue is shorter than that, so the active downloads never run out.
const queueWindow = 2 * maxOpenDownloads

// A copyPlan is a checkpoint's blobs, and a sliding window over the segments that the disk lacks.
//
// 2 TB is 32,000 segments. The plan is made off the replica's loop, and the loop handles only the
// window. A segment that goes bad after it was seen on the disk is found by the next plan, which a failed
// install also prompts.
type copyPlan struct {
	storage.Plan
	segments map[blob.Ref]bool // Plan.Segments as a set

	missing       []blob.Ref // the segments that are not known to be on the disk, newest first
	queued        int        // how many of missing, from the first, belong in the download queue
	unqueuedBytes int64      // the size of the rest
	// overdue is those of missing that the earlier plan had too. The others are new, though
	// they need not be the newest: each checkpoint may have new files of kept receipts.
	overdue []blob.Ref

	// These are as of when the plan was made.
	missingBytes int64 // the size of missing
	missingKept  int   // how many of missing, from the last, are files of kept receipts
	newKeptBytes int64 // the size of those that are not overdue
	reachedKept  bool  // the oldest whole segment, which is copied last, is on the disk
	recordBytes  int64 // the size of the whole segments among missing
	olderBytes   int64 // the size of the whole segments that are older than all of those, and so expire first
}

// newCopyPlan compares a checkpoint's segments with the disk. earlier is the last plan's segments.
func newCopyPlan(listed storage.Plan, earlier map[blob.Ref]bool, blobs *blob.Store) copyPlan {
	p := copyPlan{Plan: listed, segments: make(map[blob.Ref]bool, len(listed.Segments))}
	whole := len(listed.Segments) - listed.Kept
	p.reachedKept = whole == 0 || blobs.Has(listed.Segments[whole-1])
	for i, ref := range listed.Segments {
		p.segments[ref] = true
		kept := i >= whole
		if blobs.Has(ref) {
			if !kept {
				p.olderBytes += ref.Size
			}
			continue
		}
		p.missing = append(p.missing, ref)
		p.unqueuedBytes += ref.Size
		if kept {
			p.missingKept++
		} else {
			p.recordBytes += ref.Size
			p.olderBytes = 0
		}
		if earlier[ref] {
			p.overdue = append(p.overdue, ref)
		} else if kept {
			p.newKeptBytes += ref.Size
		}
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
	if p.allQueued() || min(queueLength, p.queued) >= queueWindow {
		return false
	}
	end := min(p.queued+queueWindow, len(p.missing))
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

// stoppedGaining samples a new plan, if a sample is due. It reports whether the plan lacks only
// segments that are newer than the last sample, and yet no fewer than that sample did.
func (t *trail) stoppedGaining(now time.Duration, plan *copyPlan) bool {
	if t.segments != nil && now-t.sampledAt < checkpointTime {
		return false
	}
	last, missing := *t, len(plan.missing)
	*t = trail{sampledAt: now, segments: plan.segments, missing: missing}
	return last.segments != nil && missing > 0 && missing >= last.missing && !last.segments[plan.missing[missing-1]]
}
