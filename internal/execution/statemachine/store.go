package statemachine

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
)

// These methods need no knowledge of money, and only pass the call on to the store.

// WriteHistory does one bounded step of writing or deleting segments. Call it while [State.HistoryDue].
func (m *Machine) WriteHistory() error { return m.store.WriteHistory() }

// WriteState does one bounded step of writing a checkpoint, or of hashing for a cut. Call it while [State.StateDue].
func (m *Machine) WriteState() error { return m.store.WriteState() }

// Flush does a step of each, for an owner that gives both one lane. Call it while [State.FlushDue].
func (m *Machine) Flush() error { return m.store.Flush() }

// Scrub verifies about budgetBytes of the disk, and reports whether it has finished a round.
func (m *Machine) Scrub(budgetBytes int64) (wrapped bool, err error) {
	return m.store.Scrub(budgetBytes)
}

// ScrubMarker repairs the newest checkpoint's marker and manifest. See [storage.Store.ScrubMarker].
func (m *Machine) ScrubMarker() error { return m.store.ScrubMarker() }

// ScrubRoundBytes returns about how much one round of Scrub reads.
func (m *Machine) ScrubRoundBytes() int64 { return m.store.ScrubRoundBytes() }

// SaveScrub stores the scrubber's place. See [storage.Store.SaveScrub].
func (m *Machine) SaveScrub(roundEndedAt time.Time) error { return m.store.SaveScrub(roundEndedAt) }

// ResumeScrub returns the scrubber to its stored place. See [storage.Store.ResumeScrub].
func (m *Machine) ResumeScrub() (roundEndedAt time.Time, err error) { return m.store.ResumeScrub() }

// Damaged lists the blobs that await repair. See [storage.Store.Damaged].
func (m *Machine) Damaged() []blob.Ref { return m.store.Damaged() }

// CorruptCount returns how many of those blobs the disk has corrupted or lost.
func (m *Machine) CorruptCount() int { return m.store.CorruptCount() }

// DamagedFallback lists the bad blobs of the checkpoint before the newest. See [storage.Store.DamagedFallback].
func (m *Machine) DamagedFallback() []blob.Ref { return m.store.DamagedFallback() }

// Segments returns the number of sealed segments that are retained.
func (m *Machine) Segments() int { return m.snapshot.Load().history.SealedCount() }

// Index returns the id index, or nil if no id has been executed or copied yet.
func (m *Machine) Index() *idindex.Index { return m.store.Index() }

// Blobs returns the files that a rebuild serves and fills.
func (m *Machine) Blobs() *blob.Store { return m.store.Blobs() }

// Confirm says that a peer has computed the same checkpoint at an entry. See [storage.Store.Confirm].
func (m *Machine) Confirm(index vsr.Index) { m.store.Confirm(index) }

// Pin keeps a checkpoint's accounts on disk until Unpin. See [storage.Store.Pin].
func (m *Machine) Pin(c storage.Checkpoint) bool { return m.store.Pin(c) }

// Unpin undoes one Pin.
func (m *Machine) Unpin(c storage.Checkpoint) { m.store.Unpin(c) }

// KeepSegmentsOf keeps a pinned checkpoint's segments too. See [storage.Store.KeepSegmentsOf].
func (m *Machine) KeepSegmentsOf(c storage.Checkpoint) { m.store.KeepSegmentsOf(c) }

// IndexCopied processes blobs that have arrived for an install. See [storage.Store.IndexCopied].
func (m *Machine) IndexCopied(fresh storage.InMemorySegments) (waiting int, err error) {
	return m.store.IndexCopied(fresh)
}

// ReleaseBefore makes room for an install. See [storage.Store.ReleaseBefore].
func (m *Machine) ReleaseBefore(before ledger.Position) { m.store.ReleaseBefore(before) }

// AbortInstall gives up the install that is under way, if there is one.
func (m *Machine) AbortInstall() { m.store.AbortInstall() }

// Close releases the machine's files, and writes nothing. All other calls must have returned.
func (m *Machine) Close() error { return m.store.Close() }
