package idindex

import (
	"math/bits"
	"slices"
)

// Compaction reads and writes ids again, on the log's disk, so it is done only for a reason. There
// are three kinds:
//
//   - A tiered compaction merges adjacent runs of similar size, if a new id must check too many runs
//     of their list. It saves processor time and open files.
//   - A split merges unpartitioned runs into one run for each partition. So later compactions are
//     small, and need little memory and spare disk.
//   - A full compaction merges all the runs of one partition, if false positives are frequent. With
//     the same memory, the fewer and the more unequal the runs are, the fewer reads they cost. One
//     leveled run under tiered ones is "lazy leveling" (Dayan and Idreos, "Dostoevsky", 2018).
//
// journal/partitioned-id-index.md has the measurements behind the constants.
const (
	// These are the runs of one list that a new id may check before a tiered compaction begins.
	maxUnpartitionedChecks = 8
	maxPartitionChecks     = 7
	// These replace those limits while segments are ingested.
	maxUnpartitionedChecksIngesting = 48
	maxPartitionChecksIngesting     = 20
	// maxChecksIngestingFew applies until the first split, unless memory is short.
	// A copy that is so short would otherwise leave nearly all its compaction for its end.
	maxChecksIngestingFew = 12
	// urgentChecks is the number of checks in all, above which compaction needs no credit. An index
	// that is settling has a lower limit, so that a rebuild leaves no burst of work for afterwards.
	urgentChecks         = 48
	urgentChecksSettling = 20
	// maxUnpartitionedRuns bounds the open files, since time-ordered ids check few runs however
	// many there are.
	maxUnpartitionedRuns = 640
	// maxRuns is the number of runs in all above which flushes wait for compaction. Every list may be at its own
	// limit, with the inputs of two compactions to spare.
	maxRuns = maxUnpartitionedRuns + 2*maxCompactionInputs + partitions*(maxPartitionChecks+1)
	// minRandomChecks is the least that a run with random ids counts for, because every lookup
	// would check the run if clients changed to random ids, or if a restart lost its shared filter.
	minRandomChecks = 1.0 / 8
	// oftenChecked is the share of new ids from which a section's filters deserve memory.
	oftenChecked = 1.0 / 64

	// tolerableReads is the reads for each new id above which full compactions begin. One read takes
	// as much processor time as writing a thousand ids, and those compactions write about twelve
	// for each new id.
	tolerableReads = 0.01
	// urgentReads is the reads for each new id above which overdue compactions need no credit.
	urgentReads = 0.1
	// maxReads is the reads for each new id above which no compaction needs credit. A compacted index costs about one read
	// however little memory it has, so only runs that were left by a process with more memory cost so many.
	maxReads = 4
	// A full compaction may begin once the other runs of a partition are dueShare of the size of its
	// largest run. The pacer normally lets it begin at about twice that share.
	dueShare     = 1.0 / 24
	overdueShare = 1.0 / 6

	maxCompactionInputs = 64
	// runCapDivisor caps a tiered compaction or a split at a third of the retained positions. That
	// bounds their temporary disk space, and the space of expired ids. A run from a full compaction
	// is larger, and is compacted again once so much of it has expired.
	runCapDivisor = 3
)

// A need says why the index needs compaction, and how badly.
type need struct {
	mode         mode
	fewerReads   bool  // false positives are frequent
	urgent       bool  // compaction needs no credit
	crowded      bool  // runs are being ingested faster than they are compacted
	overdueBytes int64 // the size of the partitions whose full compaction is overdue
}

// A compactionPlan describes a compaction that has not begun.
type compactionPlan struct {
	inputs   []input // in order of position, with no gap and no overlap
	ids      [classes]int64
	output   *run
	split    *split    // if the compaction is part of a split, what is then left of that split
	thinning *thinning // if the compaction thins some of its inputs
}

// A planner chooses the next compaction. It lives for one decision, during which Index.mu is held.
type planner struct {
	*Index
	need     need
	retained uint64 // positions in the runs that are still wanted
	maxIDs   int64  // the most ids in the new compaction
	diskIDs  int64  // the ids that the disk has space for
}

// A situation is all that a planner's decision depends on.
type situation struct {
	generation, checkpointed uint64
	mode                     mode
	compactions              int
	diskIDBits               int // the disk's space, roughly
}

func (p *planner) situation() situation {
	return situation{p.runs.generation, p.checkpointed, p.mode, len(p.background.compactions), bits.Len64(uint64(p.diskIDs))}
}

// planCompaction returns the compaction to begin now, or nil, and the index's need. If there was
// nothing to begin, it does not look again until the situation has changed.
func (x *Index) planCompaction() (plan *compactionPlan, _ need) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	bg := &x.background
	p := planner{Index: x, diskIDs: x.compactableIDs()}
	now := p.situation()
	if now != bg.nothingToPlan {
		plan = p.choose()
		bg.need, bg.nothingToPlan = p.need, now
		if plan != nil || bg.filters.generation != x.runs.generation {
			bg.nothingToPlan = situation{}
		}
	}
	return plan, bg.need
}

// choose sets p.need, and returns the compaction to begin, or nil.
func (p *planner) choose() *compactionPlan {
	p.runs.updateLookupShares()
	p.noteWidening()
	for _, s := range p.runs.covered {
		p.retained += s.from(p.firstWanted()).size()
	}
	p.retained = min(p.retained, uint64(p.runs.ids[random]+p.runs.ids[timeOrdered])) // thinned positions have fewer ids
	p.assess()

	// A compaction that would not advance would only hold memory.
	running := p.background.compactions
	p.maxIDs = p.diskIDs
	if len(running) >= maxParallelism || len(running) > 0 && !p.need.urgent {
		p.maxIDs = min(p.maxIDs, running[0].expectedIDs/2)
	}
	if len(running) == maxCompactions {
		return nil
	}
	for _, choose := range []func() *compactionPlan{p.split, p.tiered, p.full} {
		if plan := choose(); plan != nil {
			return plan
		}
	}
	return nil
}

// assess sets p.need.
func (p *planner) assess() {
	reads := p.background.filters.reads
	n := need{mode: p.mode, fewerReads: reads > tolerableReads}
	var partitionWeight float64
	for _, list := range p.runs.lists[:partitions] {
		partitionWeight += weightOf(list) / partitions
		if n.fewerReads && p.youngShare(list) > overdueShare {
			for _, r := range list {
				n.overdueBytes += r.blocks() * int64(r.blockBytes)
			}
		}
	}
	young := p.runs.lists[unpartitioned]
	tooManyFiles := len(young) > maxUnpartitionedRuns+maxCompactionInputs
	overdue := n.overdueBytes > 0 && (reads > urgentReads || p.mode == settling)
	// Shared times make nothing urgent while the index serves, since one batch of late ids can mark every run.
	tooManyChecks := sumOver(young, (*run).presentWeight)+partitionWeight > urgentChecks ||
		p.mode == settling && weightOf(young)+partitionWeight > urgentChecksSettling
	// Each run takes some blocks however few its ids. A compaction frees those, but only while it still has the space to run.
	wastesSpace := int64(len(young)*blocksPerRun*p.disk.blockBytes)/diskBytesPerID > p.diskIDs
	tooManyRuns := tooManyChecks || reads > maxReads || tooManyFiles || wastesSpace || p.runs.count > maxRuns
	n.urgent = p.mode == ingesting || tooManyRuns || overdue
	n.crowded = tooManyFiles || weightOf(young) > 2*maxUnpartitionedChecksIngesting || partitionWeight > 1.2*maxPartitionChecksIngesting
	p.need = n
}

// available reports whether a run may be the input of a new compaction.
func (p *planner) available(r *run) bool {
	pastCheckpoint := p.checkpointed > 0 && r.span.end > p.checkpointed
	canWait := !p.need.urgent && !p.need.fewerReads
	beingThinned := p.background.thinning != nil && p.background.thinning.run == r
	if pastCheckpoint && canWait || beingThinned || slices.Contains(p.background.split.runs, r) {
		return false
	}
	return !slices.ContainsFunc(p.background.compactions, func(b *builder) bool { return b.reads(r) })
}

// joinable reports whether one compaction may take two neighbours of a list. They must leave no gap.
// Unpartitioned runs must also be on the same side of the checkpoint (see [Index.MarkCheckpointed]).
func (p *planner) joinable(earlier, later *run) bool {
	acrossCheckpoint := earlier.span.end <= p.checkpointed && p.checkpointed < later.span.end
	return later.span.first <= earlier.span.end && (later.partition != unpartitioned || !acrossCheckpoint)
}

// stretches cuts a list into the longest series of runs that are available and joinable.
func (p *planner) stretches(list []*run) (stretches [][]*run) {
	start := 0
	for i, r := range list {
		if i > start && !p.joinable(list[i-1], r) {
			stretches, start = append(stretches, list[start:i]), i
		}
		if !p.available(r) {
			stretches, start = append(stretches, list[start:i]), i+1
		}
	}
	return slices.DeleteFunc(append(stretches, list[start:]), func(s []*run) bool { return len(s) == 0 })
}

// plan describes the compaction of adjacent runs into a partition. It returns nil if that compaction
// needs more disk space or memory than there is now.
func (p *planner) plan(runs []*run, into partition) *compactionPlan {
	if sizeOf(runs, p.firstWanted()) > into.maxSpan() {
		return nil
	}
	plan := p.inputsFor(runs)
	plan.ids = expectedIDs(plan.inputs, into)
	return p.complete(plan, into)
}

// inputsFor begins a plan that copies the wanted positions of adjacent runs.
func (p *planner) inputsFor(runs []*run) *compactionPlan {
	plan, next := new(compactionPlan), p.firstWanted()
	for _, r := range runs {
		plan.inputs = append(plan.inputs, input{run: r, positions: r.span.from(next)})
		next = max(next, r.span.end)
	}
	return plan
}

// complete lays out the output of a plan. It returns nil if there is no room for that output.
func (p *planner) complete(plan *compactionPlan, into partition) *compactionPlan {
	if plan.ids[random]+plan.ids[timeOrdered] > p.maxIDs {
		return nil
	}
	whole := span{plan.inputs[0].run.span.first, plan.inputs[len(plan.inputs)-1].positions.end}
	plan.output = p.layOut(whole.from(p.firstWanted()), into, plan.ids)
	if p.background.filterBytes()+plan.output.allFilterBytes() > p.budget.compactionFilterBytes() {
		return nil
	}
	return plan
}

// spanOf returns the span of a series of runs from one list.
func spanOf(runs []*run) span { return span{runs[0].span.first, runs[len(runs)-1].span.end} }

// tiered plans a tiered compaction in the first list that has too many runs.
//
// Checks and files have a limit each. A run that no new id checks counts only as a file, and so is never merged to save checks.
func (p *planner) tiered() *compactionPlan {
	maxFiles := maxUnpartitionedRuns
	if p.mode == ingesting {
		maxFiles -= (maxParallelism - 1) * maxCompactionInputs // one compaction alone is slower than a fast copy
	}
	for number, list := range slices.Backward(p.runs.lists[:]) {
		into := partition(number)
		if into != unpartitioned && p.mode == settling && p.need.overdueBytes > 0 {
			break // full compactions are about to write these runs again
		}
		if plan := p.reduce(list, (*run).weight, p.maxChecks(into)); plan != nil {
			return plan
		}
		if len(list) > maxUnpartitionedRuns {
			if plan := p.reduce(list, func(*run) float64 { return 1 }, float64(maxFiles)); plan != nil {
				return plan
			}
		}
	}
	return nil
}

// reduce plans the tiered compaction that lowers the weight of a list most cheaply, if that weight is above a limit.
func (p *planner) reduce(list []*run, weigh func(*run) float64, limit float64) *compactionPlan {
	if sumOver(list, weigh) <= limit {
		return nil
	}
	// The runs of unfinished compactions will soon be gone, so they don't count.
	var best tier
	var weight float64
	for _, stretch := range p.stretches(list) {
		best, weight = p.cheapestTier(stretch, weigh, best), weight+sumOver(stretch, weigh)
	}
	if best.runs == nil || weight <= limit {
		return nil
	}
	return p.plan(best.runs, list[0].partition)
}

// maxChecks returns the weight above which a list needs a tiered compaction.
func (p *planner) maxChecks(list partition) float64 {
	small := len(p.runs.lists[0]) == 0 && !p.need.fewerReads
	switch {
	case list == unpartitioned && p.mode == ingesting && small:
		return maxChecksIngestingFew
	case list == unpartitioned && p.mode == ingesting:
		return maxUnpartitionedChecksIngesting
	case list == unpartitioned:
		return maxUnpartitionedChecks
	case p.mode == ingesting:
		return maxPartitionChecksIngesting
	}
	return maxPartitionChecks
}

// A tier is a candidate for a tiered compaction.
type tier struct {
	runs []*run
	cost float64 // positions written, for each unit of weight that the compaction removes
}

// cheapestTier returns the cheapest tier in a stretch of runs, or best if that is cheaper still.
//
// There are no levels, because runs come in all sizes and arrive at both ends: a rebuild adds old
// segments while execution adds new ones. A compaction is worth doing if its output is at least 3.5
// times its largest input, which makes the write amplification logarithmic. An output of more than
// half the cap need only be 1.5 times its largest input, since more is seldom possible.
func (p *planner) cheapestTier(stretch []*run, weigh func(*run) float64, best tier) tier {
	into := stretch[0].partition
	limit := min(p.retained/runCapDivisor, into.maxSpan())
	for i, first := range stretch {
		if first.span.first < p.firstWanted() || into == unpartitioned && p.wasteful(first) {
			continue // part of the run has expired, and the rest will follow
		}
		var largest, total uint64
		var weight, heaviest float64
		reached := first.span.first
		for j := i; j < min(len(stretch), i+maxCompactionInputs); j++ {
			total += stretch[j].sizeOf(stretch[j].span.from(reached))
			reached = stretch[j].span.end
			if total > limit || float64(total)*into.share() > float64(p.maxIDs) {
				break
			}
			largest = max(largest, stretch[j].size())
			weight, heaviest = weight+weigh(stretch[j]), max(heaviest, weigh(stretch[j]))
			nearCap := 2*total > limit
			growsEnough := 2*total >= 7*largest || nearCap && 2*total >= 3*largest
			if cost := float64(total) / (weight - heaviest); growsEnough && weight > heaviest && (best.runs == nil || cost < best.cost) {
				best = tier{stretch[i : j+1], cost}
			}
		}
	}
	return best
}

// full plans the full compaction that is most due, if any is. The partitions take turns, so each is
// at a different stage, and the reads and writes for each new id stay even over time.
func (p *planner) full() *compactionPlan {
	if p.mode == ingesting {
		return nil
	}
	var best []*run
	bestShare := dueShare
	if p.need.urgent {
		bestShare = overdueShare
	}
	for _, list := range p.runs.lists[:partitions] {
		if len(list) == 0 || p.youngShare(list) <= bestShare {
			continue
		}
		for _, stretch := range p.stretches(list) {
			stretch = p.newestThatFit(stretch)
			mostlyExpired := p.expiredPositions(stretch[0]) > p.retained/runCapDivisor
			if share := p.youngShare(stretch); share > bestShare && (p.need.fewerReads || mostlyExpired) {
				best, bestShare = stretch, share
			}
		}
	}
	if best == nil {
		return nil
	}
	return p.plan(best, best[0].partition)
}

// newestThatFit leaves out the oldest runs of a stretch until one run can hold the rest.
func (p *planner) newestThatFit(stretch []*run) []*run {
	for sizeOf(stretch, p.firstWanted()) > stretch[0].partition.maxSpan() {
		stretch = stretch[1:]
	}
	return stretch
}

func (p *planner) expiredPositions(r *run) uint64 {
	return r.size() - r.sizeOf(r.span.from(p.firstWanted()))
}

// youngShare measures how much a full compaction of some runs would help. It is the size of the
// other runs, or of the expired part of the first run, as a share of the largest run.
//
// If the largest run was written with far less memory than the index has now, the run lacks filters
// that only a compaction can make. The share is then one.
func (p *planner) youngShare(runs []*run) float64 {
	if len(runs) == 0 {
		return 0
	}
	largest, total := runs[0], uint64(0)
	for _, r := range runs {
		total += r.size()
		if r.size() > largest.size() {
			largest = r
		}
	}
	if 2*largest.sections[random].filterCount < p.filtersFor(largest, random) {
		return 1
	}
	return float64(max(total-largest.size(), p.expiredPositions(runs[0]))) / float64(largest.size())
}
