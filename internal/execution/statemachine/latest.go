package statemachine

import "github.com/ledgerlog/ledgerlog/internal/execution/ledger"

// Latest returns the last position executed, and the time of the last entry executed, both as of one moment.
func (m *Machine) Latest() (last ledger.Position, unixNanos int64) {
	snap := m.snapshot.Load()
	return snap.history.Last(), snap.applied.Time
}
