package ledger

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A NameFilter is predicate pushdown for a scan of one account's records. Every form of record names an account
// by its id or by a uvarint of its ordinal. So a record whose bytes have neither need not be decoded.
type NameFilter struct {
	id      ID
	ordinal Ordinal
	encoded []byte // the ordinal
}

// FilterFor returns the filter for an account of this directory. For the ordinal zero, it may let any record pass.
func (d *Directory) FilterFor(o Ordinal) NameFilter {
	f := NameFilter{ordinal: o, encoded: binary.AppendUvarint(nil, uint64(o))}
	if d.has(o) {
		f.id = d.ID(o)
	}
	return f
}

// Decode is [DecodeRecords], but leaves out most of the records that do not name the account.
func (f *NameFilter) Decode(records []StoredRecord, block []byte, first Position, skip, count int) (_ []StoredRecord, rest []byte, ok bool) {
	var decoder recordDecoder
	for i := range skip + count {
		if size := decoder.plainTransferBytes(block); size > 0 && (i < skip || !f.isParty(block[1+idBytes:])) {
			block = block[size:]
			continue
		}
		records = slices.Grow(records, 1)
		r, before := &records[:len(records)+1][len(records)], decoder
		r.Op.Kind = 0
		rest, ok = decoder.decode(block, r, true)
		wanted := ok && i >= skip && f.mayBeIn(r, block[:len(block)-len(rest)])
		if passedOver := r.Op.Kind == 0; wanted && passedOver {
			_, ok = before.decode(block, r, false)
		}
		if !ok {
			return nil, nil, false
		} else if wanted {
			r.Position, records = first+Position(i), records[:len(records)+1]
		}
		block = rest
	}
	return records, block, true
}

func (f *NameFilter) isParty(numbers []byte) bool {
	p, _, size := decodeNumbers(numbers)
	return size == 0 || p.Debit == f.ordinal || p.Credit == f.ordinal
}

// mayBeIn takes a record and its bytes. The record has no kind if it is in an envelope.
func (f *NameFilter) mayBeIn(r *StoredRecord, encoded []byte) bool {
	if r.Op.Kind == Transfer && r.Parties.Known() {
		return r.Parties.Debit == f.ordinal || r.Parties.Credit == f.ordinal
	}
	return bytes.Contains(encoded, f.encoded) || bytes.Contains(encoded, f.id[:])
}
