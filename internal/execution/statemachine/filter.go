package statemachine

import (
	"math"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// A scan reads history in steps of this size, which stay in the processor's cache.
const (
	scanStepRecords = 1024
	scanStepBytes   = scanStepRecords * recordBytes
	// lookupsPerStep is how many look-ups of holds count as one step, so that a page takes a bounded time even if each reads the disk.
	lookupsPerStep = 32
)

// RecordsOf scans history from a position, and returns the selected records, and the first position
// that it has not covered. It stops after last, or with about maxBytes, and sooner if the records are large.
func (m *Machine) RecordsOf(selection ledger.Selection, from, last ledger.Position, maxBytes int) (found []ledger.Record, next ledger.Position, _ error) {
	stored := recordBuffers.Get().(*recordList)
	defer recordBuffers.Put(stored)
	through := sync.OnceValue(m.lastWithoutSpentLegs) // that waits for execution, which a scan of transfers need not
	for steps := int((last-from)/scanStepRecords + 1); steps > 0 && from <= last && maxBytes > 0; steps-- {
		snap, err := m.readRetained(stored, from, int(min(last-from+1, scanStepRecords)), scanStepBytes)
		if err != nil || len(*stored) == 0 {
			return found, from, err
		}
		if snap.unloaded != nil { // every account would seem to have no owner
			return nil, 0, storage.ErrDamaged
		}
		from += ledger.Position(len(*stored))
		if selection.Viewer != 0 && selection.Account == (ledger.ID{}) {
			lookups, err := m.nameSpentLegs(*stored, through)
			if err != nil {
				return nil, 0, err
			}
			steps -= lookups / lookupsPerStep
		}
		records, err := expandRecords(snap.accounts.Prefilter(*stored, selection), snap, math.MaxInt)
		if err != nil {
			return nil, 0, err
		}
		for _, r := range snap.accounts.Select(records, selection) {
			r.Op.Detach() // or each record would keep its whole block in memory
			found = append(found, r)
			maxBytes -= recordBytes + r.VariableBytes()
		}
		if snap.corruption() != nil { // an owner has failed its check
			return nil, 0, storage.ErrDamaged
		}
	}
	return found, from, nil
}

// nameSpentLegs gives the endings up to a position the legs of their holds, so that a party whose legs were spent sees
// those endings too. It misses a hold whose record is no longer retained. It returns how many holds it has looked up.
func (m *Machine) nameSpentLegs(records []ledger.StoredRecord, through func() ledger.Position) (int, error) {
	var holds []ledger.ScopedID
	var endings []*ledger.StoredRecord
	for i := range records {
		if hold, ends := records[i].EndsHoldWithoutSpentLegs(); ends && records[i].Position <= through() {
			holds, endings = append(holds, hold), append(endings, &records[i])
		}
	}
	if len(holds) == 0 {
		return 0, nil
	}
	uses, _, err := m.lookupIn(holds, false, 0, func() (*snapshot, []*ledger.Record, error) { return m.snapshot.Load(), nil, nil })
	for i, first := range uses {
		if first != nil && first.Position < endings[i].Position && first.Op.IsHold() { // a forgotten id may have been used again
			endings[i].NameLegsOf(&first.Record)
		}
	}
	return len(holds), err
}

// lastWithoutSpentLegs returns the last position before [ledger.HoldRules.NamesSpentLegs], or the highest if that rule has yet to come.
func (m *Machine) lastWithoutSpentLegs() ledger.Position {
	var timeline Timeline
	m.readState(func() { timeline = m.state.timeline })
	for _, terms := range timeline {
		if terms.Version >= vsr.Version8 {
			return terms.Position
		}
	}
	return math.MaxUint64
}

// See calls redact with what a party may read now. It fails if that may have been wrong.
func (p Past) See(party ledger.Party, redact func(ledger.Sight)) error {
	if err := p.Check(); err != nil {
		return err
	}
	redact(p.Directory().SightOf(party))
	return p.Check()
}
