package checkpoint

import (
	"slices"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

const (
	// readAhead is how many parts are read and verified while one is decoded.
	readAhead = 3
	// minReadAhead keeps the reads of tiny parts, the simulator's, in a fixed order.
	minReadAhead = 1 << 16
)

// ReadAccounts loads and verifies the manifest's accounts.
func (m *Manifest) ReadAccounts(blobs *blob.Store) (*ledger.Accounts, error) {
	return new(Loader).Finish(m, blobs)
}

// Lasting lists the blobs that later checkpoints will share: the terms of every
// part but the last, which grows.
func (m *Manifest) Lasting() (refs []blob.Ref) {
	for _, part := range m.Parts[:max(len(m.Parts)-1, 0)] {
		refs = append(refs, part.Terms)
	}
	return refs
}

// A Loader brings accounts into memory, and can do most of that before it is known
// from which checkpoint. Nine tenths of the work is in the terms, which last. So a
// rebuild loads those while it copies history, and only balances keep it from voting.
//
// The zero Loader is ready for use, by any goroutine.
type Loader struct {
	mu       sync.Mutex
	restorer *ledger.Restorer
	loaded   []blob.Ref // the terms of the first parts
}

// Advance loads the next of a manifest's lasting blobs, and reports false if that
// is not held or there is none.
func (l *Loader) Advance(m *Manifest, blobs *blob.Store) (bool, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.follow(m)
	next := len(l.loaded)
	if next >= len(m.Parts)-1 || !blobs.Has(m.Parts[next].Terms) {
		return false, nil
	}
	terms, err := blobs.ReadAll(m.Parts[next].Terms)
	if err != nil {
		return false, err
	}
	if err = l.addTerms(m, terms); err == nil {
		err = l.restorer.Index()
	}
	if err != nil {
		l.reset()
	}
	return err == nil, err
}

// Finish loads what is left of a manifest's accounts, and leaves the Loader empty.
func (l *Loader) Finish(m *Manifest, blobs *blob.Store) (*ledger.Accounts, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.reset()
	l.follow(m)
	if len(m.Parts) == 0 {
		return ledger.NewAccounts(), nil
	}
	// The readings' memory goes round: to touch it for the first time costs more than to fill it.
	var readings [readAhead + 1]reading
	started, early := 0, len(l.loaded)
	defer func() {
		for i := range readings {
			readings[i].done.Wait()
		}
	}()
	for i := range m.Parts {
		for ; started < min(i+len(readings), len(m.Parts)); started++ {
			readings[started%len(readings)].start(blobs, m.Parts[started], started >= early)
		}
		r := &readings[i%len(readings)]
		r.done.Wait()
		if r.err == nil && i >= early {
			r.err = l.addTerms(m, r.terms)
		}
		if r.err == nil {
			r.err = l.restorer.AddBalances(r.balances, m.Parts[i].Accounts)
		}
		if r.err != nil {
			return nil, r.err
		}
	}
	return l.restorer.Finish()
}

// follow starts again unless the manifest begins with what is loaded. It doesn't
// if accounts have since been cut into parts of another size.
func (l *Loader) follow(m *Manifest) {
	same := func(ref blob.Ref, part Part) bool { return ref == part.Terms }
	if !slices.EqualFunc(l.loaded, m.Parts[:min(len(l.loaded), len(m.Parts))], same) {
		l.reset()
	}
}

func (l *Loader) reset() { l.restorer, l.loaded = nil, nil }

func (l *Loader) addTerms(m *Manifest, terms []byte) error {
	if l.restorer == nil {
		l.restorer = ledger.NewRestorer(m.Accounts())
	}
	part := m.Parts[len(l.loaded)]
	l.loaded = append(l.loaded, part.Terms)
	return l.restorer.AddTerms(terms, part.Accounts)
}

// A reading is a part on its way from the disk.
type reading struct {
	terms, balances []byte
	err             error
	done            sync.WaitGroup
}

func (r *reading) start(blobs *blob.Store, part Part, withTerms bool) {
	read := func() {
		if withTerms {
			r.terms, r.err = blobs.ReadInto(r.terms, part.Terms)
		}
		if r.err == nil {
			r.balances, r.err = blobs.ReadInto(r.balances, part.Balances)
		}
	}
	if part.Accounts < minReadAhead {
		read()
	} else {
		r.done.Go(read)
	}
}
