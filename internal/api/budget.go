package api

import (
	"cmp"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
)

// A budget bounds the memory that all clients together can make a replica hold:
// requests that are arriving or under way, and answers that have not been taken.
//
// Nobody waits for room, and nobody is refused for the lack of it, since either would
// let whoever came first shut out the rest. Room is made instead, by cutting off
// connections of the certificate that holds the most. Many clients may share a
// certificate, so among those the first to go have held the most for the longest.
// A sound client's requests come and go in milliseconds.
type budget struct {
	limit  int64
	logger *slog.Logger
	held   *atomic.Int64
	rounds atomic.Int64 // of the patrol: a clock that costs nothing to read
	places [pursuits]atomic.Int64

	mu       sync.Mutex
	accounts map[string]*account
	warned   int64 // the round before which it does not warn again
}

// An account is all that one certificate holds.
type account struct {
	name   string
	held   atomic.Int64
	places [pursuits]atomic.Int64
	tabs   map[*tab]struct{} // under the budget's lock
}

// A tab is what one session or call holds.
type tab struct {
	budget  *budget
	account *account
	socket  io.Closer

	mu     sync.Mutex
	held   int64
	since  int64 // the round in which it last held nothing, or gave some back
	closed bool
}

const (
	// maxAge, in rounds, keeps an old and idle stream from outweighing a large hoard.
	maxAge = 100
	// warningGap is the rounds between two warnings.
	warningGap = 1000
)

// open begins a tab. To close its socket must free all that it holds.
func (b *budget) open(name string, socket io.Closer) *tab {
	b.mu.Lock()
	defer b.mu.Unlock()
	a := b.accounts[name]
	if a == nil {
		a = &account{name: name, tabs: map[*tab]struct{}{}}
		b.accounts[name] = a
	}
	t := &tab{budget: b, account: a, socket: socket}
	a.tabs[t] = struct{}{}
	return t
}

func (t *tab) close() {
	t.writeOff()
	t.budget.mu.Lock()
	defer t.budget.mu.Unlock()
	delete(t.account.tabs, t)
	if len(t.account.tabs) == 0 {
		delete(t.budget.accounts, t.account.name)
	}
}

// Take returns false if the client has been cut off, now or earlier.
func (t *tab) Take(bytes int) bool {
	if t.add(int64(bytes)) && t.budget.held.Load() <= t.budget.limit {
		return true
	}
	t.budget.makeRoom()
	return t.add(0)
}

// Give undoes Take.
func (t *tab) Give(bytes int) { t.add(-int64(bytes)) }

func (t *tab) add(bytes int64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.closed {
		t.addLocked(bytes)
	}
	return !t.closed
}

func (t *tab) addLocked(bytes int64) {
	if t.held == 0 || bytes < 0 {
		t.since = t.budget.rounds.Load()
	}
	t.held += bytes
	t.account.held.Add(bytes)
	t.budget.held.Add(bytes)
}

// writeOff gives everything back, and takes no more.
func (t *tab) writeOff() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.addLocked(-t.held)
	t.closed = true
}

func (t *tab) weight() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.held * (1 + min(t.budget.rounds.Load()-t.since, maxAge))
}

// greedy reports whether the tab's certificate holds half of the budget.
func (t *tab) greedy() bool { return t.account.held.Load() > t.budget.limit/2 }

// makeRoom frees a sixteenth more than it must, so that it has to sort but seldom.
func (b *budget) makeRoom() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.held.Load() <= b.limit {
		return
	}
	queues := map[*account][]*tab{}
	for b.held.Load() > b.limit-b.limit/16 {
		a := b.largest()
		if queues[a] == nil {
			queues[a] = a.heaviestFirst()
		}
		if len(queues[a]) == 0 {
			return
		}
		if now := b.rounds.Load(); now >= b.warned {
			b.warned = now + warningGap
			b.logger.Warn("clients hold too much memory: cutting off connections of the one that holds most", "client", a.name, "bytes", a.held.Load())
		}
		victim := queues[a][0]
		queues[a] = queues[a][1:]
		victim.writeOff()
		victim.socket.Close()
	}
}

func (b *budget) largest() (largest *account) {
	for _, a := range b.accounts {
		if largest == nil || a.held.Load() > largest.held.Load() {
			largest = a
		}
	}
	return largest
}

func (a *account) heaviestFirst() (tabs []*tab) {
	weights := map[*tab]int64{} // they change meanwhile, which a sort can't bear
	for t := range a.tabs {
		if weight := t.weight(); weight > 0 {
			tabs, weights[t] = append(tabs, t), weight
		}
	}
	slices.SortFunc(tabs, func(x, y *tab) int { return cmp.Compare(weights[y], weights[x]) })
	return tabs
}

// A pursuit is something that only so many may do at once.
type pursuit int

const (
	readingAPage pursuit = iota // or waiting for one
	callingForPages
	pursuits
)

const (
	// maxLogReaders bounds each pursuit. As many places again are kept for
	// certificates that have few, so that one can't take the log from the others.
	maxLogReaders = 1024
	fewPlaces     = 16
)

// join reports whether there is a place. Either way, leave must follow.
func (t *tab) join(p pursuit) bool {
	all, own := t.budget.places[p].Add(1), t.account.places[p].Add(1)
	return all <= maxLogReaders || own <= fewPlaces && all <= 2*maxLogReaders
}

func (t *tab) leave(p pursuit) {
	t.budget.places[p].Add(-1)
	t.account.places[p].Add(-1)
}
