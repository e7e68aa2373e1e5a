// Package preauth is admission control for connections that have not authenticated.
// It bounds their number, the bytes that each may send, how long each may live, and the
// processors that they use together. Every port of a replica has one [Limiter].
//
// Before a connection has authenticated, only its source address distinguishes a real client from
// an attacker. So the limits are shared fairly among addresses. Addresses that have authenticated
// before are called known. They get a second, separate set of limits, which other addresses
// cannot use up, however many there are.
//
// Start with [Limiter]. conn.go limits the bytes and the processor time of one connection.
// queue.go lets a crowd of real clients wait for their turns.
package preauth

import (
	"container/list"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// MaxBytes is how much a connection may send before it has authenticated. A TLS
	// handshake takes about 2.5 KiB with our own certificates, and under 10 KiB with a
	// post-quantum key share and a chain of four 4096-bit RSA certificates.
	MaxBytes = 16 << 10

	// rememberedSources is how many of the addresses that authenticated most recently are always
	// remembered. At most twice as many are remembered.
	rememberedSources = 8192

	// maxLoans bounds the loans that a pool saves up. See [pool.loans].
	maxLoans = 64

	warningInterval = 10 * time.Second
)

// Limits configure a [Limiter].
type Limits struct {
	// Connections is how many connections may be open from known addresses. The same number may
	// be open from all other addresses.
	Connections int
	// Queued is how many more may wait for a place, from each of those two groups. See [Limiter.Enqueue].
	Queued int
	// Processors is how many connections from known addresses may compute at once.
	// All other connections share one processor.
	Processors int
	// Lifetime is how long a connection may stay open without authenticating.
	Lifetime time.Duration
}

// A Limiter applies [Limits] to the connections of one port, with fair queueing by source
// address. It never refuses a new connection, because idle connections could then lock everybody
// out. Instead it closes a connection of the address that has the most.
type Limiter struct {
	limits Limits
	logger *slog.Logger

	mu             sync.Mutex
	known, unknown pool
	// The known addresses, in two generations. When the newer is full, the older is dropped.
	newer, older map[netip.Prefix]bool
	admitted     uint64        // connections so far
	shedding     bool          // see [Limiter.Shed]
	pace         time.Duration // see [Limiter.Pace]
	warnedAt     time.Time     // when the last warning was logged
}

// A pool is the connections that share one set of limits.
type pool struct {
	sources     map[netip.Prefix]*source
	connections int           // that have a place, over all sources
	placed      list.List     // the same connections, oldest first
	tokens      chan struct{} // a semaphore with one token for each connection that is computing
	queue       queue
	// loans is how many more connections may compute as if their addresses were known. Each unknown address that
	// authenticates earns one loan. So a crowd of real clients gets all the processors, and a flood gets one.
	loans int
}

// A source is the connections of one address in one pool.
type source struct {
	address     netip.Prefix
	connections list.List // of the *Conn that have a place, oldest first
	queued      list.List // of those that have none yet
	ready       list.List // of those queued connections that await a place
	// A connection needs one of its source's tokens before it may queue for one of the pool's.
	// Both queues are first in, first out, so addresses are served round-robin.
	tokens, lentTokens chan struct{}
}

// New returns a limiter that knows no address yet.
func New(limits Limits, logger *slog.Logger) *Limiter {
	return &Limiter{
		limits: limits, logger: logger, newer: map[netip.Prefix]bool{},
		known:   pool{sources: map[netip.Prefix]*source{}, queue: newQueue(), tokens: make(chan struct{}, max(limits.Processors, 1))},
		unknown: pool{sources: map[netip.Prefix]*source{}, queue: newQueue(), tokens: make(chan struct{}, 1)},
	}
}

// Admit puts a newly accepted connection under the limits. It never blocks.
func (l *Limiter) Admit(raw net.Conn) *Conn {
	c := &Conn{Conn: raw, limiter: l, released: make(chan struct{})}
	l.evict(l.add(c))
	return c
}

// evict closes connections that have been removed to make room.
func (l *Limiter) evict(evicted []*Conn, warn bool) {
	if warn {
		l.logger.Warn("too many connections have not authenticated: closing one of the address that has the most",
			"port", evicted[0].LocalAddr(), "from", evicted[0].RemoteAddr())
	}
	for _, c := range evicted {
		c.drop()
	}
}

// add returns the connection that must be closed to make room, if any, and whether to log that.
func (l *Limiter) add(c *Conn) (evicted []*Conn, warn bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.register(c)
	c.pool.place(c)
	if c.pool.connections <= l.limits.Connections {
		return nil, false
	}
	victim := c.pool.victim()
	l.removeLocked(victim)
	return []*Conn{victim}, l.mayWarn()
}

func (l *Limiter) mayWarn() bool {
	due := time.Since(l.warnedAt) >= warningInterval
	if due {
		l.warnedAt = time.Now()
	}
	return due
}

// register finds a new connection's pool and source, and starts its lifetime.
func (l *Limiter) register(c *Conn) {
	address := sourceOf(c.RemoteAddr())
	c.pool = &l.unknown
	if l.newer[address] || l.older[address] {
		c.pool = &l.known
	}
	c.source = c.pool.sources[address]
	if c.source == nil {
		c.source = &source{address: address, tokens: make(chan struct{}, cap(c.pool.tokens)), lentTokens: make(chan struct{}, cap(l.known.tokens))}
		c.pool.sources[address] = c.source
	}
	l.admitted++
	c.number = l.admitted
	c.expiry = time.AfterFunc(l.limits.Lifetime, c.expire)
}

// place gives a connection a place in the pool.
func (p *pool) place(c *Conn) {
	c.element, c.inPool = c.source.connections.PushBack(c), p.placed.PushBack(c)
	p.connections++
	c.placedAt = time.Now()
	c.sourceTokens, c.poolTokens = c.source.tokens, p.tokens
	if p.loans > 0 {
		p.loans--
		c.sourceTokens, c.poolTokens = c.source.lentTokens, c.limiter.known.tokens
	}
}

// rerank must be called after each change to a source's lists.
func (p *pool) rerank(s *source) {
	p.queue.longest.update(s, s.queued.Len() > 0)
	p.queue.next.update(s, s.ready.Len() > 0)
	if s.connections.Len()+s.queued.Len() == 0 {
		delete(p.sources, s.address)
	}
}

// victim chooses a connection to close, from the address that has the most. It prefers the oldest
// on which no processor time has been spent. If it closed handshakes that are half done, a crowd
// of honest clients could keep the processors busy without any of them getting through.
//
// It spares the newest quarter. Otherwise abandoned handshakes could fill the pool, and each new
// connection would be closed by the next one.
func (p *pool) victim() *Conn {
	var largest *source
	for _, s := range p.sources {
		if largest == nil || s.outranks(largest) {
			largest = s
		}
	}
	e := largest.connections.Front()
	for range largest.connections.Len() * 3 / 4 {
		if c := e.Value.(*Conn); !c.served.Load() {
			return c
		}
		e = e.Next()
	}
	return largest.oldest()
}

func (s *source) oldest() *Conn { return first(&s.connections) }

// outranks reports whether s has more connections than another source, or as many and an older one.
func (s *source) outranks(other *source) bool {
	if s.connections.Len() != other.connections.Len() {
		return s.connections.Len() > other.connections.Len()
	}
	return s.oldest().number < other.oldest().number
}

// remove takes a connection out of its pool, and reports whether it was still there.
func (l *Limiter) remove(c *Conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.element == nil && c.queued == nil {
		return false
	}
	l.removeLocked(c)
	return true
}

func (l *Limiter) removeLocked(c *Conn) {
	p := c.pool
	if c.queued != nil {
		p.dequeue(c)
	} else {
		c.source.connections.Remove(c.element)
		p.placed.Remove(c.inPool)
		p.connections--
		c.element, c.inPool = nil, nil
	}
	p.rerank(c.source)
	if c.authenticated.Load() && cap(p.tokens) < cap(l.known.tokens) {
		p.loans = min(p.loans+1, maxLoans)
	}
	c.expiry.Stop()
	close(c.released)
	l.fill(p)
}

// Remember records an address as known, because the holder of a valid certificate is there.
func (l *Limiter) Remember(address net.Addr) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.newer) >= rememberedSources {
		l.older, l.newer = l.newer, map[netip.Prefix]bool{}
	}
	l.newer[sourceOf(address)] = true
}

// Open returns the number of connections that are under the limits now.
func (l *Limiter) Open() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.known.connections + l.unknown.connections + l.known.queue.length + l.unknown.queue.length
}

// sourceOf returns the prefix that counts as one source: an IPv4 address, or an IPv6 /64, because
// one host often owns a whole /64. All addresses that are not TCP count as one source.
func sourceOf(address net.Addr) netip.Prefix {
	tcp, ok := address.(*net.TCPAddr)
	if !ok {
		return netip.Prefix{}
	}
	ip := tcp.AddrPort().Addr().Unmap()
	prefix, _ := ip.Prefix(min(ip.BitLen(), 64)) // the length is valid
	return prefix
}

// Listener returns a listener that passes every connection to [Limiter.Admit]. It is for a port
// on which nobody authenticates.
func (l *Limiter) Listener(raw net.Listener) net.Listener { return listener{raw, l} }

type listener struct {
	net.Listener
	limiter *Limiter
}

func (l listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.limiter.Admit(raw), nil
}
