package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/flow"
	"github.com/ledgerlog/ledgerlog/internal/rebuild"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// scrubStepBytes is the least that one step reads.
const scrubStepBytes = 256 << 10

// The scrubber rereads stored data at a limited rate, to find corruption before the data is needed.
// Each round covers the store, and then the log since the newest checkpoint. The store keeps a
// list of what is corrupt in it, which the rebuild agent repairs from peers.
type scrubber struct {
	*shared
	agent            *rebuild.Agent
	askForCheckpoint func()

	running    bool
	nextStepAt time.Duration
	nextEntry  vsr.Index // the next log entry to check; zero while the round is in the store
}

// tick starts a step if one is due. It is given the entry of the newest checkpoint.
func (s *scrubber) tick(checkpoint vsr.Index) {
	// A rebuild gets the disk's spare time instead, and verifies all that it reads anyway.
	rebuilding := s.agent.Copying() || s.agent.CopyingAtSpeed()
	if s.running || s.now < s.nextStepAt || rebuilding || !s.ioAllows(flow.ScrubIO) {
		return
	}
	// Steps begin only at ticks, so a high rate needs longer steps.
	stepBytes := max(scrubStepBytes, s.config.ScrubBytesPerSecond/int64(time.Second/(4*TickInterval)))
	gap := time.Duration(float64(stepBytes) / float64(s.config.ScrubBytesPerSecond) * float64(time.Second))
	s.nextStepAt = s.now + gap
	if s.nextEntry == 0 {
		s.scrubStore(stepBytes)
	} else {
		s.scrubLog(checkpoint)
	}
}

func (s *scrubber) scrubStore(stepBytes int64) {
	s.running = true
	s.goBackground(flow.ScrubIO, work.Scrub, func() func() {
		finished, err := s.machine.Scrub(stepBytes)
		return s.then("scrub the store", err, func() {
			s.running = false
			if finished {
				s.nextEntry = 1
			}
		})
	})
}

// scrubLog does not repair a corrupt entry. It asks the cluster for a checkpoint, after which
// nobody needs that entry.
func (s *scrubber) scrubLog(checkpoint vsr.Index) {
	from, through := max(s.nextEntry, checkpoint+1), s.state.ReadableThrough
	// If a checkpoint has overtaken the scrubber, the log is growing faster than it can be scrubbed.
	overtaken := s.nextEntry > 1 && from > s.nextEntry
	if from > through || overtaken {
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
	s.nextEntry = 0
	s.nextStepAt = s.now + s.config.ScrubPause
}
