package replica

import (
	"errors"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

const scrubStepBytes = 256 << 10

// upkeep schedules the background work of the store and the log, in short steps,
// with at most one queued on each lane.
type upkeep struct {
	flushing, compacting, scrubbing bool

	checkpoint vsr.Index // the newest seen
	trimTo     vsr.Index // the one before it
	trimmed    vsr.Index

	nextScrub time.Duration
	scrubFrom vsr.Index // the next log entry to check; zero while the store has its turn
}

func (r *Replica) tickUpkeep() {
	r.maintain()
	r.scrub()
}

func (r *Replica) maintain() {
	u, stored := &r.upkeep, r.store.State()
	// The log is kept from the checkpoint before the newest, so that a peer that is
	// a little behind can catch up without copying one.
	if newest := stored.Checkpoint.Base.Index; newest > u.checkpoint {
		u.trimTo, u.checkpoint = u.checkpoint, newest
	}
	switch through := min(u.trimTo, r.agent.KeepLogAfter()); {
	case u.flushing:
	case stored.FlushDue:
		r.step(work.Flush, &u.flushing, "write a segment or checkpoint", r.store.Flush)
	case through > u.trimmed && through <= r.state.Stored:
		u.trimmed = through
		r.step(work.Flush, &u.flushing, "trim the log", func() error { return r.log.Trim(through) })
	case r.log.Due():
		r.step(work.Flush, &u.flushing, "prepare a log file", r.log.Prepare)
	}
	if !u.compacting && stored.CompactDue {
		r.step(work.Compact, &u.compacting, "maintain the id index", r.store.Compact)
	}
}

func (r *Replica) step(lane work.Lane, busy *bool, what string, do func() error) {
	*busy = true
	r.env.Go(lane, func() func() {
		return r.then(what, do(), func() {
			*busy, r.executor.waiting = false, r.executor.blocked
			r.maintain()
		})
	})
}

// scrub rereads the store and then the log since the newest checkpoint. The
// store lists its own damage, which the rebuild agent repairs.
func (r *Replica) scrub() {
	u := &r.upkeep
	if u.scrubbing || r.now < u.nextScrub || r.agent.Busy() {
		return
	}
	u.nextScrub = r.now + time.Second*scrubStepBytes/time.Duration(r.config.ScrubBytesPerSecond)
	if u.scrubFrom != 0 {
		r.scrubLog()
		return
	}
	u.scrubbing = true
	r.env.Go(work.Scrub, func() func() {
		wrapped, err := r.store.Scrub(scrubStepBytes)
		return r.then("scrub the store", err, func() {
			if u.scrubbing = false; wrapped {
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
				r.logger.Warn("a log entry has rotted; asking for a checkpoint to supersede it", "entry", from)
				r.askForCheckpoint()
			}
			if len(entries) == 0 || u.scrubFrom > through {
				endRound()
			}
		})
	})
}

// askForCheckpoint doesn't wait for the outcome: whoever needs one asks again.
func (r *Replica) askForCheckpoint() {
	r.enqueue(vsr.KindCheckpoint, nil, r.Position(), request{0, func([]ledger.Receipt, error) {}})
}
