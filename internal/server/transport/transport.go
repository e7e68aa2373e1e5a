// Package transport carries frames between the replicas of one cluster, over mutual TLS. It
// guarantees only what the protocol needs. A frame arrives whole and at most once, and its
// sender's slot is authenticated. Frames may be lost, but those on one connection keep their
// order. Sending never blocks.
//
// Each replica keeps three connections to every other replica, one for each traffic class, to
// avoid head-of-line blocking:
//
//   - protocol, for ordinary messages;
//   - bulk, for rebuild data, so that a commit never waits behind a copy;
//   - urgent, so that an election never waits behind commits.
//
// A replica sends on the connections that it dialled, and uses those that it accepted only to
// reply. So if two processes hold the same slot's certificate, both can send and both get their
// replies, but neither can capture the traffic that is meant for the slot's address.
//
// A connection is one TCP socket, unless packet loss or small socket buffers keep that socket from
// filling its path. The connection is then striped over several sockets.
//
// Start with [Transport] in this file. dial.go and accept.go make connections, handshake.go
// authenticates them, and connection.go and socket.go move the bytes. link.go measures
// connections, and stripes.go and striping.go stripe them.
package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/front/preauth"
	"github.com/ledgerlog/ledgerlog/internal/front/reactor"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// MaxFrameBytes bounds a frame.
const MaxFrameBytes = 16 << 20

// A Config configures the transport of one replica.
type Config struct {
	Self        vsr.Slot
	Addresses   []string     // host:port by slot, or empty, until [Transport.SetAddresses] says otherwise
	Listener    net.Listener // closed by [Transport.Close]
	Credentials *pki.Credentials
	// KnowsRevocations, if set, is closed once Credentials can tell who is revoked. No frame is delivered before then.
	KnowsRevocations <-chan struct{}
	Logger           *slog.Logger

	// Deliver is called with each received frame, and then owns the frame. It is called from many
	// goroutines. It may block, to apply backpressure to the sender, but must return once the
	// transport is closing. reply sends on the connection by which the frame came. reply never
	// blocks, and may be kept and called later.
	Deliver func(from vsr.Slot, frame []byte, reply func(parts ...[]byte))
	// Thread, if set, reads the connections that carry the peers' protocol frames and urgent frames, and calls Deliver for them.
	Thread *reactor.Thread
	// Down, if set, is a hint that a peer is unreachable. It is called when the last protocol
	// connection with the peer has ended and its frames have been delivered, or when the first
	// connection could not be made. It is called once for each outage.
	Down func(peer vsr.Slot)
	// Up, if set, is called when a new protocol connection with a peer comes into use, in either
	// direction. It is a hint that earlier frames to or from that peer may have been lost.
	Up func(peer vsr.Slot)

	// RemovalOf, if set, reports whether a slot has been removed from the cluster. It is asked about
	// a dialler whose certificate is revoked, and the dialler's transport passes the result to Removed.
	RemovalOf func(peer vsr.Slot) (vsr.Removal, bool)
	// Removed, if set, is called each time that a peer refuses this replica because of a removal.
	Removed func(by vsr.Slot, removal vsr.Removal)

	// CongestionControl is the kernel's name for the congestion control to use, or
	// [SystemCongestionControl]. The default is BBR.
	CongestionControl string

	// Dial, if set, is used instead of TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)

	sleep  func(time.Duration)             // replaces pause in tests that control the clock
	sample func(*socket) (tcpSample, bool) // replaces the kernel's figures in tests
}

// A trafficClass says which kind of frames a connection carries.
type trafficClass uint8

const (
	protocolClass trafficClass = iota
	bulkClass
	urgentClass
	numClasses

	// stripeClass is for a socket that joins an existing connection. See striping.go.
	stripeClass = numClasses
)

func (c trafficClass) String() string { return [...]string{"protocol", "bulk", "urgent", "stripe"}[c] }

// A Transport is one replica's connections. It is safe for concurrent use.
type Transport struct {
	config          Config
	server, client  *tls.Config
	peers           []*peer // by slot; nil for this replica
	log             throttledLog
	unauthenticated *preauth.Limiter // limits accepted connections until their handshake is complete

	unpushed          [numClasses]atomic.Uint32 // the slots for which frames have been queued since the last Push
	pushedFirst       atomic.Uint32             // see [Transport.PushFirst]
	congestionRefused atomic.Bool               // the kernel has refused Config.CongestionControl

	ctx     context.Context // ends when Close begins
	stop    context.CancelFunc
	running sync.WaitGroup
}

type peer struct {
	slot      vsr.Slot
	dialled   [numClasses]atomic.Pointer[connection] // nil while down
	redial    [numClasses]chan struct{}              // ends the backoff before the next dial
	probe     chan func(*peer) string                // unbuffered; chooses the address to probe; see [Transport.TryOtherAddress]
	found     [numClasses]atomic.Pointer[string]     // the address that a probe has found, until the next dial
	addresses addressList
	accepted  connectionSet
	bulkRate  atomic.Int64 // the pace of the bulk connection, in bytes a second; 0 for no limit

	mu           sync.Mutex
	connected    int  // protocol connections, in either direction
	downReported bool // Down has been called for this outage
}

// New starts listening and dialling. It does not wait for any peer.
func New(config Config) (*Transport, error) {
	t, err := newIdle(context.Background(), config)
	if err != nil {
		return nil, err
	}
	for slot := range vsr.Slot(len(t.peers)) {
		if slot == config.Self {
			continue
		}
		p := &peer{slot: slot, probe: make(chan func(*peer) string), accepted: connectionSet{limit: maxAcceptedPerPeer}}
		t.peers[slot] = p
		if int(slot) < len(config.Addresses) {
			p.addresses.set(config.Addresses[slot : slot+1])
		}
		for class := range numClasses {
			p.redial[class] = make(chan struct{}, 1)
			t.running.Go(func() { t.keepDialled(p, class) })
		}
		t.running.Go(func() { t.probeOnDemand(p) })
	}
	t.running.Go(t.listen)
	return t, nil
}

// newIdle returns a transport that has no peers and does not listen. It stops when ctx ends.
func newIdle(ctx context.Context, config Config) (*Transport, error) {
	if id := config.Credentials.Identity(); id.Role != pki.RoleReplica || id.Slot != int(config.Self) {
		return nil, fmt.Errorf("this is slot %d, but its certificate is that of %v; give it %s.crt and its key",
			config.Self, id, pki.ReplicaName(int(config.Self)))
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.sleep == nil {
		config.sleep = pause
	}
	if config.sample == nil {
		config.sample = (*socket).sample
	}
	t := &Transport{
		config:          config,
		server:          tune(config.Credentials.PeerServerConfig()),
		client:          tune(config.Credentials.PeerClientConfig()),
		peers:           make([]*peer, vsr.MaxSlots),
		log:             throttledLog{logger: config.Logger},
		unauthenticated: preauth.New(preauth.Limits{Connections: maxUnauthenticated, Processors: 1, Lifetime: handshakeTimeout}, config.Logger),
	}
	t.ctx, t.stop = context.WithCancel(ctx)
	return t, nil
}

func tune(config *tls.Config) *tls.Config {
	config.DynamicRecordSizingDisabled = true // small first records help only browsers
	config.SessionTicketsDisabled = true
	return config
}

// Send queues one frame, which is the concatenation of parts. The parts are not copied, and must
// never be modified afterwards. The frame is dropped if the peer is down, if its queue is full,
// or if the slot is this replica's. An empty frame is not delivered.
//
// Frames share TLS records, and a record can be read only once all of it has arrived. An empty
// part ends the record, so that its frame does not wait for later frames.
func (t *Transport) Send(to vsr.Slot, parts ...[]byte) { t.send(to, protocolClass, parts) }

// Queue is like [Transport.Send], but the frame may wait until [Transport.Push] is called.
func (t *Transport) Queue(to vsr.Slot, parts ...[]byte) { t.queue(to, protocolClass, parts) }

// QueueUrgent is like [Transport.Queue], for small frames that must not wait behind others. It uses
// the urgent connection, or the protocol connection while the urgent one is down.
func (t *Transport) QueueUrgent(to vsr.Slot, parts ...[]byte) {
	if !t.queue(to, urgentClass, parts) {
		t.queue(to, protocolClass, parts)
	}
}

func (t *Transport) queue(to vsr.Slot, class trafficClass, parts [][]byte) (connected bool) {
	var c *connection
	if p := t.peer(to); p != nil {
		c = p.dialled[class].Load()
	}
	if c != nil {
		c.enqueue(parts)
		t.unpushed[class].Or(uint32(vsr.SetOf(to)))
	}
	return c != nil
}

// Push sends the frames that have been queued. It may make system calls, but never waits for a peer.
func (t *Transport) Push() {
	for _, class := range [...]trafficClass{urgentClass, protocolClass} {
		if t.unpushed[class].Load() == 0 {
			continue
		}
		due, first := vsr.SlotSet(t.unpushed[class].Swap(0)), vsr.SlotSet(t.pushedFirst.Load())
		t.pushTo(due&first, class)
		t.pushTo(due&^first, class)
	}
}

func (t *Transport) pushTo(peers vsr.SlotSet, class trafficClass) {
	for slot := range peers.All {
		if c := t.peers[slot].dialled[class].Load(); c != nil {
			c.push()
		}
	}
}

// PushFirst makes [Transport.Push] write to some peers before the others. Each write takes tens of microseconds.
func (t *Transport) PushFirst(peers vsr.SlotSet) { t.pushedFirst.Store(uint32(peers)) }

// SendBulk is like [Transport.Send], but uses the bulk connection.
func (t *Transport) SendBulk(to vsr.Slot, parts ...[]byte) { t.send(to, bulkClass, parts) }

func (t *Transport) send(to vsr.Slot, class trafficClass, parts [][]byte) {
	if p := t.peer(to); p != nil {
		if c := p.dialled[class].Load(); c != nil {
			c.send(parts...)
		}
	}
}

// Pace limits the bulk data for a peer to this rate, and spreads it evenly over time. The new
// rate applies within a few kilobytes. Zero removes the limit.
func (t *Transport) Pace(to vsr.Slot, bytesPerSecond int64) {
	if p := t.peer(to); p != nil {
		p.bulkRate.Store(bytesPerSecond)
	}
}

// Connected reports whether the protocol and bulk connections to a peer are up.
func (t *Transport) Connected(to vsr.Slot) bool {
	p := t.peer(to)
	return p != nil && p.dialled[protocolClass].Load() != nil && p.dialled[bulkClass].Load() != nil
}

// peer returns nil for this replica, and for a slot that is out of range.
func (t *Transport) peer(slot vsr.Slot) *peer {
	if int(slot) >= len(t.peers) {
		return nil
	}
	return t.peers[slot]
}

// Close shuts the transport down. It gives queued protocol frames a moment to be sent, so that a
// stopping primary's last messages arrive. When Close returns, no callback is running or will
// run.
func (t *Transport) Close() error {
	t.stop()
	_ = t.config.Listener.Close() // its owner may have done so already
	t.running.Wait()
	return nil
}

// serve runs a connection after its handshake, until the connection ends.
func (t *Transport) serve(p *peer, c *connection) error {
	if c.class == protocolClass {
		t.countConnections(p, +1)
		defer t.countConnections(p, -1)
	}
	if t.config.KnowsRevocations != nil {
		select {
		case <-t.config.KnowsRevocations:
		case <-t.ctx.Done():
		}
	}
	var revoked atomic.Bool // frames may have been buffered before the socket was closed
	defer t.config.Credentials.GuardChain(c.secure.ConnectionState().PeerCertificates, func(why error) {
		revoked.Store(true)
		c.socket.close(why)
	})()
	reply, announced := c.send, c.class != protocolClass || t.config.Up == nil
	announce := func() {
		if !announced {
			announced = true
			t.config.Up(p.slot)
		}
	}
	// We use a connection that we dialled at once. For one that the peer dialled, only its first
	// frame shows that the peer has begun to use it.
	if p.dialled[c.class].Load() == c {
		announce()
		if c.class != urgentClass {
			t.running.Go(func() { t.watchLink(p, c) })
		}
	}
	return c.run(t.ctx, func(frame []byte) {
		if !revoked.Load() {
			announce()
			t.config.Deliver(p.slot, frame, reply)
		}
	})
}

// countConnections adds change to the peer's number of protocol connections. It calls Down, once
// for each outage, when that number is zero.
func (t *Transport) countConnections(p *peer, change int) {
	p.mu.Lock()
	p.connected += change
	newlyDown := p.connected == 0 && !p.downReported
	p.downReported = p.connected == 0
	p.mu.Unlock()
	if newlyDown && t.config.Down != nil && t.ctx.Err() == nil {
		t.config.Down(p.slot)
	}
}

// sleep waits for the time to pass or wake to fire, and reports false if the
// transport is closing.
func (t *Transport) sleep(d time.Duration, wake <-chan struct{}) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-wake:
	case <-t.ctx.Done():
	}
	return t.ctx.Err() == nil
}

// signal wakes the goroutine that waits on a channel of capacity one. If none is waiting, the
// next wait returns at once.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
