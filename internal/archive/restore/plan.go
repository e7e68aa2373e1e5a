// Package restore is point-in-time recovery: it makes a data directory from an archive, as of any archived point.
//
// It downloads the last snapshot up to that point, and redoes the later records and changes of terms.
// What comes afterwards forks from the old log, so the directory gets a new log, as in package salvage.
//
// Start reading at [NewPlan], and then [Plan.Run].
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/salvage"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// A Plan says what a restore would keep, and what it would undo.
type Plan struct {
	archive.Inventory
	Cluster string
	Target  ledger.Position // the last position that is kept
	Time    int64           // at which the log ended at Target, in Unix nanoseconds
	From    ledger.Position // of the snapshot that is rolled forward; zero for the empty log

	// Settings has the [statemachine.Settings.Limits] at the target, and Latest has those that the cluster had last.
	Settings, Latest statemachine.Settings
	// LimitsUnknown says that neither a timeline nor an earlier snapshot of this log has the limits. Settings then has the nearest that are known.
	LimitsUnknown bool
	// TargetVersion is the cluster version at the target. The new log has that of the present.
	TargetVersion vsr.Version
	// Present is what the new log takes from the end of the archive.
	salvage.Present
	// PassedOver names the lost objects that may have held a later Present, or a change of settings just after Target.
	PassedOver []error

	Undone Undone   // of this log
	Later  []Undone // of each log to which the cluster has moved on since, in order

	own     archive.Inventory // as the newest snapshot judges it, if that snapshot may be used
	point   archive.Point
	view    vsr.View // the highest that is archived
	base    *checkpoint.Manifest
	baseIn  archive.Archive       // which holds base
	redone  []archive.Segment     // from base through the one that holds Target
	changes statemachine.Timeline // from base through point
	closure statemachine.ClosureBound

	baseIsOwn bool // base is a snapshot of this log, and neither an earlier log's nor the empty log
}

// NewPlan reads an archive, and changes nothing. It uses no snapshot after maxFrom.
// Only if maxFrom is within the archive does it pass over the newest snapshots that are lost.
func NewPlan(ctx context.Context, v archive.Inventory, to archive.Target, maxFrom ledger.Position) (p *Plan, err error) {
	p = &Plan{Inventory: v}
	if p.point, err = v.Resolve(ctx, to); err != nil {
		return nil, withHeirsAhead(ctx, v, err)
	}
	origin, err := v.Origin(ctx)
	if err != nil {
		return nil, err
	}
	s, err := takeSurvey(ctx, v, 0)
	if err != nil {
		return nil, err
	}
	if len(s.lost) > 0 && (maxFrom > v.End() || s.own.snapshot == nil) {
		return nil, s.lost[0]
	}
	p.Cluster, p.Present, p.Latest, p.PassedOver, p.view = origin.Cluster, s.present, s.limits, s.lost, s.own.base.View
	p.SourceMark = origin.Mark
	snapshots := s.own.intactSnapshots()
	p.own = v
	if newest := s.own.newest(); newest.End()-1 <= maxFrom {
		p.own.Archive = v.JudgedBy(v.IndexOf(ctx, newest))
	}
	if err := p.confirmTime(ctx, to); err != nil {
		return nil, err
	}
	p.Target = p.point.Position
	if p.Target == 0 && !to.Time.IsZero() {
		return nil, errors.New("nothing had been written by that time")
	}
	if err := p.chooseSnapshot(ctx, snapshots, maxFrom); err != nil {
		return nil, err
	}
	if err := p.findSegments(ctx, origin, maxFrom); err != nil {
		return nil, err
	}
	if err := p.scanLastSegment(ctx); err != nil {
		return nil, err
	}
	if err := p.checkOneBranch(ctx, snapshots, maxFrom); err != nil {
		return nil, err
	}
	p.SourceAnchor = p.lastWholeSegment()
	if err := p.findTerms(ctx, snapshots); err != nil {
		return nil, err
	}
	if err := p.boundUnrecorded(ctx, snapshots); err != nil {
		return nil, err
	}
	if p.Undone, err = s.own.undoneAfter(ctx, p.Target); err != nil {
		return nil, err
	}
	p.Later, err = s.undoneLater(ctx)
	return p, err
}

// latestStart returns the last point whose snapshot may be the base.
func (p *Plan) latestStart(maxFrom ledger.Position) archive.Point {
	return p.point.Earlier(archive.Point{Position: maxFrom})
}

func (p *Plan) snapshotsUpTo(ctx context.Context, snapshots []archive.Moment, at archive.Point) ([]archive.Moment, error) {
	intact := p.Inventory
	intact.Snapshots = snapshots
	return intact.SnapshotsUpTo(ctx, at)
}

func (p *Plan) chooseSnapshot(ctx context.Context, snapshots []archive.Moment, maxFrom ledger.Position) error {
	usable, err := p.snapshotsUpTo(ctx, snapshots, p.latestStart(maxFrom))
	if err != nil {
		return err
	}
	if _, p.base, err = p.ManifestAt(ctx, snapshots[max(len(usable)-1, 0)]); err != nil {
		return err
	}
	p.baseIsOwn = len(usable) > 0
	if !p.baseIsOwn {
		if p.base, err = emptyLog(p.base); err != nil {
			return err
		}
	}
	p.baseIn, p.From, p.Time = p.Archive, p.base.End()-1, p.base.Base.Time
	return nil
}

func (p *Plan) findSegments(ctx context.Context, origin archive.Origin, maxFrom ledger.Position) error {
	needed := archive.Range{First: p.From + 1, Last: p.Target}
	if lost := archive.Holes(needed, p.Segments, p.Gaps); len(lost) > 0 {
		return errors.Join(p.Losses(archive.Range{First: needed.First, Last: p.End()})[:len(lost)]...)
	}
	if holes := archive.Holes(needed, p.Segments); len(holes) > 0 {
		// A salvaged log shares more than its predecessor has archived. So it restores every point that one of its own records follows.
		next := archive.Range{First: p.Target + 1, Last: p.Target + 1}
		if p.From == 0 && (p.Target >= origin.Shared || len(p.Overlapping(next)) > 0) {
			if found, err := p.startFromPredecessor(ctx, maxFrom); found || err != nil {
				return err
			}
		}
		hole, advice := holes[len(holes)-1], ""
		if i := len(p.SnapshotsThrough(hole.Last - 1)); i < len(p.Snapshots) {
			advice = fmt.Sprintf("; the next position that can be restored is %d", p.Snapshots[i].Position)
		}
		if p.Target <= origin.Shared {
			advice += fmt.Sprintf("; log %s has the same history up to there, and its archive may reach further back", origin.Predecessor)
		}
		target := fmt.Sprintf("position %d", p.Target)
		if p.point.Time != 0 {
			target = "that time"
		}
		return fmt.Errorf("%s cannot be restored, because positions %d to %d were pruned or never archived%s", target, hole.First, hole.Last, advice)
	}
	segments, errs := p.Describe(ctx, p.Overlapping(needed))
	p.redone = segments
	return cmp.Or(errs...)
}

// lastWholeSegment returns the last archived segment that the new log has unchanged.
func (p *Plan) lastWholeSegment() (last statemachine.Anchor) {
	for _, s := range p.base.SealedFrom(max(p.From, p.base.Oldest)) {
		last = statemachine.AnchorOf(s.End()-1, s.Ref)
	}
	for _, s := range p.redone {
		if s.Last <= p.Target {
			last = statemachine.AnchorOf(s.Last, s.Blob)
		}
	}
	return last
}

func (p *Plan) holderOf(s archive.Segment) archive.Archive {
	return archive.Archive{Bucket: p.Bucket, Log: s.Log}
}

// scanLastSegment finds the target's time.
func (p *Plan) scanLastSegment(ctx context.Context) error {
	if len(p.redone) == 0 {
		return nil
	}
	last := p.redone[len(p.redone)-1]
	return p.holderOf(last).Scan(ctx, last.Listing(), func(block []ledger.StoredRecord) error {
		for i := range block {
			r := &block[i]
			if r.Position == p.Target+1 && r.Op.Kind == ledger.HoldEnd {
				p.Target++ // this record and the resolve or adjustment before it are one operation
			}
			if r.Position <= p.Target {
				p.Time = r.Time
			}
		}
		return nil
	})
}

// Bytes returns how much the restore downloads.
func (p *Plan) Bytes() int64 {
	total := p.base.Bytes()
	for _, s := range p.redone {
		total += s.Blob.Size
	}
	return total
}
