package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/order"
)

// A Target is a place in history, as an operator names it. The zero Target is the archive's end.
type Target struct {
	Position order.Position
	Time     time.Time
}

// UnmarshalText reads a position, a time in RFC 3339, or "latest".
func (t *Target) UnmarshalText(text []byte) error {
	if p, err := strconv.ParseUint(string(text), 10, 63); err == nil && p > 0 {
		*t = Target{Position: order.Position(p)}
	} else if at, err := time.Parse(time.RFC3339Nano, string(text)); err == nil && at.Equal(time.Unix(0, at.UnixNano())) {
		*t = Target{Time: at}
	} else if string(text) == "latest" {
		*t = Target{}
	} else {
		return fmt.Errorf("%q is not a position from 1 on, a time such as 2027-01-31T17:00:00Z, or the word latest", text)
	}
	return nil
}

// ErrBeyondEnd reports a target that the archive has not reached.
var ErrBeyondEnd = errors.New("the archive does not reach that far")

// Resolve returns a target's position. That of a time is the last position that was written at that time or before.
func (v Inventory) Resolve(ctx context.Context, t Target) (order.Position, error) {
	beyond := fmt.Errorf("%w: it ends at position %d, which is what `latest` names", ErrBeyondEnd, v.End())
	switch {
	case len(v.Snapshots) == 0:
		return 0, ErrNoSnapshot
	case t.Position > v.End():
		return 0, beyond
	case t.Time.IsZero():
		return cmp.Or(t.Position, v.End()), nil
	}
	at := t.Time.UnixNano()
	s, err := v.SegmentAfter(ctx, at-1) // records of one time are of one entry, and so in one segment
	if errors.Is(err, ErrNotArchived) {
		// Only a later snapshot shows that nothing more had been written by then.
		newest, err := v.Snapshot(ctx, v.Snapshots[len(v.Snapshots)-1])
		if err != nil || newest.Time < at {
			return 0, cmp.Or(err, beyond)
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
	if before := (Range{last, last}); last > 0 && len(v.Overlapping(before)) == 0 {
		unknown := fmt.Errorf("that time is %w: it is before position %d, and no record just before that position is there", ErrNotArchived, s.First)
		return 0, cmp.Or(errors.Join(v.Losses(Range{1, last})...), unknown)
	}
	return last, nil
}
