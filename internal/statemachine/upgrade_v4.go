package statemachine

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// prepareUpgrade reads what [replicatedState.noteUpgradeToKeptIDs] needs, if a group begins with an upgrade.
func (m *Machine) prepareUpgrade(snap *snapshot, e *groupEntry) (err error) {
	e.oldestTime = e.Time
	if h := &snap.history; e.Kind == vsr.KindUpgrade && !snap.rules.KeepsIDs && 1 < h.Oldest() && h.Oldest() < h.End() {
		e.oldestTime, err = m.timeAt(snap, h.Oldest())
	}
	return err
}

// noteUpgradeToKeptIDs runs after an entry with [Rules.KeepsIDs], and is given the rules from before that entry. At the upgrade
// it closes the dates of the history that earlier versions have expired. Of the other ids in that history, nothing is left to keep.
func (s *replicatedState) noteUpgradeToKeptIDs(e *groupEntry, before *Rules) {
	if before.KeepsIDs || e.Kind != vsr.KindUpgrade {
		return
	}
	history := s.history.Snapshot()
	s.settings.hold = expiryHold{}
	s.spent.forgottenThrough = history.Oldest() - 1
	s.spent.upgrade = Upgrade{LostThrough: s.spent.forgottenThrough, Age: s.applied.Age}
	if history.Oldest() > 1 {
		s.spent.lostThroughMillis = lastLostMillis(e.oldestTime, e.Time)
	}
}

// lastLostMillis bounds the dates of the ids that ran before a record, given that record's time and the log's. If history is
// too short to allow for the usual lead of a clock, fast clocks and slow requests share the time between the two.
func lastLostMillis(oldest, now int64) int64 {
	return (oldest + min(int64(maxIDLead), (now-oldest)/2)) / int64(time.Millisecond)
}
