package statemachine

import (
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// These methods read the open holds as they are now, and not as of the snapshot. No peer confirms their results.

// KeepOpen is [ledger.Accounts.KeepOpen]. It also returns how many open holds name the account, and how many are open in all.
func (p Past) KeepOpen(holds []ledger.MadeHold, account ledger.Ordinal) (open []ledger.MadeHold, naming, all int, _ error) {
	p.m.executing.RLock()
	defer p.m.executing.RUnlock()
	s := &p.m.state
	if s.unloaded != nil {
		return nil, 0, 0, storage.ErrDamaged
	}
	return s.accounts.KeepOpen(holds, account), s.accounts.HoldsNaming(account), s.accounts.OpenHolds(), p.m.checkMemory()
}

// ScanHolds is [ledger.Snapshot.ScanHolds]. Execution goes on meanwhile.
func (p Past) ScanHolds(account ledger.Ordinal, before ledger.Position, count int) ([]ledger.MadeHold, error) {
	p.m.executing.Lock()
	s := &p.m.state
	holds, naming, unloaded := s.accounts.SnapshotOfHolds(), s.accounts.HoldsNaming(account), s.unloaded
	p.m.executing.Unlock()
	defer holds.Release()
	if unloaded != nil {
		return nil, storage.ErrDamaged
	}
	found := holds.ScanHolds(account, naming, before, count)
	if holds.Corruption() != nil {
		return nil, storage.ErrDamaged
	}
	return found, nil
}

func (m *Machine) checkMemory() error {
	if m.snapshot.Load().corruption() != nil {
		return storage.ErrDamaged
	}
	return nil
}
