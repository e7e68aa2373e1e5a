package statemachine

import (
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// finishFrozen is [replicatedState.finish] for cluster versions 1 to 6.
func (s *replicatedState) finishFrozen(e *groupEntry, checkpointed bool) (hash uint64) {
	before := s.advance(e, checkpointed)
	rules := s.rules()
	s.hashSchedule(s.frozenIDSchedule())
	if rules.HashesAccounts {
		s.hash.add(s.accountsHash)
	}
	hash = uint64(s.hash)
	if rules.KeepsIDs {
		s.noteUpgradeToKeptIDs(e, before)
		s.endEntry(e, checkpointed, s.applyFrozenSettings)
	} else {
		s.endEntryWithHold(e, checkpointed, before)
	}
	if checkpointed {
		s.beginCheckpoint(e, s.frozenManifest, heapOfHolds, rules.Deltas)
	}
	return hash
}

func (s *replicatedState) frozenIDSchedule() (words []int64) {
	if s.rules().KeepsIDs {
		return new(s.idSchedule())[:]
	}
	for _, word := range s.settings.hold.HashWords() {
		words = append(words, int64(word))
	}
	return words
}

func (s *replicatedState) applyFrozenSettings(e *groupEntry) {
	if s.rules().RemembersArchives {
		s.applySettings(e)
	} else {
		s.settings = e.settingsAfter(s.settings)
	}
}

func (s *replicatedState) frozenManifest() checkpoint.Manifest {
	if s.rules().KeepsTimeline {
		return s.fullManifest()
	}
	manifest := s.manifest()
	if s.rules().KeepsIDs {
		manifest.SpentIDs = s.spent.encode()
	}
	return manifest
}

// heapOfHolds is the [holdTables] that has every open hold in every checkpoint.
func heapOfHolds(s *ledger.Snapshot) []checkpoint.TableSnapshot {
	return []checkpoint.TableSnapshot{{Name: holdsTable, Rows: s.OpenHolds(), Append: s.AppendHoldsInHeapOrder, MaxPartRows: partHolds}}
}
