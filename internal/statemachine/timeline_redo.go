package statemachine

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/kept"
)

// RedoTerms follows the last call of [Machine.RollForward]. It is given the changes since the checkpoint, and
// the segments of history, which must all be on disk. It must not run beside Compact.
//
// It closes the seconds that the old log had closed, but deletes no record: the new log does that once its own archive has them.
func (m *Machine) RedoTerms(changes Timeline, segments []checkpoint.Segment) error {
	if err := m.ensureAccounts(); err != nil {
		return err
	}
	s := m.state
	after := s.timeline.last().ClosedThrough
	if len(changes) > 0 {
		terms := changes.last()
		limits, err := DecodeSettings(terms.Limits)
		if err != nil {
			return err
		}
		if err := m.release.Versions().Check(terms.Version); err != nil {
			return err
		}
		s.timeline, s.settings = slices.Concat(s.timeline, changes), s.settings.WithLimits(limits)
		s.applied.Roster.Version, s.applied.Time = terms.Version, max(s.applied.Time, terms.Time)
	}
	closed, err := m.secondsClosedBy(segments, after, s.closedThrough(segments))
	if err != nil {
		return err
	}
	s.spent.closed = s.spent.closed.with(closed)
	if s.thinning != nil {
		s.thinning.closed = s.thinning.closed.with(closed)
	}
	m.replaceState(s)
	return nil
}

// closedThrough returns [Terms.ClosedThrough]. A log with no timeline may have closed all that its retention allowed.
// To close a second too many costs a client a new id, whereas a second too few can make a payment twice.
func (s *replicatedState) closedThrough(segments []checkpoint.Segment) (through ledger.Position) {
	if s.rules().KeepsTimeline {
		return s.timeline.last().ClosedThrough
	}
	history, retention := s.history.Snapshot(), s.settings.Limits().actualRetention(s.rules())
	retained := history.FirstRetained(retention, 0, s.applied.Age)
	for _, each := range segments {
		if each.End() <= retained && each.LastAge <= s.applied.Age-s.rules().MinThinningAge {
			through = each.End() - 1
		}
	}
	return through
}

// secondsClosedBy is a dry run of the thinning of the whole segments between two positions.
func (m *Machine) secondsClosedBy(segments []checkpoint.Segment, after, through ledger.Position) (closed []secondRange, err error) {
	trial := *m.snapshot.Load()
	trial.thinning = new(thinning)
	for _, each := range segments {
		if each.Thinned() || each.First <= after || each.First > through {
			continue
		}
		for done := false; !done; {
			if done, err = m.sift(&trial, each.Span, func(*kept.Receipt) {}); err != nil {
				return nil, err
			}
		}
	}
	for _, page := range trial.thinning.closed.pages {
		closed = append(closed, page.ranges()...)
	}
	return closed, nil
}
