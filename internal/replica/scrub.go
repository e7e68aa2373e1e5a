package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/flow"
	"github.com/ledgerlog/ledgerlog/internal/rebuild"
	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

const (
	// scrubStepBytes is the least that one step reads.
	scrubStepBytes = 256 << 10
	// scrubSaveInterval is how often the scrubber stores its place, and so how much work a restart repeats.
	scrubSaveInterval = time.Minute
)

// The scrubber rereads stored data, to find corruption before the data is needed. Each round covers the
// store, and then the log since the newest checkpoint. Its rate is what a round in [Config.ScrubPeriod]
// takes. The store keeps a list of what is corrupt in it, which the rebuild agent repairs from peers.
type scrubber struct {
	*shared
	agent            *rebuild.Agent
	space            *diskSpace
	askForCheckpoint func()

	running   bool
	steppedAt time.Duration // when the last step began; after a round, when the pause ends
	savedAt   time.Duration // when the place was last stored

	// The next and the last log entry to check. They are zero while the round is in the store.
	nextEntry, lastEntry vsr.Index
	// roundEndedAt is when the last whole round ended, or when the first round on this disk began.
	roundEndedAt time.Time
}

// open resumes the round of an earlier process.
func (s *scrubber) open() (err error) {
	s.steppedAt, s.savedAt = s.now-time.Hour, s.now
	s.roundEndedAt, err = s.machine.ResumeScrub()
	if s.roundEndedAt.IsZero() {
		s.roundEndedAt = s.env.Wall()
	}
	return err
}

// rate returns the bytes a second to read. A small store is read faster than its period demands,
// except while a rebuild needs the disk's spare time.
func (s *scrubber) rate() float64 {
	needed := float64(s.machine.ScrubRoundBytes()) / s.config.ScrubPeriod.Seconds()
	if s.agent.CopyingAtSpeed() {
		return needed
	}
	return max(needed, float64(s.config.ScrubBytesPerSecond))
}

// tick starts a step if one is due. It is given the entry of the newest checkpoint.
func (s *scrubber) tick(checkpoint vsr.Index) {
	// A replica that is copying verifies all that it stores.
	if s.running || s.agent.Copying() || !s.ioAllows(flow.ScrubIO) {
		return
	}
	if s.now-s.savedAt >= scrubSaveInterval && !s.space.report.Short() {
		s.savePlace()
		return
	}
	// Steps begin only at ticks, so a high rate needs longer steps.
	rate := s.rate()
	dueBytes := rate * (s.now - s.steppedAt).Seconds()
	if dueBytes < scrubStepBytes {
		return
	}
	s.steppedAt = s.now
	if s.nextEntry == 0 {
		s.scrubStore(int64(min(dueBytes, scrubStepBytes+rate*(4*TickInterval).Seconds())))
	} else {
		s.scrubLog(checkpoint)
	}
}

func (s *scrubber) savePlace() {
	s.running, s.savedAt = true, s.now
	roundEndedAt := s.roundEndedAt
	s.goBackground(flow.ScrubIO, work.Scrub, func() func() {
		err := s.machine.SaveScrub(roundEndedAt)
		if vfs.IsNoSpace(err) {
			err = nil // an older place will do
		}
		return s.then("store the scrubber's place", err, func() { s.running = false })
	})
}

func (s *scrubber) scrubStore(stepBytes int64) {
	s.running = true
	s.goBackground(flow.ScrubIO, work.Scrub, func() func() {
		finished, err := s.machine.Scrub(stepBytes)
		return s.then("scrub the store", err, func() {
			s.running = false
			if finished {
				s.nextEntry, s.lastEntry = 1, s.state.ReadableThrough
			}
		})
	})
}

// scrubLog does not repair a corrupt entry. It asks the cluster for a checkpoint, after which
// nobody needs that entry.
func (s *scrubber) scrubLog(checkpoint vsr.Index) {
	from, through := max(s.nextEntry, checkpoint+1), min(s.lastEntry, s.state.ReadableThrough)
	if from > through {
		s.endRound()
		return
	}
	s.running = true
	s.goBackground(flow.ScrubIO, work.Scrub, func() func() {
		entries, err := s.log.Read(from, scrubStepBytes)
		corrupt := errors.Is(err, wal.ErrDamaged)
		if corrupt || errors.Is(err, wal.ErrTrimmed) {
			err = nil
		}
		return s.then("scrub the log", err, func() {
			s.running = false
			s.nextEntry = from + vsr.Index(len(entries))
			if corrupt {
				s.probe("corrupt log entry prompts a checkpoint")
				s.repairs.Record("wal", fmt.Sprintf("entry %d is corrupt; the next checkpoint will supersede it", from))
				s.askForCheckpoint()
			}
			if len(entries) == 0 || s.nextEntry > through {
				s.endRound()
			}
		})
	})
}

func (s *scrubber) endRound() {
	s.nextEntry, s.lastEntry = 0, 0
	s.steppedAt = s.now + s.config.ScrubPause
	s.roundEndedAt = s.env.Wall()
}

func (s *scrubber) describe() status.Scrub {
	return status.Scrub{Age: max(s.env.Wall().Sub(s.roundEndedAt), 0), Period: s.config.ScrubPeriod}
}
