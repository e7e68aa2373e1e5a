package idindex

import (
	"fmt"
	"slices"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/work"
)

const (
	// pieceIDs is how much of a batch is handled under the lock at once.
	pieceIDs = 1024
	// maxReaders is the queue depth that one Find puts to the disk.
	maxReaders = 32
	// minParallelIDs keeps reads of tiny runs, the simulator's, in a fixed order.
	minParallelIDs = 1 << 14
)

// A candidate is a position at which the id with this index may be.
type candidate struct {
	index    int
	position uint64
}

// A question is one id put to the runs of its class.
type question struct {
	index int
	hash  key
	tick  tick
}

// A probe is one question put to one run.
type probe struct {
	run   *run
	hash  key
	index int
}

// A read is a look on disk that no filter could rule out.
type read struct {
	run       *run
	index     int // in the batch
	key       key
	positions []uint64
	err       error
}

// A search is the working memory for one piece of a batch.
type search struct {
	start     int // of the piece, in the batch
	keys      []key
	questions [classes][]question
	times     timeline   // of the timed questions
	admitted  []question // by a gate
	timely    []question
	pending   []probe // all of one class
	found     []candidate
	reads     []read
	probes    int
	pages     [maxReaders]page
}

var searches = sync.Pool{New: func() any { return new(search) }}

// Find calls visit, on the caller's goroutine, with each position from first to
// last at which ids[i] may be. A position can be named twice.
//
// A nil error means that no true position was left out. Find checks that the span
// is covered as it looks, and returns ErrDamaged if not, because rot may take a run
// away at any moment after a call of Covers.
func (x *Index) Find(first, last uint64, ids [][16]byte, visit func(i int, position uint64)) error {
	within := through(first, last)
	s := searches.Get().(*search)
	defer searches.Put(s)
	for start := 0; start < len(ids); start += pieceIDs {
		s.prepare(x.disk.seed, ids, start)
		complete := x.searchMemory(s, within)
		for _, c := range s.found {
			if within.contains(c.position) {
				visit(start+c.index, c.position)
			}
		}
		// The pieces' reads are saved up, so as to wait for the disk only once.
		if !complete || start+pieceIDs >= len(ids) || len(s.reads) >= pieceIDs {
			if err := x.searchDisk(s, within, visit); err != nil {
				return err
			}
		}
		if !complete {
			return fmt.Errorf("%w: not all of positions %d to %d are indexed", ErrDamaged, first, last)
		}
	}
	return nil
}

// PossiblyOnDisk returns, in order, the places of the ids for which Find would read the disk.
// It may run beside Close.
func (x *Index) PossiblyOnDisk(ids [][16]byte) (places []int) {
	s := searches.Get().(*search)
	defer searches.Put(s)
	for start := 0; start < len(ids); start += pieceIDs {
		s.prepare(x.disk.seed, ids, start)
		x.mu.RLock()
		s.askRuns(x.runs)
		x.mu.RUnlock()
	}
	for _, r := range s.reads {
		places = append(places, r.index)
	}
	s.reads = slices.Delete(s.reads, 0, len(s.reads))
	slices.Sort(places)
	return slices.Compact(places)
}

// prepare begins the piece that starts at a place in the batch.
func (s *search) prepare(seed uint64, ids [][16]byte, start int) {
	ids = ids[start:min(start+pieceIDs, len(ids))]
	s.start, s.keys, s.found, s.probes = start, s.keys[:0], s.found[:0], 0
	for c := range s.questions {
		s.questions[c] = s.questions[c][:0]
	}
	for i := range ids {
		k := keyOf(seed, &ids[i])
		s.keys = append(s.keys, k)
		s.questions[k.class()] = append(s.questions[k.class()], question{i, k.hash(), tickOf(&ids[i])})
	}
	s.times = s.times[:0]
	for _, q := range s.questions[timed] {
		s.times.add(q.tick)
	}
}

// searchMemory asks the tables and the filters, and lists the reads that remain.
func (x *Index) searchMemory(s *search, within span) (complete bool) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if !covered(within, x.runs, x.tables) {
		return false
	}
	for _, t := range x.tables {
		if t.span().overlaps(within) {
			s.found = t.find(s.keys, s.found)
		}
	}
	earlier := len(s.reads)
	s.askRuns(overlapping(x.runs, within))
	for _, r := range s.reads[earlier:] {
		r.run.readers.Add(1)
	}
	x.counters.finds.Add(int64(len(s.keys)))
	x.counters.probes.Add(int64(s.probes))
	return true
}

func (s *search) askRuns(runs []*run) {
	if len(s.questions[scattered]) > 0 {
		s.askThroughGates(runs)
		s.resolve(scattered)
	}
	if len(s.times) == 0 {
		return
	}
	for _, r := range since(runs, s.times[0].from) {
		if s.times.idsDuring(r.times) == 0 {
			continue
		}
		s.timely = s.timely[:0]
		for _, q := range s.questions[timed] {
			if r.times.has(q.tick) {
				s.timely = append(s.timely, q)
			}
		}
		s.ask(r, timed, s.timely)
	}
	s.resolve(timed)
}

// askThroughGates puts the scattered questions to each run that no gate rules out.
func (s *search) askThroughGates(runs []*run) {
	for len(runs) > 0 {
		questions, rest := s.questions[scattered], runs[1:]
		if g := runs[0].gate; g != nil {
			s.probes += len(questions)
			for i := range g.filters {
				s.admitted = g.filters[i].sift(s.admitted[:0], questions)
				questions = s.admitted
			}
			rest = reaching(runs, g.span.end)
		}
		for i := 0; i < len(runs)-len(rest) && len(questions) > 0; i++ {
			s.ask(runs[i], scattered, questions)
		}
		runs = rest
	}
}

// ask puts questions to a run's section. They may wait for others, until resolve.
func (s *search) ask(r *run, c class, questions []question) {
	if r.sections[c].ids == 0 {
		return
	}
	for i := range questions {
		s.pending = append(s.pending, probe{r, questions[i].hash, questions[i].index})
	}
	if len(s.pending) >= pieceIDs {
		s.resolve(c)
	}
}

// resolve lists reads for the pending probes that pass all their sections' filters.
func (s *search) resolve(c class) {
	passed := s.pending
	for number := 0; number < maxFilters && len(passed) > 0; number++ {
		passed = siftProbes(passed, c, number)
	}
	for _, p := range passed {
		s.reads = append(s.reads, read{run: p.run, index: s.start + p.index, key: s.keys[p.index]})
	}
	s.probes += len(s.pending)
	s.pending = s.pending[:0]
}

// searchDisk does the reads, side by side, with no lock held.
func (x *Index) searchDisk(s *search, within span, visit func(i int, position uint64)) (err error) {
	if len(s.reads) == 0 {
		return nil
	}
	x.counters.reads.Add(int64(len(s.reads)))
	readers := 0
	for i := range s.reads {
		if s.reads[i].run.span.size() >= minParallelIDs {
			readers++
		}
	}
	work.Parallel(min(readers, maxReaders), len(s.reads), func(reader, i int) {
		if len(s.pages[reader]) != x.disk.blockBytes {
			s.pages[reader] = buffer(x.disk.blockBytes)
		}
		r := &s.reads[i]
		r.positions, r.err = r.run.find(r.key, s.pages[reader], nil)
	})

	for _, r := range s.reads {
		r.run.readers.Done()
		// A failing disk matters more to the caller than rot, which it can repair.
		if damaged := x.dropIfDamaged(r.run, r.err); r.err != nil && (err == nil || !damaged) {
			err = r.err
		}
		if len(r.positions) == 0 {
			x.pacer.wasted(x.disk.blockBytes)
		}
		for _, position := range r.positions {
			if within.contains(position) {
				visit(r.index, position)
			}
		}
	}
	s.reads = slices.Delete(s.reads, 0, len(s.reads))
	return err
}
