package idindex

import (
	"math"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// A key stands for an id: a hash in the top 48 bits and the id's class in the
// lowest. Among 15 billion ids, one new id in 19,000 shares a hash with an old
// one, which costs the caller one needless look at a record.
type key uint64

const hashMask key = math.MaxUint64 &^ 0xffff

// A class is a kind of id. The two are stored apart, so that a mixed load does
// not cost time-ordered ids their short cut.
type class uint8

const (
	scattered class = iota // random ids, counters, and anything else
	timed                  // UUIDv7
	classes
)

func keyOf(seed uint64, id *[16]byte) key {
	k := key(xxh3.HashSeed(id[:], seed)) & hashMask
	if uint16(id[6]&0xf0)<<8|uint16(id[8]&0xc0) == 0x7080 { // version 7, RFC variant
		k |= key(timed)
	}
	return k
}

func (k key) class() class { return class(k & 1) }
func (k key) hash() key    { return k & hashMask }

// among spreads hashes evenly over n places, keeping their order.
func (k key) among(n int64) int64 {
	place, _ := bits.Mul64(uint64(k.hash()), uint64(n))
	return int64(place)
}

// A span is the positions from first up to, but not including, end.
type span struct{ first, end uint64 }

// through returns the span that includes both first and last.
func through(first, last uint64) span { return span{first, min(last, math.MaxUint64-1) + 1} }

func (s span) size() uint64                  { return s.end - s.first }
func (s span) contains(position uint64) bool { return s.first <= position && position < s.end }
func (s span) includes(other span) bool      { return s.first <= other.first && other.end <= s.end }
func (s span) union(other span) span         { return span{min(s.first, other.first), max(s.end, other.end)} }
func (s span) overlaps(other span) bool      { return s.first < other.end && other.first < s.end }

// An entry says that an id with this hash is at this position.
type entry struct {
	hash     key
	position uint64
}

// An idList is what the index keeps of the ids at consecutive positions.
type idList struct {
	first uint64
	keys  []key
	times timeline
}

func (l *idList) span() span { return span{l.first, l.first + uint64(len(l.keys))} }

func (l *idList) append(seed uint64, ids [][16]byte) {
	for i := range ids {
		k := keyOf(seed, &ids[i])
		l.keys = append(l.keys, k)
		if k.class() == timed {
			l.times.add(tickOf(&ids[i]))
		}
	}
}
