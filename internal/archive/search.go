package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
)

// searchFanOut is how many probes a round of a search makes side by side. A round takes two round trips to the bucket.
const searchFanOut = 8

// SearchTime returns the first segment that has a record later than a time in Unix nanoseconds, or [ErrNotArchived].
// It also returns the position after the last earlier segment. No segment lies between the two.
//
// It is a k-ary search over positions, since times never fall. A probe that fails counts only if no other probe of its round has helped.
func (a Archive) SearchTime(ctx context.Context, time int64, parallel func(pieces int, do func(piece int))) (best Segment, low order.Position, outcome error) {
	low, outcome = 1, fmt.Errorf("so late a time is %w", ErrNotArchived)
	// Any better segment lies within [low, high).
	for high := order.Position(math.MaxInt64); low < high; {
		probes, width := probesWithin(low, high), high-low
		found, errs := make([]Segment, len(probes)), make([]error, len(probes))
		parallel(len(probes), func(i int) { found[i], errs[i] = a.timedSegmentFrom(ctx, probes[i]) })
		var failure error
		for i, probe := range probes {
			switch s, err := found[i], errs[i]; {
			case probe < low || probe >= high:
			case errors.Is(err, ErrNotArchived):
				high = probe
			case err != nil:
				failure = cmp.Or(failure, err)
			case s.LastTime > time:
				best, outcome, high = s, nil, min(probe, s.First)
			default:
				low = s.Last + 1
			}
		}
		if low < high && high-low == width {
			return Segment{}, 0, failure
		}
	}
	return best, low, outcome
}

// probesWithin returns ascending positions within [low, high). They grow geometrically while the archive's end is unknown, and are evenly spaced afterwards.
func probesWithin(low, high order.Position) (probes []order.Position) {
	if high == math.MaxInt64 {
		const growth = 32 // so that the first round reaches a trillion
		for step := order.Position(growth); len(probes) < searchFanOut && step < (high-low)/growth; step *= growth {
			probes = append(probes, low+step)
		}
		if len(probes) > 0 {
			return probes
		}
	}
	count := min(searchFanOut, high-low)
	for i := range count {
		probes = append(probes, low+(high-low)/count*i+(high-low)/count/2)
	}
	return probes
}
