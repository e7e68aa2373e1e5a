package ledger

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"iter"

	"github.com/tidwall/btree"
)

// meanHoldBytes bounds the memory of open holds that have many legs or long memos: their records
// may take this much for each hold that the limit allows. A hold with one leg and no memo takes about 60 bytes.
const meanHoldBytes = 256

// openHolds is the table of the holds that have not ended. It has their whole records, so they outlive retention.
//
// The table is a copy-on-write B-tree in the order of expiry. A snapshot of it takes constant
// time, however many holds are open. What the holds reserve is in each account's [standing].
type openHolds struct {
	byExpiry *btree.BTreeG[openHold]
	keys     map[ID]holdKey
	bytes    int64  // of all the rows
	hash     uint64 // the sum of the holds' hashes
}

// A holdKey orders holds by deadline, and then by position.
type holdKey struct {
	expires  int64 // in Unix nanoseconds
	position Position
}

// An openHold is one hold. Its row never changes, and is also what checkpoints and cuts store:
//
//	row: uvarint(position), the record in short form as the first of a block, CRC-32C
type openHold struct {
	holdKey
	row []byte
}

func newOpenHolds() openHolds {
	return openHolds{keys: map[ID]holdKey{}, byExpiry: newTree(func(x, y openHold) bool {
		return x.expires < y.expires || x.expires == y.expires && x.position < y.position
	})}
}

func newTree[Row any](less func(x, y Row) bool) *btree.BTreeG[Row] {
	return btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})
}

// rowsOf yields count of a tree's rows, after skipping some.
func rowsOf[Row any](tree *btree.BTreeG[Row], skip, count int) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		if first, ok := tree.GetAt(skip); ok && count > 0 {
			tree.Ascend(first, func(row Row) bool {
				count--
				return yield(row) && count > 0
			})
		}
	}
}

func (h *openHold) checksum() uint32 {
	return binary.LittleEndian.Uint32(h.row[len(h.row)-crc32.Size:])
}

func (h *openHold) intact() bool {
	return crc32.Checksum(h.row[:len(h.row)-crc32.Size], castagnoli) == h.checksum()
}

func (h *openHold) hash() uint64 {
	return mix(mix(mix(uint64(h.position))+uint64(h.expires)) + uint64(h.checksum()))
}

// decodeHold checks the row at the front of b, and decodes its record into r. Both results alias b.
func decodeHold(b []byte, r *StoredRecord) (h openHold, ok bool) {
	position, rest, _ := uvarint(b)
	rest, ok = new(recordDecoder).decode(rest, r, false)
	if !ok || !r.Op.shortLegs || len(rest) < crc32.Size {
		return h, false
	}
	r.Position = Position(position)
	expires, _, _ := uvarint(r.Op.terms[r.Op.legsBytes:])
	h = openHold{holdKey{int64(expires), r.Position}, b[:len(b)-len(rest)+crc32.Size]}
	return h, h.intact()
}

// decideHold makes the row of a hold whose legs have passed their checks. rest is the part of its terms that follows the legs.
func (a *Accounts) decideHold(d *Decision, op *Op, rest []byte, c *Context) Outcome {
	for _, n := range d.nets {
		if n.change.negative() && !wide(a.standingOf(n.account).held).minus(n.change).fitsInt64() {
			d.DeclinedAccount = a.directory.ID(n.account)
			return Overflow
		}
	}
	if int64(a.OpenHolds()) >= c.MaxHolds || a.holds.bytes/meanHoldBytes >= max(c.MaxHolds, DefaultMaxHolds) {
		return TooManyHolds
	}
	short := *op
	if !short.shortLegs {
		short.terms, short.shortLegs = append(appendShortLegs(nil, d.legs), rest...), true
	}
	row := binary.AppendUvarint(d.row[:0], uint64(c.Position))
	row = new(RecordEncoder).Append(row, &short, &Verdict{Outcome: Applied, Time: c.Time, Writer: c.Writer})
	d.row = binary.LittleEndian.AppendUint32(row, crc32.Checksum(row, castagnoli))
	expires, _, _ := uvarint(rest)
	d.holdID, d.hold, d.holdsAdded = op.ID, openHold{holdKey{int64(expires), c.Position}, d.row}, 1
	return Applied
}

// changeHolds opens or ends a decision's hold, and reserves or frees its nets.
func (a *Accounts) changeHolds(d *Decision) {
	t, sign := &a.holds, d.holdsAdded
	if sign > 0 {
		t.keys[d.holdID] = d.hold.holdKey
		t.byExpiry.Load(openHold{d.hold.holdKey, bytes.Clone(d.hold.row)}) // Load is quick if the deadline is the latest
	} else {
		delete(t.keys, d.holdID)
		t.byExpiry.Delete(d.hold)
	}
	t.bytes += sign * int64(len(d.hold.row))
	t.hash += uint64(sign) * d.hold.hash()
	for _, n := range d.nets {
		a.changeStanding(n.account, func(s standing) standing {
			s.holds += uint32(sign)
			if n.change.negative() {
				s.held -= sign * int64(n.change.low)
			} else {
				s.incoming += uint64(sign) * n.change.low
			}
			return s
		})
	}
}

// findHold decodes the record of an open hold into r.
func (a *Accounts) findHold(id ID, r *StoredRecord) (openHold, bool) {
	key, open := a.holds.keys[id]
	if !open {
		return openHold{}, false
	}
	stored, _ := a.holds.byExpiry.Get(openHold{holdKey: key})
	h, ok := decodeHold(stored.row, r)
	if !ok || h.holdKey != key || r.Op.ID != id {
		a.directory.reportCorruption()
		return openHold{}, false
	}
	return h, true
}

// OpenHolds returns how many holds are open.
func (a *Accounts) OpenHolds() int { return a.holds.byExpiry.Len() }

// IsOpenHold reports whether a hold with an id is open.
func (a *Accounts) IsOpenHold(id ID) bool {
	_, open := a.holds.keys[id]
	return open
}

// OpenHold returns the record of an open hold, or nil if no hold with that id is open. Its memo must not be changed.
func (a *Accounts) OpenHold(id ID) *Record {
	var r StoredRecord
	if _, open := a.findHold(id, &r); !open || !r.Expand(a.directory) {
		return nil
	}
	return new(r.Record)
}

// NextDeadline returns the earliest deadline of an open hold, in Unix nanoseconds, or zero if none is open.
func (a *Accounts) NextDeadline() int64 {
	first, _ := a.holds.byExpiry.Min()
	return first.expires
}

// DueExpiry returns the [Expiry] of the next hold whose deadline a time has reached, if there is one.
func (a *Accounts) DueExpiry(time int64) (op Op, due bool) {
	first, ok := a.holds.byExpiry.Min()
	if !ok || first.expires > time {
		return op, false
	}
	var r StoredRecord
	if h, ok := decodeHold(first.row, &r); !ok || h.holdKey != first.holdKey {
		a.directory.reportCorruption()
		return op, false
	}
	return Op{Kind: Expiry, ID: r.Op.ID}, true
}
