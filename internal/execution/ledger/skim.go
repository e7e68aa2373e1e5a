package ledger

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/cacheline"
)

// A SkimmedRecord is the little that a scan of history needs of most records. Unlike a [StoredRecord], it is small and has no pointer.
type SkimmedRecord struct {
	ID      ID
	Time    int64
	Amount  int64   // of a transfer
	Parties Parties // as in [StoredRecord]
	Outcome Outcome
	Kind    Kind
	Party   Party // in whose space the id lies

	memoAt, memoEnd uint32 // in the block
	whole           uint32 // one more than an index into Skimmer.whole, or zero
}

// A Skimmer decodes blocks of history into [SkimmedRecord]s. Its results are valid until its next call of Skim, and alias the block.
type Skimmer struct {
	block   []byte
	records []SkimmedRecord
	whole   []StoredRecord // those that are not plain transfers
	op      Op
	lines   []cacheline.Address
}

// Skim is [DecodeRecords], but for the positions: result i has position first+skip+i.
func (s *Skimmer) Skim(block []byte, skip, count int) (records []SkimmedRecord, rest []byte, ok bool) {
	s.block, s.whole = block, s.whole[:0]
	s.records = slices.Grow(s.records[:0], skip+count)[:skip+count]
	var decoder recordDecoder
	rest = block
	for i := range s.records {
		r := &s.records[i]
		if len(rest) < MinRecordBytes || rest[0]&^outcomeMask != shortForm {
			rest, ok = s.decodeWhole(&decoder, rest, r, i < skip)
			if !ok {
				return nil, nil, false
			}
			continue
		}
		parties, amount, size := decodeNumbers(rest[1+idBytes:])
		end := 1 + idBytes + size + decoder.memoLength
		if size == 0 || end > len(rest) {
			return nil, nil, false
		}
		id := ID(rest[1:]) // otherwise the compiler allows for an overlap
		r.ID, r.Time, r.Amount, r.Parties = id, decoder.time, amount, parties
		r.Outcome, r.Kind, r.Party, r.whole = Outcome(rest[0]&outcomeMask+1), Transfer, decoder.writer.party, 0
		rest = rest[end:]
		r.memoEnd = uint32(len(block) - len(rest))
		r.memoAt = r.memoEnd - uint32(decoder.memoLength)
	}
	return s.records[skip:], rest, true
}

func (s *Skimmer) decodeWhole(decoder *recordDecoder, b []byte, r *SkimmedRecord, skip bool) (rest []byte, ok bool) {
	s.whole = slices.Grow(s.whole, 1)[:len(s.whole)+1]
	w := &s.whole[len(s.whole)-1]
	rest, ok = decoder.decode(b, w, skip)
	*r = SkimmedRecord{ID: w.Op.ID, Time: w.Time, Amount: w.Op.Amount, Parties: w.Parties, Outcome: w.Outcome, Kind: w.Op.Kind, Party: w.Op.Party, whole: uint32(len(s.whole))}
	return rest, ok
}

// Whole returns a record in full but for its position, or nil if the record is a transfer between its Parties, and needed no more decoding.
func (s *Skimmer) Whole(r *SkimmedRecord) *StoredRecord {
	if r.whole == 0 {
		return nil
	}
	return &s.whole[r.whole-1]
}

// Warm begins to load what [Skimmer.Expand] will need for some records, which are given by their indices.
func (s *Skimmer) Warm(records []SkimmedRecord, indices []int, d *Directory) {
	s.lines = s.lines[:0]
	for _, i := range indices {
		if p := records[i].Parties; d.has(p.Debit) && d.has(p.Credit) {
			debit, credit := d.attributes(p.Debit), d.attributes(p.Credit) // a row may lie in two lines
			s.lines = append(s.lines, cacheline.Of(debit), cacheline.Of(&debit.overdraft), cacheline.Of(credit), cacheline.Of(&credit.overdraft))
		}
	}
	cacheline.Prefetch(s.lines)
}

// Expand returns a record's operation with its accounts' ids, or nil if the directory lacks one. The result is valid until the next call.
func (s *Skimmer) Expand(r *SkimmedRecord, d *Directory) *Op {
	if w := s.Whole(r); w != nil {
		if !w.Expand(*d) {
			return nil
		}
		return &w.Op
	}
	if !d.has(r.Parties.Debit) || !d.has(r.Parties.Credit) {
		return nil
	}
	op := &s.op
	id, debit, credit := r.ID, d.checked(r.Parties.Debit).id, d.checked(r.Parties.Credit).id
	op.Kind, op.ID, op.Debit, op.Credit, op.Amount, op.Memo = Transfer, id, debit, credit, r.Amount, s.block[r.memoAt:r.memoEnd]
	return op
}
