package checkpoint

import "sort"

// A keyed table is a log-structured set of rows that never change. Its rows are in the order of their keys, and a new
// row has a higher key than any earlier row. So a checkpoint writes only the new rows, and the survivors of sparse parts.
//
// A shared part may also have rows that have since been deleted. The state must list the keys of the live rows in another table.

// nextKeyedPart plans the part of a keyed table that follows some rows, and returns how many live rows the part has. The
// result has a blob if it is shared with the previous checkpoint. The plan depends only on that checkpoint and the keys.
func nextKeyedPart(source *TableSnapshot, earlier []Part, skip, partRows int) (part Part, live int) {
	rowsThrough := func(key uint64) int {
		return sort.Search(source.Rows, func(row int) bool { return source.Key(row) > key })
	}
	next, end := source.Key(skip), min(skip+partRows, source.Rows)
	first := sort.Search(len(earlier), func(i int) bool { return earlier[i].LastKey >= next })
	from := 0 // how many live rows precede the earlier part
	if first > 0 {
		from = rowsThrough(earlier[first-1].LastKey)
	}
	for _, old := range earlier[first:] {
		if from >= end {
			break
		}
		through := rowsThrough(old.LastKey)
		// Age bounds the life of a damaged blob that no peer can repair.
		keeps := from >= skip && 2*(through-from) >= max(partRows, old.Rows) && old.Behind < MaxDeltas
		if keeps && from == skip {
			old.Behind++
			return old, through - from
		} else if keeps {
			end = from
		}
		from = through
	}
	return Part{Rows: end - skip, LastKey: source.Key(end - 1)}, end - skip
}
