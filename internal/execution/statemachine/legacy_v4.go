package statemachine

import (
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/legacy"
)

// This file joins the state to package legacy, for the versions before [legacy.Rules.KeepsIDs] and the upgrade from them.

func (s *replicatedState) legacyExpiry() legacy.Expiry {
	return legacy.Expiry{
		Rules: &s.rules().Rules, Applied: &s.applied, History: s.history, Hold: s.settings.hold,
		Promised: s.settings.promisedRetention(), Actual: s.settings.actualRetention(s.rules()), LimitsAge: s.settings.RetainAge != 0,
	}
}

// withoutHold returns the settings as the last change proposed them.
func (s Settings) withoutHold() Settings {
	s.hold = legacy.ExpiryHold{}
	return s
}

// noteUncountedTime must be called before the state advances to an entry.
func (s *replicatedState) noteUncountedTime(e *vsr.Entry) {
	if s.rules().HoldsExpiry {
		s.settings.hold = s.legacyExpiry().HoldBefore(e)
	}
}

// endEntryWithHold is [replicatedState.endEntry] before [legacy.Rules.KeepsIDs]. It is given the rules from before the entry.
func (s *replicatedState) endEntryWithHold(e *groupEntry, checkpointed bool, rules *Rules) {
	if e.Kind == vsr.KindUpgrade {
		s.settings.hold = s.legacyExpiry().HoldAfterUpgrade(&rules.Rules)
	}
	settings, before := e.settingsAfter(s.settings), s.legacyExpiry()
	settings.hold = s.settings.hold
	hold := before.HoldAfterChange(settings.promisedRetention())
	s.sealIfDue(checkpointed)
	s.settings = settings
	if checkpointed {
		s.legacyExpiry().Expire(before.Actual)
	}
	s.settings.hold = hold // a new hold begins after its own checkpoint
}

// dueToExpire reports whether a position has expired, or would expire if a checkpoint fell now.
func (s *snapshot) dueToExpire(p ledger.Position) bool {
	return p < s.settings.hold.FirstKept(&s.history, s.settings.actualRetention(s.rules), s.applied.Age)
}

// prepareUpgrade reads what [replicatedState.noteUpgradeToKeptIDs] needs, if a group begins with an upgrade.
func (m *Machine) prepareUpgrade(snap *snapshot, e *groupEntry) (err error) {
	e.oldestTime = e.Time
	if h := &snap.history; e.Kind == vsr.KindUpgrade && !snap.rules.KeepsIDs && 1 < h.Oldest() && h.Oldest() < h.End() {
		e.oldestTime, err = m.timeAt(snap, h.Oldest())
	}
	return err
}

// noteUpgradeToKeptIDs runs after an entry with [legacy.Rules.KeepsIDs], and is given the rules from before that entry. At the upgrade
// it closes the dates of the history that earlier versions have expired. Of the other ids in that history, nothing is left to keep.
func (s *replicatedState) noteUpgradeToKeptIDs(e *groupEntry, before *Rules) {
	if before.KeepsIDs || e.Kind != vsr.KindUpgrade {
		return
	}
	history := s.history.Snapshot()
	s.settings.hold = legacy.ExpiryHold{}
	s.spent.forgottenThrough = history.Oldest() - 1
	s.spent.upgrade = Upgrade{LostThrough: s.spent.forgottenThrough, Age: s.applied.Age}
	if history.Oldest() > 1 {
		s.spent.lostThroughMillis = legacy.LastLostMillis(e.oldestTime, e.Time)
	}
}
