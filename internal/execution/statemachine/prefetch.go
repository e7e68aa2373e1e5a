package statemachine

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

const (
	// maxPrefetchedBytes bounds the entries in the queue, whether they have been searched or not.
	maxPrefetchedBytes = 32 << 20
	// prefetchPassBytes bounds the entries of one pass. It is large, because a pass waits about
	// equally long for the disk whatever its size.
	prefetchPassBytes = 4 << 20
)

// ErrDeferred says that an entry can't be executed until its [DeferredSearch] is settled.
var ErrDeferred = errors.New("the search for an entry's ids has yet to be settled")

// A prefetchedEntry holds an entry's plan and the search for its ids, which are done while the entry
// is still being replicated.
//
// That search is most of the work of execution, and the only part that can wait for the disk. But
// nearly all of the search is about history that was final long before the entry commits. So it is
// done early, and Apply searches only the few positions that have been assigned since. A prefetch
// changes no outcome: without one, Apply does the whole search.
type prefetchedEntry struct {
	entry *vsr.Entry
	done  chan struct{} // nil until the search begins; closed once the fields below are set

	ok bool // the entry is well formed, and the search succeeded
	searchedPlan
	awaits *DeferredSearch // completes the search, and may change the fields above; nil if memory has decided every id
}

// A prefetchQueue takes entries from QueuePrefetch to Prefetch, and their results on to Apply.
type prefetchQueue struct {
	mu      sync.Mutex
	queue   []*prefetchedEntry // in the order of the log
	begun   int                // the search has begun for queue[:begun]
	bytes   int                // of all the entries in the queue
	running bool               // Prefetch is running, or the owner has been told to run it

	unsettled    []*DeferredSearch // oldest first
	untaken      []*DeferredSearch // those that TakeDeferred has yet to return
	anyUnsettled atomic.Bool       // may be read without mu

	work entrySearch // Prefetch's working memory, which mu does not guard
}

// QueuePrefetch tells the machine of entries that it will probably be asked to execute. They need not
// be committed. It never blocks, and reports whether the caller should now have Prefetch run.
func (m *Machine) QueuePrefetch(entries []*vsr.Entry) (start bool) {
	p := &m.prefetch
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range entries {
		isNew := len(p.queue) == 0 || e.Index > p.queue[len(p.queue)-1].entry.Index
		if isNew && e.Kind == vsr.KindOperations && p.bytes < maxPrefetchedBytes {
			p.queue = append(p.queue, &prefetchedEntry{entry: e})
			p.bytes += len(e.Encoded())
		}
	}
	start = !p.running && p.begun < len(p.queue)
	p.running = p.running || start
	return start
}

// Prefetching reports whether Prefetch has work that it has not finished.
func (m *Machine) Prefetching() bool {
	m.prefetch.mu.Lock()
	defer m.prefetch.mu.Unlock()
	return m.prefetch.running
}

// Prefetch searches history for the ids of queued entries, until none is left.
func (m *Machine) Prefetch() error { return m.prefetchAll(false) }

// PrefetchInMemory is [Machine.Prefetch], but leaves each read of the disk to a [DeferredSearch].
func (m *Machine) PrefetchInMemory() error { return m.prefetchAll(true) }

func (m *Machine) prefetchAll(defers bool) error {
	for {
		pass := m.prefetch.begin()
		if len(pass) == 0 {
			return nil
		}
		rest, err := m.prefetchPass(pass)
		if rest != nil && defers {
			m.options.Probe("store: a prefetch defers a read of the disk")
			m.prefetch.postpone(rest)
		} else if rest != nil {
			err = m.ReadDeferred([]*DeferredSearch{rest})
		}
		close(pass[0].done)
		// Apply will meet the same damage, and knows what to do about it.
		if storage.IsFatal(err) {
			return err
		}
	}
}

// begin returns the entries for the next pass, or nil if none is waiting.
func (p *prefetchQueue) begin() []*prefetchedEntry {
	p.mu.Lock()
	defer p.mu.Unlock()
	first := p.begun
	p.running = first < len(p.queue)
	if !p.running {
		return nil
	}
	done := make(chan struct{})
	for size := 0; p.begun < len(p.queue) && size < prefetchPassBytes; p.begun++ {
		next := p.queue[p.begun]
		next.done = done
		size += len(next.entry.Encoded())
	}
	return slices.Clone(p.queue[first:p.begun])
}

// prefetchPass searches for some entries at once, in memory, and returns what is left for the disk, or nil.
// If it gives up, it leaves their ok fields false.
func (m *Machine) prefetchPass(pass []*prefetchedEntry) (*DeferredSearch, error) {
	w, snap := &m.prefetch.work, m.snapshot.Load()
	// After a restart, the index may have a file that is ahead of history. That file holds the same
	// ids that are about to be executed again, so each would cost a read. The file is dropped as soon
	// as the first of them has been executed.
	if index := m.store.Index(); index != nil && index.Ahead(uint64(snap.history.Last())) {
		return nil, nil
	}
	defer w.release()
	for _, each := range pass {
		if each.parse(each.entry) != nil {
			return nil, nil //nolint:nilerr // the entry may never commit; if it does, Apply reports the error
		}
		w.plans = append(w.plans, &each.searchedPlan)
	}
	for i := range w.shares {
		w.shares[i].inMemory, w.shares[i].undecided = true, w.shares[i].undecided[:0]
	}
	comparable, err := m.searchPlans(w, snap, snap.history.FirstID(), w.plans)
	for _, each := range pass[:comparable] {
		each.ok = true
	}
	return m.restOfSearch(pass[:comparable], w, snap), err
}

// dropBefore removes the entries before index from the queue.
func (p *prefetchQueue) dropBefore(index vsr.Index) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.queue) > 0 && p.queue[0].entry.Index < index {
		p.bytes -= len(p.queue[0].entry.Encoded())
		p.begun = max(p.begun-1, 0)
		p.queue[0] = nil
		p.queue = p.queue[1:]
	}
}

// ready appends to found the results for the first few entries, and stops at an entry that has none.
// If the search of memory for the first entry is under way, ready waits, because repeating it would take longer.
// If the rest of that search is deferred, ready returns [ErrDeferred].
func (p *prefetchQueue) ready(found []*prefetchedEntry, entries []*vsr.Entry) ([]*prefetchedEntry, error) {
	p.dropBefore(entries[0].Index)
	p.mu.Lock()
	found = append(found, p.queue[:min(p.begun, len(entries))]...)
	p.mu.Unlock()
	for i, each := range found {
		if each.entry.Point != entries[i].Point || i > 0 && !closed(each.done) {
			return found[:i], nil
		}
		<-each.done
		switch unsettled := each.awaits != nil && !p.isSettled(each.awaits); {
		case unsettled && i == 0:
			return found[:0], ErrDeferred
		case unsettled || !each.ok:
			return found[:i], nil
		}
	}
	return found, nil
}

func closed(done chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
