package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
)

// A Digest computes the digest of a cut, which is one link of a hash chain. Its encoding is published for
// auditors, and must never change. It has only what the public API shows. The digest is SHA-256 of:
//
//	the previous cut's digest                                 32 zero bytes for a log's first cut
//	"R" record     for each record between the two cuts       none for a log's first cut
//	"C" position:8 id:16                                      of this cut
//	"H" record     for each open hold, in the cut's order; then "M" remainder if the hold has been adjusted
//	"A" account    for each account, in the cut's order
//
//	account:  id:16 currency:3 overdraft:8 balance:8 held:8 version:8 debits_blocked:1 credits_blocked:1 closed:1 party
//	record:   position:8 time:8 outcome:1 writer:text id:16 party, and then one of
//	          "o" currency:3 overdraft:8                                                  an opening
//	          "t" leg memo:text                                                           a transfer
//	          "x" legs expires:8 reference:text refers_to:16 memo:text declined_account:16   a transaction
//	          "r" hold:16 action:1 memo:text hold_legs:legs                               a resolve
//	          "q" hold_party:2, and then "r" or "j" with its fields                       if it names its hold's party
//	          "s" account:16 party:2 memo:text                                            an assignment
//	          "a" account:16 if_version:?8 overdraft:?8 debits_blocked:?1 credits_blocked:?1 close:1 memo:text
//	          "c"                                                                         a cut that was declined
//	          "e" hold_legs:legs                                                          an expiry; its id is the hold's
//	          "n"                                                                         a hold's end; its id is the hold's
//	          "j" hold:16 count:2 change... finish:1 expires:8 memo:text declined_account:16 hold_legs:legs remainder     an adjustment
//	          "g" the fields of "x", count:2 condition... debit:16 credit:16 keep:8 at_most:?8 swept:8     a guarded transaction
//	change:   leg:2 reserve:8 capture:8
//	remainder: legs expires:8 captured:1                                                  all zeros for a declined adjustment
//	condition: account:16 value:1 at_least:?8 at_most:?8
//	party:    nothing if there is none, or else "P" number:2
//	legs:     count:2 leg...
//	leg:      debit:16 credit:16 amount:8
//	text:     length:2 bytes
//	?n:       the byte 0 if the field is not set, or else the byte 1 and n bytes
//
// Sizes are in bytes. Numbers are big-endian, in two's complement, and times are Unix nanoseconds.
// An unlimited overdraft is -1. An id or a deadline that is absent is all zeros. A record's front and its hold's reference are left out.
type Digest struct {
	hash    hash.Hash
	pending digestBytes // not yet hashed, since SHA-256 is faster on long inputs
}

// NewDigest begins the digest of the cut that follows the one with a given digest. Call its methods in the order of the encoding.
func NewDigest(previous [32]byte) *Digest {
	return &Digest{hash: sha256.New(), pending: previous[:]}
}

// AddRecord takes the next record after the previous cut.
func (d *Digest) AddRecord(r *Record) { d.add(d.pending.tag('R').record(r)) }

// AddCut ends the records.
func (d *Digest) AddCut(at Position, id ID) { d.add(d.pending.tag('C').number(int64(at)).id(&id)) }

// AddHold takes the cut's next open hold.
func (d *Digest) AddHold(r *Record) {
	b := d.pending.tag('H').record(r)
	if r.Remainder != nil {
		b = b.tag('M').remainder(r.Remainder)
	}
	d.add(b)
}

// AddAccount takes the cut's next account.
func (d *Digest) AddAccount(a *Account) {
	b := append(d.pending.tag('A').id(&a.ID), a.Currency[:]...)
	b = b.number(a.Overdraft).number(a.Balance).number(a.Held).number(int64(a.Version))
	d.add(b.flag(a.DebitsBlocked).flag(a.CreditsBlocked).flag(a.Closed).party(a.Party))
}

// Sum returns the digest.
func (d *Digest) Sum() [32]byte {
	d.flush()
	return [32]byte(d.hash.Sum(nil))
}

// AppendState encodes a digest that is under way. Checkpoints store these bytes, so a test pins them.
func (d *Digest) AppendState(b []byte) []byte {
	d.flush()
	b, _ = d.hash.(encoding.BinaryAppender).AppendBinary(b) // SHA-256 returns no error
	return b
}

// ResumeDigest decodes what [Digest.AppendState] wrote.
func ResumeDigest(state []byte) (*Digest, error) {
	d := &Digest{hash: sha256.New()}
	return d, d.hash.(encoding.BinaryUnmarshaler).UnmarshalBinary(state)
}

func (d *Digest) add(pending digestBytes) {
	d.pending = pending
	if len(pending) >= 8<<10 {
		d.flush()
	}
}

func (d *Digest) flush() {
	d.hash.Write(d.pending)
	d.pending = d.pending[:0]
}

// digestBytes has a method that appends each item of the encoding.
type digestBytes []byte

func (b digestBytes) tag(t byte) digestBytes { return append(b, t) }
func (b digestBytes) id(id *ID) digestBytes  { return append(b, id[:]...) }

func (b digestBytes) number(n int64) digestBytes { return binary.BigEndian.AppendUint64(b, uint64(n)) }

func (b digestBytes) length(n int) digestBytes  { return binary.BigEndian.AppendUint16(b, uint16(n)) }
func (b digestBytes) text(s string) digestBytes { return append(b.length(len(s)), s...) }
func (b digestBytes) memo(m []byte) digestBytes { return append(b.length(len(m)), m...) }

func (b digestBytes) flag(set bool) digestBytes {
	if set {
		return append(b, 1)
	}
	return append(b, 0)
}

func (b digestBytes) party(p Party) digestBytes {
	if p == 0 {
		return b
	}
	return b.tag('P').length(int(p))
}

func (b digestBytes) legs(legs []Leg) digestBytes {
	b = b.length(len(legs))
	for i := range legs {
		b = b.id(&legs[i].Debit).id(&legs[i].Credit).number(legs[i].Amount)
	}
	return b
}

func (b digestBytes) record(r *Record) digestBytes {
	op := &r.Op
	b = b.number(int64(r.Position)).number(r.Time).tag(byte(r.Outcome)).text(r.Writer.Name).id(&op.ID).party(op.Party)
	switch op.Kind {
	case OpenAccount:
		return append(b.tag('o'), op.Currency[:]...).number(op.Overdraft)
	case Transfer:
		return b.tag('t').id(&op.Debit).id(&op.Credit).number(op.Amount).memo(op.Memo)
	case Transaction:
		return b.tag('x').transaction(r)
	case Guarded:
		return b.tag('g').transaction(r).guard(op.Guard()).number(r.Swept)
	case Adjust:
		return b.holdParty(op.holdParty()).tag('j').adjustment(op.Adjust()).id(&r.DeclinedAccount).legs(r.HoldLegs).remainder(cmp.Or(r.Remainder, &Remainder{}))
	case Resolve:
		t := op.Resolve()
		return b.holdParty(t.HoldParty).tag('r').id(&t.Hold).tag(byte(t.Action)).memo(t.Memo).legs(r.HoldLegs)
	case Amend:
		return b.tag('a').amendment(op.Amend())
	case Assign:
		t := op.Assign()
		return b.tag('s').id(&t.Account).length(int(t.Party)).memo(t.Memo)
	case Cut:
		return b.tag('c')
	case Expiry:
		return b.tag('e').legs(r.HoldLegs)
	case HoldEnd:
		return b.tag('n')
	}
	return b
}

func (b digestBytes) amendment(t AmendTerms) digestBytes {
	b = b.id(&t.Account).flag(t.IfVersion != nil)
	if t.IfVersion != nil {
		b = b.number(int64(*t.IfVersion))
	}
	b = b.flag(t.Overdraft != nil)
	if t.Overdraft != nil {
		b = b.number(*t.Overdraft)
	}
	for _, blocked := range [...]*bool{t.DebitsBlocked, t.CreditsBlocked} {
		b = b.flag(blocked != nil)
		if blocked != nil {
			b = b.flag(*blocked)
		}
	}
	return b.flag(t.Close).memo(t.Memo)
}

func (b digestBytes) transaction(r *Record) digestBytes {
	t := r.Op.Transaction()
	return b.legs(t.Legs).number(t.Expires).text(t.Reference).id(&t.RefersTo).memo(t.Memo).id(&r.DeclinedAccount)
}

func (b digestBytes) bound(bound Bound) digestBytes {
	if !bound.Set {
		return b.flag(false)
	}
	return b.flag(true).number(bound.Limit)
}

func (b digestBytes) guard(g Guard) digestBytes {
	b = b.length(len(g.Conditions))
	for _, c := range g.Conditions {
		b = b.id(&c.Account).tag(byte(c.Value)).bound(c.AtLeast).bound(c.AtMost)
	}
	return b.id(&g.Sweep.Debit).id(&g.Sweep.Credit).number(g.Sweep.Keep).bound(g.Sweep.AtMost)
}

func (b digestBytes) adjustment(t AdjustTerms) digestBytes {
	b = b.id(&t.Hold).length(len(t.Changes))
	for _, c := range t.Changes {
		b = b.length(c.Leg).number(c.Reserve).number(c.Capture)
	}
	return b.flag(t.Finish).number(t.Expires).memo(t.Memo)
}

func (b digestBytes) remainder(m *Remainder) digestBytes {
	return b.legs(m.Legs).number(m.Expires).flag(m.Captured)
}

func (b digestBytes) holdParty(party *Party) digestBytes {
	if party == nil {
		return b
	}
	return b.tag('q').length(int(*party))
}
