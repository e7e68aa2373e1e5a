package restore

import (
	"cmp"
	"context"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// startFromPredecessor plans the way to a point before the log's first snapshot, and reports whether there is one.
// It walks back through the earlier logs until it has a snapshot, or the empty log, and all the records since.
func (p *Plan) startFromPredecessor(ctx context.Context, maxFrom ledger.Position) (bool, error) {
	chain, err := p.Predecessors(ctx)
	if err != nil {
		return false, err
	}
	var redone []archive.Segment
	lacking := archive.Range{First: 1, Last: p.Target}
	for i, each := range append([]archive.Inheritance{{From: p.Inventory}}, chain...) {
		// A snapshot at the last shared position may be from after the fork.
		usable := each.From.SnapshotsThrough(min(max(each.Last, 1)-1, lacking.Last, maxFrom))
		found := i > 0 && len(usable) > 0
		if found {
			lacking.First = usable[len(usable)-1].Position + 1
		}
		ranges := each.From.Overlapping(lacking)
		if n := len(ranges); i > 0 && n > 0 && ranges[n-1].Last > min(each.Last, lacking.Last) {
			return false, nil // the logs end that segment at different positions
		}
		segments, errs := each.From.Describe(ctx, ranges)
		if err := cmp.Or(errs...); err != nil {
			return false, err
		}
		redone = slices.Concat(segments, redone)
		switch holes := archive.Holes(lacking, ranges); {
		case len(holes) == 0 && found:
			_, base, err := each.From.ManifestAt(ctx, usable[len(usable)-1])
			if err != nil {
				return false, err
			}
			return p.adopt(each.From.Archive, base, redone)
		case len(holes) == 0:
			return p.adopt(p.Archive, p.base, redone)
		case found || len(holes) > 1 || holes[0].First > 1:
			return false, nil
		default:
			lacking = holes[0]
		}
	}
	return false, nil
}

// adopt makes an earlier log's snapshot the base, unless that snapshot is too old to have a timeline.
func (p *Plan) adopt(from archive.Archive, base *checkpoint.Manifest, redone []archive.Segment) (bool, error) {
	timeline, timelineErr := statemachine.TimelineOf(base)
	own, ownErr := statemachine.DecodeSettings(p.base.Settings)
	earlier, earlierErr := statemachine.DecodeSettings(base.Settings)
	if err := cmp.Or(timelineErr, ownErr, earlierErr); err != nil || len(timeline)+len(redone[0].Changes) == 0 {
		return false, err
	}
	base.Settings = own.WithLimits(earlier).Encode()
	p.baseIn, p.base, p.redone, p.From = from, base, redone, base.End()-1
	return true, nil
}
