package checkpoint

import (
	"errors"
	"fmt"
	"sort"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

// An Index finds, by position, any segment that a checkpoint's log has sealed: in the manifest, or in
// its [HashTable], whose parts it reads on demand. It is safe for concurrent use.
type Index struct {
	manifest *Manifest
	read     func(blob.Ref) ([]byte, error)
	cached   atomic.Pointer[loadedPart] // the part that was read last

	// PendingEnd is the end of the segments that the log has sealed since the checkpoint, and that must not pass for unlisted.
	PendingEnd order.Position
}

type loadedPart struct {
	number int
	rows   []Fingerprint
}

// ErrHashPending refuses to judge a segment that a replica has thinned before any of its checkpoints listed that segment.
var ErrHashPending = errors.New("this replica has yet to write a checkpoint of that history: try again")

// A Sealed is a segment as an [Index] lists it.
type Sealed struct {
	First order.Position
	Fingerprint
}

// Index returns the index of a manifest of any cluster version. read must verify the blob that it returns.
func (m *Manifest) Index(read func(blob.Ref) ([]byte, error)) *Index {
	return &Index{manifest: m, read: read}
}

// End returns the position after the last that the checkpoint has.
func (x *Index) End() order.Position { return x.manifest.End() }

// HasTable reports whether the checkpoint's cluster version keeps the hashes of thinned segments.
func (x *Index) HasTable() bool { return x.manifest.Base.Roster.Version >= HashesVersion }

// IsComplete reports whether every position before End is listed.
func (x *Index) IsComplete() bool {
	return x.manifest.FirstHashed() == 1 && !x.manifest.Hashes.HasBlanks
}

// AwaitsBackfill reports whether a position is before all that the table of hashes has taken in so far.
func (x *Index) AwaitsBackfill(p order.Position) bool {
	return x.HasTable() && p < x.manifest.FirstHashed()
}

// At returns the segment that holds a position. Its fingerprint is blank if the checkpoint does not know that segment.
func (x *Index) At(p order.Position) (Sealed, error) {
	m, t := x.manifest, &x.manifest.Hashes
	if m.End() <= p && p < x.PendingEnd {
		return Sealed{}, ErrHashPending
	}
	if p < m.FirstHashed() || p >= m.End() {
		return Sealed{}, nil
	}
	if p >= m.FirstRecord() {
		whole := m.Segments
		if p < m.Oldest {
			whole = m.Expired
		}
		s := whole[sort.Search(len(whole), func(i int) bool { return whole[i].End() > p })]
		return Sealed{s.First, s.Fingerprint()}, nil
	}
	number, first := sort.Search(len(t.Parts), func(i int) bool { return t.Parts[i].Last >= p }), t.From
	if number > 0 {
		first = t.Parts[number-1].Last + 1
	}
	rows, err := x.rowsOf(number, first)
	if err != nil {
		return Sealed{}, fmt.Errorf("the log's table of hashes: %w", err)
	}
	i := sort.Search(len(rows), func(i int) bool { return rows[i].Last() >= p })
	if i > 0 {
		first = rows[i-1].Last() + 1
	}
	return Sealed{first, rows[i]}, nil
}

// rowsOf returns the rows of a part, given its first position. The tail follows the last part.
func (x *Index) rowsOf(number int, first order.Position) ([]Fingerprint, error) {
	t := &x.manifest.Hashes
	if number == len(t.Parts) {
		return t.Tail, nil
	}
	if cached := x.cached.Load(); cached != nil && cached.number == number {
		return cached.rows, nil
	}
	encoded, err := x.read(t.Parts[number].Ref)
	if err != nil {
		return nil, err
	}
	rows, ok := decodeRows(encoded, first)
	if !ok || len(rows) == 0 || rows[len(rows)-1].Last() != t.Parts[number].Last {
		return nil, wire.ErrUnknownFormat
	}
	x.cached.Store(&loadedPart{number, rows})
	return rows, nil
}

// A Verdict is what an [Index] says of a segment.
type Verdict uint8

// These are the verdicts.
const (
	Unlisted Verdict = iota // the index knows neither end of the segment
	Listed
	Foreign // the log has sealed another segment in that place
)

// Judge compares a segment with the index. If the segment's fingerprint is blank, it compares only the positions.
func (x *Index) Judge(s Sealed) (Verdict, error) {
	for _, p := range [...]order.Position{s.First, s.Last()} {
		switch own, err := x.At(p); {
		case err != nil:
			return Unlisted, err
		case own.IsBlank():
		case own == s || s == Sealed{own.First, BlankThrough(own.Last())}:
			return Listed, nil
		default:
			return Foreign, nil
		}
	}
	return Unlisted, nil
}

// Contradicts reports whether the index knows the last position of a fingerprint, and has another segment there.
func (x *Index) Contradicts(f Fingerprint) (bool, error) {
	own, err := x.At(f.Last())
	return !own.IsBlank() && own.Fingerprint != f, err
}
