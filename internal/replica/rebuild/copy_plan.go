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

// A copyPlan is a checkpoint's blobs, and a sliding window over the segments that the disk lacks.
//
// 2 TB is 32,000 segments. The plan is made off the replica's loop, and the loop handles only the
// window. A segment that goes bad after it was seen on the disk is found by the next plan, which a failed
// install also prompts.
type copyPlan struct {
	storage.Plan
	// segments has the place of each of Plan.Segments, which is 1 for the newest.
	segments map[blob.Ref]int

	missing       []blob.Ref // the segments that are not known to be on the disk, in the order in which they are fetched
	queued        int        // how many of missing, from the first, belong in the download queue
	unqueuedBytes int64      // the size of the rest
	// overdue is those of missing that the earlier plan had too. The others are new, though
	// they need not be the newest: each checkpoint may have new files of kept receipts.
	overdue []blob.Ref
	// thinningBytes is the size of the segments among missing that are being thinned, while those come last.
	thinningBytes int64
}

// newCopyPlan compares a checkpoint's segments with the disk. earlier is the last plan's segments.
//
// What lasts longest goes first, so that little that is copied expires before the install: the kept receipts
// from the oldest, since the newest are soon merged, and then the whole segments from the newest.
func newCopyPlan(listed storage.Plan, earlier map[blob.Ref]int, blobs *blob.Store) copyPlan {
	p := copyPlan{Plan: listed, segments: make(map[blob.Ref]int, len(listed.Segments))}
	whole := len(listed.Segments) - listed.Kept
	var records, receipts []blob.Ref
	for i, ref := range listed.Segments {
		p.segments[ref] = i + 1
		if blobs.Has(ref) {
			continue
		}
		if earlier[ref] != 0 {
			p.overdue = append(p.overdue, ref)
		}
		if i >= whole {
			receipts = append(receipts, ref)
			continue
		}
		records = append(records, ref)
		if i >= whole-listed.Thinning {
			p.thinningBytes += ref.Size
		}
	}
	slices.Reverse(receipts)
	p.setMissing(append(receipts, records...))
	return p
}

// reverse puts the oldest whole segment first, for a pinned target. Donors then keep an expired segment for the shortest time.
func (p *copyPlan) reverse(blobs *blob.Store) {
	slices.Reverse(p.missing)
	p.setMissing(slices.DeleteFunc(p.missing, blobs.Has))
	p.thinningBytes = 0
}

func (p *copyPlan) setMissing(refs []blob.Ref) {
	p.missing, p.queued, p.unqueuedBytes = refs, 0, 0
	for _, ref := range refs {
		p.unqueuedBytes += ref.Size
	}
	p.queueMore(0)
}

// lackedSegments returns how many of the newest segments include all the missing whole ones. The plan must have been reversed.
func (p *copyPlan) lackedSegments() int {
	if len(p.missing) == 0 || p.segments[p.missing[0]] > len(p.Segments)-p.Kept {
		return 0
	}
	return p.segments[p.missing[0]]
}

func (p *copyPlan) hasSegment(ref blob.Ref) bool { return p.segments[ref] != 0 }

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
	segments  map[blob.Ref]int // the sampled plan's segments, or nil before the first sample
	missing   int              // how many of them the disk lacked
}

// stoppedGaining samples a new plan's segments, and those that it lacks, if a sample is due. It reports
// whether the missing segments are all newer than the last sample, and yet no fewer than that sample's.
func (t *trail) stoppedGaining(now time.Duration, segments map[blob.Ref]int, missing []blob.Ref) bool {
	if t.segments != nil && now-t.sampledAt < checkpointTime {
		return false
	}
	last := *t
	*t = trail{sampledAt: now, segments: segments, missing: len(missing)}
	lacksSampled := slices.ContainsFunc(missing, func(ref blob.Ref) bool { return last.segments[ref] != 0 })
	return last.segments != nil && len(missing) >= max(last.missing, 1) && !lacksSampled
}
