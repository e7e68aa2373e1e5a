package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// startFromPredecessor plans the way to a point before the log's first snapshot, and reports whether there is one.
// It walks back through the earlier logs until it has a snapshot, or the empty log, and all the records since.
func (p *Plan) startFromPredecessor(ctx context.Context, maxFrom ledger.Position) (bool, error) {
	chain, err := p.Predecessors(ctx)
	if err != nil {
		return false, err
	}
	way := route{lacking: p.Target}
	if err := way.extend(ctx, p.Inventory, archive.Range{First: 1, Last: p.End()}); err != nil {
		return false, err
	}
	limit, successor := p.latestStart(maxFrom), p.Inventory
	for _, each := range chain {
		fork, err := successor.ForkPoint(ctx, each.Last)
		if err != nil {
			return false, err
		}
		limit, successor = limit.Earlier(fork), each.From
		usable, err := each.From.SnapshotsUpTo(ctx, limit)
		if err != nil {
			return false, err
		}
		if len(usable) > 0 {
			each.First = usable[len(usable)-1].Position + 1
		}
		if err := way.extend(ctx, each.From, each.Range); err != nil {
			return false, err
		}
		if way.lacking >= each.First {
			continue
		}
		p.redone = slices.DeleteFunc(way.segments, func(s archive.Segment) bool { return s.Last < each.First })
		if len(usable) == 0 {
			return true, nil
		}
		return true, p.adopt(ctx, each.From.Archive, usable[len(usable)-1])
	}
	return false, nil
}

// withHeirsAhead adds to [archive.ErrBeyondEnd] the salvaged logs that have more of a log's history than its own archive has.
func withHeirsAhead(ctx context.Context, v archive.Inventory, err error) error {
	if !errors.Is(err, archive.ErrBeyondEnd) {
		return err
	}
	self, branches, lost, unknown := v.Branches(ctx)
	for _, b := range branches {
		if shared := b.SharedWith(self); b.Continues(v.Log) && shared > v.End() {
			err = fmt.Errorf("%w; a later log has the same history through position %d: try --log %v", err, shared, b.Log)
		}
	}
	return errors.Join(err, errors.Join(lost...), unknown)
}

// A route is the consecutive segments that lead to a target. It grows backwards.
type route struct {
	segments []archive.Segment
	lacking  ledger.Position // the last position before those segments
}

// extend adds as many of an archive's segments as adjoin the route, and lie within a range.
func (r *route) extend(ctx context.Context, from archive.Inventory, within archive.Range) error {
	var ranges []archive.Range
	for _, s := range slices.Backward(from.Overlapping(archive.Range{First: within.First, Last: r.lacking})) {
		if s.Last < r.lacking || s.Last > within.Last {
			break
		}
		ranges, r.lacking = append(ranges, s), s.First-1
	}
	slices.Reverse(ranges)
	segments, errs := from.Describe(ctx, ranges)
	r.segments = append(segments, r.segments...)
	return cmp.Or(errs...)
}

// adopt makes an earlier log's snapshot the base.
func (p *Plan) adopt(ctx context.Context, from archive.Archive, at archive.Moment) error {
	_, base, err := from.ManifestAt(ctx, at)
	if err != nil {
		return err
	}
	base.Settings, err = withLimits(p.base.Settings, base.Settings)
	p.baseIn, p.base, p.From, p.Time = from, base, base.End()-1, base.Base.Time
	return err
}
