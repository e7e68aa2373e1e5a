package history

import (
	"errors"
	"fmt"
	"math"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// A Point is a position or a time. The zero Point is neither, and stands for a default.
type Point struct {
	kind     pointKind
	position ledger.Position
	time     int64 // in Unix nanoseconds
}

type pointKind uint8

const (
	unset pointKind = iota
	byPosition
	byTime
)

// AtPosition returns the Point of a position.
func AtPosition(p ledger.Position) Point { return Point{kind: byPosition, position: p} }

// AtTime returns the Point of a time in Unix nanoseconds.
func AtTime(time int64) Point { return Point{kind: byTime, time: min(max(time, 0), math.MaxInt64-1)} }

// A RangeError says that a question is about positions that the log does not have, or about a range that is reversed.
type RangeError string

func (e RangeError) Error() string { return string(e) }

func beyondEnd(p, end ledger.Position) error {
	return RangeError(fmt.Sprintf("position %d is beyond the end of the log, which is at %d", p, end))
}

// first returns the first position at or after a point, in a log that has the given last position.
func (v *View) first(p Point, end ledger.Position) (ledger.Position, error) {
	switch {
	case p.kind == byTime:
		return v.searchTime(p.time, end)
	case p.position > end+1:
		return 0, beyondEnd(p.position, end)
	}
	return max(p.position, 1), nil
}

// last returns the last position at or before a point, or zero.
func (v *View) last(p Point, end ledger.Position) (ledger.Position, error) {
	switch {
	case p.kind == unset:
		return end, nil
	case p.kind == byTime:
		later, err := v.searchTime(p.time+1, end)
		return later - 1, err
	case p.position > end:
		return 0, beyondEnd(p.position, end)
	}
	return p.position, nil
}

// searchTime returns the first position whose record has at least a time, or end+1. It is a binary search, since times never fall.
func (v *View) searchTime(time int64, end ledger.Position) (ledger.Position, error) {
	if time > v.Retained.Time() {
		return end + 1, nil
	}
	start := min(v.Retained.Oldest(), end+1)
	found, certain, err := v.searchBetween(time, start, end+1)
	if !certain && err == nil {
		certain, err = v.Retained.ExpiredBefore(time)
	}
	if certain || err != nil {
		return found, err
	}
	if v.Archive != nil {
		segment, exists, err := v.Archive.SegmentAfter(time - 1)
		err = v.fromArchive(err)
		if err == nil && exists && segment.First < start {
			found, certain, err = v.searchBetween(time, segment.First, min(segment.Last+1, start))
		}
		if certain || err != nil {
			return found, err
		}
	}
	return found, v.checkEarlier(found-1, time)
}

// checkEarlier returns nil only if a record that is no longer retained is earlier than a time, as that record or the gap in its place shows.
// It is not enough that the record seems to exist: a cache may still have a segment that the search did not see, because it was pruned.
func (v *View) checkEarlier(p ledger.Position, time int64) error {
	if v.Archive == nil {
		return &storage.ExpiredError{Oldest: v.Retained.Oldest()}
	}
	records, err := v.recordsAt(p)
	if _, gone := errors.AsType[*storage.ExpiredError](err); gone {
		if earlier, err := v.Archive.PrunedBefore(p, time); earlier || err != nil {
			return v.fromArchive(err)
		}
	}
	if err == nil && records[0].Time >= time {
		return &storage.ExpiredError{Oldest: p + 1}
	}
	return err
}

// searchBetween is searchTime among the positions from the start of a segment, and before high.
// The result is certain unless a record before that segment could have the time too.
func (v *View) searchBetween(time int64, start, high ledger.Position) (_ ledger.Position, certain bool, _ error) {
	certain = start == 1
	for low := start; low < high; {
		middle := low + (high-low)/2
		records, err := v.recordsAt(middle)
		if err != nil {
			return 0, false, err
		}
		if records[0].Time < time {
			low, certain = middle+1, true
		} else {
			high = middle
		}
		if high == start && records[0].Time == time {
			first, err := v.Retained.Expand(records, 0)
			if err != nil {
				return 0, false, err
			}
			certain = certain || !first[0].MayBeImported()
		}
	}
	return high, certain, nil
}
