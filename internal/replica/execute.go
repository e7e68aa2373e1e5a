package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

const (
	applyBytes  = 512 << 10 // of entries in one job
	replayBytes = 2 << 20   // or of those that come from the disk
	// previewAhead is how far previews may run ahead of execution: beyond a primary's pipeline.
	previewAhead = 16 << 20
	// A replica is close enough to ask for a seat when this few committed entries
	// remain to be executed.
	closeEnough = 128
	// markInterval is the number of entries between state hashes that replicas compare.
	markInterval = 32
)

// executor feeds committed entries to the store.
type executor struct {
	stored     statemachine.State // as of the last job or tick
	jobs       int
	offered    vsr.Index // the last entry in a job
	expected   vsr.Index // and the last that is to be previewed
	fetching   bool      // the next entries, from the disk
	installing bool
	waiting    bool // the store has asked for a rest: try again after other work
	blocked    bool // on damaged data
	progressed time.Duration
	stuckOn    vsr.Index // what was committed when progress became overdue
}

// An execution is what one job did.
type execution struct {
	entries  []*vsr.Entry
	receipts [][]ledger.Receipt
	marks    []Mark
	short    bool // the store took less than it was offered
	err      error
}

func (r *Replica) applied() vsr.Index { return r.executor.stored.Applied.Index }

// Position returns the last position executed.
func (r *Replica) Position() ledger.Position { return r.executor.stored.Position }

// preview lets the store do the slow half of execution while entries replicate. It
// goes by what will be executed next, and not by what has just arrived, or a replica
// that had fallen behind would also be the slowest.
func (r *Replica) preview() {
	x := &r.executor
	x.expected = max(min(x.expected, r.state.Head.Index), r.applied())
	entries := r.protocol.Upcoming(x.expected, r.applied(), previewAhead)
	x.expected += vsr.Index(len(entries))
	if len(entries) == 0 || !r.store.QueuePrefetch(entries) {
		return
	}
	r.env.Go(work.Prefetch, func() func() {
		if err := r.store.Prefetch(); err != nil {
			return r.then("search for retries", err, nil)
		}
		return nil
	})
}

// execute starts a job if none is running. Execution is the serial path, so once
// a whole job's worth is waiting it queues a second, and the lane never rests.
func (r *Replica) execute() {
	x := &r.executor
	if x.jobs == 0 {
		x.offered = r.applied()
	}
	if r.space.gauge.Exhausted() || !r.divergence.mayExecute() {
		return
	}
	for x.jobs < 2 && !x.fetching && !x.installing && !x.waiting && x.offered < r.state.Commit.Index {
		entries := r.protocol.Committed(x.offered, applyBytes)
		switch n := len(entries); {
		case n > 0 && (x.jobs == 0 || entries[n-1].Index < r.state.Commit.Index):
			r.startApply(entries)
		case n == 0 && x.offered < r.state.Stored:
			r.fetch()
		default:
			return
		}
	}
}

// fetch reads the next entries from the log and previews them, while the last are
// being executed. A restart has up to a whole checkpoint interval of those.
func (r *Replica) fetch() {
	x := &r.executor
	from, through := x.offered+1, r.state.Stored
	x.fetching = true
	r.env.Go(work.Prefetch, func() func() {
		entries, err := r.log.Read(from, replayBytes)
		entries = slices.DeleteFunc(entries, func(e *vsr.Entry) bool { return e.Index > through })
		if err == nil && r.store.QueuePrefetch(entries) {
			err = r.store.Prefetch()
		}
		return func() {
			x.fetching = false
			if x.jobs == 0 {
				x.offered = r.applied()
			}
			switch {
			case from != x.offered+1 || x.installing: // a job stopped short, or a checkpoint came
			case !r.divergence.mayExecute():
			case errors.Is(err, wal.ErrDamaged) && r.divergence.mayCopyPastDamage():
				r.probe("replica that cannot read its log again copies a checkpoint")
				r.divergence.awaitCopy(r.now)
			case errors.Is(err, wal.ErrDamaged):
				r.fail(fmt.Errorf("%w; start this replica again, and it will fetch the rest from its peers", err))
			case err != nil:
				r.fail(fmt.Errorf("replay entry %d: %w", from, err))
			case len(entries) == 0:
				x.waiting = true
			default:
				r.startApply(entries)
			}
		}
	})
}

func (r *Replica) startApply(entries []*vsr.Entry) {
	x, wantReceipts, queued := &r.executor, len(r.sequencer.pipeline.entries) > 0, r.now
	x.jobs, x.offered = x.jobs+1, entries[len(entries)-1].Index
	level := x.offered == r.state.Commit.Index
	r.env.Go(work.Apply, func() func() {
		done := execution{short: true}
		// The job before this one may have stopped short.
		if entries[0].Index == r.store.State().Applied.Index+1 {
			done = apply(r.store, entries, wantReceipts)
		}
		state := r.store.State()
		return func() {
			r.onExecuted(done, state)
			if level { // the time of a full job is a queue's doing
				r.front.admission.executions.stop(queued, r.now)
			}
		}
	})
}

// apply runs on the Apply lane. It pauses at each mark to note the state hash.
func apply(store *statemachine.Machine, entries []*vsr.Entry, wantReceipts bool) (x execution) {
	for rest := entries; len(rest) > 0 && !x.short; {
		toMark := int(markInterval - (rest[0].Index-1)%markInterval)
		run := rest[:min(len(rest), toMark)]
		done, receipts, err := store.Apply(run, wantReceipts)
		if wantReceipts {
			x.receipts = append(x.receipts, receipts[:done]...)
		}
		if done == toMark {
			x.marks = append(x.marks, Mark{run[done-1].Index, store.State().Hash})
		}
		rest, x.entries = rest[done:], entries[:len(x.entries)+done]
		x.short, x.err = done < len(run), err
	}
	return x
}

func (r *Replica) onExecuted(done execution, state statemachine.State) {
	r.readClock()
	x := &r.executor
	x.jobs--
	x.waiting, x.stored = done.short || done.err != nil, state
	if done.err != nil || len(done.entries) > 0 {
		x.blocked = errors.Is(done.err, storage.ErrDamaged)
	}
	if done.err != nil && !x.blocked {
		r.fail(fmt.Errorf("execute entry %d: %w", r.applied()+1, done.err))
	}
	for _, e := range done.entries {
		x.progressed = r.now
		r.sequencer.pipeline.earn(e)
	}
	if r.divergence.repairing() {
		done.receipts = nil // their clients will ask the next primary
		r.executed(vsr.Point{Index: r.applied()}, nil)
	}
	for i, receipts := range done.receipts {
		r.executed(done.entries[i].Point, receipts)
	}
	r.divergence.hashes.add(done.marks...)
	r.maintain()
}

func (r *Replica) tickExecutor() {
	x := &r.executor
	x.waiting = false
	r.refreshStored()
	lag := r.state.Commit.Index - min(r.applied(), r.state.Commit.Index)
	if lag == 0 {
		x.progressed, x.blocked = r.now, false
	}
	r.protocol.SetReadyToVote(lag <= closeEnough && !x.blocked && !x.installing && x.stored.Damaged == 0 && !r.agent.Busy() && !r.space.gauge.Full())
	r.yieldIfStuck()
}

// yieldIfStuck deals with a primary that commits but cannot execute, and so answers nobody.
//
// Every replica executes the same entries, so what holds one up may well hold up all.
// A successor must have shown that it can get past them. It may have done so on the
// last of its memory, so it must also have written out what came of them, as a sound
// disk soon does when nothing new commits. Long upkeep can hide that, but not for ever.
func (r *Replica) yieldIfStuck() {
	x := &r.executor
	switch idle := r.now - x.progressed; {
	case idle <= r.tuning.Election:
		x.stuckOn = r.state.Commit.Index
	case idle > 2*r.tuning.Election && r.state.Leading:
		successor := r.bestSuccessor()
		if p := &r.gossip.peers[successor]; p.Applied >= max(x.stuckOn, r.applied()+1) && (!p.Backlogged || idle > 10*r.tuning.Election) {
			r.probe("primary that cannot execute hands over")
			r.protocol.HandOver(successor, "it cannot execute")
		}
	}
}

// refreshStored takes in what other lanes have changed. While entries are being
// applied, the job's own continuation does that.
func (r *Replica) refreshStored() {
	if x := &r.executor; x.jobs == 0 && !x.installing {
		x.stored = r.store.State()
	}
}

// install switches to a checkpoint that the rebuild agent has copied.
func (r *Replica) install(c storage.Checkpoint, done func(error)) {
	x := &r.executor
	x.installing = true
	r.env.Go(work.Apply, func() func() {
		err := r.store.Install(c)
		return func() {
			r.readClock()
			x.installing, x.blocked, x.waiting = false, false, false
			r.refreshStored()
			if err == nil {
				r.protocol.Installed(c.Base)
				r.divergence.installed()
				r.executed(vsr.Point{Index: c.Base.Index}, nil)
				r.record("installed a checkpoint", "entry", c.Base.Index, "bytes", c.Bytes)
			}
			done(err)
		}
	})
}
