package idindex

import (
	"cmp"
	"errors"
	"math"
	"slices"
)

const (
	// minPacedIDs is the size of table that is too big to write out in one burst.
	minPacedIDs = 1 << 16
	maxMerges   = 8
)

// chores is the unfinished business of Work, which alone touches it.
type chores struct {
	flush      *builder   // of the oldest table
	flushWaits bool       // for credit, to which it has the first claim
	merges     []*builder // the smallest goes first, so that a huge one holds nothing up
	gatework   gatework
	hurried    bool // memory has been cut, and nothing waits for credit until all is in order
	load       load
	wanted     []place // the filters still to be loaded
	chosen     choice  // what that list was made for
}

func (c *chores) abandon() error {
	errs := []error{c.gatework.abandon()}
	if c.flush != nil {
		errs = append(errs, c.flush.abandon())
	}
	for _, b := range c.merges {
		errs = append(errs, b.abandon())
	}
	c.load.abandon()
	*c = chores{}
	return errors.Join(errs...)
}

// filterBytes is the memory taken by the filters of unfinished merges.
func (c *chores) filterBytes() (bytes int64) {
	for _, b := range c.merges {
		for _, p := range b.run.places(nil) {
			bytes += p.bytes()
		}
	}
	return bytes
}

// mergeOf returns the index of the merge that reads r, or -1.
func (c *chores) mergeOf(r *run) int {
	return slices.IndexFunc(c.merges, func(b *builder) bool { return slices.Contains(b.inputs, r) })
}

// Work takes one bounded step of whatever is most pressing. Rot that it meets is
// no error: the run is dropped, and its span is no longer covered.
func (x *Index) Work() error {
	x.changed.Store(false) // before looking, so that no later change is missed
	x.chores.flushWaits = false
	var more bool
	var err error
	balanceFilters := func() (bool, error) { return x.balanceFilters(x.disk.stepBytes) }
	for _, chore := range []func() (bool, error){
		x.narrowGates, x.deleteRetired, x.dropMerges, x.dropGate, x.flushTable, x.prepareSpare, balanceFilters, x.tendGates, x.mergeRuns,
	} {
		if more, err = chore(); more || err != nil {
			break
		}
	}
	x.countMergedBytes()
	if more || err != nil {
		x.changed.Store(true)
	}
	return err
}

// deleteRetired deletes one run that is out of use. If a crash undoes that, the
// run is retired again after the restart.
func (x *Index) deleteRetired() (more bool, err error) {
	x.mu.RLock() // even to wait for the whole lock holds up Add
	none := len(x.retired) == 0
	x.mu.RUnlock()
	if none {
		return false, nil
	}
	x.mu.Lock()
	r := x.retired[0]
	x.retired = slices.Delete(x.retired, 0, 1)
	x.mu.Unlock()

	if x.chores.gatework.run == r {
		err = x.chores.gatework.abandon()
	}
	if i := x.chores.mergeOf(r); i >= 0 {
		err = x.chores.merges[i].abandon()
		x.chores.merges = slices.Delete(x.chores.merges, i, i+1)
	}
	return true, errors.Join(err, r.close(), x.disk.fs.Remove(r.path()))
}

// flushTable takes one step in turning the oldest sealed table into a run.
func (x *Index) flushTable() (more bool, err error) {
	x.mu.RLock()
	if len(x.tables) == 0 || !x.tables[0].sealed {
		x.mu.RUnlock()
		return false, nil
	}
	t := x.tables[0]
	needless := t.span().end <= x.expired || covered(t.span(), x.runs, nil)
	x.mu.RUnlock()

	if len(t.keys) >= minPacedIDs && !needless && !x.Full() && !x.pacer.allows() {
		x.chores.flushWaits = true
		return false, nil
	}
	b := x.chores.flush
	x.chores.flush = nil
	if b == nil && !needless {
		if b, err = x.buildFromList(&t.idList); err != nil {
			return false, err
		}
	}
	if b != nil {
		x.pacer.spend(len(b.buffer))
		if done, err := x.advance(b); err != nil {
			return false, err
		} else if !done {
			x.chores.flush = b
			return true, nil
		}
	}
	x.recycleOldestTable()
	return true, nil
}

func (x *Index) recycleOldestTable() {
	x.mu.Lock()
	t := x.tables[0]
	x.tables = slices.Delete(x.tables, 0, 1)
	x.noteBacklog()
	x.mu.Unlock()
	x.offerSpare(t)
}

// prepareSpare gets the next table ready, if Add will need one.
func (x *Index) prepareSpare() (more bool, err error) {
	x.mu.RLock()
	lacking, capacity := x.lacksSpare(), x.capacity
	x.mu.RUnlock()
	if lacking {
		x.offerSpare(newTable(capacity))
	}
	return lacking, nil
}

// offerSpare clears a table, which touches all its memory, and keeps it if it is needed.
func (x *Index) offerSpare(t *table) {
	t.reset()
	x.mu.Lock()
	if t.room() == x.capacity {
		t, x.spare = x.spare, t
	}
	x.mu.Unlock()
	if t != nil {
		t.free()
	}
}

// mergeRuns starts a merge, or takes one step of the smallest, if it has the credit.
func (x *Index) mergeRuns() (more bool, err error) {
	c := &x.chores
	if c.gatework.gate != nil {
		return false, nil // it waits for credit, and will do more with it
	}
	inputs, urgency := x.nextMerge()
	crowded := urgency > 1
	switch {
	case len(inputs) == 0 && len(c.merges) == 0:
		c.hurried = false
		if !c.flushWaits {
			x.pacer.rest()
		}
		return false, nil
	case !crowded && (c.flushWaits || !x.pacer.allows()):
		return false, nil
	case len(inputs) > 0 && len(c.merges) < maxMerges:
		b, err := x.buildFromRuns(inputs)
		if err != nil {
			return false, err
		}
		c.merges = append(c.merges, b)
		slices.SortStableFunc(c.merges, func(a, b *builder) int { return cmp.Compare(a.run.span.size(), b.run.span.size()) })
		return true, nil
	}
	b := c.merges[0]
	// Unfinished merges hold memory, so the more they hold the less they may dawdle.
	urgency = max(urgency, leastUrgency) + 2*float64(c.filterBytes())/float64(x.budget)
	x.pacer.spend(int(float64(len(b.buffer)) / min(urgency, 1)))
	done, err := x.advance(b)
	if done || err != nil {
		c.merges = slices.Delete(c.merges, 0, 1)
	}
	if x.dropIfDamaged(b.failedInput(), err) {
		return true, nil
	}
	return crowded, err
}

// pressure returns the burden, and the share of the pacer's allowance that merges and
// gates should take to relieve it. Above one they need no credit.
func (x *Index) pressure() (burden, urgency float64) {
	burden, crowded := weigh(x.runs), float64(crowdedBurden)
	if x.chores.hurried {
		return burden, math.Inf(1)
	} else if x.copying {
		crowded = crowdedBurdenCopying
	}
	return burden, (burden - tolerableBurden) / (crowded - tolerableBurden)
}

// nextMerge returns the runs that should be merged next, if any, and how urgently.
func (x *Index) nextMerge() (inputs []*run, urgency float64) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	burden, urgency := x.pressure()
	for _, b := range x.chores.merges {
		burden -= relief(b.inputs)
	}
	// While gates are in use, merges would only take yet more memory from the filters.
	if !x.roomy() && slices.ContainsFunc(x.runs, (*run).starved) {
		urgency = max(urgency, 1)
	} else if burden <= tolerableBurden {
		return nil, urgency
	}
	most := x.mergeableIDs(x.budget.mergeIDs(x.chores.filterBytes()))
	if len(x.chores.merges) > 0 { // one that would wait its turn would only hold memory
		most = min(most, x.chores.merges[0].run.span.size()/2)
	}
	return slices.Clone(planMerge(x.runs, x.expired, most, x.roomy(), func(r *run) bool {
		return x.chores.mergeOf(r) >= 0 || urgency <= 1 && x.settled > 0 && r.span.end > x.settled
	})), urgency
}

// scrubPlace is how far Scrub has come. It goes by position, which outlives merges.
type scrubPlace struct {
	position uint64 // everything before has been checked in this round
	sequence uint64 // the run that block refers to
	block    int64
}

// Scrub rereads about budgetBytes of the runs and drops any that has rotted, whose
// span is then not covered. It reports when it has come to the end of a round.
func (x *Index) Scrub(budgetBytes int64) (wrapped bool, err error) {
	at, blockBytes := &x.scrub, int64(x.disk.blockBytes)
	x.mu.RLock()
	i := slices.IndexFunc(x.runs, func(r *run) bool { return r.span.end > at.position })
	if i < 0 {
		x.mu.RUnlock()
		*at = scrubPlace{}
		return true, nil
	}
	r := x.runs[i]
	r.readers.Add(1)
	x.mu.RUnlock()
	defer r.readers.Done()

	if at.sequence != r.sequence {
		at.sequence, at.block = r.sequence, 0
	}
	end := min(r.blocks(), at.block+max(budgetBytes/blockBytes, 1))
	piece := buffer(int(min((end-at.block)*blockBytes, int64(x.disk.stepBytes))))
	for at.block < end {
		piece = piece[:min(int64(len(piece)), (end-at.block)*blockBytes)]
		if err := r.read(piece, at.block); x.dropIfDamaged(r, err) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		at.block += int64(len(piece)) / blockBytes
	}
	if at.block == r.blocks() {
		at.position = r.span.end
	}
	return false, nil
}
