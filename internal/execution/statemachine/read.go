package statemachine

import (
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// Accounts returns some accounts, all as they were at one position. An account that was never
// opened is nil.
func (m *Machine) Accounts(ids []ledger.ID) ([]*ledger.Account, ledger.Position, error) {
	accounts, at, _, err := m.AccountsAndCount(ids)
	return accounts, at, err
}

// AccountsAndCount is [Machine.Accounts], and also returns how many accounts were open at that position.
func (m *Machine) AccountsAndCount(ids []ledger.ID) (accounts []*ledger.Account, at ledger.Position, opened int, err error) {
	found := make([]*ledger.Account, len(ids))
	values, located, directory := make([]ledger.Account, len(ids)), make([]ledger.Located, len(ids)), m.snapshot.Load().accounts
	for i, id := range ids {
		located[i] = directory.Locate(id)
	}
	var snap *snapshot
	m.readState(func() { snap = m.readLocated(located, values, found) })
	if snap == nil {
		return nil, 0, 0, storage.ErrDamaged
	}
	return found, snap.history.Last(), snap.accounts.Len(), nil
}

// readLocated points each account that exists to its value. It returns the snapshot that those agree with, or nil if memory is corrupt.
func (m *Machine) readLocated(located []ledger.Located, values []ledger.Account, accounts []*ledger.Account) *snapshot {
	if m.state.unloaded != nil {
		return nil
	}
	for i := range located {
		if account, found := m.state.accounts.Read(&located[i]); found {
			values[i] = account
			accounts[i] = &values[i]
		}
	}
	// Peers confirm the accounts as the last entry left them, so nothing may have changed them since.
	snap := m.snapshot.Load()
	if m.state.accountsHash != m.state.accounts.Hash() {
		snap.history.Corruption().Report(errors.New("the accounts in memory have changed without an operation"))
	}
	if snap.corruption() != nil {
		return nil
	}
	return snap
}

// Last returns the last position that was assigned.
func (m *Machine) Last() ledger.Position { return m.snapshot.Load().history.Last() }

// Lookup returns what is known of each id, all as of one position:
//
//   - the record, if it is retained or is that of an open hold;
//   - a record whose operation has only its id, if the record has expired and the id has a kept receipt;
//   - a record with only the id and the outcome [ledger.IDExpired], if the id is dated in a closed second;
//   - nil, if the id is unused.
//
// If it can't be sure, it returns [storage.ErrDamaged] or [storage.ErrBusy].
// No peer confirms that an id is absent, so Lookup searches twice before it says so.
func (m *Machine) Lookup(ids []ledger.ID) ([]*ledger.Record, ledger.Position, error) {
	return m.LookupScoped(ledger.Party(0).Scoped(ids...))
}

// LookupScoped is [Machine.Lookup] for ids that may be parties'.
func (m *Machine) LookupScoped(ids []ledger.ScopedID) ([]*ledger.Record, ledger.Position, error) {
	return m.LookupAtDepth(ids, vfs.ReadAheadDepth)
}

// LookupAtDepth is [Machine.LookupScoped], and has the disk work on up to depth reads at a time.
func (m *Machine) LookupAtDepth(ids []ledger.ScopedID, depth int) ([]*ledger.Record, ledger.Position, error) {
	uses, snap, err := m.lookup(ids, true, depth)
	if err != nil {
		return nil, 0, err
	}
	return recordsOf(ids, uses, snap), snap.history.Last(), nil
}

func recordsOf(ids []ledger.ScopedID, uses []*foundUse, snap *snapshot) []*ledger.Record {
	records := make([]*ledger.Record, len(ids))
	for i, first := range uses {
		if first != nil {
			records[i] = &first.Record
			if first.Position < snap.history.Oldest() && !first.openHold { // the answer is the same before and after thinning
				first.Record = ledger.Record{Position: first.Position, Time: first.Time, Outcome: first.Outcome, Op: ledger.Op{ID: ids[i].ID, Party: ids[i].Party}}
			}
		} else if snap.spent.closes(ids[i].ID) {
			records[i] = &ledger.Record{Outcome: ledger.IDExpired, Op: ledger.Op{ID: ids[i].ID, Party: ids[i].Party}}
		}
	}
	return records
}

// lookup returns the first use of each id, or nil, and the snapshot that it has searched.
//
// An open hold may have outlived its record. But reading the open holds waits for execution, and then holds it up.
// So lookup reads them only if history may have lost the record of some id.
func (m *Machine) lookup(ids []ledger.ScopedID, verifyAbsence bool, depth int) ([]*foundUse, *snapshot, error) {
	if !m.snapshot.Load().mayNeedOpenHolds(ids, nil) {
		found, snap, err := m.lookupIn(ids, verifyAbsence, depth, func() (*snapshot, []*ledger.Record, error) { return m.snapshot.Load(), nil, nil })
		if err != nil || !snap.mayNeedOpenHolds(ids, found) {
			return found, snap, err
		}
	}
	return m.lookupIn(ids, verifyAbsence, depth, func() (*snapshot, []*ledger.Record, error) { return m.snapshotWithHolds(ids) })
}

// lookupIn is lookup, given what takes a snapshot and finds the open holds among the ids.
func (m *Machine) lookupIn(ids []ledger.ScopedID, verifyAbsence bool, depth int, take func() (*snapshot, []*ledger.Record, error)) ([]*foundUse, *snapshot, error) {
	memory := searches.Get().(*search)
	defer searches.Put(memory)
	memory.depth = depth
	defer func() { memory.depth = 0 }()
	keys := memory.seek(ids)
	for {
		snap, holds, err := take()
		if err != nil {
			return nil, nil, err
		}
		found := make([]*foundUse, len(ids))
		err = m.search(memory, snap, snap.history.FirstID(), keys, func(i int, first *firstUse) { found[i] = first.found() })
		for i, hold := range holds {
			if hold != nil {
				found[i] = &foundUse{Record: *hold, openHold: true}
				found[i].Remainder = nil // a record is the same whether or not history still has it
			}
		}
		if err == nil && verifyAbsence && slices.Contains(found, nil) {
			m.options.Probe("store: look-up searches again")
			absent, indexes := without(keys, func(i int) bool { return found[i] != nil })
			err = m.searchIndex(memory, snap, snap.history.FirstID(), absent, func(i int, first *firstUse) { found[indexes[i]] = first.found() })
			snap.verifyClosedSeconds()
		}
		switch {
		case err != nil && !m.expiredSince(snap, err):
			return nil, nil, err
		case err == nil && snap.corruption() != nil:
			return nil, nil, storage.ErrDamaged
		case err == nil && !m.closedSince(snap, ids, found):
			return found, snap, nil
		}
	}
}

// seek returns what a search needs of some ids.
func (m *search) seek(ids []ledger.ScopedID) sought {
	m.keys = resize(m.keys, len(ids))
	all := sought{keys: m.keys}
	for i, id := range ids {
		all.keys[i] = id.Key()
		if id.Party != 0 && all.party == nil {
			all.party = func(i int) ledger.Party { return ids[i].Party }
		}
	}
	return all
}

// closedSince reports whether the second of an id that a search has not found has been closed since the search's snapshot.
// The thinning that closes a second takes its ids out of the index, which all snapshots share.
func (m *Machine) closedSince(snap *snapshot, ids []ledger.ScopedID, found []*foundUse) bool {
	now := m.snapshot.Load()
	for i, id := range ids {
		if found[i] == nil && now.spent.closes(id.ID) && !snap.spent.closes(id.ID) {
			return true
		}
	}
	return false
}

func (s *snapshot) verifyClosedSeconds() {
	if !s.spent.closed.sound() || !s.spent.ahead.sound() {
		s.history.Corruption().Report(errors.New("the closed seconds in memory fail their check word"))
	}
}

var (
	searches       = sync.Pool{New: func() any { return &search{cached: true} }}
	sharedSearches = sync.Pool{New: func() any { return new([maxSearchWorkers]search) }}
	recordBuffers  = sync.Pool{New: func() any { return new(recordList) }}
)

// expiredSince reports whether a read may have failed only because what it needed
// has been thinned or dropped since its snapshot was taken.
func (m *Machine) expiredSince(snap *snapshot, err error) bool {
	now := &m.snapshot.Load().history
	return !storage.IsFatal(err) && (now.FirstRecord() > snap.history.FirstRecord() || now.FirstID() > snap.history.FirstID())
}

// recordBytes is how much of maxBytes a record uses, besides its fields of variable length.
const recordBytes = 64

// Records returns consecutive records that start at a position: at least one,
// unless it is past the last, and more up to about maxBytes. Their memos must not
// be changed. For a position that is no longer retained it returns [*storage.ExpiredError].
func (m *Machine) Records(from ledger.Position, maxBytes int) ([]ledger.Record, error) {
	return m.RecordsThrough(from, math.MaxUint64, maxBytes)
}

// RecordsThrough is [Machine.Records], but returns no record after last. from must not be after last.
func (m *Machine) RecordsThrough(from, last ledger.Position, maxBytes int) ([]ledger.Record, error) {
	from, maxBytes = max(from, 1), min(max(maxBytes, 0), 16<<20)
	limit := int(min(last-from, ledger.Position(maxBytes/recordBytes))) + 1
	stored := recordBuffers.Get().(*recordList)
	defer recordBuffers.Put(stored)
	snap, err := m.readRetained(stored, from, limit, maxBytes)
	if err != nil || len(*stored) == 0 {
		return nil, err
	}
	return expandRecords(*stored, snap, maxBytes)
}

// readRetained replaces a list by the records from a position on, as [Machine.read] gives them, and returns their snapshot.
func (m *Machine) readRetained(stored *recordList, from ledger.Position, limit, maxBytes int) (*snapshot, error) {
	*stored = (*stored)[:0]
	for {
		snap := m.snapshot.Load()
		if from < snap.history.Oldest() {
			return nil, &storage.ExpiredError{Oldest: snap.history.Oldest()}
		} else if from > snap.history.Last() {
			return snap, nil
		}
		var err error
		if *stored, err = m.read(snap, (*stored)[:0], from, limit, maxBytes); err == nil {
			return snap, nil
		}
		if !m.expiredSince(snap, err) {
			return nil, err
		}
	}
}

// expandRecords returns about maxBytes of records, and at least one, with their accounts' ids.
func expandRecords(stored []ledger.StoredRecord, snap *snapshot, maxBytes int) ([]ledger.Record, error) {
	count, err := expandInPlace(stored, snap, maxBytes)
	if err != nil {
		return nil, err
	}
	records := make([]ledger.Record, count)
	for i := range records {
		records[i] = stored[i].Record
	}
	return records, nil
}

// expandInPlace expands the records that [expandRecords] returns, and counts them. The accounts' ids come
// from memory, where neither a record's checksum nor the state hash covers them, so each is checked.
func expandInPlace(stored []ledger.StoredRecord, snap *snapshot, maxBytes int) (count int, _ error) {
	for i := range stored {
		if i%ledger.Stride == 0 {
			snap.accounts.WarmParties(stored[i:min(i+ledger.Stride, len(stored))])
		}
		if !stored[i].Expand(snap.accounts) {
			return 0, errUnknownOrdinal
		}
		maxBytes -= recordBytes + stored[i].VariableBytes()
		if maxBytes < 0 && i > 0 {
			break
		}
		if err := snap.accounts.VerifyParties(&stored[i]); err != nil {
			snap.history.Corruption().Report(err)
			return 0, storage.ErrDamaged
		}
		count++
	}
	if err := snap.accounts.Corruption(); err != nil { // the check word of a leg's account, or of a writer, has failed
		snap.history.Corruption().Report(err)
		return 0, storage.ErrDamaged
	}
	return count, nil
}
