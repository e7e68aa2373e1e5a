package vsr

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/lineage"
)

// MaxSlots bounds the number of a cluster's replicas, members and standbys together.
const MaxSlots = 16

// A Slot is a replica's fixed number in the cluster, below MaxSlots. A machine's
// certificate proves its slot.
type Slot uint8

// An Incarnation identifies one life of one process. It is random, and a process
// never takes its own from disk, so no later process can send messages as an
// earlier one. Zero means nobody.
type Incarnation uint64

func (i Incarnation) String() string { return fmt.Sprintf("%016x", uint64(i)) }

// A View is a period with at most one primary: Raft's term. Only the replica in
// slot v mod MaxSlots can be the primary of view v. That rule does not depend on the
// membership, so replicas that disagree about the members agree about a view's owner.
type View uint64

// An Index numbers the log's entries from 1: the paper's op-number. An entry
// holds many client operations, whose positions the state machine assigns.
type Index uint64

// A Hash is an entry's checksum. It covers the previous entry's hash, so two logs
// that hold an entry with the same hash are equal up to that entry.
type Hash [16]byte

// A LogID is the random id that a log gets when its cluster is founded. It keeps
// apart the disks of different foundings. Zero means that no id is known.
type LogID [16]byte

func (id LogID) String() string { return hex.EncodeToString(id[:]) }

// A Point names an entry, and with it the whole log that ends there. The zero
// Point is the empty log.
type Point struct {
	Index Index
	View  View // the view in which the entry was first appended
	Hash  Hash
}

// Beats reports whether the log that ends at p is better than the log that ends at
// q: its last entry is from a later view, or from the same view and at a higher
// index. This is Raft's "more up-to-date".
//
// Every view begins with an entry of its own. So the view of a log's last entry
// is the paper's last-normal view, and that view cannot rise before the replica
// holds the whole log with which the view began.
func (p Point) Beats(q Point) bool {
	if p.View != q.View {
		return p.View > q.View
	}
	return p.Index > q.Index
}

func (p Point) String() string { return fmt.Sprintf("%d@v%d", p.Index, p.View) }

// A Roster says which slots make up the cluster, and which incarnation may vote in each.
// It plays the part of Raft's configuration, and only entries in the log change it.
type Roster struct {
	Log      LogID                 // the log that the roster belongs to
	Members  SlotSet               // the 3, 5 or 7 slots that count toward a quorum
	Standbys SlotSet               // the other slots of the cluster, which hold everything and never count
	Epoch    uint64                // how often Members or Standbys have changed since the founding
	Version  Version               // the cluster version
	Seats    [MaxSlots]Incarnation // by slot; zero where the seat is vacant
	Disks    [MaxSlots]DiskID      // the disk under each seat, or last under a vacant seat; zero if not known
}

// seat gives a slot's seat to an incarnation on a disk. Zeros make the slot as if it had never had a seat.
func (r *Roster) seat(slot Slot, incarnation Incarnation, disk DiskID) {
	r.Seats[slot], r.Disks[slot] = incarnation, disk
}

// vacate empties a seat. The seat goes on naming its last disk, so that a roll call can tell that disk from
// the slot's earlier disks. The builds of the first cluster version would take such a seat for a filled one.
func (r *Roster) vacate(slot Slot) {
	r.Seats[slot] = 0
	if r.Version < vacanciesNameDisks {
		r.Disks[slot] = 0
	}
}

// Vacated returns the roster with every seat vacant, and naming no disk.
func (r Roster) Vacated() Roster {
	clear(r.Seats[:])
	clear(r.Disks[:])
	return r
}

// Slots returns the members and the standbys.
func (r Roster) Slots() SlotSet { return r.Members | r.Standbys }

// Has reports whether the roster seats this incarnation in this slot.
func (r Roster) Has(slot Slot, incarnation Incarnation) bool {
	return incarnation != 0 && r.Seats[slot] == incarnation
}

// seatsMember reports whether a slot is a member, and is not vacant.
func (r Roster) seatsMember(slot Slot) bool { return r.Members.Has(slot) && r.Seats[slot] != 0 }

// Seated returns the slots that are not vacant.
func (r Roster) Seated() SlotSet {
	return FirstSlots(MaxSlots).Where(func(slot Slot) bool { return r.Seats[slot] != 0 })
}

// A Base summarises a committed prefix of the log, like the metadata of a Raft
// snapshot. It is all that the protocol needs to know of those entries. Every
// checkpoint holds a Base.
type Base struct {
	Point                  // the last entry of the prefix
	Time     int64         // that entry's [Entry.Time], in Unix nanoseconds
	Age      time.Duration // that entry's [Entry.Age]
	Roster   Roster        // the latest roster in the prefix
	RosterAt Point         // the entry that set Roster

	// These are zero before cluster version 5.
	Generations lineage.List
	LastWrite   Point // the last entry of operations or settings
}

// Advance extends the prefix by its next entry.
func (b *Base) Advance(e *Entry) {
	b.Generations = generationsAfter(b.Generations, b.Point, e)
	b.Point, b.Time, b.Age = e.Point, e.Time, e.Age
	if b.Roster.Version >= generationsFrom && e.Kind.isWrite() {
		b.LastWrite = e.Point
	}
	if e.Kind.SetsRoster() {
		b.Roster, b.RosterAt = *e.Roster, e.Point
	}
}

// Append encodes b.
func (b Base) Append(out []byte) []byte {
	out = b.Point.append(out)
	out = binary.AppendVarint(binary.AppendVarint(out, b.Time), int64(b.Age))
	out = b.RosterAt.append(b.Roster.append(out))
	if b.Roster.Version >= generationsFrom {
		out = b.LastWrite.append(wire.AppendBytes(out, []byte(b.Generations)))
	}
	return out
}

// ReadBase decodes what [Base.Append] wrote.
func ReadBase(r *wire.Reader) Base {
	b := Base{Point: readPoint(r), Time: r.Varint(), Age: time.Duration(r.Varint()), Roster: readRoster(r), RosterAt: readPoint(r)}
	if b.Roster.Version >= generationsFrom {
		b.Generations, b.LastWrite = lineage.List(r.Bytes()), readPoint(r)
		r.Require(b.Generations.Valid())
	}
	return b
}

func (p Point) append(out []byte) []byte {
	out = binary.AppendUvarint(out, uint64(p.Index))
	out = binary.AppendUvarint(out, uint64(p.View))
	return append(out, p.Hash[:]...)
}

func readPoint(r *wire.Reader) Point {
	p := Point{Index: Index(r.Uvarint()), View: View(r.Uvarint())}
	r.Fill(p.Hash[:])
	return p
}

// maxRosterBytes bounds an encoded roster.
const maxRosterBytes = len(LogID{}) + 5*binary.MaxVarintLen64 + (8+binary.MaxVarintLen64)*MaxSlots

// vacantSeat stands for the incarnation in the encoding of a vacant seat that names a disk.
const vacantSeat Incarnation = math.MaxUint64

// append encodes the roster. A vacant seat that names no disk takes no space. This layout must never
// change: it is how a build finds out that the cluster version is one that it does not support.
func (r Roster) append(out []byte) []byte {
	encoded := r.Seated() | FirstSlots(MaxSlots).Where(func(slot Slot) bool { return r.Disks[slot] != 0 })
	out = append(out, r.Log[:]...)
	out = wire.AppendUvarints(out, uint64(r.Version), r.Epoch, uint64(r.Members), uint64(r.Standbys), uint64(encoded))
	for slot := range encoded.All {
		out = binary.LittleEndian.AppendUint64(out, uint64(cmp.Or(r.Seats[slot], vacantSeat)))
		out = binary.AppendUvarint(out, uint64(r.Disks[slot]))
	}
	return out
}

func readRoster(r *wire.Reader) (roster Roster) {
	r.Fill(roster.Log[:])
	version := r.Uvarint()
	r.Require(version <= math.MaxUint32)
	roster.Version, roster.Epoch = Version(version), r.Uvarint()
	roster.Members, roster.Standbys = readSlotSet(r), readSlotSet(r)
	for slot := range readSlotSet(r).All {
		roster.seat(slot, Incarnation(r.Uint64()), DiskID(r.Uvarint()))
		r.Require(roster.Seats[slot] != 0)
		if roster.Seats[slot] == vacantSeat && roster.Disks[slot] != 0 && roster.Version >= vacanciesNameDisks {
			roster.vacate(slot)
		}
	}
	return roster
}

func readSlotSet(r *wire.Reader) SlotSet {
	set := r.Uvarint()
	r.Require(set < 1<<MaxSlots)
	return SlotSet(set)
}
