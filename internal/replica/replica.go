// Package replica joins the protocol, the log, the store and the rebuild agent
// into one deterministic event loop.
//
// It starts no goroutine and touches no socket or clock: all that comes from an
// [Env], which is a server in package node and an event queue in package sim.
// A write travels like this:
//
//	front.go      takes it from a client, and forwards it to the primary
//	admission.go  unless the cluster has too much to do
//	screen.go     on the way, answers it from this disk if it is an old retry
//	space.go      and only while a quorum of disks has room for it
//	sequencer.go  on the primary, batches it into an entry and proposes that
//	pipeline.go   once execution has room for it
//	horizon.go    unless it is so late that its ids may have been forgotten
//	execute.go    applies the entry once committed, which yields the receipt
//
// and the receipt returns by the same way.
package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/clock"
	"github.com/ledgerlog/ledgerlog/internal/rebuild"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/storage/repair"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// TickInterval is how often [Replica.Tick] should be called.
const TickInterval = 10 * time.Millisecond

// An Env is the world around a replica. No method may block.
type Env interface {
	work.Runner
	// Now is a monotonic clock, and Wall the time of day.
	Now() time.Duration
	Wall() time.Time
	// These three send the parts as one frame, or drop it. A frame of one kind
	// never waits behind those of another.
	Send(to vsr.Slot, parts ...[]byte)
	SendUrgent(to vsr.Slot, parts ...[]byte)
	SendBulk(to vsr.Slot, parts ...[]byte)
	// Pace limits the rate of bulk frames to a peer; zero lifts the limit.
	Pace(to vsr.Slot, bytesPerSecond int64)
}

// Config says which replica to be. Zero tuning fields take their defaults.
type Config struct {
	Cluster string
	Slot    vsr.Slot
	Sites   []string // by slot; its length is the size of the cluster
	FS      vfs.FS
	Rand    *rand.Rand        // must differ in every process
	Logger  *slog.Logger      // may be nil
	Probe   func(name string) // told when a rare path is taken; may be nil

	Protocol vsr.Tuning
	Log      wal.Options
	Store    statemachine.Options
	Rebuild  rebuild.Config // but for Self and Sites

	// ScrubBytesPerSecond is how fast stored data is reread in search of rot, and
	// ScrubPause the rest between rounds: 8 MiB/s and 10 s.
	ScrubBytesPerSecond int64
	ScrubPause          time.Duration

	// SpaceMarginBytes is [headroom.Needs.MarginBytes]; 8 MiB.
	SpaceMarginBytes int64

	// VerifyInterval is the longest that the accounts in memory go without a check of their
	// checksum: 30 s. Every checkpoint checks it too, and at full load those come sooner.
	VerifyInterval time.Duration
}

func (c *Config) membership() vsr.Membership { return vsr.Membership{Slots: len(c.Sites)} }

// A Replica is one process's whole state. All its methods belong to one loop,
// which calls [Replica.Step] after any others and after a job's continuation.
type Replica struct {
	config Config
	tuning vsr.Tuning
	env    Env
	logger *slog.Logger
	probe  func(string)

	repairs  *repair.Recorder
	claim    io.Closer
	log      *wal.Log
	store    *statemachine.Machine
	protocol *vsr.Replica
	agent    *rebuild.Agent
	clock    *clock.Clock

	now   time.Duration
	state vsr.State // as of the last Flush

	horizon   horizon
	screen    screen
	front     front
	sequencer sequencer
	readers   readers
	executor  executor
	upkeep    upkeep
	toil      toil
	gossip    gossip
	lag       lag
	waking    waking
	courtesy  courtesy
	reserve   reserve
	space     space
	replies   []reply
	counters  status.Counters
	events    []status.Event
	lastView  vsr.View // the last in which a primary was heard

	seatedAt      vsr.Index // what was committed when this incarnation began to vote
	revocationLag revocationLag
	serviceTime   serviceTime
	skewed        bool // its wall clock disagrees with the cluster time, and the log has said so

	divergence divergence

	stopping bool
	err      error
}

// Open starts a replica on whatever its directory holds, which may be nothing.
func Open(config Config, env Env) (_ *Replica, err error) {
	if n := len(config.Sites); n != 3 && n != 5 && n != 7 || int(config.Slot) >= n {
		return nil, fmt.Errorf("slot %d of %d replicas: a cluster has 3, 5 or 7, numbered from 0", config.Slot, n)
	}
	config.ScrubBytesPerSecond = cmp.Or(config.ScrubBytesPerSecond, 8<<20)
	config.ScrubPause = cmp.Or(config.ScrubPause, 10*time.Second)
	config.VerifyInterval = cmp.Or(config.VerifyInterval, 30*time.Second)
	r := &Replica{
		config: config, tuning: config.Protocol.WithDefaults(), env: env,
		logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), probe: config.Probe,
	}
	if r.probe == nil {
		r.probe = func(string) {}
	}
	r.repairs = repair.NewRecorder(r.logger)
	r.config.FS = repair.UnreadableAsCorrupt(config.FS, r.repairs)
	r.config.Log.Repairs, r.config.Store.Repairs, config.Rebuild.Repairs = r.repairs, r.repairs, r.repairs
	began := env.Now()
	disk, err := r.openDisk()
	if vfs.IsNoSpace(err) {
		err = errors.Join(err, config.FS.SetBallast(0)) // for the next attempt
	}
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}

	// A roll call waits until no primary has been heard for an election timeout, and none
	// was while the disk was being read. More than that would cut others' elections short.
	r.now = env.Now()
	began = max(began, r.now-r.tuning.Election)
	r.protocol = vsr.New(vsr.Config{
		Slot: config.Slot, Slots: len(config.Sites), Tuning: config.Protocol, Rand: config.Rand, Probe: r.probe,
	}, disk, began)
	r.state = r.protocol.State()
	r.clock = clock.New(config.membership(), 2*r.tuning.Election)
	r.serviceTime.maxWait = r.tuning.Election
	r.courtesy, r.sequencer.pipeline = newCourtesy(r.tuning.Election), newPipeline()
	r.front.session = config.Rand.Uint64()
	r.front.lastContact, r.front.admission = r.now, newAdmission(r.tuning.Election, len(config.Sites))
	r.executor.stored, r.divergence.verifiedAt = r.store.State(), r.now
	r.renewHorizon()
	r.upkeep.checkpoint = r.executor.stored.Checkpoint.Base.Index

	config.Rebuild.Self, config.Rebuild.Sites = config.Slot, config.Sites
	r.agent = rebuild.New(config.Rebuild, host{r}, r.store, r.log)
	if err := r.openSpace(); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	r.record("started", "incarnation", r.state.Incarnation, "view", disk.View, "head", r.state.Head, "history", r.state.History, "executed", r.applied())
	return r, nil
}

// Close fails whatever is pending and releases the directory. No job may be running.
func (r *Replica) Close() error {
	var errs []error
	if r.agent != nil {
		r.stopping = true
		r.release(len(r.screen.queue))
		r.abandonWrites(func(*batch) bool { return true })
		r.abandonReads(func(*read) bool { return true })
		r.agent.Close()
	}
	if r.log != nil {
		errs = append(errs, r.log.Close())
	}
	if r.store != nil {
		errs = append(errs, r.store.Close())
	}
	if r.claim != nil {
		errs = append(errs, r.claim.Close())
	}
	return errors.Join(errs...)
}

// readClock brings the time up to date before an input is handled.
func (r *Replica) readClock() {
	last := r.now
	r.now = r.env.Now()
	if r.now-last > longPause*r.tuning.Election {
		r.wake()
	}
	r.clock.Advance(r.now, r.env.Wall().UnixNano())
	r.serviceTime.advance(r.clock.Running(), r.applied(), r.state.Head.Index)
	r.protocol.SetTime(r.now, r.clock.Time(), r.serviceTime.elapsed)
}

// Tick runs the timers.
func (r *Replica) Tick() {
	r.readClock()
	r.protocol.Tick()
	r.tickSpace()
	r.agent.Tick(r.now, r.local())
	r.front.worstLatency = 0
	r.renewHorizon()
	r.tickScreen()
	r.tickFront()
	r.tickReaders()
	r.tickExecutor()
	r.tickUpkeep()
	r.tickDivergence()
	r.tickToil()
	r.tickGossip()
	r.tickClock()
	r.tickLag()
	r.tickCourtesy()
	r.tickReserve()
}

// PeerDown reports that a peer's connection was closed or refused.
func (r *Replica) PeerDown(slot vsr.Slot) {
	r.readClock()
	r.protocol.PeerDown(slot)
	r.gossip.peers[slot].hungUp = true
}

// PeerUp reports a new connection with a peer. Frames may have gone down with the last.
func (r *Replica) PeerUp(slot vsr.Slot) {
	if slot == r.state.Primary {
		r.front.sendAgain()
	}
}

// Step acts on everything that has happened since the last call. Handling
// several inputs before each call is what makes batches grow with load.
func (r *Replica) Step() {
	if r.Err() != nil {
		return
	}
	r.readClock()
	r.protocol.Settle()
	r.observe()
	r.recall()
	r.forward(false)
	r.sequence()

	sends, write := r.protocol.Drain()
	if write != nil {
		r.releaseBallast()
		r.writeLog(write)
	}
	r.preview()
	for _, send := range sends {
		r.dispatch(send)
	}
	r.replies = r.replies[:0]

	r.observe()
	if len(sends) > 0 && !r.state.Leading {
		r.forward(true)
	}
	r.execute()
	r.serveReads()
}

func (r *Replica) writeLog(write *vsr.Write) {
	queued := r.now
	r.env.Go(work.Log, func() func() {
		return r.then("write the log", r.log.Write(*write), func() {
			r.front.admission.syncs.stop(queued, r.now)
			r.protocol.Written()
		})
	})
}

// then returns a job's continuation: next if it succeeded, and otherwise the end
// of the process. After a failed write or sync nobody knows what the disk holds,
// so it is never tried again.
func (r *Replica) then(what string, err error, next func()) func() {
	return func() {
		r.readClock()
		if err != nil {
			r.fail(fmt.Errorf("%s: %w", what, err))
		} else {
			next()
		}
	}
}

func (r *Replica) fail(err error) { r.err = cmp.Or(r.err, err) }

// Err returns why the process must stop, once it must. From then on the replica
// does nothing more.
func (r *Replica) Err() error { return cmp.Or(r.err, r.protocol.Err()) }

// Found founds the cluster, and calls done when it has or cannot.
func (r *Replica) Found(settings statemachine.Settings, done func(vsr.LogID, error)) {
	if err := settings.Validate(); err != nil {
		done(vsr.LogID{}, err)
		return
	}
	r.readClock()
	r.protocol.Found(settings.Encode(), func(err error) { done(r.protocol.Self().Log, err) })
}

// Stop begins an orderly exit: no new requests, and a primary hands over.
func (r *Replica) Stop() {
	r.readClock()
	r.stopping = true
	r.protocol.Retire()
	r.protocol.HandOver(r.bestSuccessor(), "it is stopping")
}

// Stopped reports whether nobody is waiting on this replica any longer.
func (r *Replica) Stopped() bool {
	// A primary that has just resigned stays to vote for its successor.
	electing := r.state.Voter && !r.state.InTouch && r.ready()
	// What it proposed and did not commit is the next primary's to answer.
	proposed := r.sequencer.pipeline.entries
	executing := len(proposed) > 0 && proposed[0].point.Index <= r.state.Commit.Index
	return r.stopping && !r.state.Leading && !electing && !executing &&
		len(r.screen.queue) == 0 && len(r.front.batches) == 0 && len(r.readers.waiting) == 0
}

// SetRebuildMaxRate limits bulk copying at this end; zero lifts the limit.
func (r *Replica) SetRebuildMaxRate(bytesPerSecond int64) { r.agent.SetMaxRate(bytesPerSecond) }

// Store returns the store, whose read methods may be called from any goroutine.
func (r *Replica) Store() *statemachine.Machine { return r.store }

// Protocol returns the protocol's state machine, for inspection.
func (r *Replica) Protocol() *vsr.Replica { return r.protocol }
