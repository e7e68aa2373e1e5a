package ledger

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// History stores each operation with its time and outcome, in blocks of a few records:
//
//	short form: tag, [varint(time delta)], id, uvarint(debit), uvarint(credit), uvarint(amount), [uvarint(len(memo))], memo
//	long form:  tag, [varint(time delta)], operation as [Op.Append] encodes it
//	envelope:   tag, [varint(time delta)], outcome, 16-bit length, operation as the log has it, details
//
// The details are the declined account of a transaction, or what an applied operation has computed: see ending.go, remainder.go and guarded.go.
// A writer's tag may precede any record: see writers.go.
//
// The size of a record decides how much history a disk retains, and how long a rebuild takes. So a
// record has no position, and has a time only where the time changes. A transfer between accounts
// that exist has the short form, in which an ordinal of 3 or 4 bytes replaces each id of 16.
//
// The short and long forms keep the outcome in the tag, and hold only the kinds and outcomes that cluster
// version 1 had. Every other record has the envelope, which takes any kind and outcome. A reader passes over an
// envelope without decoding its operation.

// MinRecordBytes and MaxRecordBytes bound the size of an encoded record.
const (
	MinRecordBytes = 1 + idBytes + 3
	MaxRecordBytes = maxFramingBytes + max(MaxOpBytes+idBytes, opHeaderBytes+maxAdjustBytes+maxAdjustDetailsBytes)

	maxFramingBytes     = MaxWriterTagBytes + 1 + binary.MaxVarintLen64 + envelopeHeaderBytes
	envelopeHeaderBytes = 3
	_                   = uint16(MaxRecordBytes) // does not compile unless an envelope's length has room
)

// A record's tag has the outcome minus one in its low bits, and flags in the others.
const (
	outcomeMask = 1<<3 - 1
	// hasTime says that the time differs from that of the block's previous record.
	hasTime = 1 << 3
	// shortForm says that the record names its accounts by their ordinals.
	shortForm = 1 << 4
	// hasMemoLength says that the memo's length differs from that of the block's previous
	// record in short form.
	hasMemoLength = 1 << 5
	// tooManyAccounts stands for the one outcome for which the low bits have no room.
	tooManyAccounts = 1 << 6
	// envelope says that the outcome and a length follow. It combines only with hasTime.
	// With tooManyAccounts it would be a writer's tag.
	envelope = 1 << 7
)

// A Verdict is what a record stores besides its operation.
type Verdict struct {
	Outcome Outcome
	Parties Parties // of a transfer, as [Accounts.Decide] found them
	Time    int64
	Writer  WriterRef // from [Accounts.Enroll]
	Details []byte    // from [Decision.AppendDetails]
	// Logged, if set, is the operation as its entry has it. Copying that is faster than encoding it again.
	Logged []byte
}

// MaxBytes bounds the size of an operation's record.
func (v *Verdict) MaxBytes(op *Op) int {
	return maxFramingBytes + MaxTransferBytes + len(op.terms) + len(v.Details)
}

// A StoredRecord is a record as it was decoded. It lacks its writer's name, its hold's legs, and the ids
// of any accounts that it names by their ordinals, until [StoredRecord.Expand].
type StoredRecord struct {
	Record
	Parties Parties // of a transfer; or else the highest ordinal on each side of the legs
	writer  WriterRef
	details []byte
}

// Verdict returns what encodes a record again, before it is expanded.
func (r *StoredRecord) Verdict() Verdict {
	return Verdict{Outcome: r.Outcome, Parties: r.Parties, Time: r.Time, Writer: r.writer, Details: r.details}
}

// Detach gives the record its own copy of the bytes that it was decoded from.
func (r *StoredRecord) Detach() {
	r.Op.Detach()
	r.details = slices.Clone(r.details)
}

// Expand replaces the record's ordinals by ids and a name. It reports false if the directory lacks one.
func (r *StoredRecord) Expand(d Directory) bool {
	if !d.Holds(r.Parties) || int(r.writer.ordinal) > d.Writers() {
		return false
	}
	d.Expand(&r.Op, r.Parties)
	r.Writer = d.writer(r.writer)
	switch {
	case r.details == nil || r.Outcome != Applied:
	case r.Op.Kind == Adjust:
		r.expandAdjust(&d)
	case r.Op.IsHold():
		r.expandRemainder()
	case !r.Op.Kind.HasLegs():
		_, spent, reference, _ := cutEnding(r.details)
		r.HoldLegs, r.HoldReference = d.expandLegs(r.details, r.Parties), referenceIn(reference)
		if spent != nil {
			r.spent = new(d.expandLegs(spent, r.Parties))
		}
	}
	return true
}

// A RecordEncoder delta-encodes the records of one block. Each block starts with the zero value.
type RecordEncoder struct {
	time       int64     // of the previous record, in Unix nanoseconds
	memoLength int       // of the previous record in short form, in bytes
	writer     WriterRef // of the previous record
}

// A recordDecoder has the same state as the encoder had at the same record.
type recordDecoder RecordEncoder

// tagOf returns a record's tag, without the flags of time and of the short form.
func tagOf(kind Kind, outcome Outcome) byte {
	switch {
	case kind > Transfer:
		return envelope
	case outcome <= AccountExists:
		return byte(outcome - 1)
	case kind == OpenAccount && outcome == TooManyAccounts:
		return tooManyAccounts
	}
	return envelope
}

// Append encodes the block's next record.
func (c *RecordEncoder) Append(b []byte, op *Op, v *Verdict) []byte {
	tag := tagOf(op.Kind, v.Outcome)
	b, tagAt := c.appendTag(b, tag, v.Time, v.Writer)
	if tag == envelope {
		return appendEnvelope(b, op, v)
	}
	if !v.Parties.Known() {
		return op.Append(b)
	}
	b = appendNumbers(appendID(b, &op.ID), v.Parties, op.Amount)
	return append(c.endShortHead(b, tagAt, len(op.Memo)), op.Memo...)
}

// appendTag begins a record, and returns where its tag is.
func (c *RecordEncoder) appendTag(b []byte, tag byte, time int64, writer WriterRef) (_ []byte, tagAt int) {
	if writer != c.writer {
		b, c.writer = writer.append(b), writer
	}
	tagAt = len(b)
	if time == c.time {
		return append(b, tag), tagAt
	}
	b = binary.AppendVarint(append(b, tag|hasTime), time-c.time)
	c.time = time
	return b, tagAt
}

// endShortHead marks a record as being in short form, and appends the length of its memo if need be.
func (c *RecordEncoder) endShortHead(b []byte, tagAt, memoLength int) []byte {
	b[tagAt] |= shortForm
	if memoLength == c.memoLength {
		return b
	}
	b[tagAt] |= hasMemoLength
	c.memoLength = memoLength
	return binary.AppendUvarint(b, uint64(memoLength))
}

// MaxTransferRecordBytes bounds what [RecordEncoder.AppendTransfer] appends.
const MaxTransferRecordBytes = maxFramingBytes + MaxTransferBytes

// AppendTransfer is Append for operation i of a plan, which [Accounts.ExecuteTransfer] has decided. It copies the entry's own bytes.
func (c *RecordEncoder) AppendTransfer(b []byte, p *Plan, i int, outcome Outcome, context *Context) []byte {
	s, tag := &p.steps[i], tagOf(Transfer, outcome)
	if tag == envelope {
		var op Op
		return c.Append(b, &op, &Verdict{Outcome: outcome, Parties: p.Op(i, &op), Time: context.Time, Writer: context.Writer})
	}
	tagAt := len(b)
	if context.Time == c.time && context.Writer == c.writer {
		b = append(b, tag)
	} else {
		b, tagAt = c.appendTag(b, tag, context.Time, context.Writer)
	}
	b = appendShort(b, p.body[s.at:], idBytes+int(s.termsSize))
	if int(s.memoSize) == c.memoLength {
		b[tagAt] |= shortForm
	} else {
		b = c.endShortHead(b, tagAt, int(s.memoSize))
	}
	return appendShort(b, p.body[s.memoAt():], int(s.memoSize))
}

// appendShort appends the first few bytes of from, and makes no call if they are at most 32. It may overwrite b's spare capacity beyond the result.
func appendShort(b, from []byte, count int) []byte {
	const window = 32
	if count > window || len(from) < window || cap(b)-len(b) < window {
		return append(b, from[:count]...)
	}
	to := b[len(b) : len(b)+window]
	low, high := [16]byte(from), [16]byte(from[16:])
	*(*[16]byte)(to), *(*[16]byte)(to[16:]) = low, high
	return b[:len(b)+count]
}

func appendEnvelope(b []byte, op *Op, v *Verdict) []byte {
	opAt := len(b) + envelopeHeaderBytes
	b = append(b, byte(v.Outcome), 0, 0)
	if v.Logged != nil {
		b = append(b, v.Logged...)
		b[opAt] = v.Logged[0] &^ signed
	} else {
		b = op.appendLogged(b, v.Parties)
	}
	if len(v.Details) > 0 {
		b = append(b, v.Details...)
	}
	binary.LittleEndian.PutUint16(b[opAt-2:], uint16(len(b)-opAt))
	return b
}

// decode reads the record at the front of b, all but its position. With skip it may only find the record's end.
func (c *recordDecoder) decode(b []byte, r *StoredRecord, skip bool) (rest []byte, ok bool) {
	if len(b) > 0 && b[0] >= writerTag {
		b, ok = c.writer.decode(b)
		if !ok {
			return nil, false
		}
	}
	if len(b) < MinRecordBytes {
		return nil, false
	}
	r.writer, r.Writer = c.writer, Writer{}
	if r.details != nil {
		r.details, r.DeclinedAccount, r.HoldLegs = nil, ID{}, nil
		r.HoldReference, r.Remainder, r.Swept, r.spent = "", nil, 0, nil
	}
	tag, b := b[0], b[1:]
	if tag&hasTime != 0 {
		delta, n := binary.Varint(b)
		if n <= 0 {
			return nil, false
		}
		b = b[n:]
		c.time += delta
	}
	r.Time = c.time
	switch form := tag &^ hasTime; {
	case form < tooManyAccounts:
		r.Outcome = Outcome(tag&outcomeMask + 1)
	case form == tooManyAccounts:
		r.Outcome = TooManyAccounts
	case form == envelope:
		rest, ok = decodeEnvelope(b, r, skip)
		r.Op.Party = c.writer.party
		return rest, ok
	default:
		return nil, false
	}
	if tag&shortForm != 0 {
		return c.decodeShortForm(b, tag, r)
	}
	r.Parties = Parties{}
	rest, err := DecodeOp(b, &r.Op)
	r.Op.Party = c.writer.party
	return rest, err == nil
}

func decodeEnvelope(b []byte, r *StoredRecord, skip bool) (rest []byte, ok bool) {
	if len(b) < envelopeHeaderBytes {
		return nil, false
	}
	r.Outcome = Outcome(b[0])
	length, b := int(binary.LittleEndian.Uint16(b[1:])), b[envelopeHeaderBytes:]
	if length < opHeaderBytes || length > len(b) {
		return nil, false
	}
	if skip {
		return b[length:], true
	}
	parties, details, err := DecodeLogged(b[:length], &r.Op)
	r.Parties = parties
	return b[length:], err == nil && (len(details) == 0 || r.decodeDetails(details))
}

func (r *StoredRecord) decodeDetails(details []byte) (ok bool) {
	r.details = details
	switch {
	case r.Outcome != Applied && len(details) == idBytes:
		r.DeclinedAccount = ID(details)
		return r.Op.Kind.HasLegs() || r.Op.Kind == Adjust
	case r.Outcome != Applied:
	case r.Op.Kind == Cut:
		return len(details) == 1 && details[0] == lastingCut
	case r.Op.Kind == Guarded:
		return r.decodeSwept()
	case r.Op.Kind == Adjust:
		return r.decodeAdjustDetails()
	case r.Op.Kind == Resolve || r.Op.Kind == Expiry:
		r.Parties, _, _, ok = cutEnding(details)
		return ok
	}
	return false
}

func (c *recordDecoder) decodeShortForm(b []byte, tag byte, r *StoredRecord) (rest []byte, ok bool) {
	if len(b) < idBytes {
		return nil, false
	}
	r.Op = Op{Kind: Transfer, ID: ID(b), Party: c.writer.party}
	var size int
	r.Parties, r.Op.Amount, size = decodeNumbers(b[idBytes:])
	length, b, ok := uint64(c.memoLength), b[idBytes+size:], true
	if tag&hasMemoLength != 0 {
		length, b, ok = uvarint(b)
	}
	if size == 0 || !ok || length > uint64(min(len(b), MaxMemoBytes)) {
		return nil, false
	}
	c.memoLength = int(length)
	if length > 0 {
		r.Op.Memo = b[:length:length]
	}
	return b[length:], true
}

// DecodeRecords decodes a block whose first record has the given position. It passes over skip
// records, and appends the next count to records. It also returns the bytes that follow, or false
// if a record is malformed. The memos alias the block.
func DecodeRecords(records []StoredRecord, block []byte, first Position, skip, count int) (_ []StoredRecord, rest []byte, ok bool) {
	var decoder recordDecoder
	for i := range skip + count {
		if i < skip {
			if size := decoder.plainTransferBytes(block); size > 0 {
				block = block[size:]
				continue
			}
		}
		records = slices.Grow(records, 1)
		r := &records[:len(records)+1][len(records)]
		block, ok = decoder.decode(block, r, i < skip)
		if !ok {
			return nil, nil, false
		}
		r.Position = first + Position(i)
		if i >= skip {
			records = records[:len(records)+1]
		}
	}
	return records, block, true
}

// DecodeRecordIDs fills ids with the keys of a block's first records. It returns the bytes that
// follow those records, or false if it finds a record malformed. It does not check every field.
func DecodeRecordIDs(ids [][16]byte, block []byte) (rest []byte, ok bool) {
	var decoder recordDecoder
	var r StoredRecord
	for i := range ids {
		if size := decoder.plainTransferBytes(block); size > 0 {
			ids[i], block = [16]byte(block[1:]), block[size:]
			if party := decoder.writer.party; party != 0 {
				ids[i] = ScopedID{ids[i], party}.Key()
			}
			continue
		}
		block, ok = decoder.decode(block, &r, false)
		if !ok {
			return nil, false
		}
		ids[i] = r.Op.Key()
	}
	return block, true
}

// plainTransferBytes returns the size of the record at the front of b, if that is a transfer in short form with no time
// and no length of its own. It finds the ends of the three varints without decoding them. It may also return zero, for any record.
func (c *recordDecoder) plainTransferBytes(b []byte) int {
	const numbersAt = 1 + idBytes
	if len(b) < numbersAt+numbersWindowBytes || b[0]&^outcomeMask != shortForm {
		return 0
	}
	ends := varintEnds((*[numbersWindowBytes]byte)(b[numbersAt:]))
	ends &= ends - 1
	ends &= ends - 1
	if size := numbersAt + bits.TrailingZeros32(ends) + 1 + c.memoLength; ends != 0 && size <= len(b) {
		return size
	}
	return 0
}

// Expired reports whether a look-up has found only what expiry left of a record. Its Op then has only the id.
// The rest is the kept receipt, or has only an outcome that is [Outcome.Unknown].
func (r *Record) Expired() bool { return r.Op.Kind == 0 }
