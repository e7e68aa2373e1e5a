package ledger

import (
	"encoding/binary"
	"hash/crc32"
	"math"
)

// This file has the rules of an open hold. holdtable.go stores the holds, and what they reserve is in each account's [standing].

// HoldRules are the rules of holds that begin with cluster version 8.
type HoldRules struct {
	// KeepsSpentLegs says that a leg without a remainder is still a leg of its hold: a party's rights depend on the leg, and
	// its accounts cannot close. The latter is fixed at a hold's first adjustment, since such an account may have closed before the upgrade.
	KeepsSpentLegs bool
	// IgnoresEarlierDeadlines says that a deadline which extends nothing takes no further right.
	IgnoresEarlierDeadlines bool
	// ListsChangedLegs says that a record has a [Remainder.Partial], if its hold stays open with the same deadline, and has more than [MaxLegsRepeated] legs.
	ListsChangedLegs bool
	// LimitsBytesOfParties says that [meanHoldBytes] applies to the holds of parties alone.
	LimitsBytesOfParties bool
	// NamesSpentLegs says that the record of a [Resolve] or an [Expiry] has the accounts of the spent legs too, whose owners may see it.
	NamesSpentLegs bool
}

// AllHoldRules returns the rules of cluster version 8.
func AllHoldRules() HoldRules { return HoldRules{true, true, true, true, true} }

// An openHold is a hold that has not ended. It has the hold's whole record, which so outlives
// retention. Its row never changes, and is also what checkpoints and cuts store:
//
//	row: uvarint(position), the record in short form as the first of a block, CRC-32C
//
// An [Adjust] replaces the row by one that begins with the remainders: see remainder.go.
type openHold struct {
	holdKey
	id     ScopedID
	row    []byte
	legsAt uint16 // the offset of the legs in the row

	// Only [Accounts.findWholeHold] sets these.
	legsEnd uint16
	madeAt  uint16 // the offset of the row as it was made, if the hold has been adjusted
	state   holdState
	link    *slot // see [holdTable.link]
}

// describe sets the hold to a transaction in short form, given its row.
func (h *openHold) describe(op *Op, party Party, at Position, row []byte) {
	memoBytes := 1 + min(len(op.Memo)>>7, 1) + len(op.Memo)
	h.holdKey, h.row, h.legsAt = holdKey{op.expires(), at}, row, uint16(len(row)-crc32.Size-memoBytes-len(op.terms))
	nameOf(&op.ID, party).put(&h.id)
}

func (h *openHold) checksum() uint32 {
	return binary.LittleEndian.Uint32(h.row[len(h.row)-crc32.Size:])
}

func (h *openHold) intact() bool {
	return len(h.row) > crc32.Size && crc32.Checksum(h.row[:len(h.row)-crc32.Size], castagnoli) == h.checksum()
}

func (h *openHold) hash() uint64 {
	return mix(mix(mix(uint64(h.position))+uint64(h.expires)) + uint64(h.checksum()))
}

// decodeHold checks the row at the front of b, and decodes its record into r. Both results alias b.
func decodeHold(b []byte, r *StoredRecord) (h openHold, ok bool) {
	if len(b) > 0 && b[0] == 0 {
		return decodeAdjustedHold(b, r)
	}
	return decodeHoldAt(b, b, r)
}

// decodeHoldAt is decodeHold, given the row from its position on.
func decodeHoldAt(b, made []byte, r *StoredRecord) (h openHold, ok bool) {
	position, rest, _ := uvarint(made)
	rest, ok = new(recordDecoder).decode(rest, r, false)
	if !ok || !r.Op.shortLegs || len(rest) < crc32.Size {
		return h, false
	}
	r.Position = Position(position)
	h.describe(&r.Op, r.Op.Party, r.Position, b[:len(b)-len(rest)+crc32.Size])
	return h, h.intact()
}

// decideHold makes the row of a hold whose legs have passed their checks.
func (a *Accounts) decideHold(d *Decision, op *Op, logged []byte, c *Context) Outcome {
	for i := range d.nets {
		if n := &d.nets[i]; n.change.negative() && !wide(n.held).minus(n.change).fitsInt64() {
			d.DeclinedAccount = a.directory.ID(n.account)
			return Overflow
		}
	}
	if int64(a.OpenHolds()) >= c.MaxHolds || a.hasItsShareOfHolds(c) || a.hasItsShareOfBytes(c) {
		return TooManyHolds
	}
	if !op.shortLegs {
		legs, short := appendShortLegs(nil, d.legs), *op
		short.terms, short.legsBytes, short.shortLegs = append(legs, op.afterLegs()...), uint16(len(legs)), true
		op, logged = &short, nil
	}
	row := binary.AppendUvarint(d.row[:0], uint64(c.Position))
	row = new(RecordEncoder).Append(row, op, &Verdict{Outcome: Applied, Time: c.Time, Writer: c.Writer, Logged: logged})
	d.row, d.holdsAdded = binary.LittleEndian.AppendUint32(row, crc32.Checksum(row, castagnoli)), 1
	d.hold.describe(op, c.Writer.party, c.Position, d.row)
	return Applied
}

// changeHolds opens or ends a decision's hold, and reserves or frees its nets. A successor reserves
// first, so that an account which both name is never without a hold.
func (a *Accounts) changeHolds(d *Decision) {
	a.changeRow(d)
	if d.successor != nil {
		a.changeRow(d.successor)
		a.reserve(d.successor.nets, 1)
	}
	a.reserve(d.nets, d.holdsAdded)
}

// changeRow adds a decision's hold to the table, or removes it.
func (a *Accounts) changeRow(d *Decision) {
	sign := d.holdsAdded
	if sign > 0 {
		a.holds.insert(&d.hold, signatureOfLegs(d.legs))
		a.widestHold = max(a.widestHold, d.hold.legCount())
	} else {
		freed := a.freedCells()
		*freed = a.holds.remove(d.hold.link, *freed, len(a.snapshots) > 0)
	}
	a.holdBytes += sign * int64(len(d.hold.row))
	if d.hold.id.Party != 0 {
		a.countPartyHold(&d.hold, sign)
	}
	a.extraLegs += sign * int64(max(len(d.legs)-1, 0))
	a.holdsHash += uint64(sign) * d.hold.hash()
}

// reserve counts one more hold with some nets for each of their accounts, or with the sign -1 one less.
func (a *Accounts) reserve(nets []net, sign int64) {
	for i := range nets {
		n := &nets[i]
		r := a.checkedRow(n.account)
		s, existed := a.editStanding(n.account, r)
		controls := s.controls.hash(n.account)
		var before uint64
		if existed {
			before = s.finishHash(controls)
		}
		s.holds += uint32(sign)
		if n.change.negative() {
			s.held -= sign * int64(n.change.low)
		} else {
			s.incoming += uint64(sign) * n.change.low
		}
		a.endEdit(n.account, r, s, before, s.finishHash(controls))
	}
}

// findHold is findWholeHold, and leaves only the binding legs.
func (a *Accounts) findHold(h *openHold, name holdName, buffer *[]byte, legs *[]shortLeg) (open bool) {
	open = a.findWholeHold(h, name, buffer, legs)
	if open {
		*legs = h.binding(*legs)
	}
	return open
}

// binding is [holdState.binding] for any hold that [Accounts.findWholeHold] has found.
func (h *openHold) binding(legs []shortLeg) []shortLeg {
	if !h.adjusted() {
		return legs
	}
	return h.state.binding(legs)
}

// findWholeHold sets h to an open hold, whose row it copies into a buffer. It appends all the hold's legs, with their remainders, to an empty list.
func (a *Accounts) findWholeHold(h *openHold, name holdName, buffer *[]byte, legs *[]shortLeg) (open bool) {
	h.link = a.holds.link(name)
	if h.link == nil {
		return false
	}
	c := a.holds.cells.at(*h.link)
	*buffer = a.holds.appendRow((*buffer)[:0], *h.link)
	h.row, h.legsAt = *buffer, c.legsAt
	name.put(&h.id)
	if !h.intact() || int(h.legsAt) > len(h.row) || !a.holds.list.isOpen(c.place) {
		a.directory.reportCorruption()
		return false
	}
	position, _, _ := uvarint(h.row)
	var rest []byte
	*legs, rest, _ = cutShortLegs(*legs, h.row[h.legsAt:], MaxLegs)
	expires, _, _ := uvarint(rest)
	h.holdKey, h.legsEnd = holdKey{int64(expires), Position(position)}, uint16(len(h.row)-len(rest))
	h.state = holdState{expires: h.expires}
	if h.adjusted() {
		h.readRemainders(*legs)
	}
	return true
}

// OpenHolds returns how many holds are open.
func (a *Accounts) OpenHolds() int { return a.holds.list.count }

// ExtraHoldLegs returns how many legs the open holds have, besides the first of each.
func (a *Accounts) ExtraHoldLegs() int64 { return a.extraLegs }

// IsOpenHold reports whether a hold with an id is open.
func (a *Accounts) IsOpenHold(id ScopedID) bool { return a.holds.link(id.name()) != nil }

// IsOverdue reports whether a hold is open although a time has reached its deadline.
func (a *Accounts) IsOverdue(id ScopedID, time int64) bool {
	if due, _ := a.holds.list.earliest(time); due == nil {
		return false
	}
	var h openHold
	return a.findHold(&h, id.name(), new([]byte), new([]shortLeg)) && h.expires <= time
}

// OpenHold returns the record of an open hold with any remainder, or nil if no hold with that id is open.
func (a *Accounts) OpenHold(id ScopedID) *Record {
	var r StoredRecord
	var h openHold
	open := a.findHold(&h, id.name(), new([]byte), new([]shortLeg))
	if _, ok := decodeHold(h.row, &r); !open || !ok || !r.Expand(a.directory) {
		return nil
	}
	return new(r.Record)
}

// NextDeadline returns the earliest deadline of an open hold, in Unix nanoseconds, or zero if none is open. It needs exclusive access.
func (a *Accounts) NextDeadline() int64 {
	if e, _ := a.holds.list.earliest(math.MaxInt64); e != nil {
		return e.expires
	}
	return 0
}

// DueExpiry returns the [Expiry] of the next hold whose deadline a time has reached, if there is one.
// That operation is applied, unless memory is corrupt.
func (a *Accounts) DueExpiry(time int64) (op Op, due bool) {
	e, _ := a.holds.list.earliest(time)
	if e == nil {
		return op, false
	}
	if a.holds.cells.has(e.first) {
		id := a.holds.cells.at(e.first).id
		op.ID, op.Party = id.ID, id.Party
	}
	op.Kind = Expiry
	return op, true
}
