package ledger

import (
	"runtime"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/cacheline"
)

// This file has software prefetching for the readers of a [Directory]. lookahead.go has it for execution.

// warmAttributes begins to load the attributes of up to Stride pairs of accounts. It skips pairs that this directory lacks.
func (d *Directory) warmAttributes(parties []Parties) {
	var lines [2 * Stride]cacheline.Address
	count := 0
	for _, p := range parties {
		if d.has(p.Debit) && d.has(p.Credit) {
			lines[count], lines[count+1] = cacheline.Of(d.attributes(p.Debit)), cacheline.Of(d.attributes(p.Credit))
			count += 2
		}
	}
	cacheline.Prefetch(lines[:count])
}

// WarmRecords loads the attributes that expanding some transfers will need.
func (d Directory) WarmRecords(records []StoredRecord) {
	var parties [Stride]Parties
	for stride := range slices.Chunk(records, Stride) {
		for i := range stride {
			parties[i] = stride[i].Parties
		}
		d.warmAttributes(parties[:len(stride)])
	}
}

// warmCells begins to load the cells at which up to 2*Stride searches begin.
func (t *table) warmCells(hashes []uint64) {
	var lines [2 * Stride]cacheline.Address
	for i, hash := range hashes {
		s := *t.shards[hash%shardCount].Load()
		lines[i] = cacheline.Of(&s[s.home(hash)])
	}
	cacheline.Prefetch(lines[:len(hashes)])
}

// WarmParties is [Directory.WarmRecords] for legs too, and also loads the cells that [Directory.VerifyParties] will need.
func (d Directory) WarmParties(records []StoredRecord) {
	d.WarmRecords(records)
	legs := make([]shortLeg, 0, 4*Stride)
	for i := range records {
		if r := &records[i]; r.Op.shortLegs && d.Holds(r.Parties) {
			legs = decodeShortLegs(legs, r.Op.terms, MaxLegs)
		}
	}
	touched := int64(0)
	for _, leg := range legs {
		touched += int64(d.attributes(leg.Debit).check + d.attributes(leg.Credit).check)
	}
	hashes := make([]uint64, 0, 2*Stride)
	for i := range records {
		if p := records[i].Parties; records[i].Op.Kind == Transfer && p.Known() && d.Holds(p) {
			hashes = append(hashes, d.table.hash(&d.attributes(p.Debit).id), d.table.hash(&d.attributes(p.Credit).id))
		}
	}
	d.table.warmCells(hashes)
	runtime.KeepAlive(touched)
}
