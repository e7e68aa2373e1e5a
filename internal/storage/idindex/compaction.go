package idindex

import (
	"cmp"
	"errors"
	"slices"
)

const (
	// maxCompactions is the most unfinished compactions at one time.
	maxCompactions = 8
	// maxParallelism is the most goroutines that one call of Work uses.
	maxParallelism = 4
	// urgentSteps is the number of steps that an urgent compaction takes in one call of Work, so
	// that its goroutine has some milliseconds of work.
	urgentSteps = 8
)

// A mode says where the index's ids are coming from, which decides how eagerly it compacts.
type mode uint8

const (
	// serving is the normal mode. Ids come from Add, and earn credit for compaction.
	serving mode = iota
	// ingesting means that ids come from AddSegment, and that nobody is looking ids up. Compaction
	// needs no credit. It lets runs pile up and merges many at once, so that each id is written few
	// times.
	ingesting
	// settling follows ingesting. Compaction needs no credit until the index is fit for lookups.
	settling
)

// Settle says that the last of a series of segments has been added. The index then reports a
// [Backlog] until it has compacted enough for lookups to cost about what they will in the long run.
func (x *Index) Settle() {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.mode == ingesting {
		x.mode = settling
		x.backlog.Store(&Backlog{Settling: true, Bytes: x.Backlog().Bytes})
		x.changed.Store(true)
	}
}

// A Backlog is the compaction that segments from AddSegment have made necessary.
type Backlog struct {
	// Crowded asks the caller to wait for Work before it adds more segments. Settling says that
	// lookups are not yet cheap. Each is set only while Work can make progress.
	Crowded, Settling bool
	// Bytes estimates what compaction must write before the index has settled.
	Bytes int64
}

// Waits reports whether a copy should wait for Work.
func (b Backlog) Waits() bool { return b.Crowded || b.Settling }

// Backlog returns the backlog as of the last call of Work. It never blocks.
func (x *Index) Backlog() (backlog Backlog) {
	if b := x.backlog.Load(); b != nil {
		backlog = *b
	}
	backlog.Crowded = backlog.Crowded || x.lost.Load() != nil
	return backlog
}

// compact starts a compaction, or advances the unfinished ones. Normally only the smallest advances,
// so that a huge one delays no other, and only if the pacer has credit. If compaction is urgent,
// several advance in parallel, and need no credit.
func (x *Index) compact() (more bool, err error) {
	bg := &x.background
	plan, need := x.planCompaction()
	idle := plan == nil && len(bg.compactions) == 0
	x.publishBacklog(need, idle)
	switch {
	case idle:
		if !bg.awaitsCredit {
			x.pacer.idle()
		}
		return false, nil
	case !need.urgent && len(bg.compactions) > 0 && bg.compactions[0].frees:
		return true, x.advanceCompactions(1, 1) // without credit, since a full disk takes no new ids
	case !need.urgent && (bg.awaitsCredit || !x.pacer.allows()):
		return false, nil
	case plan != nil:
		return true, x.startCompaction(plan)
	case need.urgent:
		return true, x.advanceCompactions(min(len(bg.compactions), maxParallelism), urgentSteps)
	}
	cost := len(bg.compactions[0].buffer)
	if !need.fewerReads {
		cost *= relaxedCostFactor
	}
	x.pacer.spend(cost)
	before := len(bg.compactions)
	err = x.advanceCompactions(1, 1)
	return len(bg.compactions) < before, err
}

// compactIfOverfull is compact while there are too many runs, like RocksDB's stop trigger for level 0. Flushes then wait, so
// memtables pile up until [Index.Full] stalls Add. If no compaction can run, flushes go on.
func (x *Index) compactIfOverfull() (more bool, err error) {
	x.mu.RLock()
	overfull := x.runs.count > maxRuns
	x.mu.RUnlock()
	if !overfull {
		return false, nil
	}
	return x.compact()
}

// publishBacklog updates what Backlog returns, and ends the mode settling once nothing is urgent.
func (x *Index) publishBacklog(need need, idle bool) {
	if need.mode == serving && x.backlog.Load() == nil {
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.mode != need.mode {
		x.changed.Store(true) // the need is out of date
		return
	}
	if x.mode == settling && (idle || !need.urgent) {
		x.mode = serving
	}
	if x.mode == serving {
		x.backlog.Store(nil)
		return
	}
	x.backlog.Store(&Backlog{
		Crowded:  !idle && need.crowded && x.mode == ingesting,
		Settling: x.mode == settling,
		Bytes:    max(need.overdueBytes-x.compactedBytes.Load(), 0),
	})
}

func (x *Index) startCompaction(plan *compactionPlan) error {
	bg := &x.background
	b, err := x.buildFromRuns(plan)
	if err != nil {
		return err
	}
	if plan.split != nil {
		bg.split = *plan.split
	}
	bg.compactions = append(bg.compactions, b)
	slices.SortStableFunc(bg.compactions, func(a, b *builder) int { return cmp.Compare(a.rank(), b.rank()) })
	return nil
}

// rank orders the unfinished compactions.
func (b *builder) rank() int64 {
	if b.frees {
		return -1
	}
	return b.expectedIDs
}

// advanceCompactions takes some steps of each of the count smallest compactions, in parallel.
func (x *Index) advanceCompactions(count, steps int) (err error) {
	bg := &x.background
	steps = x.stepsWithinLimit(count, steps)
	done, errs := make([]bool, count), make([]error, count)
	x.scheduler.Parallel("compactions of the index", count, count, func(_, i int) {
		for step := 0; step < steps && !done[i] && errs[i] == nil; step++ {
			done[i], errs[i] = x.advance(bg.compactions[i])
		}
	})
	for i := count - 1; i >= 0; i-- {
		failed := errs[i] != nil && !errors.Is(errs[i], errDiscarded)
		if failed && !x.dropIfDamaged(bg.compactions[i].failedInput(), errs[i]) {
			err = errors.Join(err, errs[i])
		}
		if done[i] || errs[i] != nil {
			bg.compactions = slices.Delete(bg.compactions, i, i+1)
		}
	}
	return err
}
