package restore

import (
	"cmp"
	"context"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/salvage"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// A tip is the last that an archive knows of one log.
type tip struct {
	archive.Branch
	snapshot   *checkpoint.Manifest  // the newest that is intact, or nil
	base       vsr.Base              // of the newest checkpoint whose roster and settings are archived; zero if there is none
	present    salvage.Present       // at base
	limits     statemachine.Settings // at base
	lastRecord int64                 // the time of the last record, in Unix nanoseconds; zero if there is none
	lost       []error               // why any newer checkpoints could not be read
}

// time returns when the log is last known to have run, in Unix nanoseconds.
func (t *tip) time() int64 { return max(t.base.Time, t.lastRecord) }

func readTip(ctx context.Context, b archive.Branch) (t *tip, err error) {
	t = &tip{Branch: b}
	t.snapshot, err = t.newestIntact(t.Snapshots, func(at archive.Moment) (*checkpoint.Manifest, error) {
		_, m, err := t.ManifestAt(ctx, at)
		return m, err
	})
	if err != nil {
		return nil, err
	}
	_, accesses, err := t.Accesses(ctx)
	if err != nil {
		return nil, err
	}
	newest, err := t.newestIntact(accesses, func(at archive.Moment) (*checkpoint.Manifest, error) { return t.AccessAt(ctx, at) })
	if err != nil {
		return nil, err
	}
	newest = cmp.Or(newest, t.snapshot)
	if newest != nil {
		settings, err := statemachine.DecodeSettings(newest.Settings)
		if err != nil {
			return nil, err
		}
		t.base, t.present, t.limits = newest.Base, salvage.PresentOf(newest.Base.Roster, settings), settings.Limits()
	}
	return t, t.findLastRecord(ctx)
}

func (t *tip) newestIntact(moments []archive.Moment, read func(archive.Moment) (*checkpoint.Manifest, error)) (*checkpoint.Manifest, error) {
	for _, at := range slices.Backward(moments) {
		m, err := read(at)
		if !archive.IsLost(err) {
			return m, err
		}
		t.lost = append(t.lost, err)
	}
	return nil, nil
}

// findLastRecord passes over lost descriptors, which are named when their records are redone or counted.
func (t *tip) findLastRecord(ctx context.Context) error {
	for _, r := range slices.Backward(t.Segments) {
		if s, err := t.Segment(ctx, r); !archive.IsLost(err) {
			t.lastRecord = s.LastTime
			return err
		}
	}
	return nil
}

// intactSnapshots leaves out the newest snapshots that are lost.
func (t *tip) intactSnapshots() []archive.Moment {
	return slices.DeleteFunc(slices.Clone(t.Snapshots), func(at archive.Moment) bool { return t.snapshot == nil || at.Entry > t.snapshot.Base.Index })
}

// A survey finds the [salvage.Present] in a bucket. The cluster may have moved on to other logs, by earlier restores or salvages.
type survey struct {
	own     *tip
	end     int64  // when that log is last known to have run, in Unix nanoseconds
	later   []*tip // the branches that ran after that, in order of time
	present salvage.Present
	limits  statemachine.Settings // of the log that ran last
	lost    []error               // objects that may hold later news
}

// takeSurvey is also told a time until which the log is known to have run, or zero.
func takeSurvey(ctx context.Context, v archive.Inventory, ranUntil int64) (*survey, error) {
	own, err := readTip(ctx, archive.Branch{Inventory: v})
	if err != nil {
		return nil, err
	}
	branches, lost, err := v.Branches(ctx)
	if err != nil {
		return nil, err
	}
	tips := make([]*tip, len(branches))
	for i, b := range branches {
		if tips[i], err = readTip(ctx, b); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(tips, func(a, b *tip) int { return cmp.Compare(a.time(), b.time()) })
	s := &survey{own: own, end: max(own.time(), ranUntil), present: own.present, limits: own.limits, lost: slices.Concat(own.lost, lost)}
	for _, t := range tips {
		if err := s.add(ctx, t); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// add takes in a branch. The revocations of a successor count even if its clocks say that it ran earlier.
// No branch lifts a revocation, because the branch may have been only a drill.
func (s *survey) add(ctx context.Context, t *tip) error {
	later := t.time() > s.end
	if !later && t.Continues == nil {
		return nil
	}
	s.lost = append(s.lost, t.lost...)
	news, err := s.newsIn(ctx, t)
	if err != nil {
		return err
	}
	if !later {
		s.present.Revoked, err = news.Then(s.present.Revoked)
		return err
	}
	s.later = append(s.later, t)
	revoked := s.present.Revoked
	if t.base.Index != 0 {
		s.present, s.limits = t.present, t.limits
	}
	s.present.Revoked, err = revoked.Then(news)
	return err
}

// newsIn returns a branch's revocations, without those that the surveyed log has had too, and may have lifted or renewed.
func (s *survey) newsIn(ctx context.Context, t *tip) (statemachine.Revocations, error) {
	news, fork := t.present.Revoked.Minus(s.own.present.Revoked), t.Fork
	if t.Continues != nil {
		fork = t.Continues.Shared
	}
	for _, at := range s.own.Snapshots[max(len(s.own.SnapshotsThrough(max(fork, 1)-1))-1, 0):] {
		if news == (statemachine.Revocations{}) {
			break
		}
		_, m, err := s.own.ManifestAt(ctx, at)
		if archive.IsLost(err) {
			continue
		} else if err != nil {
			return news, err
		}
		settings, err := statemachine.DecodeSettings(m.Settings)
		if err != nil {
			return news, err
		}
		news = news.Minus(settings.Revoked)
	}
	return news, nil
}
