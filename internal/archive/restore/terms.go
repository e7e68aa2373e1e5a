package restore

import (
	"cmp"
	"context"
	"reflect"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// emptyLog returns the state before position 1, with the earliest terms of which a log's first snapshot knows.
func emptyLog(first *checkpoint.Manifest) (*checkpoint.Manifest, error) {
	empty := &checkpoint.Manifest{Base: first.Base, Settings: first.Settings, Oldest: 1}
	empty.Base.Time, empty.Base.Age = 0, 0
	timeline, err := statemachine.TimelineOf(first)
	if len(timeline) > 0 && timeline[0].Time != 0 { // the changes that are redone raise the version again
		empty.Base.Roster.Version = statemachine.BeforeTimelines
		empty.Settings, err = withLimits(first.Settings, timeline[0].Limits)
	}
	return empty, err
}

// withLimits is [statemachine.Settings.WithLimits] for encoded settings.
func withLimits(settings, limits []byte) ([]byte, error) {
	own, ownErr := statemachine.DecodeSettings(settings)
	other, otherErr := statemachine.DecodeSettings(limits)
	return own.WithLimits(other).Encode(), cmp.Or(ownErr, otherErr)
}

// findTerms completes the changes of terms between the snapshot and the target.
func (p *Plan) findTerms(ctx context.Context, snapshots []archive.Moment) error {
	for _, s := range p.redone {
		p.changes = append(p.changes, s.Changes...)
	}
	p.point.Position = p.Target
	last, err := p.changesAtTarget(ctx, snapshots)
	if archive.IsLost(err) && p.point.Time == 0 {
		p.PassedOver = append(p.PassedOver, err) // the log also ended at this position before those changes
	} else if err != nil {
		return err
	}
	p.changes = slices.DeleteFunc(append(p.changes, last...), func(t statemachine.Terms) bool {
		inSnapshot := p.base.Base.Time != 0 && t.Time <= p.base.Base.Time
		return inSnapshot || !p.point.Includes(t.Position, t.Time)
	})
	encoded := p.base.Settings
	p.TargetVersion = p.base.Base.Roster.Version
	if n := len(p.changes); n > 0 {
		encoded, p.Time = p.changes[n-1].Limits, max(p.Time, p.changes[n-1].Time)
		p.TargetVersion = p.changes[n-1].Version
	}
	settings, err := statemachine.DecodeSettings(encoded)
	p.Settings = settings.Limits()
	return err
}

// changesAtTarget returns the changes that followed the target's record. The next segment has all of them, and a snapshot has those so far.
func (p *Plan) changesAtTarget(ctx context.Context, snapshots []archive.Moment) (statemachine.Timeline, error) {
	next, err := p.nextSegments(ctx, p.Target)
	if err != nil {
		return nil, err
	} else if len(next) > 0 {
		for _, other := range next {
			if !reflect.DeepEqual(other.Changes, next[0].Changes) {
				return nil, errMixed(p.SegmentName(next[0].Range), p.SegmentName(other.Range), other.First)
			}
			p.closure.Age = max(p.closure.Age, other.LastAge)
		}
		return next[0].Changes, nil
	}
	for _, at := range slices.Backward(snapshots) {
		if at.Position != p.Target {
			continue
		}
		_, m, err := p.ManifestAt(ctx, at)
		if err != nil {
			return nil, err
		}
		timeline, err := statemachine.TimelineOf(m)
		return timeline.At(p.Target), err
	}
	return nil, nil
}

// boundUnrecorded covers the part of the way to the target that no timeline records. It is given the log's snapshots.
// An earlier restore may lie on that part, and the seconds that it closed are only in the snapshots of the log that it began.
func (p *Plan) boundUnrecorded(ctx context.Context, snapshots []archive.Moment) error {
	timeline, err := statemachine.TimelineOf(p.base)
	sinceFounding := len(p.changes) > 0 && p.changes[0].Time == 0
	switch {
	case err != nil || len(timeline) > 0 || sinceFounding:
		return err
	case len(p.changes) == 0:
		p.closure.Through, p.closure.AnyRetention, p.LimitsUnknown = p.Target, len(p.redone) > 0, !p.baseIsOwn
	case !p.baseIsOwn:
		p.closure.Through = p.changes[0].Position
	default:
		return nil // the upgrade recorded how far this log had thinned
	}
	earlier, err := p.snapshotsUpTo(ctx, snapshots, p.point)
	if err != nil && !archive.IsLost(err) {
		return err
	} else if err != nil {
		earlier = p.SnapshotsThrough(p.Target)
	}
	for _, at := range snapshots[min(len(earlier), len(snapshots)):] {
		if _, later, err := p.ManifestAt(ctx, at); !archive.IsLost(err) {
			p.closure.Later = later
			return err
		}
	}
	return nil
}
