package archive

import (
	"context"
	"errors"
	"math"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// A Gap is a range that was pruned, or expired unarchived.
type Gap struct {
	Range
	// LastTime is a time in Unix nanoseconds that no record of the gap follows, and as a rule the last record's. It is zero if that is not known.
	LastTime int64 `json:"last_time,omitempty"`
	// EndsIn is the fingerprint of the last segment, which tells the gap from a copy's. It is zero before cluster version 7.
	EndsIn checkpoint.Fingerprint `json:"ends_in,omitzero"`
}

// RecordGap writes a gap, unless that range has one.
func (a Archive) RecordGap(ctx context.Context, gap Gap) (err error) {
	if gap.EndsIn, err = a.fingerprintThrough(gap.Last); err == nil {
		_, err = establish(ctx, a, a.gapName(gap.Range), gap)
	}
	return err
}

// InRecordedGap reports whether a gap that has an object includes a position.
func (a Archive) InRecordedGap(ctx context.Context, p order.Position) (bool, error) {
	gaps, err := a.listRanges(ctx, gapsDir, p, math.MaxInt)
	return len(Holes(Range{p, p}, gaps)) == 0, err
}

// TimeOfPruned returns the time of the record at which a gap ends, in this log or an earlier one. It returns zero if that is not known.
func (a Archive) TimeOfPruned(ctx context.Context, last order.Position) (int64, error) {
	chain, chainErr := a.predecessors(ctx)
	for _, log := range append([]Relative{{a.Log, math.MaxInt64}}, chain...) {
		if log.Shared < last {
			return 0, nil
		}
		a = a.Earlier(log)
		gaps, err := a.listRanges(ctx, gapsDir, last, 1) // a pruning's gap begins at 1, so it is listed first
		if err != nil {
			return 0, errors.Join(err, chainErr)
		} else if len(gaps) == 0 || gaps[0].Last != last {
			continue
		}
		if gap, foreign, err := a.gap(ctx, gaps[0]); gap.LastTime != 0 && !foreign || err != nil {
			return gap.LastTime, err
		}
	}
	return 0, chainErr
}
