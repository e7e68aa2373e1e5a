package vsr

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/base/opcount"
	"github.com/ledgerlog/ledgerlog/internal/base/wire"
)

// A Kind says what an entry is for.
type Kind uint8

// The first three kinds and the last belong to the state machine, and the protocol only carries
// them. The protocol appends the other kinds itself.
const (
	KindOperations Kind = iota + 1 // a batch of client operations
	KindSettings                   // new settings for the state machine
	KindCheckpoint                 // asks for a checkpoint at this entry
	KindNoop                       // begins an elected primary's view, or records a commit number on disk
	KindSeat                       // fills or vacates one slot
	KindRollCall                   // begins a roll call's view, and seats the answerers that have history
	KindFounding                   // seats every replica; its body is the first settings
	KindMembership                 // changes the members or the standbys
	KindUpgrade                    // raises the cluster version by one
	KindArchive                    // says how much history is archived
)

// SetsRoster reports whether entries of this kind carry a roster.
func (k Kind) SetsRoster() bool {
	return k == KindSeat || k == KindRollCall || k == KindFounding || k == KindMembership || k == KindUpgrade
}

// replacesRoster reports whether an entry of this kind replaces the whole roster.
// There are no voters to commit such an entry, so the incarnations that it seats do.
func (k Kind) replacesRoster() bool { return k == KindRollCall || k == KindFounding }

// isWrite reports whether a client asks for entries of this kind, and is told when they commit.
func (k Kind) isWrite() bool { return k == KindOperations || k == KindSettings }

// kindNames lists every kind that this build knows. A new kind must be added here.
var kindNames = [math.MaxUint8 + 1]string{
	KindOperations: "operations",
	KindSettings:   "settings",
	KindCheckpoint: "checkpoint",
	KindNoop:       "noop",
	KindSeat:       "seat",
	KindRollCall:   "roll-call",
	KindFounding:   "founding",
	KindMembership: "membership",
	KindUpgrade:    "upgrade",
	KindArchive:    "archive",
}

// DefineKind adds a kind of entry for the state machine. It is for a version that exists only in
// tests, and must be called while the program's packages are initialised.
func DefineKind(k Kind, name string) Kind {
	assert(!k.known(), "a kind is defined once")
	kindNames[k] = name
	return k
}

// BelongsToProtocol reports whether the protocol appends entries of this kind itself.
func (k Kind) BelongsToProtocol() bool { return k == KindNoop || k.SetsRoster() }

// known reports whether this build knows what an entry of this kind means.
func (k Kind) known() bool { return kindNames[k] != "" }

func (k Kind) String() string {
	if !k.known() {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return kindNames[k]
}

// MaxEntryBytes bounds an encoded entry.
const MaxEntryBytes = 4 << 20

// An encoded entry starts with its hash. The hash covers everything after it: the
// length, kind, index, view, distance from the commit number, time, age and parent,
// a roster for some kinds, and the body. The encoding is the same on the wire and
// on disk, so an entry is encoded only once.
const (
	hashBytes    = len(Hash{})
	counterBytes = 6 // an index or a view; enough for 100,000 entries a second for 89 years
	headerBytes  = hashBytes + 4 + 1 + 2*counterBytes + 4 + 2*8 + hashBytes
)

// ErrBadEntry reports bytes that are not a whole, intact entry.
var ErrBadEntry = errors.New("log entry is cut short or damaged")

// An Entry is one element of the replicated log, which is a hash chain. An Entry is
// immutable once sealed, so goroutines share it freely.
type Entry struct {
	Point
	Parent Hash // the previous entry's hash
	Kind   Kind
	Commit Index         // the primary's commit number when it appended this entry
	Time   int64         // the cluster time in Unix nanoseconds; rises with every entry
	Age    time.Duration // how long the log had been in service, outages not counted; never falls
	Roster *Roster       // the new roster, if the kind sets one
	Body   []byte        // opaque to the protocol, except that a roll call's lists the slots that it went without

	encoded []byte // the whole entry, as sent and stored; Body is its tail
}

// Seal encodes e with the concatenation of parts as its body, and sets its hash.
func (e Entry) Seal(parts ...[]byte) *Entry {
	var roster []byte
	if e.Kind.SetsRoster() {
		roster = e.Roster.append(make([]byte, 0, maxRosterBytes))
	}
	bodyAt := headerBytes + len(roster)
	size := bodyAt
	for _, part := range parts {
		size += len(part)
	}
	assert(size <= MaxEntryBytes, "an entry fits its bound")

	b := make([]byte, hashBytes, size)
	b = append(binary.LittleEndian.AppendUint32(b, uint32(size)), byte(e.Kind))
	b = appendCounter(appendCounter(b, uint64(e.Index)), uint64(e.View))
	b = binary.LittleEndian.AppendUint32(b, uint32(e.Index-e.Commit)) // fits, since uncommitted entries are all in memory
	b = binary.LittleEndian.AppendUint64(b, uint64(e.Time))
	b = binary.LittleEndian.AppendUint64(b, uint64(e.Age))
	b = append(b, e.Parent[:]...)
	b = append(b, roster...)
	for _, part := range parts {
		b = append(b, part...)
	}
	e.Hash = hashOf(b)
	copy(b, e.Hash[:])
	e.encoded = b
	e.Body = b[bodyAt:]
	return &e
}

func appendCounter(b []byte, n uint64) []byte {
	assert(n < 1<<(8*counterBytes), "an index or a view fits its field")
	return binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(b, uint32(n)), uint16(n>>32))
}

func readCounter(r *wire.Reader) uint64 {
	var b [8]byte
	r.Fill(b[:counterBytes])
	return binary.LittleEndian.Uint64(b[:])
}

// Encoded returns the entry's bytes, which must not be changed.
func (e *Entry) Encoded() []byte { return e.encoded }

// Follows reports whether e is the entry after p.
func (e *Entry) Follows(p Point) bool { return e.Index == p.Index+1 && e.Parent == p.Hash }

// StatedEntryBytes returns the size that an encoded entry gives for itself, and verifies nothing. b must hold a whole header.
func StatedEntryBytes(b []byte) int { return int(binary.LittleEndian.Uint32(b[hashBytes:])) }

// DecodeEntry verifies and decodes the entry at the front of b, and returns the bytes
// after it. The entry aliases b.
//
// An entry that fails its checksum is corrupt, and gives [ErrBadEntry]. An entry that
// passes its checksum but cannot be decoded was written by another version of the
// program, and gives [wire.ErrUnknownFormat].
func DecodeEntry(b []byte) (e *Entry, rest []byte, err error) {
	if len(b) < headerBytes {
		return nil, nil, ErrBadEntry
	}
	size := StatedEntryBytes(b)
	if size < headerBytes || size > min(len(b), MaxEntryBytes) || hashOf(b[:size]) != Hash(b) {
		return nil, nil, ErrBadEntry
	}
	r := wire.NewReader(b[hashBytes+4 : size])
	e = &Entry{Kind: Kind(r.Byte()), encoded: b[:size:size]}
	e.Point = Point{Index: Index(readCounter(r)), View: View(readCounter(r)), Hash: Hash(b)}
	e.Commit = e.Index - Index(r.Uint32())
	e.Time = int64(r.Uint64())
	e.Age = time.Duration(r.Uint64())
	r.Fill(e.Parent[:])
	if !e.Kind.known() {
		return nil, nil, fmt.Errorf("log entry %v is of unknown kind %d: %w", e.Point, uint8(e.Kind), wire.ErrUnknownFormat)
	}
	r.Require(e.Commit < e.Index)
	if e.Kind.SetsRoster() {
		e.Roster = new(readRoster(r))
	}
	e.Body = r.Take(r.Len())
	if r.Err() != nil {
		return nil, nil, fmt.Errorf("log entry %v has an unknown layout: %w", e.Point, wire.ErrUnknownFormat)
	}
	return e, b[size:], nil
}

// DecodeEntries decodes all of b as consecutive entries, and checks their hash chain.
func DecodeEntries(b []byte) ([]*Entry, error) {
	var entries []*Entry
	for len(b) > 0 {
		e, rest, err := DecodeEntry(b)
		if err != nil {
			return nil, err
		}
		if len(entries) > 0 && !e.Follows(entries[len(entries)-1].Point) {
			return nil, ErrBadEntry
		}
		entries = append(entries, e)
		b = rest
	}
	return entries, nil
}

// assert guards the protocol's own invariants, in production too. Input from a
// peer or a disk is validated before it can reach an assertion.
func assert(ok bool, invariant string) {
	if !ok {
		panic("vsr: broken invariant: " + invariant)
	}
}

// hashOf computes the hash that belongs at the front of an encoded entry.
func hashOf(encoded []byte) Hash {
	opcount.Checksummed(encoded[hashBytes:])
	return xxh3.Hash128(encoded[hashBytes:]).Bytes()
}
