package storage

import (
	"slices"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

const (
	// maxPreviewedBytes bounds the entries that await a preview or have had one.
	maxPreviewedBytes = 32 << 20
	// previewBytes bounds one pass. It is large, because a pass waits for the disk
	// about as long whatever its size.
	previewBytes = 4 << 20
)

// A preview is the search for an entry's ids and accounts, done while it is being replicated.
//
// That search is most of the work of execution, and the only part that can wait
// for the disk. But nearly all of it is about history that was final long before
// the entry commits. So it is done early, and Apply searches only the few
// positions that have been assigned since. A preview changes no outcome: an entry
// without one is searched for in full.
type preview struct {
	entry *vsr.Entry
	done  chan struct{} // nil until begun; closed once the fields below are set

	ok      bool
	through ledger.Position // the last position that was searched
	hits    []hit
	routes  []ledger.Route
}

// A hit is an operation whose id was found, by its place in the entry.
type hit struct {
	op      int
	receipt ledger.Receipt
}

// previews pass from Expect through Preview to Apply.
type previews struct {
	mu      sync.Mutex
	queue   []*preview // by index
	begun   int        // a prefix of the queue
	bytes   int
	running bool

	group group // Preview's working memory
}

// QueuePrefetch tells the store of entries that it will probably be asked to execute.
// They need not be committed. It never blocks, and reports whether the caller
// should now have Preview run.
func (s *Store) QueuePrefetch(entries []*vsr.Entry) (start bool) {
	p := &s.previews
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range entries {
		if e.Kind == vsr.KindOperations && p.bytes < maxPreviewedBytes &&
			(len(p.queue) == 0 || e.Index > p.queue[len(p.queue)-1].entry.Index) {
			p.queue, p.bytes = append(p.queue, &preview{entry: e}), p.bytes+len(e.Encoded())
		}
	}
	start = !p.running && p.begun < len(p.queue)
	p.running = p.running || start
	return start
}

// Prefetching reports whether Preview has work in hand.
func (s *Store) Prefetching() bool {
	s.previews.mu.Lock()
	defer s.previews.mu.Unlock()
	return s.previews.running
}

// Prefetch searches history for the ids of expected entries, until none is left.
func (s *Store) Prefetch() error {
	for {
		pass := s.previews.begin()
		if len(pass) == 0 {
			return nil
		}
		err := s.preview(pass)
		close(pass[0].done)
		// Apply will meet the same damage, and knows what to do about it.
		if isFatal(err) {
			return err
		}
	}
}

func (p *previews) begin() []*preview {
	p.mu.Lock()
	defer p.mu.Unlock()
	first := p.begun
	p.running = first < len(p.queue)
	if !p.running {
		return nil
	}
	done := make(chan struct{})
	for size := 0; p.begun < len(p.queue) && size < previewBytes; p.begun++ {
		next := p.queue[p.begun]
		next.done, size = done, size+len(next.entry.Encoded())
	}
	return slices.Clone(p.queue[first:p.begun])
}

func (s *Store) preview(pass []*preview) error {
	g, v := &s.previews.group, s.view.Load()
	// Such a run has the very ids that are to be replayed, and each would cost a read.
	// It goes as soon as the first of them has been executed.
	if index := s.index.get(); index != nil && index.Ahead(uint64(v.last())) {
		return nil
	}
	g.accounts = v.accounts
	defer g.release()
	for _, each := range pass {
		if g.add(each.entry) != nil {
			return nil //nolint:nilerr // it may never commit; if it does, Apply reports it
		}
	}
	g.size()
	if err := s.examine(g, v, v.oldest()); err != nil {
		return err
	}
	for i, receipt := range g.receipts {
		if receipt.Position != 0 && !g.accounts.Holds(g.named[i]) {
			return nil // whether it is a retry or a conflict can't be told yet
		}
	}
	routes := slices.Clone(g.routes)
	for i, each := range pass {
		each.ok, each.through, each.routes = true, v.last(), routes[g.entries[i].from:g.entries[i].to]
		for op, receipt := range g.receipts[g.entries[i].from:g.entries[i].to] {
			if receipt.Position != 0 {
				each.hits = append(each.hits, hit{op, receipt})
			}
		}
	}
	return nil
}

// drop forgets the entries before index.
func (p *previews) drop(index vsr.Index) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.queue) > 0 && p.queue[0].entry.Index < index {
		p.bytes, p.begun = p.bytes-len(p.queue[0].entry.Encoded()), max(p.begun-1, 0)
		p.queue[0], p.queue = nil, p.queue[1:]
	}
}

// ready appends the previews of the first few entries, one each, and stops at an
// entry that has none. If the very first is under way it waits, since to do the
// same search again would take longer.
func (p *previews) ready(found []*preview, entries []*vsr.Entry) []*preview {
	p.drop(entries[0].Index)
	p.mu.Lock()
	found = append(found, p.queue[:min(p.begun, len(entries))]...)
	p.mu.Unlock()
	for i, each := range found {
		if each.entry.Point != entries[i].Point || i > 0 && !closed(each.done) {
			return found[:i]
		}
		<-each.done
		if !each.ok {
			return found[:i]
		}
	}
	return found
}

func closed(done chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
