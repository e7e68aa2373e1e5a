package transport

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A network is made of pipes, and runs on synctest's clock: a test of timeouts
// takes no time, and gives the same result on any machine.
type network struct {
	t     *testing.T
	certs string

	mu        sync.Mutex
	listeners map[string]*listener

	losing [2]atomic.Bool // all bytes toward listeners, or toward diallers
	rate   atomic.Int64   // bytes a second in each direction of each connection
	dials  atomic.Int64
	writes atomic.Int64 // by diallers
	onRead atomic.Pointer[func(n int)]
}

func inNetwork(t *testing.T, test func(t *testing.T, n *network)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, &network{t: t, certs: generate(t, "test"), listeners: map[string]*listener{}})
	})
}

func generate(t testing.TB, cluster string) string {
	dir := t.TempDir()
	check(t, pki.Generate(dir, cluster, make([]pki.Host, 3)))
	return dir
}

func load(t testing.TB, dir, name string) *pki.Credentials {
	credentials, err := pki.Load(dir, name)
	check(t, err)
	return credentials
}

// pass lets time go by, and everything settle.
func pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

type listener struct {
	backlog chan net.Conn
	closed  chan struct{}
	once    sync.Once
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.backlog:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error   { l.once.Do(func() { close(l.closed) }); return nil }
func (l *listener) Addr() net.Addr { return nil }

func (n *network) listen(address string) *listener {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.listeners[address] = &listener{backlog: make(chan net.Conn), closed: make(chan struct{})}
	return n.listeners[address]
}

func (n *network) dial(_ context.Context, address string) (net.Conn, error) {
	n.mu.Lock()
	l := n.listeners[address]
	n.mu.Unlock()
	if l == nil {
		return nil, syscall.ECONNREFUSED
	}
	dialler, near := net.Pipe()
	accepted, far := net.Pipe()
	select {
	case l.backlog <- accepted:
	case <-l.closed:
		return nil, syscall.ECONNREFUSED
	}
	n.dials.Add(1)
	go n.carry(far, near, 0)
	go n.carry(near, far, 1)
	return countedConn{dialler, &n.writes}, nil
}

// carry is one direction of a link. Once it has lost a byte it is dead for good,
// much like a TCP connection that has backed off for long.
func (n *network) carry(to, from net.Conn, direction int) {
	buffer, dead := make([]byte, 64<<10), false
	for {
		limit, rate := len(buffer), n.rate.Load()
		if rate > 0 {
			limit = 500
		}
		size, err := from.Read(buffer[:limit])
		if observe := n.onRead.Load(); observe != nil && direction == 0 {
			(*observe)(size)
		}
		dead = dead || n.losing[direction].Load()
		if err != nil {
			if !dead {
				_ = to.Close()
			}
			return
		}
		if rate > 0 {
			time.Sleep(time.Duration(int64(size) * int64(time.Second) / rate))
		}
		if !dead {
			_, err = to.Write(buffer[:size])
			dead = err != nil
		}
	}
}

type countedConn struct {
	net.Conn
	writes *atomic.Int64
}

func (c countedConn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

// A node is a transport, and a record of all that it has told its owner.
type node struct {
	*Transport
	mu     sync.Mutex
	frames []received
	downs  []vsr.Slot
	ups    atomic.Int32
	logged bytes.Buffer
	gate   chan struct{} // if set, Deliver waits for it to close
}

type received struct {
	from  vsr.Slot
	frame []byte
	reply func(...[]byte)
}

// start runs one of two replicas, at "a" and "b", unless edit says otherwise.
func (n *network) start(slot vsr.Slot, edit ...func(*Config)) *node {
	r := new(node)
	config := Config{
		Self: slot, Addresses: []string{"a", "b"}, Dial: n.dial, sleep: time.Sleep,
		Credentials: load(n.t, n.certs, pki.ReplicaName(int(slot))), Logger: slog.New(slog.NewTextHandler(r, nil)),
		Deliver: r.deliver,
		Up:      func(vsr.Slot) { r.ups.Add(1) },
		Down: func(peer vsr.Slot) {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.downs = append(r.downs, peer)
		},
	}
	for _, edit := range edit {
		edit(&config)
	}
	if config.Listener == nil {
		config.Listener = n.listen(config.Addresses[slot])
	}
	var err error
	r.Transport, err = New(config)
	check(n.t, err)
	n.t.Cleanup(func() { _ = r.Close(); pass(time.Second) })
	return r
}

// pair returns two replicas that are connected, and have nothing to report.
func (n *network) pair() (a, b *node) {
	a, b = n.start(0), n.start(1)
	pass(10 * time.Millisecond)
	if !a.Connected(1) || !b.Connected(0) {
		n.t.Fatalf("not connected:\n%s%s", &a.logged, &b.logged)
	}
	a.takeDowns()
	b.takeDowns()
	return a, b
}

func (r *node) Write(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.logged.Write(p)
}

func (r *node) deliver(from vsr.Slot, frame []byte, reply func(...[]byte)) {
	r.mu.Lock()
	r.frames = append(r.frames, received{from, frame, reply})
	gate := r.gate
	r.mu.Unlock()
	if gate != nil {
		<-gate
	}
}

func (r *node) block() (release func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.gate = make(chan struct{})
	return sync.OnceFunc(func() { close(r.gate) })
}

func (r *node) take() (frames []received) {
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	frames, r.frames = r.frames, nil
	return frames
}

// heard takes the frames, as "SLOT:TEXT ...".
func (r *node) heard() string {
	var words []string
	for _, f := range r.take() {
		words = append(words, fmt.Sprintf("%d:%s", f.from, f.frame))
	}
	return strings.Join(words, " ")
}

func (r *node) takeDowns() (n int) {
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	n, r.downs = len(r.downs), nil
	return n
}

// complaints counts the error lines that hold this text.
func (r *node) complaints(text string) (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for line := range strings.Lines(r.logged.String()) {
		if strings.Contains(line, "level=ERROR") && strings.Contains(line, text) {
			n++
		}
	}
	return n
}
