// Package statemachine is the replicated state machine: it executes the committed log. It joins
// the rules of money, in package ledger, to the way that history is stored, in package storage.
//
// Executing an entry first deduplicates its operations, by searching history for their ids. Each
// new operation then changes the accounts, in memory, and is appended to history with its outcome.
// From time to time a checkpoint stores the accounts.
//
// The result is a function of the log alone. It does not depend on how entries were grouped into
// calls, when the disk caught up, or where restarts fell. So every replica holds the same bytes.
//
// Start with apply.go, which gives each entry to its version's executor, planned.go, which lists the steps of execution, and state.go.
// Then search.go finds duplicates, prefetch.go does that search before an entry commits,
// and restore.go and bookmark.go bring a stored state back into memory.
// thinning.go and sieve.go turn expired records into kept receipts and closed seconds.
// holds.go and cuts.go have what those two kinds of operation need beyond the ledger.
//
// A [Machine] starts no lasting goroutine and reads no clock. Its owner calls each kind of work
// from a separate lane:
//
//	Apply, Install, RollBack   execute entries, or jump to a checkpoint
//	Prefetch                   search for the ids of entries that have yet to commit
//	WriteHistory               write segments, bookmarks and manifests, and delete what has expired
//	WriteState                 write the parts of checkpoints, and hash cuts
//	CompactIndex               write and repair the id index
//	Thin                       turn expired segments into kept receipts
//	BeginInstall               prepare for an Install
//
// Any goroutine may read. After an error for which [storage.IsFatal] holds, other than a
// [storage.ExpiredError], the Machine can only be closed.
package statemachine

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// Options configure one replica's machine, which shares them with its store.
type Options = storage.Options

// A Machine is one replica's state machine. It executes each id at most once, by the rule in spent.go.
type Machine struct {
	release *Release
	options Options
	store   *storage.Store

	// executing is held while the state changes, which takes no I/O. A reader of balances or open holds
	// goes through [Machine.readState]. Every other reader uses the snapshot instead.
	executing sync.RWMutex
	combiner  readCombiner
	state     replicatedState
	snapshot  atomic.Pointer[snapshot]
	costs     costs

	executor     executor // of the group that was prepared last; nil before the first
	executorKind *executorKind

	prefetch prefetchQueue
	hashes   []uint64 // see [Machine.AppliedHashes]

	cutCursors cutCursors

	bookmarkWanted    atomic.Bool
	settled           atomic.Pointer[vsr.Base] // see [Machine.SetSettled]
	confirmedAccounts atomic.Int64             // see [Machine.ConfirmAccounts]
	// copiedRevocations come from the target of an install, and may be newer than the state's.
	// See [Machine.Revocations].
	copiedRevocations atomic.Pointer[KnownRevocations]
	copiedArchive     atomic.Pointer[knownArchive] // likewise; see [Machine.NewestArchive]
}

// Open resumes from the checkpoint that [storage.Store.Resume] chooses. If that checkpoint's
// accounts are damaged, the machine executes nothing until they have been repaired. If no manifest
// is intact, it starts from the empty log. It reads no history.
func Open(fs vfs.FS, options Options) (*Machine, error) { return ThisRelease().Open(fs, options) }

// Open is the function [Open], for any release.
func (r *Release) Open(fs vfs.FS, options Options) (*Machine, error) {
	store, err := storage.Open(fs, format, options)
	if err != nil {
		return nil, err
	}
	m := &Machine{release: r, options: options.WithDefaults(), store: store}
	if err := m.resume(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the store: %w", err), store.Close())
	}
	m.publish()
	return m, nil
}

// State describes a machine at one moment.
type State struct {
	Applied  vsr.Base        // the last entry executed
	Position ledger.Position // the last position assigned; 0 if none
	Oldest   ledger.Position // the first position retained; Position+1 if none
	// Hash covers every operation and outcome up to Applied. If two replicas have different
	// hashes at the same entry, they have diverged.
	Hash            uint64
	Settings        Settings
	Accounts        int64 // how many are open
	OpenHolds       int64
	NextDeadline    int64              // the earliest of any open hold, in Unix nanoseconds; 0 if none is open
	RetainedBytes   int64              // of history
	Kept            KeptReceipts       // that expired history has left
	Checkpoint      storage.Checkpoint // the newest that is confirmed and durable
	Written         storage.Checkpoint // the newest that is durable, confirmed or not
	Checkpointing   bool               // a later checkpoint is being written
	CheckpointBegun vsr.Index          // the entry of the latest checkpoint, even if none of it is written yet
	SinceCheckpoint int64              // bytes of entries executed since CheckpointBegun
	FlushDue        bool               // one of the next two is set
	HistoryDue      bool               // WriteHistory has work
	StateDue        bool               // WriteState has work
	NextStateBytes  int64              // see [storage.Status]
	CollectDue      bool               // Flush has files to delete
	Receiving       bool               // an install has begun, and has neither ended nor been given up
	CompactDue      bool               // one of the next two is set
	IndexDue        bool               // CompactIndex has work
	ThinDue         bool               // Thin has work
	IndexBacklog    idindex.Backlog    // the compaction that copied or reindexed segments have left to do
	Damaged         int                // how many blobs await repair
	Corruption      error              // set once memory has failed a checksum, until [Machine.RollBack]
}

// AccountShares returns how many calls of [Machine.VerifyAccounts] cover all accounts.
func (s *State) AccountShares() int { return ledger.Shares(s.Accounts) }

// State returns the machine's state. It never waits for the disk.
func (m *Machine) State() State {
	// The store's status is read first, so that its checkpoint is never ahead of the snapshot.
	disk := m.store.Status()
	snap := m.snapshot.Load()
	state := State{
		Applied:         snap.applied,
		Position:        snap.history.Last(),
		Oldest:          snap.history.Oldest(),
		Hash:            snap.hash,
		Settings:        snap.settings.withoutHold(),
		Accounts:        int64(snap.accounts.Len()),
		OpenHolds:       int64(snap.openHolds),
		NextDeadline:    snap.nextDeadline,
		RetainedBytes:   snap.history.Bytes(),
		Kept:            snap.kept(),
		Checkpoint:      disk.Checkpoint,
		Written:         disk.Written,
		Checkpointing:   disk.Checkpointing,
		CheckpointBegun: snap.lastCheckpoint,
		SinceCheckpoint: snap.entryBytes,
		FlushDue:        disk.FlushDue,
		HistoryDue:      disk.HistoryDue,
		StateDue:        disk.StateDue,
		NextStateBytes:  disk.NextStateBytes,
		CollectDue:      disk.CollectDue,
		Receiving:       disk.HasTarget,
		IndexDue:        m.store.CompactDue(&snap.history),
		ThinDue:         m.thinningDue(snap) || m.store.ThinningAbandoned(&snap.history),
		IndexBacklog:    m.store.IndexBacklog(),
		Damaged:         m.store.DamagedCount(),
		Corruption:      snap.corruption(),
	}
	state.CompactDue = state.IndexDue || state.ThinDue
	if snap.unloaded != nil {
		state.Accounts = int64(accountsIn(snap.unloaded))
	}
	return state
}

// Indexed reports whether the id index covers all of history. If not, execution must wait for Compact.
func (m *Machine) Indexed() bool { return m.store.Indexed(&m.snapshot.Load().history) }

// VerifyAccounts checks the next share of the accounts in memory against their checksum, as every checkpoint
// does. See [ledger.Shares]. Execution goes on meanwhile. A failure appears in [State.Corruption].
func (m *Machine) VerifyAccounts() {
	m.executing.Lock()
	accounts := m.state.accounts.NextShare()
	corruption := m.state.history.Corruption()
	m.executing.Unlock()
	defer accounts.Release()
	corruption.Report(accounts.Verify(accounts.Len()))
}
