package checkpoint

import (
	"slices"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// readAhead is how many parts are read and verified while one is decoded.
const readAhead = 3

// A StateBuilder rebuilds the state from the columns that a [StateSnapshot] encoded. It gets each
// column in the order of the rows. A row's immutable column comes before its mutable column,
// perhaps long before.
type StateBuilder interface {
	AddImmutable(encoded []byte, rows int) error
	AddMutable(encoded []byte, rows int) error
	// Index is called when there is time to spare. It may do the work that needs only the
	// immutable columns so far.
	Index() error
}

// A Loader brings a checkpoint's state into memory. It can do most of that before the final
// checkpoint is known, because nine tenths of the work is in the immutable columns, which
// checkpoints share. A rebuild loads those columns while it copies history, so that only the
// mutable columns delay its vote.
//
// A Loader is safe for concurrent use.
type Loader struct {
	blobs         *blob.Store
	newBuilder    func(rows int) StateBuilder
	readAheadRows int
	scheduler     work.Scheduler

	mu      sync.Mutex
	builder StateBuilder // nil until something is loaded
	loaded  []blob.Ref   // the immutable columns that the builder has, in order
}

// NewLoader returns an empty Loader. It reads parts of at least readAheadRows in the background.
func NewLoader(blobs *blob.Store, newBuilder func(rows int) StateBuilder, readAheadRows int, scheduler work.Scheduler) *Loader {
	return &Loader{blobs: blobs, newBuilder: newBuilder, readAheadRows: readAheadRows, scheduler: scheduler}
}

// Advance loads the next blob of [Manifest.Shared]. It reports false if that blob is not on disk, or
// if all are loaded.
func (l *Loader) Advance(m *Manifest) (bool, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.resetUnlessPrefixOf(m)
	next := len(l.loaded)
	if next >= len(m.Parts)-1 || !l.blobs.Has(m.Parts[next].Immutable) {
		return false, nil
	}
	immutable, err := l.blobs.ReadAll(m.Parts[next].Immutable)
	if err != nil {
		return false, err
	}
	if err = l.addImmutable(m, immutable); err == nil {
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
	l.resetUnlessPrefixOf(m)
	if len(m.Parts) == 0 {
		return nil, nil
	}
	// The reads' buffers are reused, because faulting in new memory costs more than filling it.
	var reads [readAhead + 1]partRead
	started, early := 0, len(l.loaded)
	defer func() {
		for i := range reads {
			reads[i].done.Wait()
		}
	}()
	for i := range m.Parts {
		for ; started < min(i+len(reads), len(m.Parts)); started++ {
			l.startRead(&reads[started%len(reads)], m.Parts[started], started >= early)
		}
		r := &reads[i%len(reads)]
		r.done.Wait()
		if r.err == nil && i >= early {
			r.err = l.addImmutable(m, r.immutable)
		}
		if r.err == nil {
			r.err = l.builder.AddMutable(r.mutable, m.Parts[i].Rows)
		}
		if r.err != nil {
			return nil, r.err
		}
	}
	return l.builder, nil
}

// resetUnlessPrefixOf discards what is loaded, unless the manifest's parts begin with it. They don't
// if the rows have since been divided into parts of another size.
func (l *Loader) resetUnlessPrefixOf(m *Manifest) {
	same := func(ref blob.Ref, part Part) bool { return ref == part.Immutable }
	if !slices.EqualFunc(l.loaded, m.Parts[:min(len(l.loaded), len(m.Parts))], same) {
		l.reset()
	}
}

func (l *Loader) reset() { l.builder, l.loaded = nil, nil }

func (l *Loader) addImmutable(m *Manifest, immutable []byte) error {
	if l.builder == nil {
		l.builder = l.newBuilder(m.Rows())
	}
	part := m.Parts[len(l.loaded)]
	l.loaded = append(l.loaded, part.Immutable)
	return l.builder.AddImmutable(immutable, part.Rows)
}

// A partRead is a read of one part from the disk, which may still be under way.
type partRead struct {
	immutable, mutable []byte
	err                error
	done               work.Task
}

func (l *Loader) startRead(r *partRead, part Part, withImmutable bool) {
	read := func() {
		if withImmutable {
			r.immutable, r.err = l.blobs.ReadInto(r.immutable, part.Immutable)
		}
		if r.err == nil {
			r.mutable, r.err = l.blobs.ReadInto(r.mutable, part.Mutable)
		}
	}
	if part.Rows < l.readAheadRows {
		read()
	} else {
		l.scheduler.Start("read-ahead of a checkpoint", &r.done, read)
	}
}
