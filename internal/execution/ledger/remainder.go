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
//	state:   uvarint(expires), flags
//	leg:     uvarint(debit), uvarint(credit), uvarint(remainder before), uvarint(remainder after)

// These are the flags of a [holdState]. Cluster version 7 has only the first.
const (
	capturedFlag = 1 << iota
	partialFlag
	keepsSpentLegsFlag
	allStateFlags = 1<<iota - 1
)

// MaxLegsRepeated is the most legs that a hold may have for every record of an [Adjust] to list them all.
// See [HoldRules.ListsChangedLegs], and journal/what-an-operation-costs.md for the number.
const MaxLegsRepeated = 8

const (
	maxAdjustedLegBytes    = 2*binary.MaxVarintLen32 + 2*9
	maxAdjustDetailsBytes  = 9 + 1 + 2 + MaxLegs*maxAdjustedLegBytes + 1 + MaxReferenceBytes
	maxRemaindersHeadBytes = 1 + 9 + 9 + 1 + 2 // of a row, before its first remainder
)

// A Remainder is what adjustments have left of a hold.
type Remainder struct {
	Legs     []Leg // all the hold's legs, in their order, with what each still reserves; that may be zero
	Expires  int64 // the hold's deadline, in Unix nanoseconds
	Captured bool  // some adjustment has moved money
	// Partial says that the hold stays open, and that Legs has only the leg of each of the adjustment's changes, in their order.
	Partial bool
}

// LegOf returns the leg of an adjustment's change, given the change's place among the others. The remainder may be nil.
func (m *Remainder) LegOf(place int, c Change) (_ Leg, listed bool) {
	if m != nil && !m.Partial {
		place = c.Leg
	}
	if m == nil || place >= len(m.Legs) {
		return Leg{}, false
	}
	return m.Legs[place], true
}

// A holdState is a [Remainder] without its legs.
type holdState struct {
	expires           int64
	captured, partial bool
	keepsSpentLegs    bool // see [HoldRules.KeepsSpentLegs]
}

func (s holdState) withLegs(legs []Leg) *Remainder {
	return &Remainder{Legs: legs, Expires: s.expires, Captured: s.captured, Partial: s.partial}
}

func (s holdState) append(b []byte) []byte {
	flags := flagIf(s.captured, capturedFlag) | flagIf(s.partial, partialFlag) | flagIf(s.keepsSpentLegs, keepsSpentLegsFlag)
	return append(binary.AppendUvarint(b, uint64(s.expires)), flags)
}

func cutHoldState(b []byte) (s holdState, rest []byte) {
	expires, rest, _ := uvarint(b)
	if len(rest) == 0 || rest[0] > allStateFlags || expires > math.MaxInt64 {
		return s, nil
	}
	flags := rest[0]
	return holdState{int64(expires), flags&capturedFlag != 0, flags&partialFlag != 0, flags&keepsSpentLegsFlag != 0}, rest[1:]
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

// legCount returns how many legs the hold was made with.
func (h *openHold) legCount() int {
	count, _, _ := uvarint(h.row[h.legsAt:])
	return int(count)
}

// maxRowBytes bounds the hold's row, whatever adjustments follow. No adjustment changes the bound.
func (h *openHold) maxRowBytes() int64 {
	const madeHead = 9 + maxFramingBytes - MaxWriterTagBytes + 9 + opHeaderBytes
	return int64(maxRemaindersHeadBytes + 9*h.legCount() + madeHead + len(h.row) - int(h.legsAt))
}

// cutChange returns the position of the latest [Adjust] in a row that has been adjusted, and what follows.
func cutChange(row []byte) (at Position, rest []byte) {
	position, rest, _ := uvarint(row[1:])
	return Position(position), rest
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

// binding leaves those legs of an adjusted hold by which the hold counts as open for their accounts.
func (s holdState) binding(legs []shortLeg) []shortLeg {
	if s.keepsSpentLegs {
		return legs
	}
	return withoutSpentLegs(legs)
}

// withoutSpentLegs removes the legs that have no remainder.
func withoutSpentLegs(legs []shortLeg) []shortLeg {
	return slices.DeleteFunc(legs, func(leg shortLeg) bool { return leg.amount == 0 })
}

// withRemainders returns a hold that [Accounts.findWholeHold] has found, with another state and other amounts. Its row is appended to an empty buffer.
func (h *openHold) withRemainders(row []byte, at Position, s holdState, legs []shortLeg) openHold {
	row = binary.AppendUvarint(s.append(binary.AppendUvarint(append(row, 0), uint64(at))), uint64(len(legs)))
	for _, leg := range legs {
		row = binary.AppendUvarint(row, uint64(leg.amount))
	}
	made := h.row
	if h.adjusted() {
		made = h.row[h.madeAt:]
	}
	row = append(row, made[:len(made)-crc32.Size]...)
	row = binary.LittleEndian.AppendUint32(row, crc32.Checksum(row, castagnoli))
	return openHold{holdKey: holdKey{s.expires, at}, id: h.id, row: row, legsAt: uint16(len(row) - len(h.row) + int(h.legsAt))}
}

// readRemainders completes [Accounts.findWholeHold] for a row that has been adjusted, and sets the amounts of its legs.
func (h *openHold) readRemainders(legs []shortLeg) {
	at, rest := cutChange(h.row)
	h.state, rest = cutRemainders(rest, legs)
	h.holdKey, h.madeAt = holdKey{h.state.expires, at}, uint16(len(h.row)-len(rest))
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

// sumHold sets the legs and the nets to the binding legs of a hold that [decodeHold] has read.
func (n *netting) sumHold(r *StoredRecord) {
	n.legs = decodeShortLegs(n.legs[:0], r.Op.terms, MaxLegs)
	if r.details != nil {
		s, _ := cutRemainders(r.details, n.legs)
		n.legs = s.binding(n.legs)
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
	r.Remainder = s.withLegs(legs)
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
	changes := r.Op.adjustIn(make([]Change, 0, usualChanges)).Changes
	for place, c := range changes {
		if !s.partial {
			place = c.Leg
		}
		if place >= len(legs) {
			return nil, s, nil, false
		}
		legs[place].moved = c.Capture
	}
	return legs, s, rest, ok && (!s.partial || len(legs) == len(changes))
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
	r.Remainder = s.withLegs(make([]Leg, len(legs)))
	for i := range legs {
		leg := Leg{d.ID(legs[i].Debit), d.ID(legs[i].Credit), legs[i].before}
		if leg.Amount > 0 {
			r.HoldLegs = append(r.HoldLegs, leg)
		}
		leg.Amount = legs[i].after
		r.Remainder.Legs[i] = leg
	}
}

// Append encodes a remainder for a client, as a state and legs.
func (m *Remainder) Append(b []byte) []byte {
	return AppendLegs(holdState{expires: m.Expires, captured: m.Captured, partial: m.Partial}.append(b), m.Legs)
}

// DecodeRemainder decodes what [Remainder.Append] wrote at the front of b.
func DecodeRemainder(b []byte) (m *Remainder, rest []byte, ok bool) {
	s, rest := cutHoldState(b)
	count, rest, ok := uvarint(rest)
	m = s.withLegs(make([]Leg, min(count, MaxLegs)))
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
