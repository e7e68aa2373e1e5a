package statemachine

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/kept"
)

// A ClosureBound is an upper bound on the seconds that a log had closed while no timeline recorded that.
// To close a second too many costs a client a new id, whereas a second too few can make a payment twice.
type ClosureBound struct {
	// Through is the last position whose segment may have closed its seconds in that way, or zero.
	Through ledger.Position
	// Later is the log's next snapshot. No second reopens, so that snapshot has all those seconds.
	Later *checkpoint.Manifest
	// Age is the greatest that the log may have reached. If Later is nil, the bound is what retention allowed at this age.
	Age time.Duration
	// AnyRetention says that retention may have been shortened since the checkpoint, with no record of that change.
	AnyRetention bool
}

// RedoTerms follows the last call of [Machine.RollForward]. It is given the changes since the checkpoint, and
// the segments of history, which must all be on disk. It must not run beside Compact.
//
// It closes the seconds that the old log had closed, but deletes no record: the new log does that once its own archive has them.
func (m *Machine) RedoTerms(changes Timeline, segments []checkpoint.Segment, bound ClosureBound) error {
	if err := m.ensureAccounts(); err != nil {
		return err
	}
	s := m.state
	before := s.timeline.last()
	if len(changes) > 0 {
		terms := changes.last()
		limits, err := DecodeSettings(terms.Limits)
		if err != nil {
			return err
		}
		if err := m.release.Stored().Check(terms.Version); err != nil {
			return err
		}
		s.timeline, s.settings = slices.Concat(s.timeline, changes), s.settings.WithLimits(limits)
		s.applied.Roster.Version, s.applied.Time = terms.Version, max(s.applied.Time, terms.Time)
	}
	recorded, recordedErr := m.secondsClosedSince(&s, before, segments)
	unrecorded, unrecordedErr := m.secondsWithin(&s, bound, segments)
	if err := cmp.Or(recordedErr, unrecordedErr); err != nil {
		return err
	}
	closed := slices.Concat(recorded, unrecorded)
	s.spent.closed = s.spent.closed.with(closed)
	if s.thinning != nil {
		s.thinning.closed = s.thinning.closed.with(closed)
	}
	m.replaceState(s)
	return nil
}

// secondsClosedSince returns the seconds that the state's terms close, and some earlier terms may not.
func (m *Machine) secondsClosedSince(s *replicatedState, before Terms, segments []checkpoint.Segment) ([]secondRange, error) {
	now, after := s.timeline.last(), before.ClosedThrough
	if now.ClosesSparse != before.ClosesSparse {
		after = 0
	}
	closed, sparse, err := m.secondsClosedBy(segments, after, now.ClosedThrough)
	if now.ClosesSparse {
		closed = slices.Concat(closed, sparse, s.spent.sparse.ranges())
	}
	return closed, err
}

// secondsWithin returns those of the segments' seconds that a bound allows.
func (m *Machine) secondsWithin(s *replicatedState, bound ClosureBound, segments []checkpoint.Segment) ([]secondRange, error) {
	if bound.Later == nil {
		closed, _, err := m.secondsClosedBy(segments, 0, min(bound.Through, s.thinnableThrough(segments, max(bound.Age, s.applied.Age), bound.AnyRetention)))
		return closed, err
	}
	later, err := decodeSpentIDs(bound.Later.SpentIDs)
	if err != nil {
		return nil, err
	}
	closable, _, err := m.secondsClosedBy(segments, 0, bound.Through)
	return intersect(closable, later.closed.ranges()), err
}

// intersect returns the seconds that are in both of two sorted lists of disjoint ranges.
func intersect(a, b []secondRange) (both []secondRange) {
	for len(a) > 0 && len(b) > 0 {
		if a[0].last > b[0].last {
			a, b = b, a
		}
		if first := max(a[0].first, b[0].first); first <= a[0].last {
			both = append(both, secondRange{first, a[0].last})
		}
		a = a[1:]
	}
	return both
}

// thinnableThrough returns the last position that retention would allow to be thinned at some age of the log.
func (s *replicatedState) thinnableThrough(segments []checkpoint.Segment, age time.Duration, anyRetention bool) (through ledger.Position) {
	history, retention := s.history.Snapshot(), s.settings.Limits().actualRetention(s.rules())
	retained := history.FirstRetained(retention, 0, age)
	for _, each := range segments {
		if (anyRetention || each.End() <= retained) && each.LastAge <= age-s.rules().MinThinningAge {
			through = each.End() - 1
		}
	}
	return through
}

// secondsClosedBy is a dry run of the thinning of the whole segments between two positions.
func (m *Machine) secondsClosedBy(segments []checkpoint.Segment, after, through ledger.Position) (closed, sparse []secondRange, err error) {
	trial := *m.snapshot.Load()
	trial.thinning = new(thinning)
	for _, each := range segments {
		if each.Thinned() || each.First <= after || each.End()-1 > through {
			continue
		}
		for done := false; !done; {
			if done, err = m.sift(&trial, each.Span, true, func(*kept.Receipt) {}); err != nil {
				return nil, nil, err
			}
		}
	}
	return trial.thinning.closed.ranges(), trial.thinning.sparse.ranges(), nil
}
