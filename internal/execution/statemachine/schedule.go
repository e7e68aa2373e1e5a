package statemachine

import (
	"encoding/binary"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// The schedule is the last step of execution: see planned.go. It is driven by the log's time and size, and not by
// operations, so it runs after every entry of any kind. It ends segments, lets history expire, and begins checkpoints.

// finish ends an entry, and returns the state hash after it. checkpointed is what [replicatedState.checkpointDue] said before the entry.
// It is the schedule from cluster version 7 on. frozen_schedule.go has that of the earlier versions.
func (s *replicatedState) finish(e *groupEntry, checkpointed bool) (hash uint64) {
	before := s.advance(e, checkpointed)
	s.hashSchedule(new(s.idSchedule())[:])
	s.hash.add(s.accountsHash)
	hash = uint64(s.hash)
	s.accounts.ForgetHeapOrder()
	s.noteUpgradeToKeptIDs(e, before)
	s.endEntry(e, checkpointed, s.applySettings)
	if checkpointed {
		s.beginCheckpoint(e, s.fullManifest, sharedHoldTables, true)
	}
	return hash
}

// endEntry seals the open segment if it is due, and then applies the entry's settings, and retention.
func (s *replicatedState) endEntry(e *groupEntry, checkpointed bool, applySettings func(*groupEntry)) {
	s.sealIfDue(checkpointed)
	if e.settings != nil || e.archived != nil {
		applySettings(e)
	}
	if checkpointed {
		s.history.Expire(s.retentionNow(), s.applied.Age)
		s.settings.Archive.Memory.released = 0
		s.thin()
	}
}

func (s *replicatedState) applySettings(e *groupEntry) {
	before := s.settings.Archive.Progress
	s.settings = e.settingsAfter(s.settings)
	if e.Kind != vsr.KindFounding {
		s.settings.Archive.updateMemory(before, e)
	}
}

func (s *replicatedState) sealIfDue(checkpointed bool) {
	if size := s.history.Open().Span().Size; size >= s.settings.SegmentBytes || checkpointed && size > 0 {
		s.indexNewest()
		s.stageDigests()
		s.history.Seal(s.chunkBytes())
	}
}

// entryCost returns how many bytes an entry counts for toward the next checkpoint.
// A transfer in short form counts at its full size, because it costs a restart just as much.
// A small entry counts as a whole block, because it takes a whole block of the log's file.
func (s *replicatedState) entryCost(e *groupEntry) int64 {
	fullBytes := int64(len(e.Encoded()) + e.shortOps*ledger.ShortFormSavingBytes)
	return max(fullBytes, min(vfs.BlockSize, s.settings.CheckpointBytes/vfs.BlockSize))
}

// advance ends the execution of an entry's operations, and returns the rules from before the entry.
func (s *replicatedState) advance(e *groupEntry, checkpointed bool) (before *Rules) {
	before = s.rules()
	if checkpointed && s.lastCheckpoint == 0 {
		s.noteTerms(0, 0) // those of the founding
	}
	s.applied.Advance(e.Entry)
	s.hash.add(binary.LittleEndian.Uint64(e.Hash[:]))
	s.entryBytes += s.entryCost(e)
	s.accountsHash = s.accounts.Hash()
	return before
}

// hashSchedule adds to the running hash the numbers that decide when segments end, checkpoints
// fall and history expires. The comparison of checkpoints can't guard these numbers: a replica
// whose checkpoints fall on other entries, or on none, has nothing to compare. It is given the numbers that decide when ids expire.
func (s *replicatedState) hashSchedule(ofIDs []int64) {
	if s.settings.Version == 0 {
		return // these are the release's defaults, and did not come from the log
	}
	for _, word := range s.schedule() {
		s.hash.add(uint64(word))
	}
	for _, word := range ofIDs {
		s.hash.add(uint64(word))
	}
	if limits := s.paymentLimits(); limits != 0 {
		s.hash.add(limits)
	}
	if archived := s.settings.Archive.checkWord(); archived != 0 {
		s.hash.add(archived)
	}
}

// paymentLimits combines the limits on holds and cuts in one word. It is zero for a log that has neither.
func (s *replicatedState) paymentLimits() uint64 {
	return uint64(s.settings.MaxHolds ^ s.cuts.nextAllowed())
}

func (s *replicatedState) idSchedule() [5]int64 {
	return [...]int64{int64(s.settings.RetainIDs), s.spent.thinningOwedBytes, int64(s.spent.forgottenThrough), s.spent.lostThroughMillis, int64(s.spent.closed.check)}
}

func (s *replicatedState) schedule() [10]int64 {
	settings := &s.settings
	return [...]int64{
		s.entryBytes, int64(s.checkpointAge), s.history.SealedBytes(),
		settings.SegmentBytes, settings.CheckpointBytes, settings.ChunkBytes,
		settings.RetainBytes, int64(settings.RetainAge), settings.MaxAccounts, int64(settings.Version),
	}
}

// scheduleCheckWord finds a flipped bit in the schedule before any entry is executed by it. Peers would
// find it only afterwards, and meanwhile a primary could misjudge which ids are still retained.
func (s *replicatedState) scheduleCheckWord() (check uint64) {
	for _, word := range s.schedule() {
		check ^= uint64(word)
	}
	for _, word := range s.idSchedule() {
		check ^= uint64(word)
	}
	check ^= uint64(s.spent.lastThinned.position) ^ uint64(s.spent.lastThinned.time) ^ s.spent.dates.checkWord()
	return check ^ uint64(s.spent.closed.last) ^ s.settings.hold.CheckWord() ^ s.paymentLimits() ^ s.settings.Archive.checkWord()
}

// checkpointDue reports whether a checkpoint falls on the next entry.
func (s *replicatedState) checkpointDue(e *groupEntry) bool {
	// A checkpoint at each upgrade means that no segment holds records of two versions.
	requested := e.Kind == s.rules().CheckpointKind || e.Kind == vsr.KindSettings || e.Kind == vsr.KindUpgrade || e.backfill().From != 0
	// History expires only at checkpoints, so a log with little traffic needs them too.
	aged := s.settings.RetainAge > 0 && e.Age-s.checkpointAge >= s.settings.RetainAge
	cut := e.newCut && s.mayCut(e.Time, e.Age)
	return requested || aged || cut || s.entryBytes+s.entryCost(e) >= s.settings.CheckpointBytes
}

// beginCheckpoint stages a checkpoint in some form. The open segment must be empty.
func (s *replicatedState) beginCheckpoint(e *groupEntry, manifest func() checkpoint.Manifest, holds holdTables, deltas bool) {
	s.noteTerms(s.history.Open().Span().End()-1, e.Time)
	s.lastCheckpoint = s.applied.Index
	s.checkpointAge = s.applied.Age
	s.entryBytes = 0
	count, listed := s.accounts.Changes()
	changes := checkpoint.Changes{Rows: s.accounts.Directory().Len(), Count: count, Listed: listed && deltas}
	state := tablesOf(s.accounts, &s.cuts, s.history.Rotate(changes, s.chunkBytes()), holds)
	state.Backfill = e.backfill()
	s.history.StageCheckpoint(manifest(), state, s.chunkBytes())
}

// fullManifest is [replicatedState.manifest] for a checkpoint.
func (s *replicatedState) fullManifest() checkpoint.Manifest {
	manifest := s.manifest()
	manifest.SpentIDs = s.spent.encode()
	manifest.Appendix = slices.Insert(manifest.Appendix, accountsHashBytes, s.timeline.append(nil)...)
	return manifest
}
