package api

import (
	"cmp"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// A quota shares a fixed amount of memory among tenants, and enforces the limit by evicting from
// the largest. It covers requests that are arriving or in progress, and responses that the client
// has not yet read. It also limits the number of concurrent log readers; see [resource].
//
// No request waits for memory, and none is refused because the quota is full. Either policy would
// let the first tenant to fill the quota lock out all others. Instead the quota frees memory by
// closing connections of the tenant that holds the most. Many clients may share one certificate,
// so within that tenant it first closes the connections with the greatest product of bytes and
// age. That favours well-behaved clients, whose requests finish in milliseconds.
//
// A tenant's own use can get a request refused: a large unary request is refused while its tenant
// holds over half of the quota. That locks out no other tenant.
type quota struct {
	limit  int64 // bytes
	logger *slog.Logger
	held   *atomic.Int64 // bytes, over all tenants
	ticks  atomic.Int64  // a coarse clock that is cheap to read: one tick for each healthPeriod

	traffic trafficByName // which outlasts the tenants

	usageMu sync.Mutex // taken after any other lock
	bytes   flow.FairQuota[flow.Tenant]
	inUse   [numResources]flow.FairQuota[flow.Tenant]

	mu          sync.Mutex
	tenants     map[flow.Tenant]*tenant // a tenant exists while it has a reservation
	nextWarning int64                   // the first tick at which another warning may be logged
}

// A tenant is the usage of one certificate identity, or of one address without a certificate.
type tenant struct {
	name              string
	caller            Caller                    // as a front names the tenant to replicas
	party             ledger.Party              // of the certificate, or zero
	id                flow.Tenant               // the same name, for the replica
	nextReader        *semaphore.Weighted       // held by the one reader that is queued in the [pageScheduler]
	nextArchiveReader *semaphore.Weighted       // the same, for reads of the archive
	nextSeenCheck     *semaphore.Weighted       // the same, for [Server.checkRecord]
	encoder           sizedTurns                // held while a wide response is built and encoded; see [caller.awaitEncoder]
	decodings         sizedTurns                // held while the RPC library decodes a request; see [caller.takeTurn]
	encodings         sizedTurns                // the same, while it encodes a response
	logger            *slog.Logger              // the server's
	reservations      map[*reservation]struct{} // guarded by the quota's lock

	undecoded decodeQueue
	admitting sync.Mutex // held by [reservation.takeIfTenantFits]

	calls callCount // see [saturation]

	since      time.Time // the origin of the pacer's clock
	refusalsMu sync.Mutex
	refusals   flow.RefusalPacer
}

// A reservation is the memory that is charged to one connection, session or call. It implements
// [streamcodec.Meter].
type reservation struct {
	quota  *quota
	tenant *tenant
	socket io.Closer // closed to evict the reservation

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

// openAs returns an empty reservation for the named tenant. The caller must be the one that the name stands for, since
// the tenant takes its party from the caller. Closing socket must free all the memory that is charged to the reservation.
func (q *quota) openAs(name string, caller streamcodec.Caller, socket io.Closer) *reservation {
	q.mu.Lock()
	defer q.mu.Unlock()
	id := flow.TenantOf(name)
	t := q.tenants[id]
	if t == nil {
		t = &tenant{
			name: name, id: id, party: ledger.Party(pki.Role(caller.Role).Party()), caller: Caller{caller, id}, since: time.Now(),
			nextReader: semaphore.NewWeighted(1), nextArchiveReader: semaphore.NewWeighted(1), nextSeenCheck: semaphore.NewWeighted(1),
			reservations: map[*reservation]struct{}{}, logger: q.logger,
		}
		q.tenants[id] = t
	}
	r := &reservation{quota: q, tenant: t, socket: socket}
	t.reservations[r] = struct{}{}
	return r
}

func (r *reservation) close() {
	r.cancel()
	r.quota.mu.Lock()
	defer r.quota.mu.Unlock()
	delete(r.tenant.reservations, r)
	if len(r.tenant.reservations) == 0 {
		delete(r.quota.tenants, r.tenant.id)
	}
}

// Take charges bytes to the reservation, and evicts if the quota is then over its limit. It
// returns false if this reservation has been evicted, by this call or earlier.
func (r *reservation) Take(bytes int) bool {
	if r.add(int64(bytes)) && r.quota.held.Load() <= r.quota.limit {
		return true
	}
	r.quota.evict()
	return r.add(0)
}

// Give releases bytes that Take charged.
func (r *reservation) Give(bytes int) { r.add(-int64(bytes)) }

func (r *reservation) add(bytes int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.closed {
		r.addLocked(bytes)
	}
	return !r.closed
}

func (r *reservation) addLocked(bytes int64) {
	if r.held == 0 || bytes < 0 {
		r.since = r.quota.ticks.Load()
	}
	r.held += bytes
	r.quota.held.Add(bytes)
	r.quota.usageMu.Lock()
	defer r.quota.usageMu.Unlock()
	r.quota.bytes.Add(r.tenant.id, int(bytes))
}

// cancel releases all of the reservation's bytes, and makes later calls of Take fail.
func (r *reservation) cancel() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.addLocked(-r.held)
	r.closed = true
}

// weight is the reservation's bytes times its age. A tenant's heaviest reservation is evicted
// first.
func (r *reservation) weight() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.held * (1 + min(r.quota.ticks.Load()-r.since, maxAge))
}

// tenantOverHalf reports whether the reservation's tenant holds more than half of the quota.
func (r *reservation) tenantOverHalf() bool {
	r.quota.usageMu.Lock()
	defer r.quota.usageMu.Unlock()
	return int64(r.quota.bytes.Held(r.tenant.id)) > r.quota.limit/2
}

// takeIfTenantFits is [reservation.Take], but charges nothing and reports false if the tenant alone would then exceed the quota.
func (r *reservation) takeIfTenantFits(bytes int) bool {
	r.tenant.admitting.Lock()
	defer r.tenant.admitting.Unlock()
	r.quota.usageMu.Lock()
	fits := int64(r.quota.bytes.Held(r.tenant.id)+bytes) <= r.quota.limit
	r.quota.usageMu.Unlock()
	return fits && r.Take(bytes)
}

// evict closes connections if the quota is over its limit. It goes on until a sixteenth of the
// quota is free, so that the costly sorting is seldom needed.
func (q *quota) evict() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.held.Load() <= q.limit {
		return
	}
	queues := map[*tenant][]*reservation{}
	for q.held.Load() > q.limit-q.limit/16 {
		t, bytes := q.largest()
		if t == nil {
			return
		}
		if queues[t] == nil {
			queues[t] = t.heaviestFirst()
		}
		if len(queues[t]) == 0 {
			return
		}
		if now := q.ticks.Load(); now >= q.nextWarning {
			q.nextWarning = now + warningGap
			q.logger.Warn("clients hold too much memory: closing connections of the client that holds the most", "client", t.name, "bytes", bytes)
		}
		victim := queues[t][0]
		queues[t] = queues[t][1:]
		victim.cancel()
		victim.socket.Close()
	}
}

// largest returns the tenant that holds the most, or nil if nothing is held. The caller must hold mu.
func (q *quota) largest() (t *tenant, bytes int) {
	q.usageMu.Lock()
	defer q.usageMu.Unlock()
	id := q.bytes.Largest()
	return q.tenants[id], q.bytes.Held(id)
}

func (t *tenant) heaviestFirst() (sorted []*reservation) {
	weights := map[*reservation]int64{} // copied, because weights keep changing and a sort needs stable keys
	for r := range t.reservations {
		if weight := r.weight(); weight > 0 {
			sorted = append(sorted, r)
			weights[r] = weight
		}
	}
	slices.SortFunc(sorted, func(x, y *reservation) int { return cmp.Compare(weights[y], weights[x]) })
	return sorted
}

// A resource is an activity that only a limited number of callers may be doing at once.
type resource int

const (
	pageRead    resource = iota // reading a page of the log, or waiting for one
	logReadCall                 // a ReadLog or Tail call that is in progress
	numResources
)

// maxLogReaders is the limit of each resource.
const maxLogReaders = 1024

// acquire takes one unit of a resource, unless the tenant has its fair share already.
func (r *reservation) acquire(kind resource) bool {
	r.quota.usageMu.Lock()
	defer r.quota.usageMu.Unlock()
	admitted := r.quota.inUse[kind].Admits(r.tenant.id, maxLogReaders)
	if admitted {
		r.quota.inUse[kind].Add(r.tenant.id, 1)
	}
	return admitted
}

// release gives back a unit that acquire took.
func (r *reservation) release(kind resource) {
	r.quota.usageMu.Lock()
	defer r.quota.usageMu.Unlock()
	r.quota.inUse[kind].Add(r.tenant.id, -1)
}
