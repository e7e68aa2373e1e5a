package ledger

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/cacheline"
	"github.com/ledgerlog/ledgerlog/internal/base/opcount"
)

// A Plan is an entry's operations, decoded once into a compact form. It depends on the entry's bytes alone, so it can be made
// on any goroutine before the entry commits. Its steps say where the parts of each operation lie, and records are copied from there.
//
// A plan may wait in memory for long, so it has a checksum: see [Plan.Intact]. A plan is never stored or sent.
type Plan struct {
	body    []byte
	steps   []step
	legs    []shortLeg  // of the transactions in short form
	writers []WriterRef // the first is no writer
	keys    []ID        // see [Plan.Key]; empty if no operation is a party's
	notes   []planNote  // have checksums of their own
	counts  PlanCounts
	check   uint32
}

// PlanCounts says how many of a plan's operations are of some sorts.
type PlanCounts struct {
	Short     int // transfers and legs in short form
	Resolves  int // and adjustments
	Cuts      int
	OfParties int // the tags of parties, each of which holds for some operations
}

// A step is one operation of a plan. Two fill a cache line.
type step struct {
	// named has the parties of a transfer in short form, or the highest ordinal on each side of a transaction in short form.
	named Parties
	// amount is that of a transfer in short form. For a transaction in short form it is the index of the first leg.
	amount int64
	at     uint32 // the offset of the operation's id in the body
	writer uint32 // an index into the plan's writers

	// These are in bytes. The terms lie between the id and the memo's length.
	termsSize, legsSize, memoSize uint16
	form                          uint8 // the first byte, without [signed]
	lastLeg                       uint8 // the number of legs minus one, if named is known
}

// readAheadBytes is how far ahead of decoding an entry is loaded. Another core received the entry, and the
// processor's own prefetcher does not hide that distance.
const readAheadBytes = 1 << 10

// Parse fills the plan from an entry's body, which must not change afterwards. It reuses the plan's memory.
func (p *Plan) Parse(body []byte) error {
	p.Release()
	p.body, p.writers = body, append(p.writers, WriterRef{})
	var op Op
	for at, warm := 0, 0; at < len(body); {
		if warm < min(at+readAheadBytes, len(body)) {
			cacheline.PrefetchBytes(body[warm:min(warm+readAheadBytes, len(body))])
			warm += readAheadBytes
		}
		b := body[at:]
		if b[0] >= aftersTag {
			b = p.parseNotes(b)
		}
		if len(b) < MinOpBytes {
			return ErrMalformed
		}
		p.steps = slices.Grow(p.steps, 1)[:len(p.steps)+1]
		s := &p.steps[len(p.steps)-1]
		*s = step{at: uint32(len(body) - len(b) + 1), form: b[0] &^ signed}
		if b[0]&signed != 0 {
			s.writer = uint32(len(p.writers) - 1)
		}
		var ok bool
		if s.form == shortTransfer {
			b, ok = p.parseTransfer(s, b)
		} else {
			b, ok = p.parseOther(s, b, &op)
		}
		if !ok {
			return ErrMalformed
		}
		at = len(body) - len(b)
	}
	if p.counts.OfParties > 0 {
		p.listKeys()
	}
	p.check = p.checksum()
	return nil
}

// parseNotes passes over what precedes an operation and is no part of it. It returns nothing if that is malformed.
func (p *Plan) parseNotes(b []byte) (rest []byte) {
	if HasAfters(b) {
		_, b = cutAfters(b)
	}
	if hasNote(b) {
		note := planNote{first: len(p.steps)}
		note.encoded, b = cutAfters(b)
		p.notes = append(p.notes, note)
	}
	if len(b) > 0 && b[0] >= writerTag {
		var tag WriterRef
		var ok bool
		b, ok = tag.decode(b)
		if !ok {
			return nil
		}
		p.writers = append(p.writers, tag)
		p.counts.OfParties += int(min(tag.party, 1))
	}
	if len(b) > 0 && b[0] >= aftersTag {
		return nil
	}
	return b
}

func (p *Plan) parseTransfer(s *step, b []byte) (rest []byte, ok bool) {
	opcount.Parsed()
	var size int
	s.named, s.amount, size = decodeNumbers(b[opHeaderBytes:])
	memoSize, rest, ok := uvarint(b[opHeaderBytes+size:])
	zeroID := binary.LittleEndian.Uint64(b[1:])|binary.LittleEndian.Uint64(b[9:]) == 0
	if !ok || size == 0 || zeroID || memoSize > uint64(min(len(rest), MaxMemoBytes)) {
		return nil, false
	}
	s.termsSize, s.memoSize = uint16(size), uint16(memoSize)
	p.counts.Short++
	return rest[memoSize:], true
}

func (p *Plan) parseOther(s *step, b []byte, op *Op) (rest []byte, ok bool) {
	named, rest, err := DecodeLogged(b, op)
	if err != nil {
		return nil, false
	}
	s.termsSize, s.legsSize, s.memoSize = uint16(len(op.terms)), op.legsBytes, uint16(len(op.Memo))
	switch {
	case named.Known():
		first := len(p.legs)
		p.legs = decodeShortLegs(p.legs, b[opHeaderBytes:], MaxLegs)
		s.named, s.amount, s.lastLeg = named, int64(first), uint8(len(p.legs)-first-1)
		p.counts.Short += len(p.legs) - first
	case op.Kind.NamesHold():
		p.counts.Resolves++
	case op.Kind == Cut:
		p.counts.Cuts++
	}
	return rest, true
}

// Release empties the plan, and lets go of its entry.
func (p *Plan) Release() {
	clear(p.writers)
	*p = Plan{steps: p.steps[:0], legs: p.legs[:0], keys: p.keys[:0], writers: p.writers[:0]}
}

func (p *Plan) checksum() uint32 {
	sum := uint32(p.counts.Short ^ p.counts.Resolves ^ p.counts.Cuts ^ p.counts.OfParties ^ len(p.body) ^ len(p.writers))
	for _, w := range p.writers {
		sum = 31*sum + w.ordinal + uint32(w.party)<<16
	}
	if len(p.keys) > 0 {
		sum = crc32.Update(sum, castagnoli, bytesOf(p.keys))
	}
	return crc32.Update(crc32.Update(sum, castagnoli, bytesOf(p.steps)), castagnoli, bytesOf(p.legs))
}

// Intact reports whether the plan is as Parse left it. A plan that is not must be parsed again.
//
// A bit that flips after this check gives a wrong record or balance, and so a state hash that no peer confirms.
func (p *Plan) Intact() bool { return p.check == p.checksum() }

// WarmBody begins to load the entry, which another core has read last.
func (p *Plan) WarmBody() { cacheline.PrefetchBytes(p.body) }

// Len returns the number of operations.
func (p *Plan) Len() int { return len(p.steps) }

// Counts counts the operations of some sorts.
func (p *Plan) Counts() PlanCounts { return p.counts }

// ID returns the id of operation i. The result points into the entry.
func (p *Plan) ID(i int) *ID { return (*ID)(p.body[p.steps[i].at:]) }

// Party returns the party of operation i.
func (p *Plan) Party(i int) Party { return p.writers[p.steps[i].writer].party }

// Scoped returns the id of operation i, with its space.
func (p *Plan) Scoped(i int) ScopedID { return ScopedID{*p.ID(i), p.Party(i)} }

// Key returns [ScopedID.Key] for operation i.
func (p *Plan) Key(i int) *ID {
	if len(p.keys) > 0 {
		return &p.keys[i]
	}
	return p.ID(i)
}

func (p *Plan) listKeys() {
	p.keys = slices.Grow(p.keys, len(p.steps))[:len(p.steps)]
	for i := range p.keys {
		id, key := p.ID(i), &p.keys[i] // by words, since a copy of a whole ScopedID would wait for its stores
		binary.BigEndian.PutUint64(key[:], binary.BigEndian.Uint64(id[:]))
		binary.BigEndian.PutUint64(key[8:], binary.BigEndian.Uint64(id[8:])^p.Party(i).mask())
	}
}

// Writer returns the writer of operation i, as the log names it.
func (p *Plan) Writer(i int) WriterRef { return p.writers[p.steps[i].writer] }

// Kind returns the kind of operation i.
func (p *Plan) Kind(i int) Kind {
	switch form := p.steps[i].form; form {
	case shortTransfer:
		return Transfer
	case shortTransaction:
		return Transaction
	case shortGuarded:
		return Guarded
	default:
		return Kind(form)
	}
}

// AppendKeys appends the key of every operation.
func (p *Plan) AppendKeys(ids [][16]byte) [][16]byte {
	first := len(ids)
	ids = slices.Grow(ids, len(p.steps))[:first+len(p.steps)]
	for i := range p.steps {
		ids[first+i] = *p.Key(i)
	}
	return ids
}

// Op gives operation i as [DecodeLogged] does. The common kinds are not parsed again.
func (p *Plan) Op(i int, op *Op) (named Parties) {
	s := &p.steps[i]
	*op = Op{}
	op.Kind, op.ID, op.Party = p.Kind(i), *p.ID(i), p.Party(i)
	switch s.form {
	case shortTransfer:
		op.Amount = s.amount
	case shortTransaction, shortGuarded, byte(Resolve), byte(Adjust):
		op.terms, op.legsBytes, op.shortLegs = p.terms(s), s.legsSize, !op.Kind.NamesHold()
	default:
		_, _, _ = DecodeLogged(p.body[s.at-1:], op) // Parse has accepted these bytes
		op.Party = p.Party(i)
		return Parties{}
	}
	if s.memoSize > 0 {
		op.Memo = p.body[s.memoAt():][:s.memoSize:s.memoSize]
	}
	return s.named
}

// Expanded gives operation i with its accounts' ids. It reports false if the directory lacks an account that the operation names by ordinal.
func (p *Plan) Expanded(i int, op *Op, accounts Directory) bool {
	named := p.Op(i, op)
	accounts.Expand(op, named)
	return accounts.Holds(named)
}

// Decidable gives operation i as [Accounts.Decide] takes it, given the accounts that were open before the entry.
func (p *Plan) Decidable(i int, op *Op, resolved *Resolved, accounts *Directory) {
	s, named := &p.steps[i], p.Op(i, op)
	resolved.Parties, resolved.legs, resolved.Logged = accounts.resolve(op, named), nil, nil
	if op.shortLegs && named.Known() {
		resolved.legs = p.legsOf(s)
	}
	if op.shortLegs || op.Kind.NamesHold() {
		resolved.Logged = p.body[s.at-1 : s.memoAt()+int(s.memoSize)]
	}
}

func (p *Plan) terms(s *step) []byte {
	return p.body[int(s.at)+idBytes:][:s.termsSize:s.termsSize]
}

func (p *Plan) legsOf(s *step) []shortLeg { return p.legs[s.amount:][:int(s.lastLeg)+1] }

// memoAt returns the offset of the memo in the body.
func (s *step) memoAt() int {
	return int(s.at) + idBytes + int(s.termsSize) + 1 + min(int(s.memoSize)>>7, 1)
}

// IsTransferWithin reports whether operation i is a transfer in short form between two of the first count accounts.
// [Accounts.ExecuteTransfer] and [RecordEncoder.AppendTransfer] take such a transfer straight from the plan.
func (p *Plan) IsTransferWithin(i, count int) bool {
	s := &p.steps[i]
	return s.form == shortTransfer && int(max(s.named.Debit-1, s.named.Credit-1)) < count
}
