package preauth

import (
	"container/list"
	"net"
	"time"
)

// When a replica fails, thousands of its clients arrive at another at once. If each arrival closed a
// handshake to make room, few would ever end. So on a port with a queue, a connection waits for a place in
// its pool, and costs only a socket meanwhile. A free place goes to the address that holds the fewest.
//
// A handshake loses its place only to a connection that waits, and only if its own client is slow.

const (
	// patience is how long a client may keep its handshake waiting, in total, while others wait for its place.
	patience = 2 * time.Second
	// unfairPatience applies in its place if the waiting address holds fewer places than the client's.
	unfairPatience = 250 * time.Millisecond
	reviewInterval = 10 * time.Millisecond

	// While the port sheds load, each pool begins one handshake in each sheddingGap, after a
	// burst of sheddingBurst, and lets sheddingBurst connections wait.
	sheddingGap   = 5 * time.Millisecond
	sheddingBurst = 64
)

// A queue is the connections that have no place in a pool yet.
type queue struct {
	length  int
	silent  int     // how many of them have sent nothing
	longest ranking // the sources with a queued connection; the first has the most
	next    ranking // the sources with a connection that awaits a place; the first gets it

	reviewDue bool      // a timer will call review
	paidUntil time.Time // the state of the leaky bucket that limits handshakes while the port sheds load
}

func newQueue() queue {
	return queue{
		longest: newRanking(func(a, b *source) bool {
			if a.queued.Len() != b.queued.Len() {
				return a.queued.Len() > b.queued.Len()
			}
			return first(&a.queued).number < first(&b.queued).number
		}),
		next: newRanking(func(a, b *source) bool {
			if a.connections.Len() != b.connections.Len() {
				return a.connections.Len() < b.connections.Len()
			}
			return first(&a.ready).number < first(&b.ready).number
		}),
	}
}

func first(connections *list.List) *Conn { return connections.Front().Value.(*Conn) }

// Enqueue is like [Limiter.Admit], but closes no handshake. If the queue is full, it closes the oldest queued
// connection of the address that has the most. The caller must not use the connection until [Conn.AwaitPlace]
// says so. If the limiter closes the connection, it calls dropped, on another goroutine.
func (l *Limiter) Enqueue(raw net.Conn, dropped func()) *Conn {
	c := &Conn{Conn: raw, limiter: l, released: make(chan struct{}), dropped: dropped}
	l.mu.Lock()
	l.register(c)
	c.queued = c.source.queued.PushBack(c)
	c.pool.queue.length++
	c.pool.queue.silent++
	c.silence = time.AfterFunc(patience, c.dropIfSilent)
	c.pool.rerank(c.source)
	evicted := l.trim(c.pool)
	warn := len(evicted) > 0 && !l.shedding && l.mayWarn()
	l.mu.Unlock()
	l.evict(evicted, warn)
	return c
}

// dropIfSilent keeps the queue from holding more idle connections than the pool could.
func (c *Conn) dropIfSilent() {
	l := c.limiter
	l.mu.Lock()
	excess := c.queued != nil && c.ready == nil && c.pool.queue.silent > l.limits.Connections
	if excess {
		l.removeLocked(c)
	}
	l.mu.Unlock()
	if excess {
		c.drop()
	}
}

// trim removes and returns the queued connections that are over the limit.
func (l *Limiter) trim(p *pool) (evicted []*Conn) {
	limit := l.limits.Queued
	if l.shedding {
		limit = min(limit, sheddingBurst)
	}
	for p.queue.length > limit {
		c := first(&p.queue.longest.first().queued)
		l.removeLocked(c)
		evicted = append(evicted, c)
	}
	return evicted
}

// AwaitPlace calls begin once a queued connection has a place, unless the connection is closed first.
// It should be called when the client's first bytes have arrived. begin must not block, or use the limiter.
func (c *Conn) AwaitPlace(begin func()) {
	l := c.limiter
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.queued == nil {
		return
	}
	c.begin, c.ready = begin, c.source.ready.PushBack(c)
	c.pool.queue.silent--
	c.pool.rerank(c.source)
	l.fill(c.pool)
}

// fill gives out a pool's free places.
func (l *Limiter) fill(p *pool) {
	q := &p.queue
	for q.next.Len() > 0 && p.connections < l.limits.Connections && q.pay(l.handshakeGap()) {
		c := first(&q.next.first().ready)
		p.dequeue(c)
		p.place(c)
		p.rerank(c.source)
		c.begin()
		c.begin = nil
	}
	if q.next.Len() > 0 && !q.reviewDue {
		q.reviewDue = true
		time.AfterFunc(reviewInterval, func() { l.evict(l.review(p)) })
	}
}

func (l *Limiter) handshakeGap() time.Duration {
	if l.shedding {
		return max(l.pace, sheddingGap)
	}
	return l.pace
}

func (q *queue) pay(gap time.Duration) bool {
	if gap == 0 {
		return true
	}
	now := time.Now()
	if q.paidUntil.Before(now) {
		q.paidUntil = now
	}
	if q.paidUntil.Sub(now) >= sheddingBurst*min(gap, sheddingGap) {
		return false
	}
	q.paidUntil = q.paidUntil.Add(gap)
	return true
}

func (p *pool) dequeue(c *Conn) {
	if c.ready != nil {
		c.source.ready.Remove(c.ready)
	} else {
		p.queue.silent--
	}
	c.silence.Stop()
	c.source.queued.Remove(c.queued)
	c.queued, c.ready = nil, nil
	p.queue.length--
}

// review passes the places of slow clients to connections that wait. It returns those that must be closed.
func (l *Limiter) review(p *pool) (evicted []*Conn, warn bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var placed []*Conn
	for e := p.placed.Front(); e != nil; e = e.Next() {
		placed = append(placed, e.Value.(*Conn))
	}
	for _, c := range placed {
		if p.queue.next.Len() == 0 || p.connections < l.limits.Connections {
			break
		}
		allowed := patience
		if c.source.connections.Len() > p.queue.next.first().connections.Len()+1 {
			allowed = unfairPatience
		}
		if c.clientDelay() > allowed {
			l.removeLocked(c)
			evicted = append(evicted, c)
		}
	}
	p.queue.reviewDue = false
	l.fill(p)
	return evicted, len(evicted) > 0 && l.mayWarn()
}

// Shed turns load shedding on or off. It is for a server that cannot serve a crowd anyway. Most of the crowd
// is then turned away before it has cost a handshake, and an address that has few connections still gets through.
func (l *Limiter) Shed(on bool) {
	l.mu.Lock()
	l.shedding = on
	evicted := append(l.trim(&l.known), l.trim(&l.unknown)...)
	l.mu.Unlock()
	l.evict(evicted, false)
}

// Pace makes each pool begin about one handshake in each gap, or ends that if the gap is zero. Unlike [Limiter.Shed] it turns
// nobody away, since a client that has failed to connect backs off for longer and longer.
func (l *Limiter) Pace(gap time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pace = gap
}
