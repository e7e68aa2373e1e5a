package idindex

import (
	"slices"
	"sync/atomic"
)

// The small structures that say where to look for an id have check words. A check word is the sum of
// its structure's fields, so any one flipped bit shows. A structure that fails its check is not sound.
//
//   - A filter that is not sound rules nothing out.
//   - A memtable that is not sound covers no position, and is discarded.
//   - A run that is not sound is dropped, and so is the output of a compaction that has read it.
//   - The set of runs computes its derived fields again.
//
// The caller then adds the missing segments again, as it does after a corrupt file.

// sum returns the check word of the filter's shape and address.
func (f *filter) sum() uint64 {
	return address(f.bytes) + uint64(len(f.bytes)) + f.blocks + f.blockWords + uint64(f.prefixBits) + f.multiplier
}

func (f *filter) sound() bool { return f.check == f.sum() }

// sum returns the check word of the fields that are constant while the memtable is in use.
func (t *memtable) sum() uint64 {
	return t.first + address(t.all) + address(t.slots) + uint64(len(t.slots))
}

func (t *memtable) sound() bool { return t.check == t.sum() && t.count.sound() }

// A counter is an atomic number with a parity bit, since a check word could not change together with it.
type counter struct{ word atomic.Uint64 }

func (c *counter) store(n int) { c.word.Store(uint64(n)<<1 | odd(uint64(n))) }
func (c *counter) load() int64 { return int64(c.word.Load() >> 1) }
func (c *counter) sound() bool { return odd(c.word.Load()) == 0 }

func (l timeline) sum() uint64 {
	sum := uint64(len(l))
	for i := range l {
		sum += uint64(l[i].from+l[i].to) + uint64(l[i].end)
	}
	return sum
}

// sum returns the check word of the run's description, without the timeline. The caller holds
// Index.mu, unless the run is not in use yet.
func (r *run) sum() uint64 {
	sum := r.span.first + r.span.end + uint64(r.partition) + uint64(r.latest) + addressOf(r.shared) +
		r.writtenEnd + r.ownEnd + r.thinnedEnd + r.cleanEnd + r.seed + uint64(r.blockBytes) + uint64(r.parity)
	for c := range r.sections {
		s := &r.sections[c]
		sum += uint64(s.ids + s.homes + s.pages + s.filterBlocks + s.filterCount)
	}
	return sum
}

func (r *run) setCheckWords() { r.check, r.timesCheck = r.sum(), r.times.sum() }

// update makes a change to the run's description. A description that was not sound stays so.
func (r *run) update(change func()) {
	before := r.sum()
	change()
	r.check += r.sum() - before
}

// soundFor verifies what a search for one class of ids uses.
func (r *run) soundFor(c class) bool {
	return r.check == r.sum() && (c == random || r.timesCheck == r.times.sum())
}

// sound verifies the whole description.
func (r *run) sound() bool   { return r.soundFor(timeOrdered) }
func (r *run) corrupt() bool { return !r.sound() }

// sum returns the check word of the lists, and of the derived fields that a search uses.
func (set *runSet) sum() uint64 {
	sum := set.partitioned.first + set.partitioned.end + uint64(len(set.covered)+len(set.shares))
	sum += address(set.withRandom) + uint64(len(set.withRandom))
	for _, s := range set.shares {
		sum += addressOf(s.filter)
		if s.partitioned {
			sum++
		}
	}
	for _, s := range set.covered {
		sum += s.first + s.end
	}
	for p := range set.lists {
		sum += address(set.lists[p]) + uint64(len(set.lists[p]))
	}
	return sum
}

// sound verifies the set and all its runs.
func (set *runSet) sound() bool {
	for r := range set.all() {
		if r.corrupt() {
			return false
		}
	}
	return set.check == set.sum()
}

// sum returns the check word of the cursor's place and limits.
func (c *cursor) sum() uint64 {
	return uint64(c.class) + c.positions.first + c.positions.end + c.skipped.first + c.skipped.end + uint64(c.firstHash) +
		uint64(c.next+c.end) + address(c.unread) + uint64(len(c.unread)+c.consumed)
}

// trusts verifies every description on which the result of [search.checkRuns] depends. There may be a
// thousand runs, so it leaves out those that a binary search skips. Such a search is right to skip them
// if the nearest run that it skips is sound.
func (s *search) trusts(runs *runSet, within span) bool {
	if runs.check != runs.sum() {
		return false
	}
	for c := range classes {
		young := runs.unpartitionedWith(c)
		first, end := overlappingRange(young, within)
		if first > 0 && !young[first-1].soundFor(random) || end < len(young) && !young[end].soundFor(random) {
			return false
		}
		if first < end && len(s.lookupsOf(c)) > 0 && !s.trustsList(young[first:end], c) {
			return false
		}
		if runs.partitioned.overlaps(within) && !s.trustsPartitions(runs, c) {
			return false
		}
	}
	return true
}

// trustsPartitions verifies the list of each partition that has a lookup of a class.
func (s *search) trustsPartitions(runs *runSet, c class) bool {
	var verified [partitions]bool
	for _, q := range s.lookupsOf(c) {
		p := q.hash.partition()
		if !verified[p] && !s.trustsList(runs.lists[p], c) {
			return false
		}
		verified[p] = true
	}
	return true
}

func (s *search) trustsList(list []*run, c class) bool {
	if c == timeOrdered {
		skipped := len(list) - len(runsSince(list, s.times[0].from))
		list = list[max(skipped-1, 0):]
	}
	return !slices.ContainsFunc(list, func(r *run) bool { return !r.soundFor(c) })
}

// repairDescriptions verifies the descriptions of all runs and memtables, and repairs the set of runs if need be.
func (x *Index) repairDescriptions() {
	x.mu.RLock()
	runsSound := x.runs.sound()
	memtablesSound := !slices.ContainsFunc(x.memtables, func(t *memtable) bool { return !t.sound() })
	x.mu.RUnlock()
	if !runsSound || !memtablesSound {
		x.noteCorruptMemory()
		x.mu.Lock()
		defer x.mu.Unlock()
		x.prune()
	}
}

// verifyInputs fails if a compaction has read a run that is not sound, and drops that run. It must come before
// the output gets its name, because after a crash the output would replace the inputs.
func (x *Index) verifyInputs(inputs []input) error {
	x.mu.RLock()
	corrupt := slices.ContainsFunc(inputs, func(in input) bool { return in.run.corrupt() })
	x.mu.RUnlock()
	if !corrupt {
		return nil
	}
	x.repairDescriptions()
	return errCorruptBuffer
}

// dropCorruptRuns retires the runs that are not sound. The caller holds x.mu for writing.
func (x *Index) dropCorruptRuns() {
	before := len(x.runs.retired)
	for p := range x.runs.lists {
		x.runs.remove(partition(p), (*run).corrupt)
	}
	if dropped := len(x.runs.retired) - before; dropped > 0 {
		x.counters.damaged.Add(int64(dropped))
		x.noteCorruptMemory()
	}
}
