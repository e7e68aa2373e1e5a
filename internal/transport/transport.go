// Package transport carries frames between the replicas of one cluster, over
// mutual TLS. It promises little, as the protocol asks little: a frame arrives
// whole, once and from the slot that it names, or not at all. Frames on one
// connection keep their order. A sender never waits.
//
// Each replica dials every other three times, and keeps the connections up: one
// for the protocol; one for bulk data, so that a commit never queues behind a
// copy; and one for urgent frames, so that an election never queues behind
// commits. A replica sends on the connections that it dialled, and uses the ones
// that it accepted only to reply. So two processes that hold the same slot's
// certificate can both be heard and both be answered, and neither can capture
// the traffic that is meant for the slot's address.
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

	"github.com/ledgerlog/ledgerlog/internal/pki"
	"github.com/ledgerlog/ledgerlog/internal/preauth"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// MaxFrameBytes bounds a frame.
const MaxFrameBytes = 16 << 20

// A Config describes one replica's end.
type Config struct {
	Self        vsr.Slot
	Addresses   []string     // host:port, by slot
	Listener    net.Listener // closed by [Transport.Close]
	Credentials *pki.Credentials
	Logger      *slog.Logger

	// Deliver receives each frame, which is then its own. It is called from many
	// goroutines, and may block to hold the sender back, but must return once the
	// transport is being closed. Reply sends on the connection that the frame came
	// by; it never blocks, and may be kept and called later.
	Deliver func(from vsr.Slot, frame []byte, reply func(parts ...[]byte))
	// Down, if set, hints that a peer is gone: the last protocol connection with it
	// ended, after its last frame was delivered, or the first could not be made.
	// It is called once for each outage.
	Down func(peer vsr.Slot)
	// Up, if set, hints that protocol frames to or from a peer may have been lost until
	// now: a new connection is in use, in one direction or the other.
	Up func(peer vsr.Slot)

	// Dial, if set, stands in for TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)

	sleep func(time.Duration) // stands in for pause, where a test keeps the clock
}

// A lane is what a connection is for.
type lane uint8

const (
	protocolLane lane = iota
	bulkLane
	urgentLane
	lanes
)

func (l lane) String() string { return [...]string{"protocol", "bulk", "urgent"}[l] }

// A Transport is one replica's connections. It is safe for concurrent use.
type Transport struct {
	config         Config
	server, client *tls.Config
	peers          []*peer // by slot; nil for this one
	log            throttledLog
	strangers      *preauth.Limiter // accepted, but yet to prove who they are

	ctx     context.Context // ends when Close begins
	stop    context.CancelFunc
	running sync.WaitGroup
}

type peer struct {
	slot     vsr.Slot
	dialled  [lanes]atomic.Pointer[connection] // nil while down
	redial   [lanes]chan struct{}              // cuts a back-off short
	accepted crowd
	bulkRate atomic.Int64

	mu        sync.Mutex
	connected int  // protocol connections, in either direction
	mourned   bool // Down has been called for this outage
}

// New starts listening and dialling. It does not wait for any peer.
func New(config Config) (*Transport, error) {
	if n := len(config.Addresses); int(config.Self) >= n || n > vsr.MaxSlots {
		return nil, fmt.Errorf("slot %d is not one of a cluster of %d; a cluster has at most %d", config.Self, n, vsr.MaxSlots)
	}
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
	t := &Transport{
		config:    config,
		server:    tune(config.Credentials.ServerConfig()),
		client:    tune(config.Credentials.ClientConfig()),
		peers:     make([]*peer, len(config.Addresses)),
		log:       throttledLog{logger: config.Logger},
		strangers: preauth.New(preauth.Limits{Connections: maxStrangers, Processors: 1, Lifetime: handshakeTimeout}, config.Logger),
	}
	t.ctx, t.stop = context.WithCancel(context.Background())
	for slot := range vsr.Slot(len(t.peers)) {
		if slot == config.Self {
			continue
		}
		p := &peer{slot: slot, accepted: crowd{limit: maxAcceptedPerPeer}}
		t.peers[slot] = p
		for lane := range lanes {
			p.redial[lane] = make(chan struct{}, 1)
			t.running.Go(func() { t.keepDialled(p, lane) })
		}
	}
	t.running.Go(t.listen)
	return t, nil
}

func tune(config *tls.Config) *tls.Config {
	config.DynamicRecordSizingDisabled = true // small first records suit browsers
	config.SessionTicketsDisabled = true
	return config
}

// Send queues one frame, made of the parts joined. The parts are not copied, and
// must never change. The frame is dropped if the peer is down or too far behind,
// or if it is this replica. An empty frame is not delivered.
func (t *Transport) Send(to vsr.Slot, parts ...[]byte) { t.send(to, protocolLane, parts) }

// Queue is [Transport.Send], but the frame may wait for [Transport.Push].
func (t *Transport) Queue(to vsr.Slot, parts ...[]byte) {
	if p := t.peer(to); p != nil {
		if c := p.dialled[protocolLane].Load(); c != nil {
			c.enqueue(parts)
		}
	}
}

// Push sends what was queued. It may make system calls, but never waits for a peer.
func (t *Transport) Push() {
	for _, p := range t.peers {
		if p == nil {
			continue
		}
		if c := p.dialled[protocolLane].Load(); c != nil {
			c.push()
		}
	}
}

// SendBulk is [Transport.Send] on the bulk connection.
func (t *Transport) SendBulk(to vsr.Slot, parts ...[]byte) { t.send(to, bulkLane, parts) }

// SendUrgent is [Transport.Send] for small frames that must not wait behind others.
func (t *Transport) SendUrgent(to vsr.Slot, parts ...[]byte) {
	if p := t.peer(to); p != nil && p.dialled[urgentLane].Load() != nil {
		t.send(to, urgentLane, parts)
	} else {
		t.Send(to, parts...)
	}
}

func (t *Transport) send(to vsr.Slot, lane lane, parts [][]byte) {
	if p := t.peer(to); p != nil {
		if c := p.dialled[lane].Load(); c != nil {
			c.send(parts...)
		}
	}
}

// Pace spreads the bulk data for a peer evenly at this rate, from the next few
// kilobytes on. Zero lifts the limit.
func (t *Transport) Pace(to vsr.Slot, bytesPerSecond int64) {
	if p := t.peer(to); p != nil {
		p.bulkRate.Store(bytesPerSecond)
	}
}

// Connected reports whether the protocol and bulk connections to a peer are up.
func (t *Transport) Connected(to vsr.Slot) bool {
	p := t.peer(to)
	return p != nil && p.dialled[protocolLane].Load() != nil && p.dialled[bulkLane].Load() != nil
}

// peer returns nil for this replica, and for a slot that the cluster lacks.
func (t *Transport) peer(slot vsr.Slot) *peer {
	if int(slot) >= len(t.peers) {
		return nil
	}
	return t.peers[slot]
}

// Close gives queued protocol frames a moment to leave, so that a primary's last
// words are heard, and returns when no callback is running or will run.
func (t *Transport) Close() error {
	t.stop()
	_ = t.config.Listener.Close() // its owner may have done so already
	t.running.Wait()
	return nil
}

// serve runs a connection that has been greeted, until it ends.
func (t *Transport) serve(p *peer, c *connection) error {
	if c.lane == protocolLane {
		t.countConnections(p, +1)
		defer t.countConnections(p, -1)
	}
	defer t.config.Credentials.Guard(c.secure.ConnectionState().PeerCertificates[0], c.socket.close)()
	reply, announced := c.send, c.lane != protocolLane || t.config.Up == nil
	announce := func() {
		if !announced {
			announced = true
			t.config.Up(p.slot)
		}
	}
	// Only its first frame shows that the peer has begun to use a connection that it dialled.
	if p.dialled[c.lane].Load() == c {
		announce()
	}
	return c.run(t.ctx, func(frame []byte) {
		announce()
		t.config.Deliver(p.slot, frame, reply)
	})
}

// countConnections calls Down when a peer is first found to have none.
func (t *Transport) countConnections(p *peer, change int) {
	p.mu.Lock()
	p.connected += change
	newlyDown := p.connected == 0 && !p.mourned
	p.mourned = p.connected == 0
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

// signal wakes whoever waits on a channel of capacity one, now or next.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
