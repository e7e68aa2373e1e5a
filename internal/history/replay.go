package history

import (
	"cmp"
	"slices"
	"sync"
)

// A balanceRead waits for the replay to reach its position.
type balanceRead struct {
	at      uint64
	account uint64
	holding Holding
}

// A stop is a position at which the replay must compare a block's statements.
type stop struct {
	at    uint64
	block block
}

// A step is an operation made ready for the model. Deriving it costs more than
// applying it, and unlike applying can be done in parallel.
type step struct {
	held  cell
	terms terms
}

const (
	stepsPerStretch = 1 << 14
	stepsPerFetch   = 128
)

// replay executes the whole log in the model.
func (c *checker) replay() error {
	stops, err := c.findStops()
	if err != nil {
		return err
	}
	reads, model, w := c.sortedReads(), newModel(c.script), c.workers[0]
	// compare judges everything that was read as of a position.
	compare := func(position uint64) error {
		for ; len(reads) > 0 && reads[0].at <= position; reads = reads[1:] {
			c.judgeHolding(w, model, reads[0])
		}
		due := 0
		for due < len(stops) && stops[due].at <= position {
			due++
		}
		if due == 0 {
			return nil
		}
		defer func() { stops = stops[due:] }()
		return each(c, stops[:due], func(w *worker, s stop) error { return c.judgeStatements(w, model, s) })
	}

	position := c.meta.Before
	for steps := range c.stretches(position+1, c.last) {
		for i, s := range steps {
			if i%stepsPerFetch == 0 {
				model.fetch(steps[i:min(i+stepsPerFetch, len(steps))])
			}
			if len(reads) > 0 && reads[0].at <= position || len(stops) > 0 && stops[0].at <= position {
				if err := compare(position); err != nil {
					return err
				}
			}
			position++
			if !c.replayStep(w, model, position, s) {
				return nil
			}
		}
	}
	return compare(forever)
}

// replayStep reports whether the replay can go on.
func (c *checker) replayStep(w *worker, model *model, position uint64, s step) bool {
	w.checked[recordIsComplete]++
	switch {
	case s.held == 0:
		c.fail(recordIsComplete, "no witness saw position %d of %d, so the replay ends there; if it expired, add a log reader to the load", position, c.last)
		return false
	case s.held.body() == Foreign:
		return true
	}
	outcome := model.apply(s.held.operation(), s.terms)
	if s.held.outcome() == 0 {
		return true // preloaded, and never read
	}
	w.checked[outcomesMatch]++
	if outcome != s.held.outcome() {
		c.fail(outcomesMatch, "position %d holds %s, but the replay gives: %v", position, c.describe(s.held), outcome)
	}
	return true
}

// stretches yields the steps of a range of positions, prepared ahead on all cores.
func (c *checker) stretches(first, last uint64) func(yield func([]step) bool) {
	return func(yield func([]step) bool) {
		var ahead []chan []step
		var spare []step
		for first <= last || len(ahead) > 0 {
			for ; first <= last && len(ahead) < len(c.workers); first += stepsPerStretch {
				ready := make(chan []step, 1)
				go func(space []step, from, to uint64) { ready <- c.prepareSteps(space, from, to) }(spare, first, min(first+stepsPerStretch-1, last))
				ahead, spare = append(ahead, ready), nil
			}
			spare, ahead = <-ahead[0], ahead[1:]
			if !yield(spare) {
				return
			}
		}
	}
}

func (c *checker) prepareSteps(space []step, first, last uint64) []step {
	steps := slices.Grow(space[:0], int(last-first+1))
	for position := first; position <= last; position++ {
		held := cell(c.cells.load(position))
		if held == 0 && position <= c.meta.Preloaded {
			held = known | cell(position-1)
		}
		steps = append(steps, step{held, c.script.terms(held.operation(), held.body())})
	}
	return steps
}

func (c *checker) sortedReads() []balanceRead {
	count := 0
	for _, w := range c.workers {
		count += len(w.reads)
	}
	reads := make([]balanceRead, 0, count)
	for _, w := range c.workers {
		reads, w.reads = append(reads, w.reads...), nil
	}
	slices.SortFunc(reads, func(a, b balanceRead) int { return cmp.Compare(a.at, b.at) })
	return reads
}

// findStops also judges when the statements were read.
func (c *checker) findStops() ([]stop, error) {
	var mutex sync.Mutex
	var stops []stop
	err := each(c, c.blocks(statementsBlock), func(w *worker, b block) error {
		seenBefore := c.seenBefore(b.trace.Machine)
		var positions []uint64
		err := w.statements(b, func(s *Statement) {
			c.judgeRead(w, s.Sent, s.ReadAt, seenBefore(s.Sent))
			positions = append(positions, s.ReadAt)
		})
		slices.Sort(positions)
		mutex.Lock()
		defer mutex.Unlock()
		for _, at := range slices.Compact(positions) {
			stops = append(stops, stop{at, b})
		}
		return err
	})
	slices.SortFunc(stops, func(a, b stop) int { return cmp.Compare(a.at, b.at) })
	return stops, err
}

func (c *checker) judgeStatements(w *worker, model *model, s stop) error {
	return w.statements(s.block, func(statement *Statement) {
		if statement.ReadAt == s.at {
			for i, holding := range statement.Holdings {
				c.judgeHolding(w, model, balanceRead{s.at, statement.First + uint64(i), holding})
			}
		}
	})
}

func (c *checker) judgeHolding(w *worker, model *model, read balanceRead) {
	w.checked[balancesMatch]++
	account := model.account(read.account)
	if want := (Holding{Found: account.open, Balance: account.balance}); read.holding != want {
		c.fail(balancesMatch, "as of position %d, the account of %s read %+v, but the replay gives %+v", read.at, c.name(read.account), read.holding, want)
	}
}
