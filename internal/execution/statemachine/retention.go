package statemachine

import (
	"cmp"
	"math"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// promisedRetention returns the settings' limits on history.
func (s Settings) promisedRetention() storage.Retention {
	return storage.Retention{Bytes: cmp.Or(s.RetainBytes, math.MaxInt64), Age: cmp.Or(s.RetainAge, math.MaxInt64)}
}

// actualRetention returns the retention that is really applied: the settings' limits, and a grace of an eighth
// more, within bounds. So a position that a client has just been told is retained can still be read a moment later.
func (s Settings) actualRetention(rules *Rules) storage.Retention {
	const maxGraceBytes, maxGraceAge = 64 << 20, int64(time.Minute)
	extend := func(limit, minGrace, maxGrace int64) int64 {
		return limit + min(max(limit/8, minGrace), maxGrace, math.MaxInt64-limit)
	}
	window := s.promisedRetention()
	return storage.Retention{
		Bytes:    extend(window.Bytes, 0, maxGraceBytes),
		Age:      time.Duration(extend(int64(window.Age), int64(rules.MinGrace), maxGraceAge)),
		KeepFrom: s.Archive.retainedFrom(rules),
	}
}

// retentionNow returns the retention for a checkpoint at the last entry.
func (s *replicatedState) retentionNow() storage.Retention {
	history := s.history.Snapshot()
	return retainingYoung(s.settings.actualRetention(s.rules()), s.rules(), &history, s.applied.Age)
}

// retainingYoung extends a retention to the segments that are too young to be thinned, which take
// their space whether they have expired or not. Forecasts ignore this delay.
func retainingYoung(r storage.Retention, rules *Rules, history *storage.History, age time.Duration) storage.Retention {
	if rules.RetainsYoungHistory {
		young := max(history.EndByAge(age-rules.MinThinningAge), 1)
		r.KeepFrom = min(cmp.Or(r.KeepFrom, young), young)
	}
	return r
}

// usualUnthinnedBytes is the most that expires at one checkpoint, unless a limit has been lowered.
func (s Settings) usualUnthinnedBytes() int64 { return s.CheckpointBytes + s.SegmentBytes }

// hasThinningBacklog reports whether a checkpoint has more segments that are due to be thinned than usual.
func hasThinningBacklog(m *checkpoint.Manifest, settings Settings, release *Release) bool {
	var bytes int64
	for _, each := range m.Expired[len(m.Thinned()):] {
		if m.Base.Age-each.LastAge >= release.At(min(m.Base.Roster.Version, release.Versions().Newest)).MinThinningAge {
			bytes += each.Size
		}
	}
	return bytes > settings.usualUnthinnedBytes()
}

// Reclaimable says whether a checkpoint would help to free disk space. History expires, and is
// thinned, only at checkpoints.
type Reclaimable struct {
	// Now is true if a checkpoint would expire or thin something.
	Now bool
	// Backlog says that more is due to be thinned than regular checkpoints leave, as after a limit was lowered.
	Backlog bool
	// Pause is how long it is useless to make a further checkpoint for that purpose.
	Pause time.Duration
}

// Reclaimable never waits for the disk.
func (m *Machine) Reclaimable() Reclaimable {
	snap := m.snapshot.Load()
	h := &snap.history
	if !snap.rules.KeepsIDs {
		return Reclaimable{Now: h.Bytes() > 0 && snap.dueToExpire(h.Oldest())}
	}
	if snap.thinning != nil && m.store.ThinningDone(h) != nil {
		return Reclaimable{} // execution would have to wait at that checkpoint
	}
	return Reclaimable{
		Now:     h.UnthinnedBytes(snap.applied.Age) > 0 || h.FirstRetained(snap.settings.actualRetention(snap.rules), 0, snap.applied.Age) > h.Oldest(),
		Backlog: h.UnthinnedBytes(snap.applied.Age-snap.rules.MinThinningAge) > snap.settings.usualUnthinnedBytes(),
		Pause:   time.Duration(snap.spent.thinningOwedBytes/(thinningBytesPerSecond/1000)) * time.Millisecond,
	}
}

// A RetentionImpact is what a change of retention would do to the history that is held now.
type RetentionImpact struct {
	// Shortens is true if the change would shorten the duplicate window. That is so if it
	// lowers a limit, or sets a first limit that the history held already exceeds.
	Shortens bool

	// These are retained now.
	HeldOperations, HeldBytes int64
	// These would be deleted at once. History expires by whole segments, so more may follow.
	DeletedOperations, DeletedBytes int64
}

// RetentionImpact is a dry run of the retention in next, when the log has reached an age. It
// may read the disk.
func (m *Machine) RetentionImpact(next Settings, age time.Duration) RetentionImpact {
	snap := m.snapshot.Load()
	age = max(age, snap.applied.Age)
	next.Archive = Archive{} // the archive only delays expiry
	firstKept := snap.history.FirstRetained(next.actualRetention(snap.rules), 0, age)
	if !snap.rules.KeepsIDs {
		firstKept = snap.settings.hold.FirstKeptAfterChange(&snap.history, snap.settings.actualRetention(snap.rules), next.actualRetention(snap.rules), age)
	}
	impact := RetentionImpact{
		HeldOperations: int64(snap.history.End() - snap.history.Oldest()), HeldBytes: snap.history.Bytes(),
		DeletedOperations: int64(firstKept - snap.history.Oldest()), DeletedBytes: snap.history.BytesBefore(firstKept),
	}

	before, after := snap.settings.promisedRetention(), next.promisedRetention()
	if after.Bytes < before.Bytes {
		impact.Shortens = snap.settings.RetainBytes != 0 || impact.HeldBytes > next.RetainBytes
	}
	if after.Age < before.Age && !impact.Shortens {
		// Segments expire by their ages, which go on growing while the log's time stands still.
		byAge := storage.Retention{Bytes: math.MaxInt64, Age: after.Age}
		expires := snap.history.FirstRetained(byAge, 0, age) > snap.history.Oldest()
		// A record has a time of day, but no age. The time of day also counts outages,
		// so this may report that the window shortens when it does not.
		now := snap.applied.Time + int64(age-snap.applied.Age)
		impact.Shortens = snap.settings.RetainAge != 0 || expires || m.mayBeOlder(snap.history.Oldest(), next.RetainAge, now)
	}
	return impact
}

// mayBeOlder reports whether the record at a position has reached an age, or can't be read.
func (m *Machine) mayBeOlder(p ledger.Position, age time.Duration, now int64) bool {
	records, err := m.Records(p, 0)
	return err != nil || len(records) > 0 && now-records[0].Time >= int64(age)
}
