package statemachine

import (
	"math"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// A scan reads history in steps of this size, which stay in the processor's cache.
const (
	scanStepRecords = 1024
	scanStepBytes   = scanStepRecords * recordBytes
)

// RecordsOf scans history from a position, and returns the selected records, and the first position
// that it has not covered. It stops after last, or with about maxBytes, and sooner if the records are large.
func (m *Machine) RecordsOf(selection ledger.Selection, from, last ledger.Position, maxBytes int) (found []ledger.Record, next ledger.Position, _ error) {
	stored := recordBuffers.Get().(*recordList)
	defer recordBuffers.Put(stored)
	for steps := (last-from)/scanStepRecords + 1; steps > 0 && from <= last && maxBytes > 0; steps-- {
		snap, err := m.readRetained(stored, from, int(min(last-from+1, scanStepRecords)), scanStepBytes)
		if err != nil || len(*stored) == 0 {
			return found, from, err
		}
		if snap.unloaded != nil { // every account would seem to have no owner
			return nil, 0, storage.ErrDamaged
		}
		from += ledger.Position(len(*stored))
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

// See calls redact with what a party may read now. It fails if that may have been wrong.
func (p Past) See(party ledger.Party, redact func(ledger.Sight)) error {
	if err := p.Check(); err != nil {
		return err
	}
	redact(p.Directory().SightOf(party))
	return p.Check()
}
