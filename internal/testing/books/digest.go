package books

import (
	"cmp"
	"encoding/binary"
	"hash"
)

// This file has the encoding of a cut's digest, as docs/payments.md publishes it.

// Contents are the open holds and the accounts of a cut.
type Contents struct {
	Holds    []Record
	Accounts []Account
}

// Balanced reports whether the balances in each currency sum to zero.
func (c Contents) Balanced() bool {
	totals := map[[3]byte]sum{}
	for _, a := range c.Accounts {
		totals[a.Currency] = totals[a.Currency].plus(sumOf(a.Balance))
	}
	for _, total := range totals {
		if total != (sum{}) {
			return false
		}
	}
	return true
}

// Digest ends a cut's digest. The SHA-256 has been given the previous cut's digest, and [Record.Append] of each record since.
func (c Contents) Digest(h hash.Hash, position uint64, id ID) [32]byte {
	e := encoding{'C'}.number(int64(position)).id(id)
	h.Write(e)
	for i := range c.Holds {
		e = append(e[:0], 'H').record(&c.Holds[i])
		if m := c.Holds[i].Remainder; m != nil {
			e = append(e, 'M').remainder(m)
		}
		h.Write(e)
	}
	for _, a := range c.Accounts {
		e = append(append(e[:0], 'A').id(a.ID), a.Currency[:]...)
		e = e.number(a.Overdraft).number(a.Balance).number(a.Held).number(int64(a.Version))
		e = e.flag(a.DebitsBlocked).flag(a.CreditsBlocked).flag(a.Closed).party(a.Party)
		h.Write(e)
	}
	return [32]byte(h.Sum(nil))
}

// Append encodes a record as a digest covers it. That leaves out its hold's reference.
func (r *Record) Append(b []byte) []byte { return append(encoding(b), 'R').record(r) }

type encoding []byte

func (e encoding) record(r *Record) encoding {
	e = append(e.number(int64(r.Position)).number(r.Time), byte(r.Outcome)).text(r.Writer).id(r.ID).party(r.Party)
	if r.HoldParty != nil {
		e = append(e, 'q').count(int(*r.HoldParty))
	}
	e = append(e, byte(r.Kind))
	switch r.Kind {
	case Opening:
		e = append(e, r.Currency[:]...).number(*r.Overdraft)
	case Transfer:
		e = e.leg(r.Legs[0]).text(r.Memo)
	case Transaction, Guarded:
		e = e.legs(r.Legs).number(r.Expires).text(r.Reference).id(r.RefersTo).text(r.Memo).id(r.DeclinedAccount)
		if r.Kind == Guarded {
			e = e.guard(r)
		}
	case Adjust:
		e = e.id(r.Hold).count(len(r.Changes))
		for _, c := range r.Changes {
			e = e.count(c.Leg).number(c.Reserve).number(c.Capture)
		}
		e = e.flag(r.Finish).number(r.Until).text(r.Memo).id(r.DeclinedAccount).legs(r.HoldLegs).remainder(cmp.Or(r.Remainder, new(Remainder)))
	case Resolve:
		action := byte(2)
		if r.Post {
			action = 1
		}
		e = append(e.id(r.Hold), action).text(r.Memo).legs(r.HoldLegs)
	case Amend:
		e = optional(e.id(r.Account), r.IfVersion, func(e encoding, version uint64) encoding { return e.number(int64(version)) })
		e = optional(e, r.Overdraft, encoding.number)
		e = optional(e, r.DebitsBlocked, encoding.flag)
		e = optional(e, r.CreditsBlocked, encoding.flag).flag(r.Close).text(r.Memo)
	case Assign:
		e = e.id(r.Account).count(int(r.AssignedTo)).text(r.Memo)
	case Expiry:
		e = e.legs(r.HoldLegs)
	case Cut, HoldEnd:
	}
	return e
}

func (e encoding) number(n int64) encoding { return binary.BigEndian.AppendUint64(e, uint64(n)) }
func (e encoding) count(n int) encoding    { return binary.BigEndian.AppendUint16(e, uint16(n)) }
func (e encoding) id(id ID) encoding       { return append(e, id[:]...) }
func (e encoding) text(s string) encoding  { return append(e.count(len(s)), s...) }
func (e encoding) leg(l Leg) encoding      { return e.id(l.Debit).id(l.Credit).number(l.Amount) }

func (e encoding) party(party Party) encoding {
	if party == 0 {
		return e
	}
	return append(e, 'P').count(int(party))
}

func (e encoding) legs(legs []Leg) encoding {
	e = e.count(len(legs))
	for _, l := range legs {
		e = e.leg(l)
	}
	return e
}

func (e encoding) remainder(m *Remainder) encoding {
	return e.legs(m.Legs).number(m.Expires).flag(m.Captured)
}

func (e encoding) guard(r *Record) encoding {
	e = e.count(len(r.Conditions))
	for _, c := range r.Conditions {
		e = optional(optional(append(e.id(c.Account), byte(c.Value)), c.AtLeast, encoding.number), c.AtMost, encoding.number)
	}
	s := cmp.Or(r.Sweep, new(Sweep))
	return optional(e.id(s.Debit).id(s.Credit).number(s.Keep), s.AtMost, encoding.number).number(r.Swept)
}

func (e encoding) flag(set bool) encoding {
	if set {
		return append(e, 1)
	}
	return append(e, 0)
}

func optional[T any](e encoding, value *T, encode func(encoding, T) encoding) encoding {
	if value == nil {
		return e.flag(false)
	}
	return encode(e.flag(true), *value)
}
