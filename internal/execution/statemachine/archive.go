package statemachine

import (
	"math/bits"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// Archive is the part of [Settings] that makes expiry wait for the archive. All of it comes from
// the log, so expiry stays a function of the log, and execution never touches a bucket.
type Archive struct {
	// URL names the bucket. It is empty if history is not archived.
	URL string
	// Restarts counts the requests to archive all that is retained again. A new URL implies such a request.
	Restarts uint64
	// SkipThrough is the last position that an operator has allowed to expire unarchived.
	// Under [legacy.Rules.RemembersArchives], the next progress that reaches this position clears it.
	SkipThrough ledger.Position
	// Progress and Memory are changed by entries of [vsr.KindArchive], whatever a change of settings proposes.
	Progress ArchiveProgress
	Memory   ArchiveMemory
}

// ArchiveProgress says what one replica has uploaded and another has read back. It is also the body of an
// entry of [vsr.KindArchive], which is a compare-and-set: it takes effect only if its Serial is the next.
type ArchiveProgress struct {
	Serial uint64 // a restart raises it too, so nothing that was begun before the restart counts
	Mark   uint64 // tells this archive from any other at the same URL; zero until the first step

	// From and Through are the latest run of archived positions that has no gap. Both are zero if nothing is archived.
	// If the archive ends in a gap, the run is empty, and Through is the end of that gap.
	From, Through ledger.Position
	ThroughAge    time.Duration // the log's age at Through

	Snapshot ArchivedSnapshot // the latest
}

// An ArchivedSnapshot describes a checkpoint that the archive holds whole.
type ArchivedSnapshot struct {
	Entry           vsr.Index
	Position        ledger.Position
	Age             time.Duration
	SettingsVersion uint64
}

// KeepFrom returns the first position that must not expire, or zero if history is not archived.
func (a Archive) KeepFrom() ledger.Position {
	if a.URL == "" {
		return 0
	}
	return max(a.Progress.Through, a.SkipThrough) + 1
}

// retainedFrom is KeepFrom for the next checkpoint, which also retains what has not been released.
func (a *Archive) retainedFrom(rules *Rules) ledger.Position {
	if rules.RemembersArchives {
		return min(a.KeepFrom(), max(a.Released(), a.SkipThrough)+1)
	}
	return a.KeepFrom()
}

// changedTo returns the result of a change of settings.
func (a Archive) changedTo(proposed Archive) Archive {
	proposed.Progress, proposed.Memory = a.Progress, a.Memory
	if proposed.URL != a.URL || proposed.Restarts != a.Restarts {
		proposed.Progress = ArchiveProgress{Serial: a.Progress.Serial + 1}
	}
	return proposed
}

// advancedTo returns the result of an entry of [vsr.KindArchive].
func (a Archive) advancedTo(next ArchiveProgress) Archive {
	if next.Serial == a.Progress.Serial+1 {
		a.Progress = next
	}
	return a
}

// checkWord covers all that decides what expires. It is zero if history is not archived.
func (a *Archive) checkWord() uint64 {
	if a.URL == "" {
		return 0
	}
	return xxh3.HashStringSeed(a.URL, uint64(a.KeepFrom())) ^ a.Progress.Serial ^ bits.Reverse64(uint64(a.Released()))
}

func (a Archive) append(b []byte) []byte {
	b = wire.AppendUvarints(wire.AppendBytes(b, []byte(a.URL)), a.Restarts, uint64(a.SkipThrough))
	return a.Progress.Append(b)
}

func readArchive(r *wire.Reader) Archive {
	return Archive{URL: string(r.Bytes()), Restarts: r.Uvarint(), SkipThrough: ledger.Position(r.Uvarint()), Progress: ReadArchiveProgress(r)}
}

// Encode returns the body of an entry that sets p.
func (p ArchiveProgress) Encode() []byte { return p.Append(nil) }

// Append encodes p.
func (p ArchiveProgress) Append(b []byte) []byte {
	b = wire.AppendUvarints(b, p.Serial, p.Mark, uint64(p.From), uint64(p.Through), uint64(p.ThroughAge))
	return wire.AppendUvarints(b, uint64(p.Snapshot.Entry), uint64(p.Snapshot.Position), uint64(p.Snapshot.Age), p.Snapshot.SettingsVersion)
}

// ReadArchiveProgress decodes what [ArchiveProgress.Append] wrote.
func ReadArchiveProgress(r *wire.Reader) ArchiveProgress {
	return ArchiveProgress{
		Serial: r.Uvarint(), Mark: r.Uvarint(),
		From: ledger.Position(r.Uvarint()), Through: ledger.Position(r.Uvarint()), ThroughAge: time.Duration(r.Uvarint()),
		Snapshot: ArchivedSnapshot{vsr.Index(r.Uvarint()), ledger.Position(r.Uvarint()), time.Duration(r.Uvarint()), r.Uvarint()},
	}
}

// An ArchiveEntry is the body of an entry of [vsr.KindArchive]. It has no note before [legacy.Rules.RemembersArchives].
type ArchiveEntry struct {
	Progress ArchiveProgress
	Note     ArchiveNote
	Backfill checkpoint.Backfill // zero before [checkpoint.HashesVersion]
}

// DecodeArchiveEntry decodes what [ArchiveProgress.Encode], [ArchiveNote.Encode] or [EncodeBackfill] wrote.
func DecodeArchiveEntry(body []byte) (ArchiveEntry, error) {
	r := wire.NewReader(body)
	e := ArchiveEntry{Progress: ReadArchiveProgress(r)}
	if r.Len() > 0 {
		e.Note = ReadArchiveNote(r)
	}
	if r.Len() > 0 {
		e.Backfill = checkpoint.ReadBackfill(r)
	}
	return e, r.Finish()
}

// RemembersArchives reports whether [legacy.Rules.RemembersArchives] is in force.
func (m *Machine) RemembersArchives() bool { return m.snapshot.Load().rules.RemembersArchives }

// DueForRelease returns the last retained position that would expire at an age of the log
// if all that is archived were released, or zero. It never waits for the disk.
func (m *Machine) DueForRelease(age time.Duration) ledger.Position {
	snap := m.snapshot.Load()
	age = max(age, snap.applied.Age)
	r := snap.settings.actualRetention(snap.rules)
	r.KeepFrom = snap.settings.Archive.Progress.Through + 1
	first := snap.history.FirstRetained(retainingYoung(r, snap.rules, &snap.history, age), 0, age)
	if !snap.rules.RemembersArchives || first <= snap.history.Oldest() {
		return 0
	}
	return first - 1
}

// UnarchivedBytes returns the size of the retained history that the archive lacks. It never waits for the disk.
func (m *Machine) UnarchivedBytes() int64 {
	snap := m.snapshot.Load()
	if through := snap.settings.Archive.Progress.Through; through < snap.history.Last() {
		return snap.history.Bytes() - snap.history.BytesBefore(through+1)
	}
	return 0
}

// A knownArchive is where a log was archived after one entry.
type knownArchive struct {
	url   string
	log   vsr.LogID
	index vsr.Index
}

// NewestArchive returns the archive's URL, which may be empty, and the log. A checkpoint
// that is being copied counts from the moment that its manifest arrives.
func (m *Machine) NewestArchive() (url string, log vsr.LogID) {
	snap := m.snapshot.Load()
	if copied := m.copiedArchive.Load(); copied != nil && copied.index > snap.applied.Index {
		return copied.url, copied.log
	}
	return snap.settings.Archive.URL, snap.applied.Roster.Log
}
