package ledger

import "encoding/binary"

// A caller's "after" is no part of an operation's body, but from cluster version 7 execution goes by it. So an entry
// in which any operation has one begins with a run-length encoding of them all:
//
//	0x80, uvarint(the bytes that follow), and for each run: uvarint(count), uvarint(since)

const aftersTag = 0b1000_0000

// An AfterRun is a caller's word that the ids of some consecutive operations cannot have run before a position.
type AfterRun struct {
	Count int      // of operations
	Since Position // one more than the caller's "after"; zero if the caller gave none
}

// Afters cover every operation of a batch or an entry, in order. The list may be empty if no operation has an "after".
type Afters []AfterRun

// With returns the list with a further run.
func (a Afters) With(run AfterRun) Afters {
	if last := len(a) - 1; last >= 0 && a[last].Since == run.Since {
		a[last].Count += run.Count
	} else if run.Count > 0 {
		a = append(a, run)
	}
	return a
}

// Count returns how many operations the list covers.
func (a Afters) Count() (count int) {
	for _, run := range a {
		count += run.Count
	}
	return count
}

// None reports whether no operation has an "after".
func (a Afters) None() bool { return len(a) == 0 || len(a) == 1 && a[0].Since == 0 }

// Encode returns the bytes with which an entry begins. There are none if no operation has an "after".
func (a Afters) Encode() []byte {
	if a.None() {
		return nil
	}
	var runs []byte
	for _, run := range a {
		runs = binary.AppendUvarint(binary.AppendUvarint(runs, uint64(run.Count)), uint64(run.Since))
	}
	return append(binary.AppendUvarint([]byte{aftersTag}, uint64(len(runs))), runs...)
}

// HasAfters reports whether an entry's body begins with [Afters].
func HasAfters(body []byte) bool { return len(body) > 0 && body[0] == aftersTag }

// cutAfters splits a body that [HasAfters], or has a note, into the runs or claims, and what follows. If the body is cut short, both are empty.
func cutAfters(body []byte) (runs, rest []byte) {
	size, rest, _ := uvarint(body[1:])
	if size > uint64(len(rest)) {
		return nil, nil
	}
	return rest[:size], rest[size:]
}

// An AftersReader gives the [AfterRun.Since] of each of an entry's operations in turn.
type AftersReader struct {
	runs        []byte
	left, since uint64 // of the current run
}

// ReadAfters returns a reader for an entry's body.
func ReadAfters(body []byte) (r AftersReader) {
	if HasAfters(body) {
		r.runs, _ = cutAfters(body)
	}
	return r
}

// Next returns zero for an operation that no run covers.
func (r *AftersReader) Next() Position {
	if r.left == 0 {
		r.left, r.runs, _ = uvarint(r.runs)
		r.since, r.runs, _ = uvarint(r.runs)
	}
	if r.left == 0 {
		return 0
	}
	r.left--
	return Position(r.since)
}
