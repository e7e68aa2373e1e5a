//go:build linux

package link

import (
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxPacketsInTransit bounds the packets on one path. It is more than a second's worth at 1 Gbit/s.
	maxPacketsInTransit = 1 << 17
	// minSleep makes a line pass several packets for each wake-up, which saves processors.
	minSleep = 200 * time.Microsecond
)

// A Host is a node that gets a network namespace of its own.
type Host struct {
	Node
	Address netip.Addr // all hosts must be in one /24
	// Exposed lists loopback addresses in the namespace that are also reachable from outside it,
	// at the same address. Those connections are relayed, and cross no link.
	Exposed []string
}

// Attachment describes the namespaces that [Network.Attach] has made.
type Attachment struct {
	Namespaces        []string // a path for [InNamespace], for each host
	CongestionControl string   // their default
}

// A datagram is an IP packet on its way.
type datagram struct {
	buffer [mtuBytes]byte
	size   int
	due    instant // when the packet leaves its present stage
}

var datagrams = sync.Pool{New: func() any { return new(datagram) }}

// Attach joins hosts by the network's links, at the level of IP packets. Unlike a route, which is
// a proxy, this leaves TCP to the hosts' kernels. So a full queue, a cut path and random loss all
// drop packets, and TCP has to recover. The hosts last as long as this process.
func (n *Network) Attach(hosts []Host, seed uint64) (Attachment, error) {
	var attachment Attachment
	machines := make([]*machine, len(hosts))
	for i, host := range hosts {
		m, err := newMachine(host.Address)
		if err != nil {
			return attachment, err
		}
		machines[i] = m
		attachment.Namespaces = append(attachment.Namespaces, m.path())
		attachment.CongestionControl = m.congestionControl
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.machines = append(n.machines, machines...)
	for i, from := range hosts {
		lines := map[netip.Addr]*line{}
		for j, to := range hosts {
			lines[to.Address] = n.startLine(n.path(from.Node, to.Node), machines[j].device)
		}
		go forward(machines[i].device, lines, rand.New(rand.NewPCG(seed, uint64(i))))
		for _, address := range from.Exposed {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return attachment, err
			}
			n.listeners = append(n.listeners, listener)
			n.accepting.Go(func() { relay(listener, machines[i].path()) })
		}
	}
	return attachment, nil
}

// SetLoss makes every link drop this fraction of its packets, at random, in each direction.
func (n *Network) SetLoss(fraction float64) {
	for _, w := range n.wires {
		w.loss.Store(math.Float64bits(fraction))
	}
}

// forward reads the packets that one machine sends, and puts each on the line to its destination.
func forward(device int, lines map[netip.Addr]*line, random *rand.Rand) {
	for {
		p := datagrams.Get().(*datagram)
		size, err := unix.Read(device, p.buffer[:])
		if err != nil && err != unix.EINTR {
			return
		}
		p.size = size
		const headerBytes, version, destinationAt = 20, 4, 16 // of IPv4
		if size < headerBytes || p.buffer[0]>>4 != version {
			continue
		}
		to := lines[netip.AddrFrom4([4]byte(p.buffer[destinationAt:]))]
		if to != nil {
			to.send(p, random)
		}
	}
}

// A line carries the packets of one path, in order, through two stages. Each stage has a
// goroutine that sleeps until its first packet is due.
type line struct {
	*path
	network  *Network
	device   int            // the receiver's
	crossing chan *datagram // in the link's queue, or on the wire
	queued   chan *datagram // in the receiver's own queue
}

func (n *Network) startLine(path *path, device int) *line {
	l := &line{
		path: path, network: n, device: device,
		crossing: make(chan *datagram, maxPacketsInTransit), queued: make(chan *datagram, maxPacketsInTransit),
	}
	go whenDue(l.crossing, l.arrive)
	go whenDue(l.queued, l.deliver)
	return l
}

// send puts a packet on the link, or drops it.
func (l *line) send(p *datagram, random *rand.Rand) {
	lost := random.Float64() < math.Float64frombits(l.wire.loss.Load())
	if lost || l.cut.Load() || l.from.tooLarge(p.size) || l.to.tooLarge(p.size) {
		return
	}
	left, ok := l.from.outbound.admit(now(), p.size)
	if ok {
		left, ok = l.wire.queue.admit(left, p.size)
	}
	if !ok {
		return
	}
	jitter := time.Duration(random.Int64N(int64(l.wire.jitter) + 1))
	p.due = left + l.wire.delay + jitter + time.Duration(l.from.delay.Load()+l.to.delay.Load())
	l.crossing <- p
}

// arrive puts a packet that has crossed the link in the receiver's own queue, or drops it.
func (l *line) arrive(p *datagram) {
	left, ok := l.to.queue.admit(p.due, p.size)
	switch {
	case !ok:
	case left == p.due && len(l.queued) == 0: // the receiver has no cap
		l.deliver(p)
	default:
		p.due = left
		l.queued <- p
	}
}

func (l *line) deliver(p *datagram) {
	l.network.packetLateness.record(now() - p.due)
	_, _ = unix.Write(l.device, p.buffer[:p.size]) // a failure is one more lost packet
	l.bytes.Add(int64(p.size))
	datagrams.Put(p)
}

// whenDue passes each packet on at its time. It sleeps in the kernel, because Go's timers can be a
// millisecond late.
func whenDue(stage <-chan *datagram, pass func(*datagram)) {
	for p := range stage {
		for wait := p.due - now(); wait > 0; wait = p.due - now() {
			spec := unix.NsecToTimespec(int64(max(wait, minSleep)))
			_ = unix.Nanosleep(&spec, nil)
		}
		pass(p)
	}
}

// relay joins each connection that it accepts to the same address inside a namespace.
func relay(listener net.Listener, namespace string) {
	for {
		outer, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer outer.Close()
			var inner net.Conn
			err := InNamespace(namespace, func() (err error) {
				inner, err = net.Dial("tcp", listener.Addr().String())
				return err
			})
			if err != nil {
				return
			}
			go func() {
				_, _ = io.Copy(inner, outer)
				_ = inner.Close()
			}()
			_, _ = io.Copy(outer, inner)
		}()
	}
}
