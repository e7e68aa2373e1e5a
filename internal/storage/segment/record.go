package segment

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// A Record is a record as a segment holds it. If its Parties are known, they
// stand in for the operation's Debit and Credit until [Record.Complete].
type Record struct {
	ledger.Record
	Parties ledger.Parties
}

// Complete fills in the ids of the record's accounts.
func (r *Record) Complete(accounts ledger.Directory) error {
	if !r.Parties.Known() {
		return nil
	}
	if int(max(r.Parties.Debit, r.Parties.Credit)) > accounts.Len() {
		return ErrDamaged
	}
	r.Op.Debit, r.Op.Credit = accounts.ID(r.Parties.Debit), accounts.ID(r.Parties.Credit)
	return nil
}

// A record's tag is its outcome, less one, in the low bits, and these flags.
const (
	outcomeMask = 1<<3 - 1
	// hasTime: a varint follows, the time less that of the block's last record.
	hasTime = 1 << 3
	// compact: id, debit ordinal, credit ordinal, amount, [memo length], memo.
	// Without it the operation is encoded as in the log.
	compact = 1 << 4
	// hasMemoLength: the length differs from that of the block's last compact record.
	hasMemoLength = 1 << 5
	// tooManyAccounts is the one outcome for which the low bits have no room.
	tooManyAccounts = 1 << 6

	idBytes        = len(ledger.ID{})
	minRecordBytes = 1 + 16 + 3
)

// A coder holds what one record passes on to the next in its block.
type coder struct {
	time       int64
	memoLength int
}

func (c *coder) append(b []byte, op *ledger.Op, parties ledger.Parties, outcome ledger.Outcome, time int64) []byte {
	tagAt := len(b)
	b = append(b, byte(outcome-1))
	if outcome == ledger.TooManyAccounts {
		b[tagAt] = tooManyAccounts
	}
	if time != c.time {
		b[tagAt] |= hasTime
		b, c.time = binary.AppendVarint(b, time-c.time), time
	}
	if !parties.Known() {
		return op.Append(b)
	}
	b[tagAt] |= compact
	b = append(b, op.ID[:]...)
	b = binary.AppendUvarint(b, uint64(parties.Debit))
	b = binary.AppendUvarint(b, uint64(parties.Credit))
	b = binary.AppendUvarint(b, uint64(op.Amount))
	if len(op.Memo) != c.memoLength {
		b[tagAt] |= hasMemoLength
		b, c.memoLength = binary.AppendUvarint(b, uint64(len(op.Memo))), len(op.Memo)
	}
	return append(b, op.Memo...)
}

// decode reads the record at the front of b, all but its position.
func (c *coder) decode(b []byte, r *Record) (rest []byte, ok bool) {
	if len(b) < minRecordBytes || b[0]&^hasTime > tooManyAccounts {
		return nil, false
	}
	tag, b := b[0], b[1:]
	if tag&hasTime != 0 {
		delta, n := binary.Varint(b)
		if n <= 0 {
			return nil, false
		}
		b, c.time = b[n:], c.time+delta
	}
	r.Time, r.Outcome = c.time, ledger.Outcome(tag&outcomeMask+1)
	if tag&tooManyAccounts != 0 {
		r.Outcome = ledger.TooManyAccounts
	}
	if tag&compact != 0 {
		return c.decodeCompact(b, tag, r)
	}
	r.Parties = ledger.Parties{}
	rest, err := ledger.DecodeOp(b, &r.Op)
	return rest, err == nil
}

func (c *coder) decodeCompact(b []byte, tag byte, r *Record) (rest []byte, ok bool) {
	if len(b) < idBytes {
		return nil, false
	}
	r.Op = ledger.Op{Kind: ledger.Transfer, ID: ledger.ID(b)}
	debit, b := uvarint(b[idBytes:])
	credit, b := uvarint(b)
	amount, b := uvarint(b)
	length := uint64(c.memoLength)
	if tag&hasMemoLength != 0 {
		length, b = uvarint(b)
	}
	r.Parties, r.Op.Amount = ledger.Parties{Debit: ledger.Ordinal(debit), Credit: ledger.Ordinal(credit)}, int64(amount)
	if max(debit, credit) > math.MaxUint32 || !r.Parties.Known() || r.Op.Amount <= 0 ||
		length > uint64(min(len(b), ledger.MaxMemoBytes)) {
		return nil, false
	}
	c.memoLength = int(length)
	if length > 0 {
		r.Op.Memo = b[:length:length]
	}
	return b[length:], true
}

// uvarint gives a value that no field allows if b does not start with a varint.
func uvarint(b []byte) (value uint64, rest []byte) {
	value, n := binary.Uvarint(b)
	if n <= 0 {
		return math.MaxUint64, nil
	}
	return value, b[n:]
}

// decodeBlock appends the records of a block that lie in [from, to).
func (s Span) decodeBlock(records []Record, block int, b []byte, from, to ledger.Position) ([]Record, error) {
	var c coder
	first := s.firstIn(block)
	for position, end := first, min(first+blockRecords, to); position < end; position++ {
		records = slices.Grow(records, 1)
		r, ok := &records[:len(records)+1][len(records)], false
		b, ok = c.decode(b, r)
		if !ok {
			return nil, ErrDamaged
		}
		r.Position = position
		if position >= from {
			records = records[:len(records)+1]
		}
	}
	return records, nil
}
