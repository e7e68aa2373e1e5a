package checkpoint

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

// A StateBuilder rebuilds the state from the rows that a [StateSnapshot] encoded.
type StateBuilder interface {
	// Begin prepares for a run, once the previous run has been decoded. Runs come in the manifest's order.
	Begin(run Run) (Decoder, error)
}

// A Run is the next few parts of a table, or one whole delta of a table that has all its parts.
type Run struct {
	Table string
	Delta bool
	Skip  int // how many of the table's rows precede the run
	Parts []Part
}

// End returns how many of the table's rows precede the run's end.
func (r Run) End() int { return r.Skip + countRows(r.Parts) }

// A Decoder takes the parts of one run.
type Decoder struct {
	Decode     func(encoded []byte, skip, rows int) error
	Concurrent bool // Decode may get several parts at once, in any order
}

// A Loader brings a checkpoint's state into memory, on several cores. It can do most of that before the final
// checkpoint is known, because most of the work is in the first table, whose full parts
// checkpoints share. A rebuild loads those parts while it copies history, so that only the
// other parts delay its vote.
//
// A Loader is safe for concurrent use.
type Loader struct {
	blobs        *blob.Store
	newBuilder   func(*Manifest, work.Team) StateBuilder
	parallelRows int
	scheduler    work.Scheduler

	mu      sync.Mutex
	builder StateBuilder // nil until something is loaded
	loaded  []Part       // the first table's parts that the builder has
	buffers [][]byte     // one for each worker; faulting in new memory costs more than filling it
}

// Loaded lists the blobs that a [Loader] needs.
func (m *Manifest) Loaded() (refs []blob.Ref) {
	for _, run := range m.runs() {
		for _, part := range run.Parts {
			refs = append(refs, part.Ref)
		}
	}
	return refs
}

func (m *Manifest) runs() (all []Run) {
	for _, table := range m.Tables {
		if table.Frozen {
			continue
		}
		all = append(all, Run{Table: table.Name, Parts: table.Parts})
		for _, delta := range table.Deltas {
			all = append(all, Run{Table: table.Name, Delta: true, Parts: delta})
		}
	}
	return all
}

// NewLoader returns an empty Loader. It uses several cores if a table has at least parallelRows.
func NewLoader(blobs *blob.Store, newBuilder func(*Manifest, work.Team) StateBuilder, parallelRows int, scheduler work.Scheduler) *Loader {
	return &Loader{blobs: blobs, newBuilder: newBuilder, parallelRows: parallelRows, scheduler: scheduler}
}

func (l *Loader) team(m *Manifest) work.Team {
	return l.scheduler.Team(slices.ContainsFunc(m.Tables, func(t Table) bool { return t.Rows() >= l.parallelRows }))
}

// Advance loads the first table's next few shared parts, as far as they are on disk, and returns how many.
func (l *Loader) Advance(m *Manifest) (int, error) {
	const maxParts = 16 // which take about as long as a segment takes to index
	l.mu.Lock()
	defer l.mu.Unlock()
	rest := l.remaining(m)
	if len(rest) == 0 {
		return 0, nil
	}
	run, count := rest[0], 0
	for count < min(len(m.Tables[0].shared())-len(l.loaded), maxParts) && l.blobs.Has(run.Parts[count].Ref) {
		count++
	}
	if count == 0 {
		return 0, nil
	}
	run.Parts = run.Parts[:count]
	team := l.team(m)
	team.Size = (team.Size + 1) / 2 // the copy needs processors too
	if err := l.load(m, run, team); err != nil {
		l.reset()
		return 0, err
	}
	l.loaded = append(l.loaded, run.Parts...)
	return count, nil
}

// Finish loads the rest of a manifest's state, and leaves the Loader empty. It returns the builder
// that has the whole state, or nil if the state has no rows.
func (l *Loader) Finish(m *Manifest) (StateBuilder, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.reset()
	team := l.team(m)
	for _, run := range l.remaining(m) {
		if err := l.load(m, run, team); err != nil {
			return nil, err
		}
	}
	return l.builder, nil
}

// remaining returns what is not loaded of a manifest. It first discards what is loaded, unless the
// manifest's parts begin with that. They don't if the rows have since been divided into parts of another size.
func (l *Loader) remaining(m *Manifest) []Run {
	runs := m.runs()
	if len(runs) == 0 || !slices.Equal(l.loaded, runs[0].Parts[:min(len(l.loaded), len(runs[0].Parts))]) {
		l.reset()
		return runs
	}
	runs[0].Skip, runs[0].Parts = countRows(l.loaded), runs[0].Parts[len(l.loaded):]
	return runs
}

func (l *Loader) reset() { l.builder, l.loaded, l.buffers = nil, nil, nil }

// load has each worker read, verify and decode one part after another.
func (l *Loader) load(m *Manifest, run Run, team work.Team) error {
	if l.builder == nil {
		l.builder = l.newBuilder(m, l.team(m))
	}
	decoder, err := l.builder.Begin(run)
	if err != nil {
		return err
	}
	if !decoder.Concurrent {
		team.Size = 1
	}
	for len(l.buffers) < team.Size {
		l.buffers = append(l.buffers, nil)
	}
	skips := []int{run.Skip}
	for i, part := range run.Parts {
		skips = append(skips, skips[i]+part.Rows)
	}
	errs := make([]error, team.Size)
	var failed atomic.Bool
	team.Parallel("loading of a checkpoint's parts", len(run.Parts), func(worker, i int) {
		if failed.Load() {
			return
		}
		encoded, err := l.blobs.ReadInto(l.buffers[worker], run.Parts[i].Ref)
		if err == nil {
			l.buffers[worker] = encoded
			err = decoder.Decode(encoded, skips[i], run.Parts[i].Rows)
		}
		if err != nil {
			errs[worker] = err
			failed.Store(true)
		}
	})
	return cmp.Or(errs...)
}
