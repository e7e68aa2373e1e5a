package statemachine

import (
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// A peer repeats each search that has found nothing. What the peer finds is only a hint: it says where to
// look, and this replica believes its own accounts and history. So a faulty peer changes no answer.

// Locate returns the ordinal of each account and the position of each operation, or zero where there
// is none. A list of nothing but zeros is returned as nil.
func (m *Machine) Locate(accounts []ledger.ID, operations []ledger.ScopedID) (ordinals []ledger.Ordinal, positions []ledger.Position, err error) {
	if len(accounts) > 0 {
		if ordinals, err = m.ordinals(accounts); err != nil {
			return nil, nil, err
		}
	}
	if len(operations) > 0 {
		found, _, err := m.lookup(operations, false, 0)
		if err != nil {
			return nil, nil, err
		}
		positions = make([]ledger.Position, len(operations))
		for i := range found {
			if found[i] != nil {
				positions[i] = found[i].Position
			}
		}
	}
	return nilIfZeros(ordinals), nilIfZeros(positions), nil
}

// LocateEndings returns how each hold has ended, and the last position that it has searched.
func (m *Machine) LocateEndings(holds []ledger.ScopedID) (endings []ledger.Ending, through ledger.Position, err error) {
	snap, memory := m.snapshot.Load(), searches.Get().(*search)
	defer searches.Put(memory)
	for chunk := range slices.Chunk(holds, maxHeldRecords) {
		records, err := m.findEndings(memory, snap, snap.history.Oldest(), chunk)
		if err != nil {
			return nil, 0, err
		}
		for _, r := range records {
			endings = append(endings, 0)
			if r != nil {
				endings[len(endings)-1] = ledger.EndingAt(r.Position, r.Ending())
			}
		}
	}
	return endings, snap.history.Last(), nil
}

func nilIfZeros[T comparable](list []T) []T {
	var zero T
	if slices.ContainsFunc(list, func(each T) bool { return each != zero }) {
		return list
	}
	return nil
}

func (m *Machine) ordinals(ids []ledger.ID) ([]ledger.Ordinal, error) {
	m.executing.RLock()
	defer m.executing.RUnlock()
	if m.state.unloaded != nil || m.snapshot.Load().corruption() != nil {
		return nil, storage.ErrDamaged
	}
	ordinals := make([]ledger.Ordinal, len(ids))
	for i, id := range ids {
		ordinals[i] = m.state.accounts.Ordinal(id)
	}
	return ordinals, nil
}

// CheckMissedAccount returns [storage.ErrDamaged] if an account that a read has not found is at an
// ordinal which that read covered. The table of accounts is then corrupt, and a repair begins.
func (m *Machine) CheckMissedAccount(id ledger.ID, hint ledger.Ordinal) error {
	snap := m.snapshot.Load()
	if int(hint) <= snap.accounts.Len() && snap.accounts.ID(hint) != id {
		return nil
	}
	snap.history.Corruption().Report(errors.New("a read has missed an account that a peer has found"))
	return storage.ErrDamaged
}

// MissedRecord returns the record that a look-up has not found, if it is at a position, and otherwise nil. If
// the id index still hides the record, the index makes that part of itself again.
func (m *Machine) MissedRecord(id ledger.ScopedID, hint ledger.Position) (*ledger.Record, error) {
	records, err := m.RecordsThrough(hint, hint, 0)
	_, expired := errors.AsType[*storage.ExpiredError](err)
	switch {
	case err != nil && !expired:
		return nil, err
	case len(records) > 0 && (records[0].Op.Scoped() != id || records[0].Op.Kind.EndsHold()):
		return nil, nil
	}
	m.options.Probe("store: a peer found what a look-up had missed")
	if found, _, err := m.lookup([]ledger.ScopedID{id}, false, 0); err == nil && found[0] == nil {
		m.store.Index().Distrust(id.Key(), uint64(hint))
	}
	if len(records) == 0 { // only a kept receipt is left, which the mended index will find
		return nil, storage.ErrBusy
	}
	return &records[0], nil
}
