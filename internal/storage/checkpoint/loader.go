package checkpoint

import (
	"slices"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// readAhead is how many parts are read and verified while one is decoded.
const readAhead = 3

// A StateBuilder rebuilds the state from the rows that a [StateSnapshot] encoded. It gets the parts in
// the manifest's order.
type StateBuilder interface {
	Add(table string, encoded []byte, rows int) error
	// Index is called when there is time to spare. It may do the work that needs only the rows so far.
	Index() error
}

// A Loader brings a checkpoint's state into memory. It can do most of that before the final
// checkpoint is known, because nine tenths of the work is in the first table, whose full parts
// checkpoints share. A rebuild loads those parts while it copies history, so that only the
// other parts delay its vote.
//
// A Loader is safe for concurrent use.
type Loader struct {
	blobs         *blob.Store
	newBuilder    func(*Manifest) StateBuilder
	readAheadRows int
	scheduler     work.Scheduler

	mu      sync.Mutex
	builder StateBuilder // nil until something is loaded
	loaded  []tablePart  // what the builder has, in order
}

// A tablePart is a part, and the name of its table.
type tablePart struct {
	Part
	table string
}

// Loaded lists the blobs that a [Loader] needs.
func (m *Manifest) Loaded() (refs []blob.Ref) {
	for _, part := range m.loadedParts() {
		refs = append(refs, part.Ref)
	}
	return refs
}

func (m *Manifest) loadedParts() (all []tablePart) {
	for _, table := range m.Tables {
		if table.Frozen {
			continue
		}
		for _, part := range table.Parts {
			all = append(all, tablePart{part, table.Name})
		}
	}
	return all
}

// NewLoader returns an empty Loader. It reads parts of at least readAheadRows in the background.
func NewLoader(blobs *blob.Store, newBuilder func(*Manifest) StateBuilder, readAheadRows int, scheduler work.Scheduler) *Loader {
	return &Loader{blobs: blobs, newBuilder: newBuilder, readAheadRows: readAheadRows, scheduler: scheduler}
}

// Advance loads the first table's next shared part. It reports false if that part is not on disk, or
// if all are loaded.
func (l *Loader) Advance(m *Manifest) (bool, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	rest := l.remaining(m)
	if len(rest) == 0 || len(l.loaded) >= len(m.Tables[0].shared()) || !l.blobs.Has(rest[0].Ref) {
		return false, nil
	}
	encoded, err := l.blobs.ReadAll(rest[0].Ref)
	if err != nil {
		return false, err
	}
	if err = l.add(m, rest[0], encoded); err == nil {
		err = l.builder.Index()
	}
	if err != nil {
		l.reset()
	}
	return err == nil, err
}

// Finish loads the rest of a manifest's state, and leaves the Loader empty. It returns the builder
// that has the whole state, or nil if the state has no rows.
func (l *Loader) Finish(m *Manifest) (StateBuilder, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.reset()
	// The reads' buffers are reused, because faulting in new memory costs more than filling it.
	var reads [readAhead + 1]partRead
	defer func() {
		for i := range reads {
			reads[i].done.Wait()
		}
	}()
	rest, started := l.remaining(m), 0
	for i, part := range rest {
		for ; started < min(i+len(reads), len(rest)); started++ {
			l.startRead(&reads[started%len(reads)], rest[started].Part)
		}
		r := &reads[i%len(reads)]
		r.done.Wait()
		if r.err == nil {
			r.err = l.add(m, part, r.encoded)
		}
		if r.err != nil {
			return nil, r.err
		}
	}
	return l.builder, nil
}

// remaining returns a manifest's parts that are not loaded. It first discards what is loaded, unless the
// manifest's parts begin with that. They don't if the rows have since been divided into parts of another size.
func (l *Loader) remaining(m *Manifest) []tablePart {
	all := m.loadedParts()
	if !slices.Equal(l.loaded, all[:min(len(l.loaded), len(all))]) {
		l.reset()
	}
	return all[len(l.loaded):]
}

func (l *Loader) reset() { l.builder, l.loaded = nil, nil }

func (l *Loader) add(m *Manifest, part tablePart, encoded []byte) error {
	if l.builder == nil {
		l.builder = l.newBuilder(m)
	}
	l.loaded = append(l.loaded, part)
	return l.builder.Add(part.table, encoded, part.Rows)
}

// A partRead is a read of one part from the disk, which may still be under way.
type partRead struct {
	encoded []byte
	err     error
	done    work.Task
}

func (l *Loader) startRead(r *partRead, part Part) {
	read := func() { r.encoded, r.err = l.blobs.ReadInto(r.encoded, part.Ref) }
	if part.Rows < l.readAheadRows {
		read()
	} else {
		l.scheduler.Start("read-ahead of a checkpoint", &r.done, read)
	}
}
