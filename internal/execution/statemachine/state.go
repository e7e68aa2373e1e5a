package statemachine

import (
	"encoding/binary"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// A replicatedState is the state that the log determines. Nothing in it depends on the disk's
// progress, so it is the same on every replica that has executed the same entries.
type replicatedState struct {
	release  *Release // has the rules of applied.Roster.Version
	applied  vsr.Base // the last entry executed
	hash     runningHash
	settings Settings
	accounts *ledger.Accounts
	cuts     cuts
	decision ledger.Decision // working memory of execution
	// accountsHash is [ledger.Accounts.Hash] as the last entry left it, which is what peers confirm.
	accountsHash uint64
	// unloaded is normally nil. Otherwise accounts and cuts are empty, and the real ones have yet to be
	// loaded from this checkpoint, perhaps after a repair.
	unloaded *checkpoint.Manifest

	history   *storage.Appender
	records   recordWriter
	unindexed [][16]byte // ids that are in history, but not yet in the id index
	spent     spentIDs
	thinning  *thinning // nil unless history has a thinning under way
	timeline  Timeline

	// A checkpoint resets these, so it need not store them.
	lastCheckpoint vsr.Index     // the entry of the latest checkpoint
	checkpointAge  time.Duration // the log's age at that entry
	entryBytes     int64         // of the entries since, as advance counts them

	scheduleCheck uint64 // the check word of the schedule, as of the last publish
}

// A snapshot is the state after one entry, without the balances. It never changes, so a reader can
// hold it across a read of the disk without holding up execution. Its fields are described at
// [replicatedState].
type snapshot struct {
	applied        vsr.Base
	hash           uint64
	settings       Settings
	rules          *Rules
	spent          spentIDs
	thinning       *thinning
	accounts       ledger.Directory
	unloaded       *checkpoint.Manifest
	history        storage.History
	lastCheckpoint vsr.Index
	entryBytes     int64
	checkpointAge  time.Duration

	cuts         []*cut
	openHolds    int
	holdHint     *ledger.HoldHint
	nextDeadline int64 // see [ledger.Accounts.NextDeadline]
	sparseBytes  int64 // see [ledger.Accounts.SparseBytes]
}

// corruption returns an error if any check of this state's memory has failed so far. An answer that was read
// from the state is sound only if this is nil afterwards.
func (s *snapshot) corruption() error {
	recorded := s.history.Corruption()
	recorded.Report(s.accounts.Corruption())
	return recorded.Err()
}

// publish shows the current state to readers, and to the store's background work.
func (m *Machine) publish() {
	s := &m.state
	s.scheduleCheck = s.scheduleCheckWord()
	snap := &snapshot{
		applied: s.applied, hash: uint64(s.hash), settings: s.settings, accounts: s.accounts.Directory(), unloaded: s.unloaded,
		history: s.history.Snapshot(), lastCheckpoint: s.lastCheckpoint, entryBytes: s.entryBytes, checkpointAge: s.checkpointAge, rules: s.rules(),
		spent: s.spent, thinning: s.thinning, cuts: s.cuts.kept,
		openHolds: s.accounts.OpenHolds(), holdHint: s.accounts.HoldHint(), nextDeadline: s.accounts.NextDeadline(), sparseBytes: s.accounts.SparseBytes(),
	}
	if s.unloaded != nil {
		snap.openHolds = openHoldsIn(s.unloaded)
	}
	m.costs.noteHold(s.accounts.WidestHold())
	m.store.Publish(&snap.history)
	m.snapshot.Store(snap)
}

// manifest returns the fields of a manifest that the store can't fill in.
func (s *replicatedState) manifest() checkpoint.Manifest {
	manifest := checkpoint.Manifest{Base: s.applied, Hash: uint64(s.hash), Settings: s.settings.Encode()}
	if s.rules().HashesAccounts {
		manifest.Appendix = binary.LittleEndian.AppendUint64(nil, s.accountsHash)
	}
	if appendix := s.rules().Appendix; appendix != nil {
		manifest.Appendix = append(manifest.Appendix, appendix(s.applied)...)
	}
	return manifest
}

// accountsHashBytes is the size of the accounts' hash, with which a manifest's appendix begins.
const accountsHashBytes = 8

// onAccountsRestored takes the accounts' hash from the manifest that they were restored to, so that a read
// finds an error of the restoration. A manifest from before [legacy.Rules.HashesAccounts] has no such hash.
func (s *replicatedState) onAccountsRestored(manifest *checkpoint.Manifest) {
	s.accountsHash = s.accounts.Hash()
	if s.rules().HashesAccounts && len(manifest.Appendix) >= accountsHashBytes {
		s.accountsHash = binary.LittleEndian.Uint64(manifest.Appendix)
	}
}

func (s *replicatedState) chunkBytes() int { return int(s.settings.ChunkBytes) }
