package api

import (
	"context"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/history"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

const (
	// maxPagesAhead bounds the pages that wait for their readers. Each takes about a megabyte, which no quota counts.
	// One certificate gets at most half of them: see [readAhead.hasRoomFor].
	maxPagesAhead = 16
	// pageAheadLifetime is how long a page waits for its reader. A slower reader would gain nothing.
	pageAheadLifetime = time.Second
	// minLinesAhead is the size from which a page takes longer to read than to ask for.
	minLinesAhead = 256
)

// A readAhead reads the next page of a long statement while its reader receives the page before. The zero value is ready.
//
// A token fixes its page's positions and balances, and confirmed history never changes. So the page is the same whenever it is read.
// That does not hold for a party, which sees the legs of the accounts that it has at the time. A party gets no read-ahead.
type readAhead struct {
	mu    sync.Mutex
	pages map[pageKey]*pageAhead
}

// A pageKey is all that a later page of a statement depends on.
type pageKey struct {
	reader      *tenant
	account     ledger.ID
	token       string
	lines       uint32
	newestFirst bool
}

func (q *statementQuery) key(reader *tenant, token []byte) pageKey {
	return pageKey{reader, q.account, string(token), q.lines, q.newestFirst}
}

// A pageAhead is a future of one page.
type pageAhead struct {
	done      chan struct{} // is closed once the other fields are set
	statement *history.Statement
	err       error
}

// start calls read in the background, unless too many pages wait already.
func (r *readAhead) start(key pageKey, read func() (*history.Statement, error)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if key.reader.party != 0 || !r.hasRoomFor(key.reader) || r.pages[key] != nil {
		return
	}
	if r.pages == nil {
		r.pages = map[pageKey]*pageAhead{}
	}
	page := &pageAhead{done: make(chan struct{})}
	r.pages[key] = page
	go func() {
		if err := contain(key.reader.logger, func() { page.statement, page.err = read() }); err != nil {
			page.err = err
		}
		if page.err != nil {
			r.remove(key) // a reader that comes later tries again
		} else {
			time.AfterFunc(pageAheadLifetime, func() { r.remove(key) })
		}
		close(page.done)
	}()
}

// hasRoomFor shares the places by dynamic thresholds, as a switch does its buffer: a reader may hold only as many as are still free.
func (r *readAhead) hasRoomFor(reader *tenant) bool {
	held := 0
	for key := range r.pages {
		if key.reader == reader {
			held++
		}
	}
	return held < maxPagesAhead-len(r.pages)
}

func (r *readAhead) remove(key pageKey) *pageAhead {
	r.mu.Lock()
	defer r.mu.Unlock()
	page := r.pages[key]
	delete(r.pages, key)
	return page
}

// take waits for a page that has been started, and gives it to one caller only. It returns nil and no error if there is none.
func (r *readAhead) take(ctx context.Context, key pageKey) (*history.Statement, error) {
	page := r.remove(key)
	if page == nil {
		return nil, nil
	}
	select {
	case <-page.done:
		return page.statement, page.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
