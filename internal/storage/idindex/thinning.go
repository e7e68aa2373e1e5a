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
//
// That compaction must write the random ids again, so it takes many adjacent runs at once, and saves their tiered compaction.

const (
	// A run may be thinned once garbage is this share of its entries. That bounds the entries that are written again for each entry that is freed.
	garbageShare = 1.0 / 4
	// Such runs wait for one another until their garbage is this share of the entries of their list, or of the disk's free space.
	waitingGarbageShare = 1.0 / 8
	// A thinning costs little if it writes at most this many entries for each that it frees. It then need not wait.
	cheapThinning = 1.0 / 4
	// A thinning takes in the runs before its inputs while each has no more ids than the output so far, plus smallRunIDs, and
	// the thinning stays cheap. So the small remains of many runs become a few, as the digits of a binary counter do.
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

// garbage estimates how many of a run's entries are garbage.
func (p *planner) garbage(r *run) float64 {
	dirty := p.dirty(r)
	if dirty.size() == 0 {
		return 0
	}
	kept, _ := p.thinned.count(dirty)
	return min((float64(dirty.size())-kept)*r.partition.share(), float64(r.sections[timeOrdered].ids))
}

// wasteful reports whether so much of a run is garbage that it is worth thinning.
func (p *planner) wasteful(r *run) bool { return p.garbage(r) > garbageShare*float64(r.ids()) }

func idsOf(r *run) float64 { return float64(r.ids()) }

// A thinning is the preparation for thinning some adjacent runs: it collects the time-ordered ids that were kept.
type thinning struct {
	run     *run // the first of them
	from    Thinned
	dirty   span
	next    uint64 // the position up to which kept has the ids
	kept    sparseList
	maxKept int
}

// thin takes one step toward starting the compaction that thins some runs.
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
	for _, list := range x.runs.lists {
		if runs := p.dueForThinning(list); len(runs) > 0 {
			dirty := p.dirty(runs[0]).union(p.dirty(runs[len(runs)-1]))
			return &thinning{run: runs[0], from: x.thinned, dirty: dirty, next: dirty.first, maxKept: max(int(x.budget)/thinningBudgetDivisor/16, 1)}
		}
	}
	return nil
}

// dueForThinning returns adjacent runs of a list that should be thinned now, or none.
func (p *planner) dueForThinning(list []*run) []*run {
	ready := func(r *run) bool {
		// The rest of an unpartitioned run will soon follow, and then little of the run is left to write.
		canWait := r.partition == unpartitioned && r.span.end > p.thinned.end()
		return !canWait && r.sections[random].ids <= p.diskIDs && p.wasteful(r) && p.available(r)
	}
	first := slices.IndexFunc(list, ready)
	if first < 0 {
		return nil
	}
	// Beyond these limits, the output's filters or the disk's space might not allow the compaction.
	roomIDs := float64(min(p.diskIDs, p.splitIDs))
	runs := list[first : first+1]
	for end := first + 1; end < len(list) && ready(list[end]) && p.joinable(list[end-1], list[end]); end++ {
		more := list[first : end+1]
		if len(more) > maxCompactionInputs || sumOver(more, idsOf)-sumOver(more, p.garbage) > roomIDs {
			return runs
		}
		runs = more
	}
	garbage, end := sumOver(runs, p.garbage), first+len(runs)
	cheap := sumOver(runs, idsOf)-garbage <= cheapThinning*garbage+smallRunIDs
	noMoreCanJoin := end < len(list) && list[end].span.end <= p.thinned.end()
	takesSpace := garbage > waitingGarbageShare*min(sumOver(list, idsOf), float64(p.diskIDs))
	if cheap || noMoreCanJoin || takesSpace {
		return runs
	}
	return nil
}

// planThinning returns the compaction for a thinning that has its ids, or nil if there is no room or need for it now.
func (x *Index) planThinning(t *thinning) *compactionPlan {
	x.mu.RLock()
	defer x.mu.RUnlock()
	p := planner{Index: x, need: x.background.need, maxIDs: x.compactableIDs()}
	list := x.runs.lists[t.run.partition]
	first := slices.Index(list, t.run)
	if first < 0 || len(x.background.compactions) == maxCompactions {
		return nil
	}
	end := first + 1 // the list may have changed since the thinning was chosen
	for end < len(list) && list[end-1].span.end < t.dirty.end && p.available(list[end]) && p.joinable(list[end-1], list[end]) {
		end++
	}
	t.dirty = t.dirty.within(spanOf(list[first:end])).from(p.firstWanted())
	first -= p.smallRunsBefore(list[:end], first)

	plan := p.inputsFor(list[first:end])
	plan.thinning, plan.ids = t, expectedIDs(plan.inputs, t.run.partition)
	timeOrderedIDs := float64(len(t.kept.entries[timeOrdered]))
	for i := range plan.inputs {
		in := &plan.inputs[i]
		in.skipped = t.dirty.within(in.positions)
		timeOrderedIDs += t.unskippedIDs(in)
	}
	plan.ids[timeOrdered] = min(plan.ids[timeOrdered], int64(timeOrderedIDs))
	return p.complete(plan, t.run.partition)
}

// smallRunsBefore returns how many earlier runs to take in, when a list is thinned from an index to its end.
func (p *planner) smallRunsBefore(list []*run, first int) (count int) {
	garbage := sumOver(list[first:], p.garbage)
	ids := sumOver(list[first:], idsOf) - garbage
	for i := first - 1; i >= 0 && len(list)-i <= maxCompactionInputs; i-- {
		earlier := list[i]
		small := idsOf(earlier) <= min(ids, cheapThinning*garbage)+smallRunIDs
		if !small || p.wasteful(earlier) || !p.available(earlier) || !p.joinable(earlier, list[i+1]) {
			break
		}
		ids, count = ids+idsOf(earlier), count+1
	}
	return count
}

// unskippedIDs returns about how many time-ordered ids an input has at the positions that are not skipped.
func (t *thinning) unskippedIDs(in *input) float64 {
	all := float64(in.run.sections[timeOrdered].ids)
	if in.skipped.size() == 0 {
		return all
	}
	_, keptBefore := t.from.count(span{in.positions.first, in.skipped.first})
	return min(float64(keptBefore+int64(in.positions.end-in.skipped.end))*in.run.partition.share(), all)
}

// within returns the part of s that is in another span, or else the zero span.
func (s span) within(other span) span {
	if both := (span{max(s.first, other.first), min(s.end, other.end)}); both.first < both.end {
		return both
	}
	return span{}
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
