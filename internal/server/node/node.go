// Package node runs a deterministic replica in a real process. It supplies what the simulator
// supplies in tests: an event loop, goroutines for the lanes of background jobs, clocks,
// randomness, and connections to the peers. A [Node] may be called from any goroutine.
//
// Start with [Start] and [Node.endTurn] in this file. loop.go has the event loop, lane.go the lanes,
// backend.go the methods that the API calls, and failstop.go the handling of panics and of a stuck loop.
package node

import (
	"context"
	crand "crypto/rand"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/base/stagetrace"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/front/reactor"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/replica/archiver"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/server/transport"
)

// ErrHungDisk reports that a node stopped without closing its files.
var ErrHungDisk = errors.New("stopped without waiting any longer for the disk, which is not answering: check it, or replace it and keep the old one until this replica has been rebuilt")

// Config says which replica to run, and how it reaches its peers.
type Config struct {
	Replica      replica.Config                                              // Start sets its Rand
	ClusterFile  statemachine.Directory                                      // the replicas' locations, as the cluster file lists them
	DialPeer     func(ctx context.Context, address string) (net.Conn, error) // nil means TCP
	PeerListener net.Listener
	Credentials  *pki.Credentials
	Wall         func() time.Time // the wall clock; nil means the system's

	CongestionControl string        // see [transport.Config]
	AskPeersTimeout   time.Duration // for tests; zero means defaultAskPeersTimeout
}

// A Node is a running replica. Its methods are safe for concurrent use.
type Node struct {
	replica      *replica.Replica // used on the loop, except for methods that are safe from any goroutine
	transport    *transport.Transport
	began        time.Time // the origin of the replica's monotonic clock
	wall         func() time.Time
	closeTimeout time.Duration // how long close waits for the lanes and the disk

	loop      *loop
	thread    *reactor.Thread // reads the peers' frames, and runs turns of the loop and short jobs
	logThread *reactor.Thread // writes the log. Handing a job to a goroutine would wake two or three threads.
	helper    helper
	pinned    pinnedWorker // executes entries under a heavy load
	pool      reactor.Pool // runs all other jobs
	lanes     [work.Lanes]*lane
	workers   sync.WaitGroup // counts the running jobs
	backlog   atomic.Int64   // bytes of client requests that wait for the loop

	published atomic.Pointer[snapshot]
	ticks     atomic.Uint64 // the turns that have run the replica's timers
	advanced  signal        // notified when the confirmed position or the readiness changes

	// These fields are used only on the loop.
	tickDue   bool            // the current turn must run the replica's timers
	quit      bool            // the current turn is the last
	position  ledger.Position // the confirmed position, as of the last turn
	revoker   revoker
	inquiries [vsr.MaxSlots]inquiry
	peers     replica.Peers // as the transport was last told

	done chan struct{}
	err  error // set before done is closed
}

// A snapshot is a read-only copy of the replica's status, for goroutines other than the loop.
type snapshot struct {
	status status.Replica
	log    vsr.LogID

	removals []vsr.Removal
}

// Start opens the replica's directory and joins the cluster.
func Start(config Config) (*Node, error) {
	if stagetrace.On {
		stagetrace.Open(int(config.Replica.Slot))
	}
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // never fails
	config.Replica.Rand = rand.New(rand.NewChaCha8(seed))
	if config.Replica.Logger == nil {
		config.Replica.Logger = slog.New(slog.DiscardHandler)
	}
	config.Replica.Certificates = certificates{config.Credentials}
	config.Replica.Archive.Open, config.Replica.Archive.Sleep = bucket.Open, time.Sleep
	config.Replica.TimeAsleep = timeAsleep
	config.Replica.Archive.Streams = archiver.BacklogStreams

	n := &Node{began: time.Now(), done: make(chan struct{})}
	n.wall = config.Wall
	if n.wall == nil {
		n.wall = time.Now
	}
	n.closeTimeout = 5 * max(config.Replica.Protocol.WithDefaults().Stall, time.Second)
	if err := n.startThreads(config.Replica.Logger); err != nil {
		return nil, err
	}
	var err error
	if n.replica, err = replica.Open(config.Replica, env{n}); err != nil {
		n.closeThreads()
		return nil, err
	}
	n.revoker = revoker{credentials: config.Credentials, logger: config.Replica.Logger}
	n.revoker.follow(n.replica.Store())
	knowsRevocations := make(chan struct{})
	defer close(knowsRevocations)
	n.transport, err = transport.New(transport.Config{
		Self: config.Replica.Slot, Listener: config.PeerListener, Dial: config.DialPeer,
		Credentials: config.Credentials, Logger: config.Replica.Logger, CongestionControl: config.CongestionControl,
		Thread: n.thread, Deliver: n.deliver, KnowsRevocations: knowsRevocations,
		Down: func(peer vsr.Slot) { n.loop.put(func() { n.replica.PeerDown(peer) }) },
		Up:   func(peer vsr.Slot) { n.loop.put(func() { n.replica.PeerUp(peer) }) },

		RemovalOf: n.removalOf,
		Removed:   func(by vsr.Slot, removal vsr.Removal) { n.loop.put(func() { n.replica.OnRemoval(by, removal) }) },
	})
	if err != nil {
		n.closeThreads()
		return nil, errors.Join(err, n.replica.Close())
	}
	n.replica.SetClusterFile(config.ClusterFile)
	n.followPeers()
	if blank := n.replica.Protocol().State().Commit.Index == 0; blank {
		n.learnRevocations(config.AskPeersTimeout)
	}
	n.publish()
	go n.tick()
	go n.watchLoop(config.Replica.Logger)
	n.loop.begin()
	return n, nil
}

// maxWaitingEvents bounds the peers' frames that wait for the loop.
const maxWaitingEvents = 256

// deliver passes a peer's frame to the loop. It blocks while too many frames are waiting, which
// applies backpressure to the peer's connection.
func (n *Node) deliver(from vsr.Slot, frame []byte, reply func(parts ...[]byte)) {
	n.loop.putBounded(func() { n.replica.Receive(from, frame, reply) }, maxWaitingEvents)
}

// startThreads makes the loop and the lanes, and the threads that run them.
func (n *Node) startThreads(logger *slog.Logger) (err error) {
	if n.thread, err = reactor.NewThread(); err != nil {
		return err
	}
	if n.logThread, err = reactor.NewThread(); err != nil {
		n.thread.Close()
		return err
	}
	if n.helper.thread, err = reactor.NewThread(); err != nil {
		n.thread.Close()
		n.logThread.Close()
		return err
	}
	n.helper.pool = &n.pool
	n.loop = newLoop(n.endTurn, func() { n.transport.Push() }, n.thread.Go)
	for name := range work.Lanes {
		n.lanes[name] = &lane{loop: n.loop, width: name.Width(), workers: &n.workers, onWorker: n.pool.Go, slowJobs: slowJobLog{logger: logger, task: tasks[name]}}
	}
	for _, name := range []work.Lane{work.Apply, work.Prefetch, work.Read} {
		n.lanes[name].onThread = n.thread.Go
	}
	for _, name := range []work.Lane{work.Apply, work.Prefetch, work.Read, work.Precheck, work.Lookup, work.DiskLookup} {
		n.lanes[name].onWorker = n.helper.Go
	}
	n.lanes[work.Log].onWorker = n.logThread.Go
	n.pinned = newPinnedWorker()
	n.lanes[work.Apply].onPinned = n.pinned.Go
	return nil
}

func (n *Node) closeThreads() {
	n.thread.Close()
	n.logThread.Close()
	n.helper.thread.Close()
	n.pinned.Close()
	n.pool.Close()
}

// tick makes a tick due at every interval, until the loop closes.
func (n *Node) tick() {
	ticker := time.NewTicker(replica.TickInterval)
	defer ticker.Stop()
	// The replica's timers run at the end of a turn, after its other events. After a pause, the
	// messages that have queued up may show that no timeout is due.
	markDue := func() { n.tickDue = true }
	for range ticker.C {
		n.thread.Rescue()
		if !n.loop.put(markDue) {
			return
		}
	}
}

// endTurn runs after each batch of events. It advances the replica, and publishes its state to
// other goroutines. It returns false if the loop must stop.
func (n *Node) endTurn() bool {
	if n.tickDue {
		n.replica.Tick()
		n.followPeers()
		n.seekSuccessors()
		n.transport.PushFirst(n.replica.CriticalPeers())
		n.revoker.credentials.CorrectClock(n.replica.ClockCorrections())
		n.tickInquiries()
		n.ticks.Add(1)
	}
	n.replica.Step()
	n.revoker.follow(n.replica.Store())
	n.revoker.setServing(n.replica.Ready())
	statusDue := n.tickDue && n.ticks.Load()%5 == 0
	if shown := &n.published.Load().status; statusDue || n.replica.Ready() != shown.Ready || n.replica.Role() != shown.Role {
		n.publish()
	}
	if position := n.replica.History().ConfirmedPosition(); position != n.position {
		n.position = position
		n.advanced.notify()
	}
	n.tickDue = false
	n.loop.deferUntil = n.began.Add(n.replica.HoldsWritesUntil())
	if n.quit || n.replica.Err() != nil {
		go n.close()
		return false
	}
	return true
}

func (n *Node) publish() {
	next := &snapshot{status: n.replica.Status(), log: n.replica.Protocol().Self().Log, removals: n.replica.Removals()}
	next.status.Links = n.transport.Links()
	for slot := range next.status.Peers {
		next.status.Peers[slot].CertificateExpired = n.revoker.credentials.HasExpired(slot)
	}
	if last := n.published.Swap(next); last == nil || last.status.Ready != next.status.Ready {
		n.advanced.notify()
	}
}

// close shuts the node down after the loop's last turn. It closes the peer connections first, so
// that the other replicas move on even if a lane is stuck on a dead disk. It waits for the lanes
// only until closeTimeout. Giving up is safe, because an orderly stop saves nothing that a crash
// would lose.
func (n *Node) close() {
	n.err = n.replica.Err()
	n.replica.Stop()
	late := n.loop.close()
	n.transport.Close()
	for _, event := range late {
		event() // a stopping replica refuses requests, so every caller is answered
	}
	n.publish()
	for _, lane := range n.lanes {
		lane.close()
	}
	closed := make(chan error, 1)
	go func() {
		n.workers.Wait()
		closed <- n.replica.Close()
	}()
	select {
	case err := <-closed:
		n.err = errors.Join(n.err, err)
	case <-time.After(n.closeTimeout):
		n.err = errors.Join(n.err, ErrHungDisk)
	}
	n.closeThreads()
	close(n.done)
}

// Done is closed once the node has stopped.
func (n *Node) Done() <-chan struct{} { return n.done }

// Err returns why the node stopped by itself, or nil.
func (n *Node) Err() error {
	select {
	case <-n.done:
		return n.err
	default:
		return nil
	}
}

// Shutdown stops the node gracefully. A primary first hands over to another replica, and pending
// requests are answered. When ctx ends, Shutdown stops waiting for either. If the loop is stuck,
// Shutdown returns [ErrStuck], and the process must exit.
func (n *Node) Shutdown(ctx context.Context) error {
	n.loop.putAsync(n.replica.Stop) // not put: this goroutine must not get stuck inside the loop
	ticker := time.NewTicker(replica.TickInterval)
	defer ticker.Stop()
	// Quit one tick after the replica has stopped, so that its last responses have time to be
	// sent.
	stopped := false
	for {
		select {
		case <-n.done:
			return n.err
		case <-ticker.C:
			if n.Status().Role == status.Stuck {
				return ErrStuck
			}
			n.loop.putAsync(func() {
				n.quit = stopped || ctx.Err() != nil
				stopped = n.replica.Stopped()
			})
		}
	}
}

// env is the environment that a node gives its replica.
type env struct{ n *Node }

func (e env) Go(lane work.Lane, job work.Job) {
	if stagetrace.On {
		job = traced(lane, job)
	}
	e.n.lanes[lane].put(job)
}

func (e env) Prioritize(lane work.Lane, priority work.Priority) {
	e.n.lanes[lane].idle.Store(priority == work.Idle)
}

func traced(lane work.Lane, job work.Job) work.Job {
	return func() func() {
		defer stagetrace.Put(stagetrace.Event{Kind: stagetrace.Job, Lane: int32(lane), Began: stagetrace.Now()})
		return job()
	}
}

func (e env) Now() time.Duration                      { return time.Since(e.n.began) }
func (e env) Wall() time.Time                         { return e.n.wall() }
func (e env) Send(to vsr.Slot, parts ...[]byte)       { e.n.transport.Queue(to, parts...) }
func (e env) SendUrgent(to vsr.Slot, parts ...[]byte) { e.n.transport.QueueUrgent(to, parts...) }
func (e env) SendBulk(to vsr.Slot, parts ...[]byte)   { e.n.transport.SendBulk(to, parts...) }
func (e env) Pace(to vsr.Slot, rate int64)            { e.n.transport.Pace(to, rate) }
