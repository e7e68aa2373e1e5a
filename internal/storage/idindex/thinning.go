package idindex

import (
	"errors"
	"slices"
	"sort"
)

// When history is thinned, every random id keeps its entry, and so costs the index no work. But most time-ordered
// ids are dropped, and their entries become garbage. Garbage is harmless: it gives a candidate that has no receipt.
//
// Thinning a run is the compaction that removes garbage. An entry does not say whether its id was kept. So the
// compaction leaves out all time-ordered entries of the thinned positions, and adds the ids that were kept.

const (
	// A run is thinned once garbage is this share of its entries. That bounds both the space of
	// garbage, and the entries that are written again for each entry that is freed.
	garbageShare = 1.0 / 4
	// A thinned run takes in the runs before it while they have no more ids than it has, plus smallRunIDs.
	// So the remains of many runs become a few, as the digits of a binary counter do.
	smallRunIDs = 1024
	// thinningBudgetDivisor gives the share of the memory that holds the kept ids of one thinning.
	thinningBudgetDivisor = 16
)

// Thinned describes the positions that have only kept receipts left.
type Thinned struct {
	Segments []ThinnedSegment // consecutive
	// Read passes take some of the kept time-ordered ids from a position on, and returns the position from
	// which to go on. It returns an error that wraps [ErrDamaged] if they can't be read now.
	Read func(from uint64, take func(id *[16]byte, position uint64)) (next uint64, err error)
}

// A ThinnedSegment is a range of positions, and the number of ids that it has kept.
type ThinnedSegment struct {
	First, End          uint64
	IDs, TimeOrderedIDs int64
}

// Thin lets Work remove the entries of the ids that thinning has dropped.
func (x *Index) Thin(thinned Thinned) {
	x.mu.Lock()
	defer x.mu.Unlock()
	before := x.thinned.end()
	x.thinned = thinned
	if thinned.end() != before {
		x.prune()
	}
}

// ForgetThinned retires every run that may have left out the id of a position from first to before end.
// The caller has gone over to a history in which those positions are not thinned yet.
func (x *Index) ForgetThinned(first, end uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	lacksIDs := func(r *run) bool {
		return r.thinned() && first < end && span{r.span.first, min(r.thinnedEnd, r.span.end)}.overlaps(span{first, end})
	}
	if slices.ContainsFunc(slices.Collect(x.runs.all()), lacksIDs) {
		x.retire(lacksIDs)
	}
}

func (t *Thinned) end() uint64 {
	if len(t.Segments) == 0 {
		return 0
	}
	return t.Segments[len(t.Segments)-1].End
}

// count returns an estimate of the ids that are kept in a span, and an upper bound on the time-ordered ids among them.
func (t *Thinned) count(s span) (ids float64, maxTimeOrdered int64) {
	first := sort.Search(len(t.Segments), func(i int) bool { return t.Segments[i].End > s.first })
	for _, each := range t.Segments[first:] {
		if each.First >= s.end || s.size() == 0 {
			break
		}
		shared := min(each.End, s.end) - max(each.First, s.first)
		ids += float64(each.IDs) * float64(shared) / float64(each.End-each.First)
		maxTimeOrdered += each.TimeOrderedIDs
	}
	return ids, maxTimeOrdered
}

// thinned reports whether some of the run's positions may have no entry.
func (r *run) thinned() bool { return r.thinnedEnd > r.span.first }

// sizeOf returns how many positions of a part of the run have an entry, in all partitions together.
func (r *run) sizeOf(s span) uint64 {
	if !r.thinned() {
		return s.size()
	}
	density := float64(r.ids()) / r.partition.share() / float64(r.writtenEnd-r.span.first)
	return min(uint64(density*float64(s.size()))+1, s.size())
}

func (r *run) size() uint64 { return r.sizeOf(r.span) }

// sizeOf returns the size that one run would have in place of a series of runs, from a position on.
func sizeOf(runs []*run, from uint64) (size uint64) {
	for _, r := range runs {
		size += r.sizeOf(r.span.from(from))
		from = max(from, r.span.end)
	}
	return size
}

// dirty returns the positions of a run at which it may have garbage.
func (p *planner) dirty(r *run) span {
	end := max(min(r.span.end, p.thinned.end()), r.span.first)
	return span{r.span.first, end}.from(max(r.cleanEnd, p.firstWanted()))
}

// wasteful reports whether so much of a run is garbage that it is worth thinning.
func (p *planner) wasteful(r *run) bool {
	dirty, least := p.dirty(r), garbageShare*float64(r.ids())
	if dirty.size() == 0 || float64(r.sections[timeOrdered].ids) <= least {
		return false
	}
	kept, _ := p.thinned.count(dirty)
	return (float64(dirty.size())-kept)*r.partition.share() > least
}

// A thinning is the preparation for thinning one run: it collects the time-ordered ids that were kept.
type thinning struct {
	run     *run
	from    Thinned
	dirty   span
	next    uint64 // the position up to which kept has the ids
	kept    sparseList
	maxKept int
}

// thin takes one step toward starting the compaction that thins a run.
func (x *Index) thin() (more bool, err error) {
	bg := &x.background
	t := bg.thinning
	switch {
	case t == nil:
		bg.thinning = x.chooseThinning()
		return bg.thinning != nil, nil
	case t.next < t.dirty.end && len(t.kept.entries[timeOrdered]) < t.maxKept:
		if err = t.read(&x.disk.hasher); err == nil {
			return true, nil
		}
		bg.thinning = nil
		if errors.Is(err, ErrDamaged) {
			return false, nil // the run is chosen again once the index has changed
		}
		return false, err
	}
	bg.thinning, t.dirty.end = nil, min(t.dirty.end, t.next)
	if plan := x.planThinning(t); plan != nil {
		return true, x.startCompaction(plan)
	}
	return false, nil
}

func (t *thinning) read(h *hasher) (err error) {
	if t.kept.entries[timeOrdered] == nil {
		// The runtime cannot preempt the copying of a slice that grows: see [region.clear].
		_, most := t.from.count(t.dirty)
		expected := min(int(float64(most)*t.run.partition.share()), t.maxKept)
		t.kept.entries[timeOrdered] = make([]entry, 0, expected+expected/8)
	}
	t.next, err = t.from.Read(t.next, func(id *[16]byte, position uint64) {
		if t.dirty.contains(position) {
			t.kept.add(h, id, position, t.run.partition)
		}
	})
	return err
}

// chooseThinning returns the next thinning, or nil. It looks only once in each situation.
func (x *Index) chooseThinning() *thinning {
	x.mu.RLock()
	defer x.mu.RUnlock()
	bg := &x.background
	p := planner{Index: x, need: bg.need, diskIDs: x.compactableIDs()}
	now := p.situation()
	underWay := slices.ContainsFunc(bg.compactions, func(b *builder) bool { return b.thins })
	if x.thinned.end() == 0 || now == bg.lastThinning || underWay || p.diskIDs == 0 {
		return nil
	}
	bg.lastThinning = now
	for r := range x.runs.all() {
		// The rest of an unpartitioned run will soon follow, and then little of the run is left to write.
		canWait := r.partition == unpartitioned && r.span.end > x.thinned.end()
		if !canWait && r.sections[random].ids <= p.diskIDs && p.wasteful(r) && p.available(r) {
			dirty := p.dirty(r)
			return &thinning{run: r, from: x.thinned, dirty: dirty, next: dirty.first, maxKept: max(int(x.budget)/thinningBudgetDivisor/16, 1)}
		}
	}
	return nil
}

// planThinning returns the compaction for a thinning that has its ids, or nil if there is no room or need for it now.
func (x *Index) planThinning(t *thinning) *compactionPlan {
	x.mu.RLock()
	defer x.mu.RUnlock()
	p := planner{Index: x, need: x.background.need, maxIDs: x.compactableIDs()}
	r, list := t.run, x.runs.lists[t.run.partition]
	last := slices.Index(list, r)
	if last < 0 || r.span.end < t.dirty.end || len(x.background.compactions) == maxCompactions {
		return nil
	}
	_, keptBefore := t.from.count(span{r.span.first, t.dirty.first})
	others := float64(keptBefore+int64(r.span.end-t.dirty.end)) * r.partition.share()
	timeOrderedIDs := min(int64(len(t.kept.entries[timeOrdered]))+int64(others), r.sections[timeOrdered].ids)

	first, ids := last, timeOrderedIDs+r.sections[random].ids
	for ; first > 0 && last-first < maxCompactionInputs-1; first-- {
		earlier := list[first-1]
		overlaps := earlier.span.end > t.dirty.first
		if earlier.ids() > ids+smallRunIDs || overlaps || p.wasteful(earlier) || !p.available(earlier) || !p.joinable(earlier, list[first]) {
			break
		}
		ids += earlier.ids()
	}
	plan := p.inputsFor(list[first : last+1])
	t.dirty = t.dirty.from(p.firstWanted())
	plan.thinning, plan.inputs[last-first].skipped = t, t.dirty
	plan.ids = expectedIDs(plan.inputs[:last-first], r.partition)
	plan.ids[random] += expectedIDs(plan.inputs[last-first:], r.partition)[random]
	plan.ids[timeOrdered] += timeOrderedIDs
	return p.complete(plan, r.partition)
}

// source returns the kept ids as an input of the compaction, and the sum of their checksums.
func (t *thinning) source(m *merger) (source, uint64) {
	t.kept.entries[timeOrdered] = slices.DeleteFunc(t.kept.entries[timeOrdered], func(e entry) bool {
		expired := !t.dirty.contains(e.position) // since the thinning began
		if expired {
			t.kept.sum -= e.checksum(timeOrdered)
		}
		return expired
	})
	return t.kept.source(timeOrdered, m), t.kept.sum
}

// inheritThinning sets the marks of a compaction's output that say which entries it may lack, and which garbage.
func (r *run) inheritThinning(inputs []input) {
	r.cleanEnd = r.span.first
	for _, in := range inputs {
		if in.run.thinned() {
			r.thinnedEnd = max(r.thinnedEnd, min(in.run.thinnedEnd, in.positions.end))
		}
		r.thinnedEnd = max(r.thinnedEnd, in.skipped.end)
		cleanEnd := max(in.run.cleanEnd, in.skipped.end)
		if in.run.sections[timeOrdered].ids == 0 {
			cleanEnd = in.positions.end
		}
		if r.cleanEnd >= in.positions.first {
			r.cleanEnd = max(r.cleanEnd, min(cleanEnd, in.positions.end))
		}
	}
	if !r.thinned() {
		r.thinnedEnd, r.cleanEnd = 0, 0 // as in the files of earlier releases
	}
}
