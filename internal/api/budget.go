package api

import (
	"cmp"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
)

// A quota shares a fixed amount of memory among tenants, and enforces the limit by evicting from
// the largest. It covers requests that are arriving or in progress, and responses that the client
// has not yet read. It also limits the number of concurrent log readers; see [resource].
//
// No request waits for memory, and none is refused because the quota is full. Either policy would
// let the first tenant to fill the quota lock out all others. Instead the quota frees memory by
// closing connections of the tenant that holds the most. Many clients may share one certificate,
// so within that tenant it first closes the connections with the greatest product of bytes and
// age. A well-behaved client is safe, because its requests finish in milliseconds.
type budget struct {
	limit  int64 // bytes
	logger *slog.Logger
	held   *atomic.Int64          // bytes, over all tenants
	rounds atomic.Int64           // a coarse clock that is cheap to read: one tick for each healthPeriod
	places [pursuits]atomic.Int64 // units in use, over all tenants

	mu       sync.Mutex
	accounts map[string]*account // by name; a tenant exists while it has a reservation
	warned   int64               // the first tick at which another warning may be logged
}

// A tenant is the usage of one certificate identity, or of one address without a certificate.
type account struct {
	name   string
	held   atomic.Int64           // bytes
	places [pursuits]atomic.Int64 // units in use
	tabs   map[*tab]struct{}      // guarded by the quota's lock
}

// A reservation is the memory that is charged to one connection, session or call. It implements
// [streamcodec.Meter].
type tab struct {
	budget  *budget
	account *account
	socket  io.Closer // closed to evict the reservation

	mu     sync.Mutex
	held   int64 // bytes
	since  int64 // the tick at which it was last empty, or last released some bytes
	closed bool  // it was evicted or closed, and accepts no more charges
}

const (
	// maxAge caps a reservation's age, in ticks. Without the cap, an old idle stream could be
	// evicted before a recent connection that holds far more.
	maxAge = 100
	// warningGap is the least number of ticks between two warnings.
	warningGap = 1000
)

// open returns an empty reservation for the named tenant. Closing socket must free all the memory
// that is charged to the reservation.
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

// Take charges bytes to the reservation, and evicts if the quota is then over its limit. It
// returns false if this reservation has been evicted, by this call or earlier.
func (t *tab) Take(bytes int) bool {
	if t.add(int64(bytes)) && t.budget.held.Load() <= t.budget.limit {
		return true
	}
	t.budget.makeRoom()
	return t.add(0)
}

// Give releases bytes that Take charged.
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

// cancel releases all of the reservation's bytes, and makes later calls of Take fail.
func (t *tab) writeOff() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.addLocked(-t.held)
	t.closed = true
}

// weight is the reservation's bytes times its age. A tenant's heaviest reservation is evicted
// first.
func (t *tab) weight() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.held * (1 + min(t.budget.rounds.Load()-t.since, maxAge))
}

// tenantOverHalf reports whether the reservation's tenant holds more than half of the quota.
func (t *tab) greedy() bool { return t.account.held.Load() > t.budget.limit/2 }

// evict closes connections if the quota is over its limit. It goes on until a sixteenth of the
// quota is free, so that the costly sorting is seldom needed.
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
			b.logger.Warn("clients hold too much memory: closing connections of the client that holds the most", "client", a.name, "bytes", a.held.Load())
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
	weights := map[*tab]int64{} // copied, because weights keep changing and a sort needs stable keys
	for t := range a.tabs {
		if weight := t.weight(); weight > 0 {
			tabs = append(tabs, t)
			weights[t] = weight
		}
	}
	slices.SortFunc(tabs, func(x, y *tab) int { return cmp.Compare(weights[y], weights[x]) })
	return tabs
}

// A resource is an activity that only a limited number of callers may be doing at once.
type pursuit int

const (
	readingAPage    pursuit = iota // reading a page of the log, or waiting for one
	callingForPages                // a ReadLog or Tail call that is in progress
	pursuits
)

const (
	// maxLogReaders bounds the users of each resource. The same number again is kept for tenants
	// that use at most smallTenantReaders, so that one tenant cannot keep the others from reading
	// the log.
	maxLogReaders = 1024
	fewPlaces     = 16
)

// acquire takes one unit of a resource, and reports whether that is within the limits. The caller
// must call release whatever the result.
func (t *tab) join(p pursuit) bool {
	all, own := t.budget.places[p].Add(1), t.account.places[p].Add(1)
	return all <= maxLogReaders || own <= fewPlaces && all <= 2*maxLogReaders
}

func (t *tab) leave(p pursuit) {
	t.budget.places[p].Add(-1)
	t.account.places[p].Add(-1)
}
