package salvage

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/delegation"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// Every new log on old history begins here, whether by a restore, a salvage or a migration. It inherits:
//
//	from the point where it forks   accounts, holds, cuts, history, kept receipts, and the [statemachine.Terms]
//	from the [Present]              the cluster version, the checkpoint interval, revocations, members, removals and the archive's URL
//	from the old log, plus that log the chain of predecessors, and the other branches
//	nothing of                      the log's id, its seats, its replicas' addresses, the version of its settings, and the archive's progress

// The Present is the latest that is known of the cluster around a log. Going back in
// history must not let a revoked key in, or look for machines that have been replaced.
type Present struct {
	// SourceMark is that of the archive from which a restore has read the history. It is zero for a salvage.
	SourceMark uint64
	// SourceAnchor is the last whole segment of that history.
	SourceAnchor statemachine.Anchor

	// Version is the cluster version. An earlier one would run the ids that this one refuses.
	Version vsr.Version
	// CheckpointBytes is fixed for the life of a cluster. Imported history has the importer's own interval instead.
	CheckpointBytes   int64
	Members, Standbys vsr.SlotSet
	Directory         statemachine.Directory
	Revoked           statemachine.Revocations
	ArchiveURL        string
	// Branches are the cluster's other logs, each with the last position that it shares with the old log. Their readers must rewind too.
	Branches []statemachine.Predecessor
}

// PresentOf returns the part of a log's state that belongs to the present.
func PresentOf(roster vsr.Roster, settings statemachine.Settings) Present {
	return Present{
		Version: roster.Version, CheckpointBytes: settings.CheckpointBytes, Members: roster.Members, Standbys: roster.Standbys,
		Directory: settings.Directory, Revoked: settings.Revoked, ArchiveURL: settings.Archive.URL,
	}
}

// onlyRemovals strikes the addresses from a directory, so that the new log's replicas go by their cluster files.
// The old cluster may still be running at those addresses, as in a restore drill.
// A slot that the roster lacks keeps an entry, by which an interrupted removal can be finished.
func onlyRemovals(present Present) (removals statemachine.Directory) {
	for i, location := range present.Directory.Locations() {
		switch slot := vsr.Slot(i); {
		case location.Removed:
			removals = removals.With(slot, location)
		case location != statemachine.Location{} && !(present.Members | present.Standbys).Has(slot):
			removals = removals.With(slot, statemachine.Unlocated)
		}
	}
	return removals
}

// RaiseVersion executes the upgrades that bring a machine to a version, and at least to [statemachine.OldestLiveVersion]. Each upgrade is a checkpoint,
// and before version 5 whatever expired there would leave no receipt. So retention is lifted meanwhile.
func RaiseVersion(machine *statemachine.Machine, view vsr.View, version vsr.Version) error {
	state, version := machine.State(), max(version, statemachine.OldestLiveVersion)
	roster, settings := state.Applied.Roster, state.Settings
	if roster.Version >= version {
		return nil
	}
	setRetention := func(bytes int64, age time.Duration) error {
		next := machine.State().Settings
		if next.RetainBytes == bytes && next.RetainAge == age {
			return nil
		}
		next.Version, next.RetainBytes, next.RetainAge = next.Version+1, bytes, age
		return executeNew(machine, vsr.Entry{Kind: vsr.KindSettings}, view, next.Encode())
	}
	keepsIDs := statemachine.ThisRelease().At(roster.Version).KeepsIDs
	if !keepsIDs {
		if err := setRetention(0, 0); err != nil {
			return err
		}
	}
	for roster.Version < version {
		roster.Version++
		if err := executeNew(machine, vsr.Entry{Kind: vsr.KindUpgrade, Roster: new(roster)}, view, nil); err != nil {
			return err
		}
	}
	return setRetention(settings.RetainBytes, settings.RetainAge)
}

// BeginLog executes the entries that begin a new log on a machine's state. State of an old cluster version is upgraded first.
func BeginLog(machine *statemachine.Machine, id vsr.LogID, view vsr.View, predecessor statemachine.Predecessor, present Present) error {
	state := machine.State()
	if state.Applied.Index == 0 {
		return ErrNoLog
	}
	var forkedAt int64
	if state.Position == predecessor.Position {
		forkedAt = state.Applied.Time
	}
	if err := RaiseVersion(machine, view, present.Version); err != nil {
		return err
	}
	state = machine.State()
	rules := statemachine.ThisRelease().At(state.Applied.Roster.Version)
	settings := state.Settings.Continuing(predecessor, forkedAt, rules).Replacing(present.Branches, state.Applied.Roster.Version)
	settings.Directory, settings.Revoked, settings.Archive.URL = onlyRemovals(present), present.Revoked, present.ArchiveURL
	settings.CheckpointBytes = present.CheckpointBytes
	settings.Fronts = delegation.Table{} // old history may have grants that were withdrawn since, and addresses that serve the old log
	settings.Archive.RestoredFrom(present.SourceMark, predecessor.Position, present.SourceAnchor)
	roster := state.Applied.Roster.Vacated()
	roster.Members, roster.Standbys = present.Members, present.Standbys
	roster.Log = id
	if err := executeNew(machine, vsr.Entry{Kind: vsr.KindFounding, Roster: &roster}, view, settings.Encode()); err != nil {
		return err
	}
	// A restart falls back on the checkpoint before the newest. Both must be of the new log.
	for range 2 {
		if err := executeNew(machine, vsr.Entry{Kind: rules.CheckpointKind}, view, nil); err != nil {
			return err
		}
	}
	return nil
}
