package ledger

import (
	"encoding/binary"
	"runtime"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/opcount"
)

// A transfer's two account ids are over a third of its bytes. Every link would carry them, every disk
// would write them, and every replica would look them up. So the gateway looks them up once, and the
// log gets transfers and transactions in a short form, with the accounts' ordinals:
//
//	transfer:    3, id, uvarint(debit), uvarint(credit), uvarint(amount), uvarint(len(memo)), memo
//	transaction: 10, id, terms in which a leg is uvarint(debit), uvarint(credit), uvarint(amount)
//	guarded:     13, likewise
//
// An ordinal means the same on every replica. The gateway has executed the account's opening, so the
// opening is committed, and precedes the entry that will hold the transfer. Clients never see the
// short form, and may not send it. The log also has each request's writer and "after": see writers.go and after.go.
const (
	shortTransfer    = 3
	shortTransaction = 10
	shortGuarded     = 13
)

// shortFormOf returns the first byte of the short form of a kind that has legs.
func shortFormOf(k Kind) byte {
	if k == Guarded {
		return shortGuarded
	}
	return shortTransaction
}

// ShortFormSavingBytes is about how many bytes the short form saves for each transfer or leg.
const ShortFormSavingBytes = 26

// appendLogged encodes a transfer in short form if its parties are known, and a transaction in the form that it has.
func (op *Op) appendLogged(b []byte, p Parties) []byte {
	switch {
	case op.shortLegs:
		return op.appendTerms(append(append(b, shortFormOf(op.Kind)), op.ID[:]...))
	case op.Kind != Transfer || !p.Known():
		return op.Append(b)
	}
	return op.appendMemo(appendNumbers(appendID(append(b, shortTransfer), &op.ID), p, op.Amount))
}

// A LogDecoder decodes the operations of one entry in order, with their writers. Each entry starts with the zero value.
type LogDecoder struct {
	tag    WriterRef // the latest
	signed bool      // the latest tag holds for the latest operation
}

// Writer returns the writer of the operation that was decoded last.
func (c *LogDecoder) Writer() WriterRef {
	if !c.signed {
		return WriterRef{}
	}
	return c.tag
}

// Decode is [DecodeOp] for the log. An operation in short form lacks its accounts' ids until [Directory.Expand].
// Decode then returns the parties of a transfer, or the highest ordinal on each side of a transaction.
func (c *LogDecoder) Decode(b []byte, op *Op) (named Parties, rest []byte, err error) {
	opcount.Parsed()
	ok := true
	if HasAfters(b) {
		_, b = cutAfters(b)
	}
	if hasNote(b) {
		_, b = cutAfters(b)
	}
	if len(b) > 0 && b[0] >= writerTag {
		b, ok = c.tag.decode(b)
	}
	if !ok || len(b) < MinOpBytes {
		return Parties{}, nil, ErrMalformed
	}
	c.signed = b[0]&signed != 0
	*op = Op{}
	if c.signed {
		op.Party = c.tag.party
	}
	op.ID, rest = ID(b[1:]), b[opHeaderBytes:]
	switch form := b[0] &^ signed; form {
	case shortTransfer:
		var size int
		op.Kind = Transfer
		named, op.Amount, size = decodeNumbers(rest)
		rest, ok = op.decodeMemo(rest[size:])
		ok = ok && size > 0
	case shortTransaction:
		op.Kind, op.shortLegs = Transaction, true
		named, rest, ok = op.decodeTransaction(rest)
	case shortGuarded:
		op.Kind, op.shortLegs = Guarded, true
		named, rest, ok = op.decodeTransaction(rest)
	default:
		op.Kind = Kind(form)
		rest, ok = op.decodeTerms(rest)
	}
	if !ok || op.ID == (ID{}) {
		return Parties{}, nil, ErrMalformed
	}
	return named, rest, nil
}

// DecodeLogged is [LogDecoder.Decode] for a caller that does not need the writer.
func DecodeLogged(b []byte, op *Op) (named Parties, rest []byte, err error) {
	return new(LogDecoder).Decode(b, op)
}

// Holds reports whether the parties, if any are named, are in this directory.
func (d Directory) Holds(p Parties) bool { return int(max(p.Debit, p.Credit)) <= d.count }

// Expand gives an operation in short form its accounts' ids. If the directory lacks an account, all the
// ids are zero. Only a broken gateway names such an account. No account has the zero id, so that
// operation moves no money and stops no replica.
func (d Directory) Expand(op *Op, named Parties) {
	switch {
	case op.shortLegs:
		legs, rest := d.expandLegs(op.terms, named), op.afterLegs()
		terms := AppendLegs(make([]byte, 0, len(legs)*MaxLegBytes+len(op.terms)), legs)
		op.terms, op.legsBytes, op.shortLegs = append(terms, rest...), uint16(len(terms)), false
	case op.Kind == Transfer && named.Known() && d.Holds(named):
		op.Debit, op.Credit = d.ID(named.Debit), d.ID(named.Credit)
	}
}

// A shortLeg is a leg that names its accounts by their ordinals.
type shortLeg struct {
	Parties
	amount int64
}

func appendShortLegs(b []byte, legs []shortLeg) []byte {
	b = binary.AppendUvarint(b, uint64(len(legs)))
	for _, leg := range legs {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(leg.Debit)), uint64(leg.Credit))
		b = binary.AppendUvarint(b, uint64(leg.amount))
	}
	return b
}

// decodeShortLegs appends the first legs of a list. It stops at a leg that is malformed.
func decodeShortLegs(legs []shortLeg, b []byte, limit uint64) []shortLeg {
	legs, _, _ = cutShortLegs(legs, b, limit)
	return legs
}

// cutShortLegs is decodeShortLegs, and also returns the bytes after those legs. It reports false if the list is malformed.
func cutShortLegs(legs []shortLeg, b []byte, limit uint64) (_ []shortLeg, rest []byte, ok bool) {
	count, b, ok := uvarint(b)
	for range min(count, limit) {
		p, amount, size := decodeNumbers(b)
		if size == 0 {
			return legs, nil, false
		}
		legs, b = append(legs, shortLeg{p, amount}), b[size:]
	}
	return legs, b, ok
}

func (d *Directory) expandLegs(b []byte, highest Parties) (legs []Leg) {
	short := decodeShortLegs(make([]shortLeg, 0, warmedLegs), b, MaxLegs)
	legs = slices.Grow(legs, len(short))[:len(short)]
	for i, leg := range short {
		legs[i].Amount = leg.amount
		if d.Holds(highest) {
			legs[i].Debit, legs[i].Credit = d.ID(leg.Debit), d.ID(leg.Credit)
		}
	}
	return legs
}

// findLegs appends the legs of all the transactions among some operations, which must not be in short
// form. An account that this directory lacks gets the ordinal zero.
func (d *Directory) findLegs(legs []shortLeg, ops []Op) []shortLeg {
	var found [findStride]Ordinal
	ids := make([]ID, 0, findStride) // of the last legs, which have no ordinals yet
	flush := func() {
		d.findAll(ids, found[:])
		for i := 0; i < len(ids); i += 2 {
			legs[len(legs)-(len(ids)-i)/2].Parties = Parties{found[i], found[i+1]}
		}
		ids = ids[:0]
	}
	for i := range ops {
		if !ops[i].Kind.HasLegs() {
			continue
		}
		count, b, _ := uvarint(ops[i].terms)
		for range count {
			var leg Leg
			b = leg.decode(b)
			ids, legs = append(ids, leg.Debit, leg.Credit), append(legs, shortLeg{amount: leg.Amount})
			if len(ids) == findStride {
				flush()
			}
		}
	}
	flush()
	return legs
}

// findStride is how many accounts findAll takes at once.
const findStride = Stride

// findAll finds some accounts. Each loop takes one link of a chain of cache misses, so that the misses overlap.
func (d *Directory) findAll(ids []ID, found []Ordinal) {
	var hashes [findStride]uint64
	for i := range ids {
		hashes[i] = d.table.hash(&ids[i])
	}
	for i := range ids {
		found[i] = d.table.first(hashes[i]).ordinal()
	}
	for i := range ids {
		found[i] = d.table.find(hashes[i], d.has)
	}
	touched := int64(0)
	for _, o := range found[:len(ids)] {
		if o != 0 {
			touched += int64(d.attributes(o).id[0]) + int64(d.attributes(o).check)
		}
	}
	runtime.KeepAlive(touched)
	for i, o := range found[:len(ids)] {
		if o != 0 && d.checked(o).id != ids[i] {
			found[i] = d.find(&ids[i]) // the tag has matched the wrong account
		}
	}
}
