// Package restore is point-in-time recovery: it makes a data directory from an archive, as of any archived position.
//
// It downloads the last snapshot up to that position, and redoes the later records, as a restart does up to a
// bookmark. What comes afterwards forks from the old log, so the directory gets a new log, as in package salvage.
//
// Start reading at [NewPlan], and then [Plan.Run].
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// A Plan says what a restore would keep, and what it would undo.
type Plan struct {
	archive.Inventory
	Cluster string
	Target  ledger.Position // the last position that is kept
	Time    int64           // at which the log ended at Target, in Unix nanoseconds
	From    ledger.Position // of the snapshot that is rolled forward; zero for the empty log

	// Settings are those of that snapshot, but for the revocations, addresses and archive. Those
	// and the Roster are the newest snapshot's, so that a restore lets no revoked certificate back in.
	Settings statemachine.Settings
	Roster   vsr.Roster
	// PassedOver says why any newer snapshots could not give those.
	PassedOver []error

	// UndonePayments counts the archived operations after Target that moved money.
	UndonePayments int64
	// Uncounted says why any others could not be counted. The restore needs none of those objects.
	Uncounted []error

	point        archive.Point
	base, newest *checkpoint.Manifest
	redone       []checkpoint.Segment // from base through the one that holds Target
}

// NewPlan reads an archive, and changes nothing. It uses no snapshot after maxFrom.
// Only if maxFrom is within the archive does it pass over the newest snapshots that are lost.
func NewPlan(ctx context.Context, v archive.Inventory, to archive.Target, maxFrom ledger.Position) (p *Plan, err error) {
	p = &Plan{Inventory: v}
	if p.point, err = v.Resolve(ctx, to); err != nil {
		return nil, err
	}
	p.Target = p.point.Position
	if p.Target == 0 && !to.Time.IsZero() {
		return nil, errors.New("nothing had been written by that time")
	}
	origin, err := v.Origin(ctx)
	if err != nil {
		return nil, err
	}
	p.Cluster = origin.Cluster
	if err := p.chooseSnapshot(ctx, maxFrom); err != nil {
		return nil, err
	}
	if err := p.findSegments(ctx, origin); err != nil {
		return nil, err
	}
	if err := p.scanLastSegment(ctx); err != nil {
		return nil, err
	}
	return p, p.countUndone(ctx)
}

func (p *Plan) chooseSnapshot(ctx context.Context, maxFrom ledger.Position) (err error) {
	for _, at := range slices.Backward(p.Snapshots) {
		if _, p.newest, err = p.ManifestAt(ctx, at); !archive.IsLost(err) || maxFrom > p.End() {
			break
		}
		p.PassedOver = append(p.PassedOver, err)
	}
	if err != nil {
		return err
	}
	start := p.point
	if maxFrom < start.Position {
		start = archive.Point{Position: maxFrom}
	}
	included, err := p.SnapshotsUpTo(ctx, start)
	if err != nil {
		return err
	}
	usable := min(len(included), len(p.Snapshots)-len(p.PassedOver))
	if _, p.base, err = p.ManifestAt(ctx, p.Snapshots[max(usable-1, 0)]); err != nil {
		return err
	}
	if usable == 0 {
		p.base = &checkpoint.Manifest{Base: p.base.Base, Settings: p.base.Settings, Oldest: 1}
	}
	p.From, p.Time = p.base.End()-1, p.base.Base.Time
	p.Roster = p.newest.Base.Roster
	p.Roster.Version = p.base.Base.Roster.Version
	if p.Settings, err = statemachine.DecodeSettings(p.base.Settings); err != nil {
		return err
	}
	latest, err := statemachine.DecodeSettings(p.newest.Settings)
	p.Settings.Revoked, p.Settings.Directory, p.Settings.Archive = latest.Revoked, latest.Directory, latest.Archive
	return err
}

func (p *Plan) findSegments(ctx context.Context, origin archive.Origin) error {
	needed := archive.Range{First: p.From + 1, Last: p.Target}
	if lost := archive.Holes(needed, p.Segments, p.Gaps); len(lost) > 0 {
		return errors.Join(p.Losses(archive.Range{First: needed.First, Last: p.End()})[:len(lost)]...)
	}
	if holes := archive.Holes(needed, p.Segments); len(holes) > 0 {
		hole, advice := holes[len(holes)-1], ""
		if i := len(p.SnapshotsThrough(hole.Last - 1)); i < len(p.Snapshots) {
			advice = fmt.Sprintf("; the next position that can be restored is %d", p.Snapshots[i].Position)
		}
		if p.Target <= origin.Shared {
			advice += fmt.Sprintf("; log %s has the same history up to there, and its archive may reach further back", origin.Predecessor)
		}
		return fmt.Errorf("position %d cannot be restored, because positions %d to %d were pruned or never archived%s", p.Target, hole.First, hole.Last, advice)
	}
	segments, errs := p.Describe(ctx, p.Overlapping(needed))
	for _, s := range segments {
		p.redone = append(p.redone, s.Listing())
	}
	return cmp.Or(errs...)
}

// scanLastSegment finds the target's time, and counts the payments that follow the target in its segment.
func (p *Plan) scanLastSegment(ctx context.Context) error {
	if len(p.redone) == 0 {
		return nil
	}
	return p.Scan(ctx, p.redone[len(p.redone)-1], func(block []ledger.StoredRecord) error {
		for i := range block {
			r := &block[i]
			if r.Position == p.Target+1 && r.Op.Kind == ledger.HoldEnd {
				p.Target++ // this record and the resolve before it are one operation
			}
			if r.Position <= p.Target {
				p.Time = r.Time
			} else if archive.IsPayment(&r.Record) {
				p.UndonePayments++
			}
		}
		return nil
	})
}

func (p *Plan) undone() archive.Range { return archive.Range{First: p.Target + 1, Last: p.End()} }

func (p *Plan) countUndone(ctx context.Context) error {
	whole := slices.DeleteFunc(p.Overlapping(p.undone()), func(r archive.Range) bool { return r.First <= p.Target })
	segments, errs := p.Describe(ctx, whole)
	for i, err := range errs {
		if archive.IsLost(err) {
			p.Uncounted = append(p.Uncounted, err)
		} else if err != nil {
			return err
		}
		p.UndonePayments += segments[i].Payments
	}
	for _, hole := range archive.Holes(p.undone(), p.Segments) {
		given := fmt.Errorf("positions %d to %d are %w", hole.First, hole.Last, archive.ErrNotArchived)
		p.Uncounted = append(p.Uncounted, cmp.Or(errors.Join(p.Losses(hole)...), given))
	}
	return nil
}

// Bytes returns how much the restore downloads.
func (p *Plan) Bytes() int64 {
	total := p.base.Bytes()
	for _, s := range p.redone {
		total += s.Size
	}
	return total
}

// Export passes visit every archived record after the target, in order. The scratch store needs room for the newest snapshot's accounts.
func (p *Plan) Export(ctx context.Context, scratch *blob.Store, visit func(*ledger.Record) error) error {
	if len(p.Uncounted) > 0 {
		return errors.Join(p.Uncounted...)
	}
	replay, err := p.Load(ctx, scratch, p.newest)
	if err != nil {
		return err
	}
	// Records name accounts by their ordinals, and an account may have been opened after the newest snapshot.
	for _, r := range p.Overlapping(archive.Range{First: min(p.Target+1, p.newest.End()), Last: p.End()}) {
		s, err := p.Segment(ctx, r)
		if err != nil {
			return err
		}
		if err := p.Scan(ctx, s.Listing(), func(block []ledger.StoredRecord) error { return p.exportBlock(replay, block, visit) }); err != nil {
			return err
		}
	}
	return nil
}

func (p *Plan) exportBlock(replay *statemachine.Replay, block []ledger.StoredRecord, visit func(*ledger.Record) error) error {
	if block[0].Position >= p.newest.End() {
		if err := replay.Apply(slices.Clone(block)); err != nil {
			return err
		}
	}
	for i := range block {
		if r := &block[i]; r.Position <= p.Target {
			continue
		} else if !r.Expand(replay.Directory()) {
			return fmt.Errorf("position %d names an account that does not exist", r.Position)
		} else if err := visit(&r.Record); err != nil {
			return err
		}
	}
	return nil
}
