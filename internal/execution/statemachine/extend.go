package statemachine

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// maxScanned bounds the records that [Machine.Extend] reads, to about a third of a millisecond.
const maxScanned = 16 << 10

// An Expiry says how far history has expired.
type Expiry struct{ oldest, firstRecord, firstID ledger.Position }

// MayChange reports whether what a look-up has found may change without more expiry. That is so of anything but a retained record:
// an id in doubt may run, and a hold that has outlived its record may end.
func (e Expiry) MayChange(found *ledger.Record) bool {
	return found != nil && found.Position < e.oldest
}

// Expiry returns how far history has expired now.
func (m *Machine) Expiry() Expiry { return m.snapshot.Load().expiry() }

func (s *snapshot) expiry() Expiry {
	return Expiry{s.history.Oldest(), s.history.FirstRecord(), s.history.FirstID()}
}

// Extend brings earlier look-ups up to date. It returns the records of some ids that come after a position, and the
// last position. It reads every such record and not the index, so no peer need confirm that an id is absent from them.
//
// It returns false if the ids must be looked up again instead.
func (m *Machine) Extend(absent []ledger.ScopedID, after ledger.Position, expiry Expiry) (found map[ledger.ScopedID]*ledger.Record, last ledger.Position, ok bool) {
	snap := m.snapshot.Load()
	last = snap.history.Last()
	if snap.expiry() != expiry || last < after || len(absent) > 0 && last-after > maxScanned {
		return nil, 0, false
	} else if len(absent) == 0 {
		return nil, last, true
	}
	positions, err := m.scanFor(snap, absent, after+1)
	if err != nil {
		return nil, 0, false
	}
	found = make(map[ledger.ScopedID]*ledger.Record, len(positions))
	for _, position := range positions {
		records, _ := m.RecordsThrough(position, position, 0)
		if len(records) == 0 {
			return nil, 0, false
		}
		if record := &records[0]; !record.Op.Kind.EndsHold() {
			found[record.Op.Scoped()] = record
		}
	}
	return found, last, true
}

// scanFor returns the positions, from a given one on, of the records whose keys are among some ids.
func (m *Machine) scanFor(snap *snapshot, ids []ledger.ScopedID, next ledger.Position) (positions []ledger.Position, err error) {
	var mayBeWanted [1 << 12]bool // a Bloom filter, which spares nearly every record the comparisons
	bucket := func(id *[16]byte) int { return (int(id[14]^id[6])<<8 | int(id[15]^id[7])) % len(mayBeWanted) }
	for i := range ids {
		mayBeWanted[bucket((*[16]byte)(new(ids[i].Key())))] = true
	}
	var keys [segment.BlockRecords][16]byte
	scan := func(b segment.Block) ([]byte, bool) {
		rest, ok := ledger.DecodeRecordIDs(keys[:b.Skip+b.Count], b.Data)
		for i := b.Skip; i < b.Skip+b.Count; i++ {
			if mayBeWanted[bucket(&keys[i])] && slices.ContainsFunc(ids, func(id ledger.ScopedID) bool { return id.Key() == keys[i] }) {
				positions = append(positions, next)
			}
			next++
		}
		return rest, ok
	}
	for err == nil && next <= snap.history.Last() {
		err = m.store.Read(&snap.history, next, maxScanned, maxScanned*segment.MaxRecordBytes, scan)
	}
	return positions, err
}
