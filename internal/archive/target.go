package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sort"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/notation"
	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// A Target is a place in history, as an operator names it. The zero Target is the archive's end.
type Target struct {
	Position order.Position
	Time     time.Time
}

// UnmarshalText reads a position, a time with its zone, or "latest".
func (t *Target) UnmarshalText(text []byte) error {
	if p, ok := notation.ParsePosition(string(text)); ok && p > 0 && p <= math.MaxInt64 {
		*t = Target{Position: order.Position(p)}
	} else if at, ok := notation.ParseTime(string(text)); ok && at.Equal(time.Unix(0, at.UnixNano())) {
		*t = Target{Time: at}
	} else if string(text) == "latest" {
		*t = Target{}
	} else {
		return fmt.Errorf("%q is not a position from 1 on, a time with its zone such as 2027-01-31T17:00:00Z, or the word latest", text)
	}
	return nil
}

// ErrBeyondEnd reports a target that the archive has not reached.
var ErrBeyondEnd = errors.New("the archive does not reach that far")

// A Point is an instant in the life of a log. A position alone is a span of time, in which settings may change and history may expire.
type Point struct {
	Position order.Position // the last that had been assigned
	Time     int64          // in Unix nanoseconds; zero for the last instant at which the log ended at Position
}

// Includes reports whether an entry was executed by this point, given the entry's time and the last position after the entry.
func (p Point) Includes(position order.Position, time int64) bool {
	return position < p.Position || position == p.Position && (p.Time == 0 || time <= p.Time)
}

// Earlier returns the earlier of two points.
func (p Point) Earlier(other Point) Point {
	if p.Includes(other.Position, cmp.Or(other.Time, math.MaxInt64)) {
		return other
	}
	return p
}

// SnapshotsUpTo returns the snapshots that a point includes. A restore to the point starts from the last of them, so a pruning keeps that one.
func (v Inventory) SnapshotsUpTo(ctx context.Context, p Point) (_ []Moment, err error) {
	count := sort.Search(len(v.Snapshots), func(i int) bool {
		s := Snapshot{Moment: v.Snapshots[i]}
		if s.Position == p.Position && p.Time != 0 && err == nil {
			s, err = v.Snapshot(ctx, s.Moment)
		}
		return !p.Includes(s.Position, s.Time)
	})
	return v.Snapshots[:count], err
}

// Resolve returns a target's point. The position of a time is the last that was written at that time or before.
func (v Inventory) Resolve(ctx context.Context, t Target) (p Point, err error) {
	switch {
	case len(v.Snapshots) == 0:
		return p, ErrNoSnapshot
	case t.Position > v.End():
		return p, v.errBeyondEnd()
	case t.Time.IsZero():
		return Point{Position: cmp.Or(t.Position, v.End())}, nil
	}
	p.Time = max(t.Time.UnixNano(), 1)
	p.Position, err = v.positionAt(ctx, p.Time)
	return p, err
}

func (v Inventory) errBeyondEnd() error {
	return fmt.Errorf("%w: it ends at position %d, which is what `latest` names", ErrBeyondEnd, v.End())
}

func (v Inventory) positionAt(ctx context.Context, at int64) (order.Position, error) {
	s, _, err := v.SearchTime(ctx, at, sideBySide) // imported records of one time may fill many segments
	if errors.Is(err, ErrNotArchived) {
		if err := v.checkReaches(ctx, at); err != nil {
			return 0, err
		}
		s.First, s.FirstTime = v.End()+1, at+1
	} else if err != nil {
		return 0, err
	}
	last := s.First - 1
	if s.FirstTime <= at {
		err = Archive{Bucket: v.Bucket, Log: s.Log}.Scan(ctx, s.Listing(), func(block []ledger.StoredRecord) error {
			for i := 0; i < len(block) && block[i].Time <= at; i++ {
				last = block[i].Position
			}
			return nil
		})
		return last, err
	}
	if last == 0 {
		return 0, nil
	}
	if reached, err := v.hasReached(ctx, Point{last, at}); reached || err != nil {
		return last, err
	}
	chain, err := v.Predecessors(ctx)
	for _, earlier := range chain {
		if last > earlier.Last {
			break
		}
		if reached, err := earlier.From.hasReached(ctx, Point{last, at}); reached || err != nil {
			return last, err
		}
	}
	unknown := fmt.Errorf("that time is %w: it is before position %d, and no record just before that position is there", ErrNotArchived, s.First)
	return 0, cmp.Or(err, errors.Join(v.Losses(Range{1, last})...), unknown)
}

// checkReaches is given a time that no archived record follows. It returns nil if a snapshot or a record shows that nothing more
// had been written by then. A record of that very time does, since the archive ends between entries, and after any import.
func (v Inventory) checkReaches(ctx context.Context, at int64) error {
	newest, err := v.Snapshot(ctx, v.Snapshots[len(v.Snapshots)-1])
	if err == nil && newest.Time >= at {
		return nil
	}
	_, _, searchErr := v.SearchTime(ctx, at-1, sideBySide)
	if errors.Is(searchErr, ErrNotArchived) {
		return cmp.Or(err, v.errBeyondEnd())
	}
	return searchErr
}

// hasReached reports whether the archive shows that the log had assigned a point's position by that point's time.
// It is given a point that no archived record before that position follows.
func (v Inventory) hasReached(ctx context.Context, p Point) (bool, error) {
	if len(v.Overlapping(Range{p.Position, p.Position})) > 0 {
		return true, nil
	}
	earlier, err := v.SnapshotsUpTo(ctx, p) // without the record, only a snapshot can
	return len(earlier) > 0 && earlier[len(earlier)-1].Position == p.Position, err
}
