package statemachine

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// Before [Rules.KeepsIDs], expiry frees an id, and a request names a horizon so that it is refused if it comes too late.

// Horizon returns the first position of the duplicate window, when the log has reached an age. Earlier
// positions may still be retained for a while.
func (m *Machine) Horizon(age time.Duration) ledger.Position {
	snap := m.snapshot.Load()
	return snap.history.FirstRetained(snap.settings.promisedRetention(), 0, max(age, snap.applied.Age))
}

// AppliedAge returns the log's age at the last entry executed.
func (m *Machine) AppliedAge() time.Duration { return m.snapshot.Load().applied.Age }

// DueToExpire reports whether a position has expired, or would expire if a checkpoint fell now.
func (m *Machine) DueToExpire(p ledger.Position) bool {
	snap := m.snapshot.Load()
	return p < snap.firstKept(snap.settings.actualRetention(snap.rules), 0, snap.applied.Age)
}

// Retains reports whether history from position p on is sure to be retained after some more entries.
// Those entries must have at most entryBytes in all, must be appended before the log's age exceeds maxAge,
// and must not change the settings. With no more entries, Retains is the opposite of DueToExpire.
func (m *Machine) Retains(p ledger.Position, entryBytes int64, maxAge time.Duration) bool {
	snap := m.snapshot.Load()
	kept := snap.settings.actualRetention(snap.rules)
	recordBytes := 3 * entryBytes // no record is more than three times the size of its operation
	// With a short window or a long wait, even the records that those entries add may expire.
	if recordBytes >= kept.Bytes || p > snap.history.Last() && maxAge-snap.applied.Age >= kept.Age {
		return false
	}
	if snap.settings.hold.until > snap.history.Last() && maxAge-snap.applied.Age >= kept.Age {
		return false // and that would end the hold
	}
	return p >= snap.firstKept(kept, recordBytes, maxAge)
}

// RenewHorizon returns a horizon that protects a valid batch as well as the given one, and that may last
// much longer. If history from the horizon on is all here, and has none of the batch's ids, then any
// other copy of those operations runs after that history. RenewHorizon looks only at memory.
func (m *Machine) RenewHorizon(horizon ledger.Position, ops []byte) ledger.Position {
	snap, index := m.snapshot.Load(), m.store.Index()
	nothingExpires := snap.settings.RetainBytes == 0 && snap.settings.RetainAge == 0
	oldest, last := snap.history.Oldest(), snap.history.Last()
	if nothingExpires || index == nil || horizon < oldest || horizon > last {
		return horizon
	}
	buffer := idBuffers.Get().(*[][16]byte)
	defer idBuffers.Put(buffer)
	*buffer = appendIDs((*buffer)[:0], ops)
	// No peer confirms this search, and one error in it could let a retry run twice. So it is repeated.
	for range 2 {
		if !index.SurelyLacks(uint64(oldest), uint64(last), *buffer) {
			return horizon
		}
		m.options.Probe("store: search for a renewal finds no id")
	}
	return last + 1
}
