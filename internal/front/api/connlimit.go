package api

import (
	"container/list"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

// extraConnections is how many connections may be open beyond the limit. They leave room for
// pending connections even when the limit of admitted ones is reached.
const extraConnections = 256

// A connLimiter shares a fixed number of connections max-min fairly among tenants, so that no
// tenant can lock another out.
//
// A connection starts as pending. A pending connection can complete its handshake and ask for
// status, health and metrics. A new connection is never refused. If too many are open, the tenant
// with the most pending connections loses its oldest. So an operator gets an answer even with the
// same certificate that has filled the replica.
//
// A connection must be admitted before it uses LedgerService. At the limit, it replaces the
// newest connection of the tenant that has the most, if that makes the shares more equal. So one
// tenant may use the whole limit until another tenant needs a part.
type connLimiter struct {
	limit int // on admitted connections

	mu                sync.Mutex
	pending, admitted connSet
}

// A connSet groups connections by tenant. Each tenant's list is ordered oldest first.
type connSet struct {
	byTenant map[string]*list.List
	quota    flow.FairQuota[string] // the lengths of those lists
}

// A connEntry records where a connection is in the limiter. The limiter's lock guards it.
type connEntry struct {
	set     *connSet // nil once the connection has been removed
	tenant  string
	element *list.Element
}

func newConnLimiter(limit int) *connLimiter {
	return &connLimiter{limit: limit, pending: connSet{byTenant: map[string]*list.List{}}, admitted: connSet{byTenant: map[string]*list.List{}}}
}

// add records a new connection as pending. It returns the connection that the caller must close
// to make room, if any.
func (l *connLimiter) add(c *clientConn) (evicted *clientConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pending.add(c)
	if l.pending.quota.Total()+l.admitted.quota.Total() > l.limit+extraConnections {
		evicted = leastLoss(l.pending.largest())
		evicted.entry.remove()
	}
	return evicted
}

// leastLoss returns the oldest connection whose handshake has not begun, or else the oldest.
// It spares the newest quarter, so that each connection has time to begin.
func leastLoss(pending *list.List) *clientConn {
	e := pending.Front()
	for range pending.Len() * 3 / 4 {
		if c := e.Value.(*clientConn); !c.Begun() {
			return c
		}
		e = e.Next()
	}
	return pending.Front().Value.(*clientConn)
}

// reassign moves a pending connection to the tenant that its handshake has identified.
func (l *connLimiter) reassign(c *clientConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.entry.remove() {
		l.pending.add(c)
	}
}

// admit tries to move a connection from pending to admitted, and reports whether it is now
// admitted. It also returns the connection that the caller must close to make room, if any.
func (l *connLimiter) admit(c *clientConn) (ok bool, evicted *clientConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.entry.set != &l.pending {
		return c.entry.set != nil, nil
	}
	if quota := &l.admitted.quota; quota.Total() >= l.limit {
		// Swapping two connections gains nothing unless it makes the shares more equal.
		most := l.admitted.largest()
		if quota.Held(c.tenant)+1 >= most.Len() {
			return false, nil
		}
		evicted = most.Back().Value.(*clientConn)
		evicted.entry.remove()
	}
	c.entry.remove()
	l.admitted.add(c)
	return true, evicted
}

func (l *connLimiter) remove(c *clientConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c.entry.remove()
}

func (s *connSet) add(c *clientConn) {
	if s.byTenant[c.tenant] == nil {
		s.byTenant[c.tenant] = list.New()
	}
	c.entry = connEntry{s, c.tenant, s.byTenant[c.tenant].PushBack(c)}
	s.quota.Add(c.tenant, 1)
}

// largest returns the connections of the tenant that has the most.
func (s *connSet) largest() *list.List { return s.byTenant[s.quota.Largest()] }

// remove takes the connection out of its set, and reports whether it was still in one.
func (e *connEntry) remove() bool {
	s := e.set
	if s == nil {
		return false
	}
	conns := s.byTenant[e.tenant]
	conns.Remove(e.element)
	if conns.Len() == 0 {
		delete(s.byTenant, e.tenant)
	}
	s.quota.Add(e.tenant, -1)
	*e = connEntry{}
	return true
}

// admittedCount returns how many connections count against the limit.
func (l *connLimiter) admittedCount() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.admitted.quota.Total()
}
