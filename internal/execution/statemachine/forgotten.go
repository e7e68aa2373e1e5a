package statemachine

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// A log forgets ids under [Settings.RetainIDs], and earlier versions forgot them as they expired. An id of which
// history has no trace is then in doubt, unless its caller's "after" or its date proves that it is not among those.
// A look-up of such an id answers [ledger.IDInDoubt]. With [Rules.RefusesIDsInDoubt], so does execution.

// PunctualWithin is how near to the log's time a UUIDv7 must be dated to pass for new, in a log that may have forgotten an id without noting its date.
// A retry that comes so near to its id's date cannot be told from a new write. The span lets a new write's retries outlast an outage.
const PunctualWithin = time.Hour

// An Upgrade describes the entry at which a log began to keep its ids. It never changes afterwards.
type Upgrade struct {
	LostThrough ledger.Position // the last position that had expired by then, and so left no trace of its id
	Age         time.Duration   // of the log at that entry; zero if the log has kept its ids from the start
}

// ForgottenThrough returns the last position whose id may be forgotten once the log has reached an age,
// if the settings stay as they are. It has a meaning only with [legacy.Rules.KeepsIDs].
func (m *Machine) ForgottenThrough(age time.Duration) ledger.Position {
	snap := m.snapshot.Load()
	h, limit := &snap.history, snap.settings.RetainIDs
	if limit == 0 {
		return snap.spent.forgottenThrough
	}
	age = max(age, snap.applied.Age)
	retention := snap.settings.actualRetention(snap.rules)
	retention.KeepFrom = 0 // any entry may say that the archive has caught up
	end := min(h.EndByAge(age-limit), h.FirstRetained(retention, 0, age))
	return max(snap.spent.forgottenThrough+1, end) - 1
}

// LastUntraced returns the last position of an id that has left no trace, or zero.
func (m *Machine) LastUntraced() ledger.Position { return m.snapshot.Load().spent.forgottenThrough }

// Forgotten describes the ids of which a log has no trace left.
type Forgotten struct {
	through ledger.Position // the last position of such an id, or zero
	// No such id is a UUIDv7 that is dated between these Unix times, unless its second is in ahead or in far.
	afterMillis, beforeMillis int64
	ahead                     closedSeconds
	far                       secondsCover
	ofParties                 partyDates // for a party's ids, in place of ahead and far
	// hasUnnotedDates says that an earlier version may have forgotten an id of any date, so the times above are only a presumption.
	hasUnnotedDates bool
}

// AnySince reports whether any id that ran at or after a position has left no trace.
func (f Forgotten) AnySince(since ledger.Position) bool { return f.through >= max(since, 1) }

// MayInclude reports whether an id that a search has not found may have run nonetheless, at or after a position.
func (f Forgotten) MayInclude(scoped ledger.ScopedID, since ledger.Position) bool {
	id := scoped.ID
	if !f.AnySince(since) {
		return false
	}
	isLater := Dated(id) && f.afterMillis < millisOf(id) && millisOf(id) < f.beforeMillis
	if scoped.Party != 0 {
		return !isLater || f.ofParties.covers(scoped.Party, secondOf(id))
	}
	return !isLater || f.ahead.covers(id) || f.far.covers(secondOf(id))
}

// DoubtsAbsence is [Forgotten.MayInclude] for a look-up. If a caller's "after" is too old, no presumption about dates
// stands in for it, just as that caller's write would be refused.
func (f Forgotten) DoubtsAbsence(id ledger.ScopedID, since ledger.Position) bool {
	return f.hasUnnotedDates && since != 0 && f.AnySince(since) || f.MayInclude(id, since)
}

// Forgotten covers every look-up that has ended before the call.
func (m *Machine) Forgotten() Forgotten { return m.Past().Forgotten() }

// Forgotten covers every look-up that has ended before the snapshot was taken.
func (p Past) Forgotten() Forgotten { return p.snap.spent.forgotten(p.snap.rules, p.snap.applied.Time) }

// forgotten takes the log's time, in Unix nanoseconds.
func (s *spentIDs) forgotten(rules *Rules, now int64) Forgotten {
	f := Forgotten{
		through: s.forgottenThrough, afterMillis: s.lostThroughMillis,
		beforeMillis: time.Unix(0, now).Add(maxIDLag).UnixMilli(), // earlier versions noted no later date
	}
	if s.forgetsIDs() {
		f.afterMillis, f.ahead, f.far = max(f.afterMillis, s.latestThinnedMillis(rules, now)), s.ahead, s.dates.far
		f.ofParties = s.dates.ofParties
	}
	if rules.DoubtsUnnotedDates && !s.dates.complete {
		lostMillis := s.lostThroughMillis + maxIDLead.Milliseconds() // the upgrade from version 4 may have allowed for less of a lead
		f.afterMillis = max(f.afterMillis, lostMillis, time.Unix(0, now).Add(-PunctualWithin).UnixMilli())
		f.beforeMillis = time.Unix(0, now).Add(PunctualWithin).UnixMilli()
		f.hasUnnotedDates = true
	}
	return f
}
