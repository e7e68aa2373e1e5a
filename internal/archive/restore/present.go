package restore

import (
	"cmp"
	"context"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/salvage"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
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
	intact := t.Inventory
	intact.Snapshots = t.intactSnapshots()
	_, accesses, err := intact.Accesses(ctx)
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
	return t, cmp.Or(t.findLastRecord(ctx), t.findLastVersion(ctx))
}

// findLastVersion looks for upgrades in the segments after the newest snapshot, because earlier releases
// archived no checkpoint for an upgrade. Like findLastRecord, it passes over lost descriptors.
func (t *tip) findLastVersion(ctx context.Context) error {
	segments, errs := t.Describe(ctx, t.Overlapping(archive.Range{First: t.newest().End(), Last: t.End()}))
	for i, s := range segments {
		if errs[i] != nil && !archive.IsLost(errs[i]) {
			return errs[i]
		}
		for _, terms := range s.Changes {
			t.present.Version = max(t.present.Version, terms.Version)
		}
	}
	return nil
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
	later   []*tip // the branches that ran after the surveyed log, in order of time
	present salvage.Present
	limits  statemachine.Settings // of the log that ran last
	lost    []error               // objects that may hold later news
}

// takeSurvey is also told a time until which the log is known to have run, or zero.
func takeSurvey(ctx context.Context, v archive.Inventory, ranUntil int64) (*survey, error) {
	self, branches, lost, err := v.Branches(ctx)
	if err != nil {
		return nil, err
	}
	own, err := readTip(ctx, self)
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
	s := &survey{own: own, present: own.present, limits: own.limits, lost: slices.Concat(own.lost, lost)}
	var successors []*tip // whose revocations count even though their clocks say that they ran earlier
	for _, t := range tips {
		if t.time() <= max(own.time(), ranUntil) {
			if t.Continues(v.Log) {
				successors, s.lost = append(successors, t), append(s.lost, t.lost...)
			}
			continue
		}
		s.later, s.lost = append(s.later, t), append(s.lost, t.lost...)
		if t.base.Index != 0 {
			t.present.Version = max(t.present.Version, s.present.Version)
			s.present, s.limits = t.present, t.limits
		}
	}
	for _, t := range tips {
		s.present.Branches = append(s.present.Branches, statemachine.Predecessor{Log: t.Log, Position: t.SharedWith(self)})
	}
	for _, t := range append(tips, own) {
		if t.base.Index != 0 { // the logs differ only if an earlier release has restored the importer's interval, which is the longest
			s.present.CheckpointBytes = min(s.present.CheckpointBytes, t.present.CheckpointBytes)
		}
	}
	s.present.Revoked, err = s.mergeRevocations(ctx, slices.Concat(successors, []*tip{own}, s.later), append(tips, own))
	return s, err
}

// mergeRevocations joins the lists of some logs, which are in order of time. No log lifts another's revocation, because the
// log may have been abandoned. Of two tokens for one name the later wins, unless any log of the family has replaced that token.
func (s *survey) mergeRevocations(ctx context.Context, logs, family []*tip) (merged statemachine.Revocations, err error) {
	if len(logs) == 1 { // so that the restore depends on no old snapshot
		return s.own.present.Revoked, nil
	}
	lists := make([]statemachine.Revocations, len(logs))
	for i, t := range logs {
		if t == s.own {
			lists[i] = t.present.Revoked
		} else if lists[i], err = s.newsIn(ctx, t); err != nil {
			return merged, err
		}
	}
	standing := slices.Clone(lists)
	for _, t := range family {
		if len(t.Snapshots) == 0 {
			continue
		}
		inherited, err := t.revokedAt(ctx, t.Snapshots[0])
		if err != nil {
			return merged, err
		}
		for i := range standing {
			standing[i] = standing[i].Minus(inherited.Minus(t.present.Revoked))
		}
	}
	for _, list := range slices.Concat(lists, standing) {
		if merged, err = merged.Then(list); err != nil {
			break
		}
	}
	return merged, err
}

// newsIn returns a branch's revocations, without those that the surveyed log has had too, and may have lifted or renewed.
func (s *survey) newsIn(ctx context.Context, t *tip) (statemachine.Revocations, error) {
	news, fork := t.present.Revoked.Minus(s.own.present.Revoked), t.SharedWith(s.own.Branch)
	return s.own.absentFrom(ctx, s.own.Snapshots[max(len(s.own.SnapshotsThrough(max(fork, 1)-1))-1, 0):], news)
}

// absentFrom returns the revocations in list that appear in none of the snapshots.
func (t *tip) absentFrom(ctx context.Context, snapshots []archive.Moment, list statemachine.Revocations) (statemachine.Revocations, error) {
	for _, at := range slices.Backward(snapshots) {
		if list == (statemachine.Revocations{}) {
			break
		}
		had, err := t.revokedAt(ctx, at)
		if err != nil {
			return list, err
		}
		list = list.Minus(had)
	}
	return list, nil
}

// revokedAt returns a snapshot's revocations, or none if the snapshot is lost.
func (t *tip) revokedAt(ctx context.Context, at archive.Moment) (none statemachine.Revocations, _ error) {
	_, m, err := t.ManifestAt(ctx, at)
	if archive.IsLost(err) {
		return none, nil
	} else if err != nil {
		return none, err
	}
	settings, err := statemachine.DecodeSettings(m.Settings)
	return settings.Revoked, err
}
