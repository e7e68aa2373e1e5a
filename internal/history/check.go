package history

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Check judges the history in dir. It returns an error only if it cannot read it.
//
// Searching for a valid order would take for ever, but there is no need: every
// answer names a position, so the order is given and has only to be verified.
// That takes a few passes, each spread over all cores:
//
//  1. Every log record, receipt and look-up claims that some position holds some
//     operation. The first claim fills that position's cell, and the rest must
//     agree with it. Each also moves the [frontier].
//  2. The cells are indexed by operation, which finds ids that ran twice.
//  3. Every call is held against the frontier, the index and the faults, and
//     every position must have an [origin] among the calls.
//  4. The cells are replayed through the model, which must give every outcome
//     and every balance that was read.
//
// Traces are streamed. Memory is 16 bytes an operation, or 32 with a limit on age, and 32 a balance read.
func Check(dir string) (*Report, error) {
	meta, err := readMeta(dir)
	if err != nil {
		return nil, err
	}
	c := &checker{meta: meta, script: NewScript(meta.Shape), cells: newTable(), stamps: newTable(), sendings: newTable(), positions: newTable(), contested: newTable()}
	defer c.close()
	if err := c.open(dir); err != nil {
		return nil, err
	}
	c.prepare()
	for _, pass := range []func() error{c.gatherLogs, c.gatherCalls, c.index, c.judgeCalls, c.judgeBatches, c.replay, c.judgeReplicas, c.crossCheck} {
		if err := pass(); err != nil {
			return nil, err
		}
	}
	var tallies []*tally
	for _, w := range c.workers {
		tallies = append(tallies, &w.tally)
	}
	return c.report(tallies), nil
}

type checker struct {
	findings
	meta    Meta
	script  *Script
	journal chronicle
	files   []*os.File
	traces  []*trace
	workers []*worker

	earliest, latest int64
	frontiers        map[string]*frontier // by machine
	activity         activity
	outages          outages
	clockErrors      []clockError

	cells     table  // by position
	stamps    table  // likewise, but only if history expires by age
	sendings  table  // likewise: when the call that filled it was sent
	last      uint64 // the highest position that anyone saw
	positions table  // by operation: the first at which it ran
	// reruns lists all the positions of each operation that ran more than once.
	reruns map[uint64][]uint64
	// contested has a bit for each position that more than one call could have filled.
	contested table

	finals  []*finalLog
	reached uint64 // the end of the longest final log
	// oldest is the highest position that any replica called its oldest.
	oldest   atomic.Uint64
	expiries []Page
}

// A worker is one goroutine's own state.
type worker struct {
	decoder
	tally
	last    uint64
	reads   []balanceRead
	doubts  []doubt
	batched bool // it has met a batch
}

func (c *checker) open(dir string) error {
	names, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range names {
		if name := entry.Name(); name == journalFile || strings.HasSuffix(name, traceSuffix) {
			if err := c.openFile(filepath.Join(dir, name)); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	if len(c.blocks(callsBlock)) == 0 {
		return fmt.Errorf("%s records no calls", dir)
	}
	return nil
}

func (c *checker) openFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	c.files = append(c.files, file)
	if filepath.Base(path) == journalFile {
		c.journal, err = readJournal(file, c.meta.Replicas)
		return err
	}
	t, err := openTrace(file)
	if err == nil {
		c.traces = append(c.traces, t)
	}
	return err
}

func (c *checker) close() {
	for _, file := range c.files {
		_ = file.Close() // only read
	}
}

func (c *checker) prepare() {
	for range runtime.GOMAXPROCS(0) {
		c.workers = append(c.workers, new(worker))
	}
	c.earliest = forever
	bytes := 0
	for _, t := range c.traces {
		for _, b := range t.blocks {
			c.earliest, c.latest = min(c.earliest, b.earliest), max(c.latest, b.latest)
			bytes += b.length
		}
	}
	slices := min(max(bytes, 1<<16), 1<<22)
	c.frontiers = map[string]*frontier{}
	for _, t := range c.traces {
		if c.frontiers[t.Machine] == nil {
			c.frontiers[t.Machine] = newFrontier(c.earliest, c.latest, slices)
		}
	}
	c.activity = newActivity(c.earliest, c.latest)
	c.outages = c.findOutages()
	c.clockErrors = c.findClockErrors()
}

// blocks lists the blocks of one kind in order of time, so that goroutines work
// on nearby positions.
func (c *checker) blocks(kind blockKind) (blocks []block) {
	for _, t := range c.traces {
		for _, b := range t.blocks {
			if b.kind == kind {
				blocks = append(blocks, b)
			}
		}
	}
	slices.SortStableFunc(blocks, func(a, b block) int { return cmp.Compare(a.earliest, b.earliest) })
	return blocks
}

// each runs do on all items, over all workers.
func each[T any](c *checker, items []T, do func(*worker, T) error) error {
	var next atomic.Int64
	var group sync.WaitGroup
	failures := make([]error, len(c.workers))
	for n, w := range c.workers {
		group.Go(func() {
			for i := next.Add(1) - 1; i < int64(len(items)) && failures[n] == nil; i = next.Add(1) - 1 {
				failures[n] = do(w, items[i])
			}
		})
	}
	group.Wait()
	return errors.Join(failures...)
}

// eachCell visits every known cell, over all workers.
func (c *checker) eachCell(visit func(w *worker, position uint64, held cell)) error {
	var pages []uint64
	for page := range c.last/pageWords + 1 {
		if c.cells.pages[page].Load() != nil {
			pages = append(pages, page)
		}
	}
	return each(c, pages, func(w *worker, page uint64) error {
		for position := page * pageWords; position < min((page+1)*pageWords, c.last+1); position++ {
			if held := cell(c.cells.load(position)); held != 0 {
				visit(w, position, held)
			}
		}
		return nil
	})
}

// skew bounds the difference between two machines' clocks.
func (c *checker) skew(a, b string) int64 {
	if a == b {
		return 0
	}
	return int64(c.meta.Skew)
}

// seenBefore returns a function that gives the highest position which anyone had
// certainly seen by a time on one machine's clock.
func (c *checker) seenBefore(machine string) func(int64) uint64 {
	var frontiers []*frontier
	var skews []int64
	for other, f := range c.frontiers {
		frontiers, skews = append(frontiers, f), append(skews, c.skew(machine, other))
	}
	return func(time int64) uint64 {
		highest := max(c.meta.Preloaded, c.meta.Before)
		for i, f := range frontiers {
			highest = max(highest, f.before(time-skews[i]))
		}
		return highest
	}
}

// when formats a time to be found in the replicas' logs.
func (c *checker) when(t int64) string {
	return fmt.Sprintf("%s (+%.3fs)", time.Unix(0, t).UTC().Format("15:04:05.000000"), float64(t-c.earliest)/1e9)
}

// name formats an operation's number with its id.
func (c *checker) name(n uint64) string {
	id := c.script.ID(n)
	return fmt.Sprintf("operation %d (%x-%x-%x-%x-%x)", n, id[:4], id[4:6], id[6:8], id[8:10], id[10:])
}

func (c *checker) describe(held cell) string {
	if held.body() == Foreign {
		return fmt.Sprintf("a stranger's operation, %v", held.outcome())
	}
	body := [...]string{Original: "", Changed: " with its changed body", Garbled: " with a body that nobody sent"}[held.body()]
	return fmt.Sprintf("%s%s, %v", c.name(held.operation()), body, held.outcome())
}
