package checker

import (
	"cmp"
	"slices"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// A balanceRead is an answered read of one balance. It is checked when the replay reaches its
// position.
type balanceRead struct {
	at      uint64
	account uint64
	holding recording.Holding
}

// A statementCheck is a position at which the replay must check the statements in a block.
type statementCheck struct {
	at    uint64
	block recording.Block
}

// A step is an operation that has been derived from the script, ready for the model. Deriving costs
// more than applying, but can be done in parallel.
type step struct {
	held  cell
	terms recording.Terms
}

const (
	stepsPerChunk    = 1 << 14
	stepsPerPrefetch = 128
)

// A replayer is a model of the ledger that is given the log in order.
type replayer interface {
	prefetch([]step)
	enter(position uint64, s step) error // it fails if the recorded outcome is wrong
	holding(account uint64) recording.Holding
	finish()
}

func (c *checker) newReplayer() replayer {
	if c.script.HasPayments() {
		return c.newPaymentModel()
	}
	return newModel(c.script)
}

// replay executes the whole log in the model.
func (c *checker) replay() error {
	stops, err := c.findStatementChecks()
	if err != nil {
		return err
	}
	reads, model, w := c.sortedReads(), c.newReplayer(), c.workers[0]
	// compare checks every balance that was read as of this position or earlier.
	compare := func(position uint64) error {
		for ; len(reads) > 0 && reads[0].at <= position; reads = reads[1:] {
			c.checkHolding(w, model, reads[0])
		}
		due := 0
		for due < len(stops) && stops[due].at <= position {
			due++
		}
		if due == 0 {
			return nil
		}
		defer func() { stops = stops[due:] }()
		return each(c, stops[:due], func(w *worker, s statementCheck) error { return c.checkStatements(w, model, s) })
	}

	position := c.meta.Before
	for steps := range c.preparedSteps(position+1, c.last) {
		for i, s := range steps {
			if i%stepsPerPrefetch == 0 {
				model.prefetch(steps[i:min(i+stepsPerPrefetch, len(steps))])
			}
			readDue := len(reads) > 0 && reads[0].at <= position
			statementDue := len(stops) > 0 && stops[0].at <= position
			if readDue || statementDue {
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
	model.finish()
	return compare(forever)
}

// replayStep applies one step, checks its outcome, and reports whether the replay can continue.
func (c *checker) replayStep(w *worker, model replayer, position uint64, s step) bool {
	w.checked[recordIsComplete]++
	switch {
	case s.held == 0:
		c.fail(recordIsComplete, "no witness saw position %d of %d, so the replay ends there; if it expired, add a log reader to the load", position, c.last)
		return false
	case s.held.body() == recording.Foreign:
		return true
	}
	err := model.enter(position, s)
	if s.held.outcome() == 0 {
		return true // preloaded, and never read
	}
	w.checked[outcomesMatch]++
	if err != nil {
		c.fail(outcomesMatch, "position %d holds %s, but the replay gives: %v", position, c.describe(s.held), err)
	}
	return true
}

// preparedSteps yields the steps of a range of positions in order, in chunks that are prepared ahead
// on all cores.
func (c *checker) preparedSteps(first, last uint64) func(yield func([]step) bool) {
	return func(yield func([]step) bool) {
		var ahead []chan []step
		var spare []step
		for first <= last || len(ahead) > 0 {
			for ; first <= last && len(ahead) < len(c.workers); first += stepsPerChunk {
				ready := make(chan []step, 1)
				go func(space []step, from, to uint64) { ready <- c.prepareSteps(space, from, to) }(spare, first, min(first+stepsPerChunk-1, last))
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
		steps = append(steps, step{held, c.script.Terms(held.operation(), held.body())})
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

// findStatementChecks lists the positions at which statements were read. It also checks that no
// statement was stale.
func (c *checker) findStatementChecks() ([]statementCheck, error) {
	var mutex sync.Mutex
	var stops []statementCheck
	err := each(c, c.blocks(recording.StatementsBlock), func(w *worker, b recording.Block) error {
		seenBefore := c.seenBefore(b.Trace.Machine)
		var positions []uint64
		err := w.Statements(b, func(s *recording.Statement) {
			c.checkRead(w, s.Sent, s.ReadAt, seenBefore(s.Sent))
			positions = append(positions, s.ReadAt)
		})
		slices.Sort(positions)
		mutex.Lock()
		defer mutex.Unlock()
		for _, at := range slices.Compact(positions) {
			stops = append(stops, statementCheck{at, b})
		}
		return err
	})
	slices.SortFunc(stops, func(a, b statementCheck) int { return cmp.Compare(a.at, b.at) })
	return stops, err
}

func (c *checker) checkStatements(w *worker, model replayer, s statementCheck) error {
	return w.Statements(s.block, func(statement *recording.Statement) {
		if statement.ReadAt == s.at {
			for i, holding := range statement.Holdings {
				c.checkHolding(w, model, balanceRead{s.at, statement.First + uint64(i), holding})
			}
		}
	})
}

func (c *checker) checkHolding(w *worker, model replayer, read balanceRead) {
	w.checked[balancesMatch]++
	if want := model.holding(read.account); read.holding != want {
		c.fail(balancesMatch, "as of position %d, the account of %s read %+v, but the replay gives %+v", read.at, c.name(read.account), read.holding, want)
	}
}
