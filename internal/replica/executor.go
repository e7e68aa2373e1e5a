package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/flow"
	"github.com/ledgerlog/ledgerlog/internal/health"
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

const (
	// applyBytes bounds the entries in one job, and replayBytes does if they come from the disk.
	applyBytes  = 512 << 10
	replayBytes = 2 << 20
	// prefetchAheadBytes is how far prefetching may run ahead of execution. It exceeds the largest execution window.
	prefetchAheadBytes = 16 << 20
	// Execution keeps up if at most caughtUpEntries committed entries remain to be executed, or if it
	// gets through what remains within caughtUpTime. The second test does not depend on the load.
	caughtUpEntries = 128
	caughtUpTime    = 500 * time.Millisecond
	// Replicas compare their state hashes after every hashSampleEntries'th entry, and after the
	// first entry in each hashSampleAge of the log's age. Readers of the log wait for that
	// comparison, so hashSampleAge is the usual time between beacons.
	hashSampleEntries = 32
	hashSampleAge     = 100 * time.Millisecond
)

// The executor is the apply loop. It gives committed entries to the state machine, in log order
// and each once, in jobs on the Apply lane.
type executor struct {
	*shared
	sequencer   *sequencer
	divergence  *divergence
	crossCheck  *crossCheck
	space       *diskSpace
	label       *versionLabel
	flowControl *flowControl
	admission   *flow.Admission
	afterJob    func() // starts the maintenance that a job has made due
	failWrites  func() // fails the writes that this replica's gateway holds

	jobs       int       // queued or running; at most two
	offered    vsr.Index // the last entry given to a job
	prefetched vsr.Index // the last entry queued for prefetching
	readingLog bool      // a job is reading the next entries from the disk
	installing bool      // a job is switching to a copied checkpoint
	waiting    bool      // the store took less than it was offered; try again after maintenance or a tick
	blocked    bool      // execution needs data that is corrupt

	installedAt  time.Duration // when a copied checkpoint last replaced the state; zero if none has
	progressedAt time.Duration // when an entry was last executed, or there was none to execute
	round        catchUpRound
	busy         busyClock
	lookahead    *settingsLookahead // nil until it is needed, and again after an install or a rollback
}

// An execution is what one job did.
type execution struct {
	entries  []*vsr.Entry       // those that it executed
	receipts [][]ledger.Receipt // by entry, if they were wanted
	hashes   []uint64           // the state hash after each entry
	samples  []health.HashSample
	short    bool // the store took less than it was offered
	err      error
}

// idle reports whether no job of the executor's is using the state.
func (x *executor) idle() bool { return x.jobs == 0 && !x.readingLog && !x.installing }

// stalled reports whether committed entries have waited for an election timeout without progress.
func (x *executor) stalled() bool { return x.now-x.progressedAt > x.tuning.Election }

// replaying reports whether committed entries remain, and execution will get through them without help, however slowly.
func (x *executor) replaying() bool {
	working := !x.idle() && !x.blocked
	return x.applied() < x.state.Commit.Index && (working || !x.stalled())
}

// prefetch lets the store do the slow half of execution while entries are being replicated. It
// takes the entries that will be executed next, and not those that have just arrived. Otherwise a
// replica that had fallen behind would also be the slowest.
func (x *executor) prefetch() {
	x.prefetched = max(min(x.prefetched, x.state.Head.Index), x.applied())
	entries := x.protocol.Upcoming(x.prefetched, x.applied(), prefetchAheadBytes)
	x.prefetched += vsr.Index(len(entries))
	if len(entries) == 0 || !x.machine.QueuePrefetch(entries) {
		return
	}
	x.env.Go(work.Prefetch, func() func() {
		if err := x.machine.Prefetch(); err != nil {
			return x.then("search for retries", err, nil)
		}
		return nil
	})
}

// step starts a job if none is running. Execution is the serial bottleneck, so once a full job's
// worth of entries is waiting, step queues a second job to keep the lane busy.
func (x *executor) step() {
	if x.jobs == 0 {
		x.offered = x.applied()
	}
	if x.space.gauge.Exhausted() || !x.divergence.mayExecute() || x.awaitsCheckpoint() {
		return
	}
	for x.mayStartJob() && x.offered < x.state.Commit.Index {
		entries := x.protocol.Committed(x.offered, applyBytes)
		switch n := len(entries); {
		case n > 0 && (x.jobs == 0 || entries[n-1].Index < x.state.Commit.Index):
			x.startApply(entries)
		case n == 0 && x.offered < x.state.ReadableThrough:
			x.readLog()
		default:
			return
		}
	}
}

func (x *executor) mayStartJob() bool {
	return x.jobs < 2 && !x.readingLog && !x.installing && !x.waiting && x.label.coversLog()
}

// readLog reads and prefetches the next entries, which are no longer in memory, while earlier
// entries are being executed. A restart has up to a whole checkpoint interval of them.
func (x *executor) readLog() {
	from, through := x.offered+1, x.state.ReadableThrough
	x.readingLog = true
	x.env.Go(work.Prefetch, func() func() {
		entries, err := x.log.Read(from, replayBytes)
		entries = slices.DeleteFunc(entries, func(e *vsr.Entry) bool { return e.Index > through })
		if err == nil && x.machine.QueuePrefetch(entries) {
			err = x.machine.Prefetch()
		}
		return func() {
			x.readingLog = false
			if x.jobs == 0 {
				x.offered = x.applied()
			}
			switch {
			case from != x.offered+1 || x.installing:
				// Drop the entries: meanwhile a job stopped short, or a checkpoint came.
			case !x.divergence.mayExecute():
				// Drop the entries: they are read again once execution may go on.
			case errors.Is(err, wal.ErrDamaged) && x.divergence.mayCopyPastDamage():
				x.probe("replica that cannot read its log again copies a checkpoint")
				x.divergence.awaitCopy()
			case errors.Is(err, wal.ErrDamaged):
				x.fail(fmt.Errorf("%w; start this replica again, and it will fetch the rest from its peers", err))
			case err != nil:
				x.fail(fmt.Errorf("replay entry %d: %w", from, err))
			case len(entries) == 0:
				x.waiting = true
			default:
				x.startApply(entries)
			}
		}
	})
}

func (x *executor) startApply(entries []*vsr.Entry) {
	x.jobs++
	x.busy.start(x.now)
	x.offered = entries[len(entries)-1].Index
	wantReceipts := len(x.sequencer.pipeline.entries) > 0
	reachesCommit := x.offered == x.state.Commit.Index
	queuedAt := x.now
	x.env.Go(work.Apply, func() func() {
		done := execution{short: true}
		// The job before this one may have stopped short, and left a gap.
		if entries[0].Index == x.machine.State().Applied.Index+1 {
			done = apply(x.machine, entries, wantReceipts)
		}
		stored, finishedAt := x.machine.State(), x.env.Now()
		return func() {
			x.onExecuted(done, stored)
			if x.jobs == 0 && !x.waiting {
				x.busy.stop(finishedAt) // the wait for the loop is no part of execution
			}
			// A job that leaves entries behind is long because of a queue, so it is no baseline for admission control.
			if reachesCommit {
				x.admission.ObserveExecution(queuedAt, x.now)
			}
		}
	})
}

// untilSample returns how many of these entries come before the next sample of the state hash, or
// one more than all of them. age is the log's age before the first. The choice depends on the log
// alone, so all replicas sample after the same entries.
func untilSample(entries []*vsr.Entry, age time.Duration) int {
	for i, e := range entries {
		if e.Index%hashSampleEntries == 0 || e.Age/hashSampleAge != age/hashSampleAge {
			return i + 1
		}
	}
	return len(entries) + 1
}

// apply runs on the Apply lane. It executes entries, and samples the state hash on the way.
func apply(store *statemachine.Machine, entries []*vsr.Entry, wantReceipts bool) (e execution) {
	for rest := entries; len(rest) > 0 && !e.short; {
		sampleAfter := untilSample(rest, store.State().Applied.Age)
		run := rest[:min(len(rest), sampleAfter)]
		done, receipts, err := store.Apply(run, wantReceipts)
		if wantReceipts {
			e.receipts = append(e.receipts, receipts[:done]...)
		}
		e.hashes = append(e.hashes, store.AppliedHashes()[:done]...)
		if done == sampleAfter {
			e.samples = append(e.samples, hashSample(store.State()))
		}
		rest = rest[done:]
		e.entries = entries[:len(e.entries)+done]
		e.short = done < len(run)
		e.err = err
	}
	return e
}

func (x *executor) onExecuted(done execution, stored statemachine.State) {
	x.readClock()
	x.jobs--
	x.machineState = stored
	x.waiting = done.short || done.err != nil
	if done.err != nil || len(done.entries) > 0 {
		x.blocked = errors.Is(done.err, storage.ErrDamaged)
	}
	if done.err != nil && !x.blocked {
		x.fail(fmt.Errorf("execute entry %d: %w", x.applied()+1, done.err))
	}
	for _, e := range done.entries {
		x.progressedAt = x.now
		x.flowControl.onExecuted(e)
		if e.Kind == vsr.KindRollCall {
			x.rememberColdStart(e)
		}
		if e.Kind == vsr.KindOperations {
			x.crossCheck.lastWrite = e.Index
		}
	}
	x.crossCheck.onExecuted(done.hashes)
	if x.divergence.unresolved() || stored.Corruption != nil {
		x.sequencer.dropThrough(x.applied()) // the receipts may be wrong; the gateways will ask the next primary
	} else {
		for i, receipts := range done.receipts {
			x.sequencer.onExecuted(done.entries[i].Point, receipts)
		}
	}
	x.divergence.hashes.Add(done.samples...)
	x.afterJob()
}

// tick retries execution, and tells the protocol whether this replica is fit to vote.
func (x *executor) tick(rebuilding bool) {
	x.waiting = false
	x.refreshStored()
	lag := x.state.Commit.Index - min(x.applied(), x.state.Commit.Index)
	if lag == 0 {
		x.progressedAt = x.now
		x.blocked = false
		x.busy.stop(x.now)
	} else if x.jobs == 0 && x.stalled() {
		x.busy.start(x.now) // something keeps jobs from starting
	}
	x.round.advance(x.now, x.applied(), x.state.Commit.Index)
	if x.installing || rebuilding {
		x.round.quick = false
	}
	caughtUp := x.keepsUp() && !x.installing && !rebuilding
	intact := !x.blocked && !x.awaitsCheckpoint() && x.machineState.Damaged == 0 && x.machine.Indexed()
	x.protocol.SetReadyToVote(caughtUp && intact && !x.space.gauge.Full())
}

// keepsUp reports whether execution is at most a moment behind the commit index.
func (x *executor) keepsUp() bool {
	return x.state.Commit.Index <= x.applied()+caughtUpEntries || x.round.quick
}

// refreshStored takes in what other lanes have changed in the store. While a job is executing
// entries, that job's continuation does this instead.
func (x *executor) refreshStored() {
	if x.jobs == 0 && !x.installing {
		x.machineState = x.machine.State()
	}
}

// restart resumes from an earlier state, to which a repair has rolled the store back.
func (x *executor) restart() {
	x.machineState = x.machine.State()
	x.crossCheck.restart()
	x.lookahead = nil
	x.prefetched = 0
	x.blocked = false
	x.progressedAt = x.now
}

// mayHaveInstalledSince reports whether a copied checkpoint may have replaced the state at or after a time.
func (x *executor) mayHaveInstalledSince(t time.Duration) bool {
	return x.installing || x.installedAt != 0 && t <= x.installedAt
}

// install switches to a checkpoint that the rebuild agent has copied.
//
// If retention has left nothing to compare, that checkpoint may be from another branch of a fork, whose
// ordinals name other accounts. So no write that was put in short form before the switch may be sent after it.
func (x *executor) install(c storage.Checkpoint, done func(error)) {
	if err := x.protocol.CheckInstall(c.Base); err != nil {
		done(err)
		return
	}
	x.installing = true
	dropped, readableThrough := x.protocol.DroppedBy(c.Base), x.protocol.State().ReadableThrough
	committed, writes := x.protocol.CommittedBase().Index, x.protocol.QuorumWrites(c.Base)
	x.env.Go(work.Apply, func() func() {
		err := x.checkAgainstStoredLog(c.Base.Point, readableThrough)
		if err == nil {
			err = x.keepDropped(dropped)
		}
		if err == nil {
			err = x.machine.Install(c, x.machine.NewAmong(committed, writes)...)
		}
		return func() {
			x.readClock()
			x.installing, x.blocked, x.waiting = false, false, false
			x.refreshStored()
			if len(writes) > 0 && errors.Is(err, vsr.ErrReplaced) {
				x.protocol.ProveFork()
			}
			if err == nil {
				x.protocol.Installed(c.Base)
				x.lookahead = nil
				x.divergence.onInstalled()
				x.crossCheck.restart()
				x.sequencer.dropThrough(c.Base.Index)
				x.installedAt = x.now
				x.failWrites()
				x.logEvent("installed a checkpoint", "entry", c.Base.Index, "bytes", c.Bytes)
			}
			done(err)
		}
	})
}
