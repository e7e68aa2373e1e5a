package lineage

import (
	"encoding/binary"
	"slices"
)

// A Generation is the part of a log from one opening entry to the next. A founding and every cold start append
// such an entry. Votes live only in memory, so a log can fork only there: all the commits of one generation
// lie on one line. A generation is named by its opening's hash. Zero is all that came before the first opening.
type Generation uint64

// A Standing is the latest commit on which a replica relies, whether or not the replica holds it yet.
// The view is the one in which a primary made that commit. The zero Standing relies on nothing.
type Standing struct {
	Generation  Generation
	View, Index uint64
}

// Max returns the later of two standings that are on one branch. Views never fall along a log.
func (s Standing) Max(other Standing) Standing {
	index := max(s.Index, other.Index)
	if other.View > s.View || other.View == s.View && s.Generation == 0 { // an upgrade opens a generation within a view
		s = other
	}
	s.Index = index
	return s
}

// A List has the openings of one log, oldest first, like the timeline history of PostgreSQL. With each opening it
// has the view and the index of the entry before, at which the previous generation ended. Unlike the entries,
// the list outlasts retention. It is a string of records, so that it can be copied and compared.
type List string

const (
	openingBytes = 3*8 + 2
	// MaxListBytes bounds a list to 1,024 openings, or one a week for 19 years. See [List.WithRoom].
	MaxListBytes = 1024 * openingBytes
)

// An Opening describes the entry that opens a generation.
type Opening struct {
	Generation            Generation
	AfterView, AfterIndex uint64 // of the entry before
	Seated                uint16 // the set of slots that the entry seats; see also [List.Seating]
}

func (l List) len() int { return len(l) / openingBytes }

func (l List) at(i int) Opening {
	b, le := []byte(l[i*openingBytes:][:openingBytes]), binary.LittleEndian
	return Opening{Generation(le.Uint64(b)), le.Uint64(b[8:]), le.Uint64(b[16:]), le.Uint16(b[24:])}
}

func (o Opening) encode() List {
	le := binary.LittleEndian
	b := le.AppendUint64(le.AppendUint64(le.AppendUint64(nil, uint64(o.Generation)), o.AfterView), o.AfterIndex)
	return List(le.AppendUint16(b, o.Seated))
}

// Valid reports whether a list from a peer or a disk is whole.
func (l List) Valid() bool { return len(l)%openingBytes == 0 && len(l) <= MaxListBytes }

// Open returns the list with one more generation.
func (l List) Open(o Opening) List {
	if len(l) == MaxListBytes {
		// What came before the oldest opening that is left must not pass for generation zero.
		l = Opening{Generation: l.at(1).Generation}.encode() + l[2*openingBytes:]
	}
	return l + o.encode()
}

// Seating returns the list with a note that some slots have had seats in its last generation, for [List.WithRoom].
func (l List) Seating(slots uint16) List {
	if l == "" {
		return l
	}
	last := l.at(l.len() - 1)
	last.Seated |= slots
	return l[:len(l)-openingBytes] + last.encode()
}

// keptFailures is how many generations [List.Thinned] keeps at each end of a run of failed cold starts.
const keptFailures = 16

// Thinned bounds the run of openings at the end of the list that follow a committed index, so that failed cold starts
// push out no generation on which a replica relies. It drops the generation in the middle of a long run, whose entry then
// counts as part of the next generation. The ends are kept, because an opening there may have committed unnoticed.
func (l List) Thinned(committed uint64) List {
	victim := l.At(committed).len() + keptFailures
	if victim+keptFailures >= l.len() {
		return l
	}
	return l.without(victim)
}

// WithRoom returns a list that is not full. It drops the oldest generation in which no absent replica is likely to stand.
// Such a replica stands near the last generation that seated it: a little before if that call failed, and after if it was rejoining.
func (l List) WithRoom() List {
	if len(l) < MaxListBytes {
		return l
	}
	kept := make([]bool, l.len())
	var seatedLater uint16
	for i := l.len() - 1; i >= 0; i-- {
		if seated := l.at(i).Seated; seated&^seatedLater != 0 {
			seatedLater |= seated
			for near := max(i-keptFailures, 0); near <= min(i+keptFailures, l.len()-1); near++ {
				kept[near] = true
			}
		}
	}
	return l.without(slices.Index(kept, false)) // sixteen slots keep about half of the list at most
}

// without drops a generation other than the last, whose entries then count as part of the next. Every other generation ends where it did.
func (l List) without(victim int) List {
	dropped, next := l.at(victim), l.at(victim+1)
	next.AfterView, next.AfterIndex = dropped.AfterView, dropped.AfterIndex
	return l[:victim*openingBytes] + next.encode() + l[(victim+2)*openingBytes:]
}

// Last returns the generation in which the log ends.
func (l List) Last() Generation {
	if l == "" {
		return 0
	}
	return l.at(l.len() - 1).Generation
}

// Through returns the list as it was in a generation, and reports whether the log has had that generation.
func (l List) Through(g Generation) (List, bool) {
	for l.Last() != g && l != "" {
		l = l[:len(l)-openingBytes]
	}
	return l, l.Last() == g
}

// At returns the list as it was when the log ended at an index.
func (l List) At(index uint64) List {
	for l != "" && l.at(l.len()-1).AfterIndex >= index {
		l = l[:len(l)-openingBytes]
	}
	return l
}

// end returns the opening that ended a generation. It reports false if the log has not had the generation, or is still in it.
func (l List) end(g Generation) (next Opening, ended bool) {
	through, found := l.Through(g)
	if !found || len(through) == len(l) {
		return Opening{}, false
	}
	return l.at(through.len()), true
}

// Admits reports whether a replica with a given standing loses nothing by taking this log. The log must have had
// the standing's generation, and must not have left that generation before the standing.
func (l List) Admits(s Standing) bool {
	if s.Generation == l.Last() {
		return true
	}
	next, ended := l.end(s.Generation)
	return ended && next.AfterView >= s.View && next.AfterIndex >= s.Index
}

// Holds reports whether the list proves that the log has an entry of an earlier generation, committed or not.
// One primary made all the entries of a view, so a log that has a later entry of the view has this entry too.
// That does not hold in generation zero, which may have forked.
func (l List) Holds(entry Standing) bool {
	next, ended := l.end(entry.Generation)
	return ended && entry.Generation != 0 && next.AfterView == entry.View && next.AfterIndex >= entry.Index
}
