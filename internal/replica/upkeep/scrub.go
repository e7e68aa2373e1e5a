package upkeep

import (
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/background"
	"github.com/ledgerlog/ledgerlog/internal/replica/loop"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/storage/repair"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
)

const (
	// scrubStepBytes is the least that one step reads.
	scrubStepBytes = 256 << 10
	// scrubSaveInterval is how often the scrubber stores its place, and so how much work a restart repeats.
	scrubSaveInterval = time.Minute
)

// The Scrubber rereads stored data, to find corruption before the data is needed. Each round covers the
// store, the hard state, the log since the newest checkpoint, and the posting lists. Its rate is what a round in [ScrubConfig.Period]
// takes. The store keeps a list of what is corrupt in it, which the rebuild agent repairs from peers.
type Scrubber struct {
	host   Host
	config ScrubConfig
	store  ScrubbedStore
	log    *wal.Log
	lists  *postings.Index
	copier Copier
	space  *Space

	running   bool
	steppedAt time.Duration // when the last step began; after a round, when the pause ends
	savedAt   time.Duration // when the place was last stored

	skippedDueAt time.Duration // when corruption in the part of the log that the start has skipped is reported again

	markerQueued bool // a job of scrubMarker has not ended

	// The next and the last log entry to check. They are zero while the round is in the store.
	nextEntry, lastEntry vsr.Index
	inLists              bool // the round has reached the posting lists
	// roundEndedAt is when the last whole round ended, or when the first round on this disk began.
	roundEndedAt time.Time
}

// A ScrubbedStore is the store's own scrubber, which a [Scrubber] paces.
type ScrubbedStore interface {
	Scrub(budgetBytes int64) (wrapped bool, err error)
	ScrubMarker() error
	ScrubRoundBytes() int64
	DamagedFallback() []blob.Ref
	SaveScrub(roundEndedAt time.Time) error
	ResumeScrub() (roundEndedAt time.Time, err error)
}

// ScrubConfig sets a [Scrubber]'s pace.
type ScrubConfig struct {
	Period         time.Duration // in which all stored data is reread
	Pause          time.Duration // between rounds
	BytesPerSecond int64         // the least rate
	Repairs        *repair.Recorder
}

// NewScrubber returns the scrubber of the disk that space measures. Call Open before Tick.
func NewScrubber(space *Space, config ScrubConfig, store ScrubbedStore, lists *postings.Index) *Scrubber {
	return &Scrubber{host: space.host, config: config, store: store, log: space.log, lists: lists, copier: space.copier, space: space}
}

// Open resumes the round of an earlier process.
func (s *Scrubber) Open() (err error) {
	s.steppedAt, s.savedAt = s.host.Now()-time.Hour, s.host.Now()
	s.roundEndedAt, err = s.store.ResumeScrub()
	if s.roundEndedAt.IsZero() {
		s.roundEndedAt = s.host.Wall()
	}
	return err
}

// rate returns the bytes a second to read. A small store is read faster than its period demands,
// except while a rebuild needs the disk's spare time.
func (s *Scrubber) rate() float64 {
	needed := float64(s.store.ScrubRoundBytes()+s.lists.Bytes()) / s.config.Period.Seconds()
	if s.copier.CopyingAtSpeed() {
		return needed
	}
	return max(needed, float64(s.config.BytesPerSecond))
}

// Tick starts a step if one is due. It is given the entry of the newest checkpoint.
func (s *Scrubber) Tick(checkpoint vsr.Index) {
	// A replica that is copying verifies all that it stores.
	if s.running || s.copier.Copying() || !s.host.Background().Allows(background.Scrub) {
		return
	}
	if s.host.Now()-s.savedAt >= scrubSaveInterval && !s.space.report.Short() {
		s.savePlace()
		return
	}
	// Steps begin only at ticks, so a high rate needs longer steps.
	rate := s.rate()
	dueBytes := rate * (s.host.Now() - s.steppedAt).Seconds()
	if dueBytes < scrubStepBytes {
		return
	}
	s.steppedAt = s.host.Now()
	stepBytes := int64(min(dueBytes, scrubStepBytes+rate*(4*loop.TickInterval).Seconds()))
	switch {
	case s.log.Skips(checkpoint) && s.host.Now() >= s.skippedDueAt:
		s.scrubSkipped(stepBytes)
	case s.inLists:
		s.scrubLists(stepBytes)
	case s.nextEntry == 0:
		s.scrubStore(stepBytes)
	default:
		s.scrubLog(checkpoint)
	}
}

func (s *Scrubber) savePlace() {
	s.running, s.savedAt = true, s.host.Now()
	roundEndedAt := s.roundEndedAt
	s.host.Background().Go(background.Scrub, work.Scrub, func() func() {
		err := s.store.SaveScrub(roundEndedAt)
		if vfs.IsNoSpace(err) {
			err = nil // an older place will do
		}
		return s.host.Then("store the scrubber's place", err, func() { s.running = false })
	})
}

func (s *Scrubber) scrubStore(stepBytes int64) {
	s.running = true
	s.host.Background().Go(background.Scrub, work.Scrub, func() func() {
		finished, err := s.store.Scrub(stepBytes)
		suspect := finished && !s.log.HardStateLooksIntact()
		return s.host.Then("scrub the store", err, func() {
			s.running = false
			if finished {
				s.nextEntry, s.lastEntry = 1, s.host.State().ReadableThrough
				s.replaceDamagedFallback()
				s.scrubMarker()
			}
			if suspect {
				s.scrubHardState()
			}
		})
	})
}

// scrubMarker runs on the lane that commits and deletes checkpoints, since it may write. The round does not wait for that lane.
func (s *Scrubber) scrubMarker() {
	if s.markerQueued {
		return
	}
	s.markerQueued = true
	s.host.Go(work.Flush, func() func() {
		return s.host.Then("scrub the checkpoint's marker", s.store.ScrubMarker(), func() { s.markerQueued = false })
	})
}

func (s *Scrubber) replaceDamagedFallback() {
	if damaged := s.store.DamagedFallback(); len(damaged) > 0 {
		s.config.Repairs.Record(damaged[0].Path(), "this file of the previous checkpoint is damaged; the next checkpoint will supersede it")
		s.host.AskForCheckpoint()
	}
}

// scrubHardState runs on the lane that writes the hard state. Commits wait for that lane, so this runs only on suspicion.
func (s *Scrubber) scrubHardState() {
	s.running = true
	s.host.Go(work.Log, func() func() {
		return s.host.Then("scrub the hard state", s.log.ScrubHardState(s.config.Repairs), func() { s.running = false })
	})
}

// scrubSkipped verifies the part of the log that the start has left unread. That comes before the round.
func (s *Scrubber) scrubSkipped(stepBytes int64) {
	s.running = true
	s.host.Background().Go(background.Scrub, work.Scrub, func() func() {
		err := s.log.ScanSkipped(stepBytes)
		corrupt := errors.Is(err, wal.ErrDamaged)
		if corrupt {
			err = nil
		}
		return s.host.Then("scrub the log", err, func() {
			s.running = false
			if corrupt {
				s.skippedDueAt = s.host.Now() + s.config.Pause
				s.supersede("an entry that the start did not need")
			}
		})
	})
}

// supersede does not repair a corrupt entry. It asks the cluster for a checkpoint, after which nobody needs that entry.
func (s *Scrubber) supersede(entry string) {
	s.host.Probe("corrupt log entry prompts a checkpoint")
	s.config.Repairs.Record("wal", entry+" is corrupt; the next checkpoint will supersede it")
	s.host.AskForCheckpoint()
}

func (s *Scrubber) scrubLog(checkpoint vsr.Index) {
	from, through := max(s.nextEntry, checkpoint+1), min(s.lastEntry, s.host.State().ReadableThrough)
	if from > through {
		s.endLog()
		return
	}
	s.running = true
	s.host.Background().Go(background.Scrub, work.Scrub, func() func() {
		entries, err := s.log.Read(from, scrubStepBytes)
		corrupt := errors.Is(err, wal.ErrDamaged)
		if corrupt || errors.Is(err, wal.ErrTrimmed) {
			err = nil
		}
		return s.host.Then("scrub the log", err, func() {
			s.running = false
			s.nextEntry = from + vsr.Index(len(entries))
			if corrupt {
				s.supersede(fmt.Sprint("entry ", from))
			}
			if len(entries) == 0 || s.nextEntry > through {
				s.endLog()
			}
		})
	})
}

func (s *Scrubber) endLog() {
	s.inLists = s.lists.Bytes() > 0
	if !s.inLists {
		s.endRound()
	}
}

func (s *Scrubber) scrubLists(stepBytes int64) {
	s.running = true
	s.host.Background().Go(background.Scrub, work.Scrub, func() func() {
		finished, err := s.lists.Scrub(stepBytes)
		return s.host.Then("scrub the posting lists", err, func() {
			s.running = false
			if finished {
				s.endRound()
			}
		})
	})
}

func (s *Scrubber) endRound() {
	s.inLists = false
	s.nextEntry, s.lastEntry = 0, 0
	s.steppedAt = s.host.Now() + s.config.Pause
	s.roundEndedAt = s.host.Wall()
}

// Describe is for status.
func (s *Scrubber) Describe() status.Scrub {
	return status.Scrub{Age: max(s.host.Wall().Sub(s.roundEndedAt), 0), Period: s.config.Period}
}
