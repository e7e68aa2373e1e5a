//go:build linux

// Package link emulates wide-area links between processes on one machine, with
// no privileges. Each route is a TCP proxy whose bytes are cut into packets,
// and every packet crosses the same stages as on a real path:
//
//	sender → its own queue → the queue that two sites share → the wire → the receiver's own queue → receiver
//
// A proxy cannot lose a packet, because TCP has already acknowledged it. So a
// full queue makes its senders wait their turn instead, and a cut link holds
// bytes until it heals, as retransmission would.
//
// Go's timers can be a millisecond late, which is a whole crossing of a short
// link. The proxies therefore run on threads of their own, on epoll and timerfd,
// and allocate nothing while they pass data. They measure how late they are.
//
// With privileges, the same links can carry IP packets between network namespaces
// instead, and can then lose them. See [Network.Attach].
package link

import (
	"errors"
	"fmt"
	"math"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sys/unix"
)

// A Node is one end of a route: a replica, or the clients of one site.
type Node struct{ Name, Site string }

// A Shape describes a link, each way.
type Shape struct {
	RoundTrip      time.Duration
	Jitter         time.Duration // a random extra of up to this much on the round trip
	BytesPerSecond int64         // zero means no cap
	Queue          time.Duration // how long a full queue takes to drain

	// These apply only to a node's own link.
	OutboundBytesPerSecond int64 // caps what the node sends; zero means no cap
	MTU                    int   // larger packets vanish, and a proxy stops at the first larger write; zero means no limit

	// This applies only to attached hosts.
	Loss float64 // the fraction of a link's packets that are dropped at random
}

// A Link joins two sites, or a site to itself.
type Link struct {
	Sites [2]string
	Shape
}

// A Route carries the connections that one node opens to another.
type Route struct {
	From, To Node
	Listen   string // where From dials; port 0 picks a free one
	Target   string // where To listens
}

// A Path is one direction between two nodes, by name.
type Path struct{ From, To string }

// A Network is a set of links and the routes across them.
type Network struct {
	loops []*loop
	turn  atomic.Uint64
	wires map[[2]string]*wire

	outOfDescriptors atomic.Bool
	packetLateness   sharedLateness

	mutex     sync.Mutex
	ports     map[string]*port
	paths     map[Path]*path
	moved     map[string]string // a route's first target → its present one
	machines  []*machine        // kept so that their namespaces stay open
	listeners []net.Listener
	accepting sync.WaitGroup
}

// A wire is one direction of a link.
type wire struct {
	queue         bottleneck
	delay, jitter time.Duration
	loss          atomic.Uint64 // the bits of Shape.Loss
}

// A port is a node's own link.
type port struct {
	queue    bottleneck // of what the node receives
	outbound bottleneck
	delay    atomic.Int64 // nanoseconds added to whatever the node sends or receives
	mtu      atomic.Int64 // Shape.MTU
}

func (p *port) tooLarge(packetBytes int) bool {
	mtu := p.mtu.Load()
	return mtu > 0 && int64(packetBytes) > mtu
}

// A path is what all flows from one node to another have in common.
type path struct {
	Path
	wire     *wire
	from, to *port
	cut      atomic.Bool
	bytes    atomic.Int64 // delivered
}

func (p *path) limitsPackets() bool { return p.from.mtu.Load() > 0 || p.to.mtu.Load() > 0 }

// New starts a network with no routes. Sites that no link joins have no delay
// and no cap between them. The seed fixes the jitter's draws.
func New(links []Link, seed uint64) (*Network, error) {
	n := &Network{
		wires: map[[2]string]*wire{}, ports: map[string]*port{},
		paths: map[Path]*path{}, moved: map[string]string{},
		packetLateness: sharedLateness{histogram: newLateness()},
	}
	for _, link := range links {
		for _, way := range [][2]string{link.Sites, {link.Sites[1], link.Sites[0]}} {
			w := &wire{delay: link.RoundTrip / 2, jitter: link.Jitter / 2}
			w.queue.set(link.BytesPerSecond, link.Queue)
			w.loss.Store(math.Float64bits(link.Loss))
			n.wires[way] = w
		}
	}
	for i := range min(max(runtime.NumCPU()/4, 1), 8) {
		l, err := startLoop(seed, uint64(i))
		if err != nil {
			n.Close()
			return nil, err
		}
		n.loops = append(n.loops, l)
	}
	return n, nil
}

// Add opens a route, and returns the address for its From node to dial.
func (n *Network) Add(route Route) (string, error) {
	listener, err := net.Listen("tcp", route.Listen)
	if err != nil {
		return "", fmt.Errorf("opening the route from %s to %s: %w", route.From.Name, route.To.Name, err)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listeners = append(n.listeners, listener)
	out, back := n.path(route.From, route.To), n.path(route.To, route.From)
	n.accepting.Go(func() { n.accept(listener, route.Target, out, back) })
	return listener.Addr().String(), nil
}

func (n *Network) path(from, to Node) *path {
	key := Path{from.Name, to.Name}
	if n.paths[key] == nil {
		w := n.wires[[2]string{from.Site, to.Site}]
		if w == nil {
			w = &wire{}
		}
		n.paths[key] = &path{Path: key, wire: w, from: n.port(from.Name), to: n.port(to.Name)}
	}
	return n.paths[key]
}

func (n *Network) port(name string) *port {
	if n.ports[name] == nil {
		n.ports[name] = &port{}
	}
	return n.ports[name]
}

func (n *Network) accept(listener net.Listener, target string, out, back *path) {
	for {
		dialer, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			n.noteError(err)
			time.Sleep(10 * time.Millisecond) // out of descriptors: let some close
			continue
		}
		near := n.detach(dialer)
		if near == noSocket {
			continue
		}
		// A refused connection must be reported across the link like anything else, so it becomes a
		// connection whose far end has already closed.
		far := noSocket
		if listening, err := net.DialTimeout("tcp", n.currentTarget(target), time.Second); err == nil {
			far = n.detach(listening)
		} else {
			n.noteError(err)
		}
		l := n.loops[n.turn.Add(1)%uint64(len(n.loops))]
		l.do(func() { l.add(newConnection(near, far, out, back)) })
	}
}

// noteError records whether the emulator ran out of file descriptors, which is a fault that no
// scenario asked for.
func (n *Network) noteError(err error) {
	if errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) {
		n.outOfDescriptors.Store(true)
	}
}

func (n *Network) currentTarget(target string) string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if moved, ok := n.moved[target]; ok {
		return moved
	}
	return target
}

// detach takes a connection's socket away from Go's poller.
func (n *Network) detach(conn net.Conn) int {
	defer conn.Close()
	socket := noSocket
	if raw, err := conn.(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			socket, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
			n.noteError(err)
		})
	}
	return socket
}

// Move sends new connections for the routes to target to another address. Those
// that are open stay where they are.
func (n *Network) Move(target, to string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.moved[target] = to
}

// Cut stops these paths, and heals all others.
func (n *Network) Cut(paths []Path) {
	cut := map[Path]bool{}
	for _, p := range paths {
		cut[p] = true
	}
	n.mutex.Lock()
	for key, p := range n.paths {
		p.cut.Store(cut[key])
	}
	n.mutex.Unlock()
	n.eachFlow(func(*flow) {})
}

// Limit caps what a node receives and sends, and the size of its packets. It adds half of the shape's round trip to
// whatever it sends or receives. The zero Shape lifts all that.
func (n *Network) Limit(node string, shape Shape) {
	n.mutex.Lock()
	defer n.eachFlow(func(f *flow) { f.blocked = f.blocked && f.path.limitsPackets() })
	defer n.mutex.Unlock()
	n.port(node).queue.set(shape.BytesPerSecond, shape.Queue)
	n.port(node).outbound.set(shape.OutboundBytesPerSecond, shape.Queue)
	n.port(node).delay.Store(int64(shape.RoundTrip / 2))
	n.port(node).mtu.Store(int64(shape.MTU))
}

// Hold delays whatever a node sends on its current connections, even after the node's process has
// died. The connections of its next process are not held.
func (n *Network) Hold(node string) {
	n.eachFlow(func(f *flow) { f.held = f.held || f.path.From == node })
}

// Release sends on what Hold kept back, and returns how many of those bytes
// still have a connection to arrive on.
func (n *Network) Release(node string) (bytes int64) {
	n.eachFlow(func(f *flow) {
		if f.held && f.path.From == node {
			f.held = false
			if f.to.open() && !f.to.in.drained {
				bytes += int64(f.buffer.len())
			}
		}
	})
	return bytes
}

// Drop resets every connection on these paths, and returns how many it found.
func (n *Network) Drop(paths []Path) (connections int) {
	drop := map[Path]bool{}
	for _, p := range paths {
		drop[p] = true
	}
	n.eachFlow(func(f *flow) {
		if drop[f.path.Path] && f.connection.reset() {
			connections++
		}
	})
	return connections
}

// eachFlow visits every flow on its own loop, one at a time, and then lets it move.
func (n *Network) eachFlow(visit func(*flow)) {
	for _, l := range n.loops {
		l.do(func() {
			for c := range l.connections {
				for i := range c.flows {
					visit(&c.flows[i])
					l.advance(&c.flows[i])
				}
			}
		})
	}
}

// Stats describes the traffic since the network started.
type Stats struct {
	Bytes            map[Path]int64 // delivered
	OutOfDescriptors bool           // some connection was delayed or dropped for want of descriptors
	// The emulator's own added delay: from when each write to a receiver was
	// due, counted from the kernel's timestamp of its arrival, until it was done.
	Writes                             int64
	LateP50, LateP99, LateP999, Latest time.Duration
	// LateWrites is how many of the writes were at least [LateBound] late.
	LateWrites int64
}

// Stats returns the figures so far.
func (n *Network) Stats() Stats {
	late := n.packetLateness.copy()
	for _, l := range n.loops {
		l.do(func() { late.Merge(l.lateness) })
	}
	at := func(quantile float64) time.Duration {
		return time.Duration(late.ValueAtQuantile(quantile)) * time.Microsecond
	}
	stats := Stats{
		Bytes: map[Path]int64{}, OutOfDescriptors: n.outOfDescriptors.Load(), Writes: late.TotalCount(),
		LateP50: at(50), LateP99: at(99), LateP999: at(99.9), Latest: at(100),
	}
	for _, bar := range late.Distribution() {
		if bar.From >= LateBound.Microseconds() {
			stats.LateWrites += bar.Count
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for key, p := range n.paths {
		stats.Bytes[key] = p.bytes.Load()
	}
	return stats
}

// LateBound is the lateness that distorts a short link: it is a whole crossing.
const LateBound = time.Millisecond

const maxLateness = time.Minute

func newLateness() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, maxLateness.Microseconds(), 2)
}

// A sharedLateness is a histogram of lateness that many goroutines add to.
type sharedLateness struct {
	mutex     sync.Mutex
	histogram *hdrhistogram.Histogram
}

func (s *sharedLateness) record(late time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_ = s.histogram.RecordValue(min(late, maxLateness).Microseconds())
}

func (s *sharedLateness) copy() *hdrhistogram.Histogram {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return hdrhistogram.Import(s.histogram.Export())
}

// Close ends every route and connection.
func (n *Network) Close() {
	n.mutex.Lock()
	for _, listener := range n.listeners {
		_ = listener.Close()
	}
	n.mutex.Unlock()
	n.accepting.Wait()
	for _, l := range n.loops {
		l.stop()
	}
}
