// Package rebuild brings a replica whatever committed data it lacks, and lends
// the same to others. One mechanism serves four needs:
//
//   - A replica that is a little behind pulls the log from its peers.
//   - One whose next entry no peer still has copies a checkpoint: its segments
//     newest first, then its state together with the log that follows it.
//   - One with a rotten blob fetches the bad chunks again.
//   - One that is stuck on damage which no peer can mend copies a newer checkpoint.
//
// The receiver drives everything. It probes its peers, which answer with what
// they hold, and it asks for one chunk or one run of entries at a time. A donor
// remembers nothing but a lease on one checkpoint, so there is no session to
// lose, and no need for a primary. All of the data is committed history, which is
// the same everywhere and checks itself, so a reply is good however late it is
// and whoever sent it.
//
// The decisions are made by pure parts, which the [Agent] joins to the disk and
// the network: peers (whom to ask), wishlist and spans (what to ask for), and
// flow, throttle and strain (how fast).
package rebuild

import (
	"cmp"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/repair"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// A Host is the replica around an [Agent].
type Host interface {
	work.Runner
	// Send and SendBulk may lose, repeat or reorder messages. The host sees to it
	// that they pass only between replicas of one log.
	Send(to vsr.Slot, parts ...[]byte)
	SendBulk(to vsr.Slot, parts ...[]byte)
	// Pace sets how fast bulk messages leave for a peer. Zero is no limit.
	Pace(to vsr.Slot, bytesPerSecond int64)
	// Learn takes consecutive committed entries that continue or overlap
	// Local.Commit, which must include them from the next call on.
	Learn(committed []*vsr.Entry)
	// CaughtUp says that the donors had no more: the primary may push from here.
	CaughtUp()
	// Install installs a checkpoint whose blobs are all held, and moves the log to it.
	Install(c storage.Checkpoint, done func(error))
	// Checkpoint asks the cluster for a checkpoint. Only a primary is asked.
	Checkpoint()
	// Fail stops the process.
	Fail(error)
	// Probe notes that a rare path was reached.
	Probe(name string)
}

// A Store is the part of [statemachine.Machine] that an Agent uses.
type Store interface {
	State() statemachine.State
	Blobs() *blob.Store
	Damaged() []blob.Ref
	Pin(storage.Checkpoint) bool
	Unpin(storage.Checkpoint)
	BeginInstall(storage.Checkpoint) (storage.Plan, error)
	ReleaseBefore(before ledger.Position)
	IndexCopied(storage.InMemorySegments) (waiting int, err error)
	AbortInstall()
}

// A Log is the part of the write-ahead log that an Agent uses.
type Log interface {
	First() vsr.Index
	Last() vsr.Index
	Read(from vsr.Index, maxBytes int) ([]*vsr.Entry, error)
}

// Local is the replica's own condition.
type Local struct {
	Log    vsr.LogID // while it is zero, nothing is fetched
	Commit vsr.Index
	// Stored is the last entry that is both committed and durable in the log.
	// Between it and Commit the disk may still hold entries that lost their place.
	Stored  vsr.Index
	Behind  bool // the log must be pulled
	Blocked bool // execution is stuck on damage
	Room    bool // Learn can take more
	Leading bool
	// DiskFull says that there is no space to copy anything but a manifest.
	DiskFull         bool
	DiskFreeBytes    int64
	CatchUpThrottled bool // it takes fewer writes so that a replica can catch up
	// Diverged says that its state is being repaired. All that it offers is confirmed or
	// committed, and so is sound, but peers are to ask it only for what nobody else has.
	Diverged bool
	// OutsideQuorum says that the replica is so far from the primary that commits go without it.
	OutsideQuorum bool
	// LiveBytes counts the bytes of all entries appended.
	LiveBytes int64
	// CommitLatency is the worst since the last tick, or zero if none was seen.
	CommitLatency time.Duration
}

// Config sets up an Agent. Zero sizes and times take the defaults.
type Config struct {
	Self  vsr.Slot
	Sites []string // by slot

	// MaxRate bounds, in bytes a second, what this replica fetches and what it
	// serves. By default there is none. It overrides Floor.
	MaxRate int64
	// MinRate is the least by which the throttle lets a copy outpace the live log.
	MinRate int64
	// Unthrottled turns the throttle off, but for the ceiling.
	Unthrottled bool

	// Timeout is the shortest wait before a request is taken for lost.
	Timeout time.Duration
	// PollInterval is how often peers are asked what they hold, while anything is needed.
	PollInterval time.Duration
	// StageMemoryBytes is how much pulled log may wait in memory, and StageBytes
	// how much on disk, for a checkpoint to be installed.
	StageMemoryBytes, StageBytes int64

	// Repairs, if set, is told of each file that is repaired from a peer.
	Repairs *repair.Recorder
}

func (c Config) withDefaults() Config {
	c.MinRate = cmp.Or(c.MinRate, 4<<20)
	c.Timeout = cmp.Or(c.Timeout, 250*time.Millisecond)
	c.PollInterval = cmp.Or(c.PollInterval, 100*time.Millisecond)
	c.StageMemoryBytes = cmp.Or(c.StageMemoryBytes, 64<<20)
	c.StageBytes = cmp.Or(c.StageBytes, 64<<30)
	return c
}

// An Agent is one replica's side of all copying. Its methods are for the
// replica's loop, and never block.
type Agent struct {
	config Config
	host   Host
	store  Store
	blobs  *blob.Store
	log    Log

	// As of the latest call.
	now   time.Duration
	local Local
	state statemachine.State

	peers     peers
	wishes    wishlist
	repairs   []blob.Ref
	storing   int // bytes of chunks that wait for the disk
	copy      checkpointCopy
	pull      logPull
	donor     donor
	progress  progress
	allowance allowance
}

// New returns an idle Agent.
func New(config Config, host Host, store Store, log Log) *Agent {
	config = config.withDefaults()
	return &Agent{config: config, host: host, store: store, blobs: store.Blobs(), log: log, peers: newPeers(config)}
}

// Tick is to be called every 10 ms.
func (a *Agent) Tick(now time.Duration, local Local) {
	a.update(now, local)
	a.tickDonor()
	a.listRepairs()
	a.advance()
	if a.peers.surveying {
		a.peers.tick(now, a.config, a.donor.strain.strained(), a.storing > maxStoringBytes/2 || a.copy.aheadOfIndexing())
		a.survey()
	}
	a.tickProgress()
}

// update takes in the replica's condition.
func (a *Agent) update(now time.Duration, local Local) {
	was := a.local
	a.now, a.local, a.state = now, local, a.store.State()
	if was.DiskFull != local.DiskFull {
		a.listWishes()
	}
}

// Receive handles a message from a peer's Agent, and may keep the payload. An
// error means only that the message made no sense.
func (a *Agent) Receive(now time.Duration, local Local, from vsr.Slot, payload []byte) error {
	m, err := decode(payload)
	if err != nil {
		return fmt.Errorf("rebuild message from slot %d: %w", from, err)
	}
	p := a.peers.find(from)
	if p == nil {
		return fmt.Errorf("rebuild message from slot %d, which is not a peer", from)
	}
	a.update(now, local)
	switch m := m.(type) {
	case probe:
		a.onProbe(from, m)
		return nil
	case pieceRequest:
		a.onPieceRequest(from, m)
		return nil
	case logRequest:
		a.onLogRequest(from, m)
		return nil
	case offer:
		a.peers.hear(now, p, m)
	case pieceReply:
		a.onPiece(p, m)
	case logReply:
		a.onEntries(p, m)
	}
	a.advance()
	return nil
}

// SetMaxRate changes Config.Ceiling, also for a copy that is under way.
func (a *Agent) SetMaxRate(bytesPerSecond int64) { a.config.MaxRate = max(bytesPerSecond, 0) }

// Busy reports whether a checkpoint or its segments are being copied.
func (a *Agent) Busy() bool { return a.copy.active() }

// CopyingAtSpeed reports whether this replica, or a peer, is copying as fast as it is let.
func (a *Agent) CopyingAtSpeed() bool { return a.now < a.donor.hardUntil || a.copyingHard() }

// Close closes the Agent's files. No job may be running, or run later.
func (a *Agent) Close() {
	for _, w := range a.wishes.list {
		w.close()
	}
	a.pull.stage.spool.close()
}

// advance takes every step that the present state allows.
func (a *Agent) advance() {
	needy := a.local.Behind || a.local.Blocked || a.copy.active() || len(a.repairs) > 0
	a.peers.setSurveying(a.now, needy && a.local.Log != vsr.LogID{})
	a.steerCopy()
	a.steerPull()
	a.progress.mark(a.now, a.phase())
	a.request()
}

// survey probes each peer that is due. A donor that is sending is probed at
// every tick, since the round trips are what its throttle steers by.
func (a *Agent) survey() {
	m := probe{Sent: a.now, Hard: a.copyingHard(), Urge: a.urge(), Lease: a.copy.lease()}
	for _, p := range a.peers.all {
		if !p.flow.busy() && a.now < p.probeAt {
			continue
		}
		p.probeAt = a.now + a.config.PollInterval
		m.Rate = 0
		if p.flow.busy() {
			m.Rate = a.pace(p)
		}
		a.host.Send(p.slot, m.encode())
	}
}

// pace returns the rate at which p is asked to send, or zero for no limit.
func (a *Agent) pace(p *peer) int64 {
	if a.config.Unthrottled && a.config.MaxRate == 0 {
		return 0
	}
	return int64(max(p.flow.throttle.rate, 1))
}

// request fills every donor's window, nearest first.
func (a *Agent) request() {
	if !a.peers.surveying {
		return
	}
	first, second := a.requestEntries, a.requestPiece
	if a.stateGoesFirst() {
		first, second = second, first
	}
	for _, p := range a.peers.all {
		// A copy that has been overtaken can't wait to see what a near donor does alone.
		if !p.fresh(a.now) || !a.copy.hurried && a.peers.reserved(a.now, p) {
			continue
		}
		for p.flow.hasRoom() && a.mayAsk() && (first(p) || second(p)) {
		}
	}
}

// ask books a request for about size bytes on p's flow.
func (a *Agent) ask(p *peer, size int) (ticket, claim) {
	a.peers.engage(a.now, a.config, p)
	t, r := p.flow.ask(a.now, size, a.config.Timeout)
	t.Rate = a.pace(p)
	return t, claim{by: p.slot, request: r}
}
