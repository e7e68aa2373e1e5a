package reactor

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
)

// eventsPerPoll bounds the connections that are resumed before the poller yields. A goroutine
// that yields on a busy processor runs again after some 60 others, so the run queues stay short.
const eventsPerPoll = 32

// A Poller resumes parked connections when they become readable.
type Poller struct {
	pool *Pool

	mu        sync.Mutex
	kernel    *epoll // nil until the first socket is watched
	watches   map[int32]*Watch
	lastToken int32
	closed    bool
}

// NewPoller returns a poller that resumes connections on a pool.
func NewPoller(pool *Pool) *Poller { return &Poller{pool: pool, watches: map[int32]*Watch{}} }

// A Watch is one connection's registration with a [Poller].
type Watch struct {
	poller *Poller
	socket syscall.RawConn
	token  int32 // names the watch in the kernel's events
	resume func()
	parked atomic.Bool // whoever clears it must run resume
	closed atomic.Bool
}

// Watch registers a connection, and the function that serves it after each [Watch.Park]. It
// returns nil if the connection cannot be parked, such as on a system without epoll. The caller
// must then wait for the connection on a goroutine of its own.
func (p *Poller) Watch(conn net.Conn, resume func()) *Watch {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	socket, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || p.start() != nil {
		return nil
	}
	p.lastToken++
	for p.watches[p.lastToken] != nil {
		p.lastToken++
	}
	if p.kernel.add(socket, p.lastToken) != nil {
		return nil
	}
	w := &Watch{poller: p, socket: socket, token: p.lastToken, resume: resume}
	p.watches[w.token] = w
	return w
}

func (p *Poller) start() (err error) {
	if p.kernel != nil {
		return nil
	}
	p.kernel, err = newEpoll()
	if err == nil {
		go p.run()
	}
	return err
}

func (p *Poller) run() {
	for {
		tokens, err := p.kernel.wait()
		if err != nil {
			p.Close()
			return
		}
		p.mu.Lock()
		for _, token := range tokens {
			if w := p.watches[token]; w != nil {
				w.wake()
			}
		}
		p.mu.Unlock()
		if len(tokens) == eventsPerPoll {
			runtime.Gosched()
		}
	}
}

// Close resumes every parked connection. From then on, [Watch.Park] resumes its connection at once.
func (p *Poller) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.kernel != nil && !p.closed {
		p.kernel.close()
	}
	p.closed = true
	for _, w := range p.watches {
		w.closed.Store(true)
		w.wake()
	}
}

// Park arranges for the connection to be resumed, once, when it is readable or closed. The caller
// must not read from the connection afterwards. The connection may also be resumed early.
func (w *Watch) Park() {
	w.parked.Store(true)
	if w.closed.Load() || w.poller.kernel.arm(w.socket, w.token) != nil {
		w.wake()
	}
}

func (w *Watch) wake() {
	if w.parked.CompareAndSwap(true, false) {
		w.poller.pool.Go(w.resume)
	}
}

// Close must be called after the connection has been closed, because the kernel reports no event
// for a closed socket. It resumes the connection if it is parked.
func (w *Watch) Close() {
	w.poller.mu.Lock()
	defer w.poller.mu.Unlock()
	if !w.closed.Swap(true) {
		delete(w.poller.watches, w.token)
	}
	w.wake()
}
