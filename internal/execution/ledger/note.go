package ledger

import (
	"encoding/binary"
	"hash/crc32"
)

// From cluster version 7, a request in the log may begin with a note. It says that two members have searched history
// through a position for some of the request's operations, and agree. Execution then need not read the disk for those:
//
//	0x81, uvarint(the bytes that follow), CRC-32C, uvarint(position), and for each claim:
//	uvarint(2 * the operations since the last claim or the note, + 1 if an ending follows) [uvarint(ending)]
//
// A note is only a shortcut. A replica that ignores it searches for itself, and finds the same.

const noteTag = 0b1000_0001

// An Ending says how a hold has ended and at what position, in one word. Zero means that history has no ending.
type Ending uint64

// EndingAt returns the Ending for a record.
func EndingAt(p Position, how Outcome) Ending { return Ending(p)<<8 | Ending(how) }

// Position returns the position of the record that has ended the hold.
func (e Ending) Position() Position { return Position(e >> 8) }

// Outcome returns the outcome that a later resolve gets.
func (e Ending) Outcome() Outcome { return Outcome(e) }

// A Claim says that an operation's id is unused. For a resolve, it also says how the hold has ended.
type Claim struct {
	Place  int // of the operation
	ID     ScopedID
	Hold   ScopedID // zero unless the operation is a resolve or an adjustment
	Ending Ending
}

// ClaimOf returns the claim for an operation, with no ending.
func ClaimOf(place int, op *Op) Claim {
	if op.Kind.NamesHold() {
		return Claim{Place: place, ID: op.Scoped(), Hold: op.Hold()}
	}
	return Claim{Place: place, ID: op.Scoped()}
}

// A Note is what one member has found, in order of place.
type Note struct {
	Through Position // the last position that was searched
	Claims  []Claim
}

// check covers the ids, which the encoding leaves out. So a note that has slipped to other operations fails its check.
func (n *Note) check() uint32 {
	b := binary.AppendUvarint(nil, uint64(n.Through))
	for i := range n.Claims {
		c := &n.Claims[i]
		b = binary.AppendUvarint(append(append(b, c.ID.ID[:]...), c.Hold.ID[:]...), uint64(c.Ending))
		if c.ID.Party|c.Hold.Party != 0 {
			b = binary.LittleEndian.AppendUint32(b, uint32(c.ID.Party)<<16|uint32(c.Hold.Party))
		}
	}
	return crc32.Checksum(b, castagnoli)
}

// EncodeNote returns the note for the claims on which two members agree, or nil if there are none. The claims come from
// one member and the checksum from the other, so a bit that flips after the comparison voids the note.
func EncodeNote(own, peer Note) []byte {
	agreed, witnessed := Note{Through: min(own.Through, peer.Through)}, Note{}
	for i := range min(len(own.Claims), len(peer.Claims)) {
		if own.Claims[i] == peer.Claims[i] && own.Claims[i].ID != (ScopedID{}) {
			agreed.Claims, witnessed.Claims = append(agreed.Claims, own.Claims[i]), append(witnessed.Claims, peer.Claims[i])
		}
	}
	if len(agreed.Claims) == 0 || agreed.Through == 0 {
		return nil
	}
	witnessed.Through = min(peer.Through, own.Through)
	b, next := binary.AppendUvarint(binary.LittleEndian.AppendUint32(nil, witnessed.check()), uint64(agreed.Through)), 0
	for _, c := range agreed.Claims {
		if c.Ending == 0 {
			b = binary.AppendUvarint(b, uint64(c.Place-next)<<1)
		} else {
			b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(c.Place-next)<<1|1), uint64(c.Ending))
		}
		next = c.Place + 1
	}
	return append(binary.AppendUvarint([]byte{noteTag}, uint64(len(b))), b...)
}

func hasNote(b []byte) bool { return len(b) > 0 && b[0] == noteTag }

// A planNote is a note that has not been decoded.
type planNote struct {
	first   int // the index of the operation that follows it
	encoded []byte
}

// Notes returns the entry's notes, without any that is malformed or fails its check. Each claim's place is an index in the plan.
func (p *Plan) Notes() (notes []Note) {
	for _, each := range p.notes {
		if note, ok := p.decodeNote(each.first, each.encoded); ok {
			notes = append(notes, note)
		}
	}
	return notes
}

func (p *Plan) decodeNote(next int, b []byte) (note Note, ok bool) {
	if len(b) < crc32.Size {
		return note, false
	}
	check := binary.LittleEndian.Uint32(b)
	through, b, ok := uvarint(b[crc32.Size:])
	note.Through = Position(through)
	var op Op
	for ok && len(b) > 0 {
		var head, ending uint64
		head, b, ok = uvarint(b)
		if ok && head&1 != 0 {
			ending, b, ok = uvarint(b)
		}
		if next < 0 || next >= p.Len() || head>>1 >= uint64(p.Len()-next) {
			return note, false
		}
		next += int(head >> 1)
		p.Op(next, &op)
		claim := ClaimOf(next, &op)
		claim.Ending = Ending(ending)
		note.Claims = append(note.Claims, claim)
		next++
	}
	return note, ok && check == note.check()
}
