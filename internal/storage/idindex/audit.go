package idindex

import (
	"cmp"
	"errors"
	"maps"
	"slices"
)

// A Sampler returns the ids of some consecutive records, of which the last is just before end.
// It returns none if they cannot be read. Several calls may run at once.
type Sampler func(end uint64) (ids [][16]byte, err error)

// Matches reports whether the index describes a history that holds the positions from first up to end. It
// looks up one id for each run, from as late in that run as it can: two histories that have parted do not meet again.
func (x *Index) Matches(first, end uint64, sample Sampler) (bool, error) {
	partitionsAt := x.runEnds(span{first, end})
	ends := slices.Sorted(maps.Keys(partitionsAt))
	lacks, errs := make([]bool, len(ends)), make([]error, len(ends))
	x.scheduler.Parallel("sampling of runs", readersFor(len(ends)), len(ends), func(_, i int) {
		var ids [][16]byte
		ids, errs[i] = sample(ends[i])
		for _, p := range partitionsAt[ends[i]] {
			if !lacks[i] && errs[i] == nil {
				lacks[i], errs[i] = x.lacksLast(ids, ends[i], p)
			}
		}
	})
	err := cmp.Or(errs...)
	return err == nil && !slices.Contains(lacks, true), err
}

// Distrust drops the runs that should have an id at a position, because a search has not found it there.
// The caller must add their positions again, as after any other corruption.
func (x *Index) Distrust(id [16]byte, position uint64) {
	var wrong []*run
	x.mu.RLock()
	for _, p := range []partition{unpartitioned, x.disk.hasher.keyOf(&id).partition()} {
		wrong = append(wrong, overlapping(x.runs.lists[p], through(position, position))...)
	}
	x.mu.RUnlock()
	for _, r := range wrong {
		x.dropIfDamaged(r, ErrDamaged)
	}
	x.noteCorruptMemory()
}

// runEnds lists, for each position at which some runs end within s, the partitions of those runs.
func (x *Index) runEnds(s span) map[uint64][]partition {
	x.mu.RLock()
	defer x.mu.RUnlock()
	partitionsAt := map[uint64][]partition{}
	for r := range x.runs.all() {
		if end := min(r.span.end, s.end); r.span.overlaps(s) {
			partitionsAt[end] = append(partitionsAt[end], r.partition)
		}
	}
	return partitionsAt
}

// lacksLast reports whether the index claims the position of the last of some ids that falls
// in a partition, and yet does not have that id there. The ids are those just before end.
func (x *Index) lacksLast(ids [][16]byte, end uint64, p partition) (bool, error) {
	for i, id := range slices.Backward(ids) {
		if p != unpartitioned && x.disk.hasher.keyOf(&id).partition() != p {
			continue
		}
		position, found := end-uint64(len(ids)-i), false
		err := x.Find(position, position, ids[i:i+1], func(int, uint64) { found = true })
		if errors.Is(err, ErrDamaged) {
			return false, nil
		}
		return !found, err
	}
	return false, nil
}
