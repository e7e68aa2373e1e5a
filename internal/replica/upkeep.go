package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

const (
	scrubStepBytes = 256 << 10

	// turnLength has room for a few steps, and for a tick to begin them.
	turnLength = TickInterval
	// maxChoreLagBytes is two seconds of log at 120,000 transfers a second.
	maxChoreLagBytes = 24 << 20
)

// upkeep schedules the background work of the store and the log, in short steps,
// with at most one queued on each lane.
type upkeep struct {
	flushing, compacting chore
	scrubbing            bool

	checkpoint vsr.Index // the newest seen
	trimTo     vsr.Index // the one before it
	trimmed    vsr.Index

	appended   int64         // the bytes appended to the log, as of the last tick
	appendedAt time.Duration // when that last changed

	nextScrub time.Duration
	scrubFrom vsr.Index // the next log entry to check; zero while the store has its turn
}

// A chore is one lane's share of the upkeep.
type chore struct {
	busy     bool
	caughtUp int64 // the bytes appended to the log when it last had nothing to do
}

func (r *Replica) tickUpkeep() {
	if u := &r.upkeep; u.appended != r.state.AppendedBytes {
		u.appended, u.appendedAt = r.state.AppendedBytes, r.now
	}
	r.maintain()
	r.scrub()
}

func (r *Replica) maintain() {
	u, stored := &r.upkeep, r.store.State()
	r.compareState(&stored)
	// The log is kept from the checkpoint before the newest, so that a peer that is
	// a little behind can catch up without copying one.
	if newest := stored.Checkpoint.Base.Index; newest > u.checkpoint {
		u.trimTo, u.checkpoint = u.checkpoint, newest
	}
	through := min(u.trimTo, r.agent.KeepLogAfter())
	trimDue := through > u.trimmed && through <= r.state.Stored
	flushDue := stored.CollectDue || stored.FlushDue && r.space.gauge.MayFlush()
	prepareDue := r.log.Due() && !r.space.report.Short() // only speed depends on it
	switch {
	case !r.mayStep(&u.flushing, flushDue || trimDue || prepareDue):
	case flushDue:
		r.step(work.Flush, &u.flushing, "write a segment or checkpoint", r.store.Flush)
	case trimDue:
		u.trimmed = through
		r.step(work.Flush, &u.flushing, "trim the log", func() error { return r.log.Trim(through) })
	default:
		r.step(work.Flush, &u.flushing, "prepare a log file", r.log.Prepare)
	}
	if r.mayStep(&u.compacting, stored.CompactDue && !r.space.gauge.Exhausted() && !r.divergence.discarding()) {
		r.step(work.Compact, &u.compacting, "maintain the id index", r.store.Compact)
	}
}

// mayStep reports whether a chore should take a step now.
//
// Replicas execute the same log, so the same chore falls due on all of them at the
// same moment. If all did it then, it would slow every log write that a commit could
// wait for. So they take turns, by the time of day, and the quorum goes round the
// one that is busy. Clocks that disagree only make the turns overlap. Nobody waits
// for a turn while execution does, once the log has run well ahead, or while it is idle.
func (r *Replica) mayStep(c *chore, due bool) bool {
	if c.busy {
		return false
	}
	if !due {
		c.caughtUp = r.state.AppendedBytes
		return false
	}
	turn := r.env.Wall().UnixNano() / int64(turnLength) % int64(len(r.config.Sites))
	return turn == int64(r.config.Slot) || !r.state.Voter || r.executor.waiting ||
		r.state.AppendedBytes-c.caughtUp > maxChoreLagBytes || r.now-r.upkeep.appendedAt > r.tuning.Election
}

func (r *Replica) step(lane work.Lane, c *chore, what string, do func() error) {
	c.busy = true
	r.env.Go(lane, func() func() {
		return r.then(what, do(), func() {
			c.busy, r.executor.waiting = false, r.executor.blocked
			r.maintain()
		})
	})
}

// scrub rereads the store and then the log since the newest checkpoint. The
// store lists its own damage, which the rebuild agent repairs. While a peer copies
// hard, the disk's spare time goes to that, which checks all that it reads anyway.
func (r *Replica) scrub() {
	u := &r.upkeep
	if u.scrubbing || r.now < u.nextScrub || r.agent.Busy() || r.agent.CopyingAtSpeed() {
		return
	}
	// Steps begin at ticks, so a high rate needs longer ones.
	step := max(scrubStepBytes, r.config.ScrubBytesPerSecond/int64(time.Second/(4*TickInterval)))
	gap := time.Duration(float64(step) / float64(r.config.ScrubBytesPerSecond) * float64(time.Second))
	if r.now < r.front.strainedUntil { // like look-ups, it leaves the disk to writes
		gap *= 1 + lookupRest
	}
	u.nextScrub = r.now + gap
	if u.scrubFrom != 0 {
		r.scrubLog()
		return
	}
	u.scrubbing = true
	r.env.Go(work.Scrub, func() func() {
		wrapped, err := r.store.Scrub(step)
		return r.then("scrub the store", err, func() {
			u.scrubbing = false
			if wrapped {
				u.scrubFrom = 1
			}
		})
	})
}

// scrubLog doesn't mend a rotten entry. It asks the cluster for a checkpoint,
// after which nobody needs that entry.
func (r *Replica) scrubLog() {
	u := &r.upkeep
	from, through := max(u.scrubFrom, u.checkpoint+1), r.state.Stored
	endRound := func() { u.scrubFrom, u.nextScrub = 0, r.now+r.config.ScrubPause }
	// A log that is growing fast will have its checkpoint sooner than the scrubber
	// could finish.
	if from > through || u.scrubFrom > 1 && from > u.scrubFrom {
		endRound()
		return
	}
	u.scrubbing = true
	r.env.Go(work.Scrub, func() func() {
		entries, err := r.log.Read(from, scrubStepBytes)
		rotten := errors.Is(err, wal.ErrDamaged)
		if rotten || errors.Is(err, wal.ErrTrimmed) {
			err = nil
		}
		return r.then("scrub the log", err, func() {
			u.scrubbing, u.scrubFrom = false, from+vsr.Index(len(entries))
			if rotten {
				r.probe("rotten log entry prompts a checkpoint")
				r.repairs.Record("wal", fmt.Sprintf("entry %d is corrupt; the next checkpoint will supersede it", from))
				r.askForCheckpoint()
			}
			if len(entries) == 0 || u.scrubFrom > through {
				endRound()
			}
		})
	})
}
