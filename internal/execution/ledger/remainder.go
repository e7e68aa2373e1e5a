package ledger

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
)

// The row of a hold that has been adjusted begins with its remainders. No other row begins with zero, which is no position.
// The hold's own record follows unchanged, since it answers retries. The record of an applied [Adjust] has the hold before and after.
//
//	row:     0, uvarint(position of the latest Adjust), state, uvarint(len(legs)), uvarint(remainder) for each leg, the row as it was made, CRC-32C
//	details: state, uvarint(len(legs)), legs, [len(reference), reference]
//	state:   uvarint(expires), 1 if anything has been captured or else 0
//	leg:     uvarint(debit), uvarint(credit), uvarint(remainder before), uvarint(remainder after)

const maxAdjustDetailsBytes = 9 + 1 + 2 + MaxLegs*(2*binary.MaxVarintLen32+2*9) + 1 + MaxReferenceBytes

// A Remainder is what adjustments have left of a hold.
type Remainder struct {
	Legs     []Leg // all the hold's legs, in their order, with what each still reserves; that may be zero
	Expires  int64 // the hold's deadline, in Unix nanoseconds
	Captured bool  // some adjustment has moved money
}

// A holdState is a [Remainder] without its legs.
type holdState struct {
	expires  int64
	captured bool
}

func (s holdState) append(b []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(s.expires)), flagIf(s.captured, 1))
}

func cutHoldState(b []byte) (s holdState, rest []byte) {
	expires, rest, _ := uvarint(b)
	if len(rest) == 0 || rest[0] > 1 || expires > math.MaxInt64 {
		return s, nil
	}
	return holdState{int64(expires), rest[0] == 1}, rest[1:]
}

// ending returns the outcome that later attempts get after an [Adjust], or zero if the hold stays open.
func (s holdState) ending(remains bool) Outcome {
	switch {
	case remains:
		return 0
	case s.captured:
		return HoldPosted
	}
	return HoldVoided
}

func (h *openHold) adjusted() bool { return h.row[0] == 0 }

// cutChange returns the position of the latest [Adjust] in a row that has been adjusted, and what follows.
func cutChange(row []byte) (at Position, rest []byte) {
	position, rest, _ := uvarint(row[1:])
	return Position(position), rest
}

// remainders returns a row that has been adjusted, from its state on.
func (h *openHold) remainders() []byte {
	_, rest := cutChange(h.row)
	return rest
}

// cutRemainders reads a row from its state on. It sets the amounts of some legs, which may be none. The rest is nil after a failure.
func cutRemainders(b []byte, legs []shortLeg) (s holdState, rest []byte) {
	s, rest = cutHoldState(b)
	count, rest, _ := uvarint(rest)
	for i := range int(min(count, MaxLegs)) {
		var amount uint64
		amount, rest, _ = uvarint(rest)
		if i < len(legs) {
			legs[i].amount = int64(amount)
		}
	}
	return s, rest
}

// withoutSpentLegs removes the legs that have no remainder. Such a leg reserves nothing, and does not keep its accounts from closing.
func withoutSpentLegs(legs []shortLeg) []shortLeg {
	return slices.DeleteFunc(legs, func(leg shortLeg) bool { return leg.amount == 0 })
}

// withRemainders returns the hold with another state and other amounts. Its row is appended to an empty buffer.
func (h *openHold) withRemainders(row []byte, at Position, s holdState, legs []shortLeg) openHold {
	row = binary.AppendUvarint(s.append(binary.AppendUvarint(append(row, 0), uint64(at))), uint64(len(legs)))
	for _, leg := range legs {
		row = binary.AppendUvarint(row, uint64(leg.amount))
	}
	made := h.row
	if h.adjusted() {
		_, made = cutRemainders(h.remainders(), nil)
	}
	row = append(row, made[:len(made)-crc32.Size]...)
	row = binary.LittleEndian.AppendUint32(row, crc32.Checksum(row, castagnoli))
	return openHold{holdKey: holdKey{s.expires, at}, id: h.id, row: row, legsAt: uint16(len(row) - len(h.row) + int(h.legsAt))}
}

// readRemainders completes [Accounts.findHold] for a row that has been adjusted, and returns the legs that remain.
func (h *openHold) readRemainders(legs []shortLeg) []shortLeg {
	at, rest := cutChange(h.row)
	s, _ := cutRemainders(rest, legs)
	h.holdKey = holdKey{s.expires, at}
	return withoutSpentLegs(legs)
}

// decodeAdjustedHold is [decodeHold] for a row that has been adjusted. The remainders become the record's details.
func decodeAdjustedHold(b []byte, r *StoredRecord) (h openHold, ok bool) {
	at, rest := cutChange(b)
	s, made := cutRemainders(rest, nil)
	if len(made) == 0 || made[0] == 0 {
		return h, false
	}
	h, ok = decodeHoldAt(b, made, r)
	h.holdKey, r.details = holdKey{s.expires, at}, rest[:len(rest)-len(made)]
	return h, ok
}

// sumHold sets the legs and the nets to what remains of a hold that [decodeHold] has read.
func (n *netting) sumHold(r *StoredRecord) {
	n.legs = decodeShortLegs(n.legs[:0], r.Op.terms, MaxLegs)
	if r.details != nil {
		cutRemainders(r.details, n.legs)
		n.legs = withoutSpentLegs(n.legs)
	}
	n.sumLegs()
}

// expandRemainder completes the record of an open hold that has been adjusted, after its operation has been expanded.
func (r *StoredRecord) expandRemainder() {
	legs := r.Op.Transaction().Legs
	amounts := make([]shortLeg, len(legs))
	s, _ := cutRemainders(r.details, amounts)
	for i := range legs {
		legs[i].Amount = amounts[i].amount
	}
	r.Remainder = &Remainder{legs, s.expires, s.captured}
}

func appendAdjustedLegs(b []byte, legs []adjustedLeg) []byte {
	b = binary.AppendUvarint(b, uint64(len(legs)))
	for i := range legs {
		leg := &legs[i]
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(leg.Debit)), uint64(leg.Credit))
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(leg.before)), uint64(leg.after))
	}
	return b
}

// adjustedLegs reads the details of an applied [Adjust], and appends the legs to an empty list. It also returns what follows them.
func (r *StoredRecord) adjustedLegs(legs []adjustedLeg) (_ []adjustedLeg, s holdState, rest []byte, ok bool) {
	s, rest = cutHoldState(r.details)
	count, rest, ok := uvarint(rest)
	for ok = ok && count <= MaxLegs; count > 0 && ok; count-- {
		var n [4]uint64
		for i := range n {
			n[i], rest, ok = uvarint(rest)
		}
		ok = ok && min(n[0], n[1]) > 0 && n[0]|n[1] <= math.MaxUint32 && n[2]|n[3] <= math.MaxInt64
		legs = append(legs, adjustedLeg{Parties: Parties{Ordinal(n[0]), Ordinal(n[1])}, before: int64(n[2]), after: int64(n[3])})
	}
	for _, c := range r.Op.adjustIn(make([]Change, 0, usualChanges)).Changes {
		if c.Leg >= len(legs) {
			return nil, s, nil, false
		}
		legs[c.Leg].moved = c.Capture
	}
	return legs, s, rest, ok
}

func (r *StoredRecord) decodeAdjustDetails() bool {
	legs, _, rest, ok := r.adjustedLegs(make([]adjustedLeg, 0, usualChanges))
	for i := range legs {
		r.Parties = Parties{max(r.Parties.Debit, legs[i].Debit), max(r.Parties.Credit, legs[i].Credit)}
	}
	return ok && isReference(rest)
}

func (r *StoredRecord) expandAdjust(d *Directory) {
	legs, s, reference, _ := r.adjustedLegs(make([]adjustedLeg, 0, usualChanges))
	r.HoldLegs, r.HoldReference = nil, referenceIn(reference)
	r.Remainder = &Remainder{make([]Leg, len(legs)), s.expires, s.captured}
	for i := range legs {
		leg := Leg{d.ID(legs[i].Debit), d.ID(legs[i].Credit), legs[i].before}
		if leg.Amount > 0 {
			r.HoldLegs = append(r.HoldLegs, leg)
		}
		leg.Amount = legs[i].after
		r.Remainder.Legs[i] = leg
	}
}

// Append encodes a remainder for a client, as uvarint(expires), a byte that is 1 if anything has been captured, and legs.
func (m *Remainder) Append(b []byte) []byte {
	return AppendLegs(holdState{m.Expires, m.Captured}.append(b), m.Legs)
}

// DecodeRemainder decodes what [Remainder.Append] wrote at the front of b.
func DecodeRemainder(b []byte) (m *Remainder, rest []byte, ok bool) {
	s, rest := cutHoldState(b)
	count, rest, ok := uvarint(rest)
	m = &Remainder{make([]Leg, min(count, MaxLegs)), s.expires, s.captured}
	for i := range m.Legs {
		if len(rest) <= 2*idBytes {
			return nil, nil, false
		}
		rest = m.Legs[i].decode(rest)
	}
	return m, rest, ok && count <= MaxLegs && rest != nil
}

// Deadline returns when the hold of an expanded record expires, in Unix nanoseconds.
func (r *Record) Deadline() int64 {
	if r.Remainder != nil {
		return r.Remainder.Expires
	}
	return r.Op.expires()
}
