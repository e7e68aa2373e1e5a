package checkpoint

import (
	"cmp"
	"slices"
)

// MaxDeltas bounds the deltas that a table has.
const MaxDeltas = 32

// changesPerRow is how many changes make a checkpoint rewrite one more row. So all of a table's deltas have at most
// this many times as many rows as the table, and applying them takes a fraction of the time that loading takes.
const changesPerRow = 4

// A Rotation is the plan for an incremental checkpoint of a table whose rows change in place.
//
// A checkpoint rewrites only some of the table's parts, the oldest first, and takes the others from the previous checkpoint.
// It adds a delta with the new value of every row that has changed. A delta is dropped once every part is as new.
//
// Invariant: a table's last [Part.Behind] deltas cover all changes since that part was written. Earlier deltas do
// the part no harm, since a row's last value in any delta is the current one.
//
// A plan follows from the previous plan and the number of changes, so every replica makes the same.
type Rotation struct {
	Parts      []Part // whose Refs are not used
	AddsDelta  bool
	chunkBytes int // of the parts' blobs
}

// Rotation returns the plan by which the table was written, as far as the next plan depends on it.
func (t Table) Rotation() Rotation {
	if len(t.Parts) == 0 {
		return Rotation{}
	}
	return Rotation{Parts: t.Parts, chunkBytes: int(t.Parts[0].Ref.ChunkBytes)}
}

// Changes says what has happened to a table since the previous checkpoint.
type Changes struct {
	Rows   int  // that the table has now
	Count  int  // how often a row has changed
	Listed bool // a delta can be written; otherwise every part is rewritten
}

// Next plans the next checkpoint. partRows and chunkBytes are as in [Writer].
func (r Rotation) Next(c Changes, partRows, chunkBytes int) Rotation {
	partRows = min(partRows, chunkBytes)
	next := Rotation{chunkBytes: chunkBytes}
	var kept []int
	for i := 0; i*partRows < c.Rows; i++ {
		part := Part{Rows: min(partRows, c.Rows-i*partRows)}
		samePlace := r.chunkBytes == chunkBytes && i < len(r.Parts) && r.Parts[i].Rows == part.Rows
		if c.Listed && samePlace {
			part.Behind = r.Parts[i].Behind + 1
			kept = append(kept, i)
		}
		next.Parts = append(next.Parts, part)
	}
	slices.SortStableFunc(kept, func(i, j int) int { return cmp.Compare(next.Parts[j].Behind, next.Parts[i].Behind) })
	owedRows := max(c.Rows/MaxDeltas, c.Count/changesPerRow) + 1
	for ; owedRows > 0 && len(kept) > 0; kept = kept[1:] {
		next.Parts[kept[0]].Behind = 0
		owedRows -= next.Parts[kept[0]].Rows
	}
	next.AddsDelta = len(kept) > 0
	return next
}

// Rewritten yields how many rows precede each part that the checkpoint writes, and how many the part has.
func (r Rotation) Rewritten(yield func(skip, count int) bool) {
	skip := 0
	for _, part := range r.Parts {
		if part.Behind == 0 && !yield(skip, part.Rows) {
			return
		}
		skip += part.Rows
	}
}

// deltasNeeded returns how many deltas the oldest of some parts needs.
func deltasNeeded(parts []Part) (count int) {
	for _, part := range parts {
		count = max(count, part.Behind)
	}
	return count
}
