package archive

import (
	"context"
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// TrimChain lowers what a new log shares with its predecessors to what it shares with their archives, which may hold another branch.
// It judges the nearest predecessor that is in the bucket, whose own origin has the judgement of the earlier ones.
func (a Archive) TrimChain(ctx context.Context, chain []Relative, own *checkpoint.Manifest, log *statemachine.Archive) (trimmed []Relative, _ error) {
	var judged []Relative
	for _, next := range chain {
		if earlier := find(judged, next.Log); earlier != nil {
			next.Shared = min(next.Shared, earlier.Shared)
			trimmed = ExtendChain(trimmed, next)
			continue
		}
		a.Log = next.Log
		origin, err := a.Origin(ctx)
		if err == nil {
			next.Shared, err = a.sharedWithHeir(ctx, origin, next.Shared, own, log)
		}
		if err == nil {
			judged, err = a.predecessors(ctx)
		}
		if err != nil && !IsLost(err) {
			return nil, err
		}
		trimmed = ExtendChain(trimmed, next)
	}
	return trimmed, nil
}

// sharedWithHeir applies the rules of branch.go on behalf of a log that has ended, and returns the position at which its heir must stop.
func (a Archive) sharedWithHeir(ctx context.Context, origin Origin, shared order.Position, heir *checkpoint.Manifest, log *statemachine.Archive) (order.Position, error) {
	verified := log.VerifiedIn(origin.Mark)
	compared, err := a.lastOf(ctx, heir.SealedFrom(heir.FirstRecord()))
	if err != nil {
		return shared, err
	}
	// Only a comparison says where another branch began in a copy of the bucket. Without one, no part of that copy will do.
	if err := a.CheckOwn(ctx, log, origin.Mark); errors.Is(err, ErrForked) && compared != 0 {
		return min(shared, compared), nil
	} else if err != nil {
		return shared, err
	}
	if compared == 0 && (verified != 0 || origin.Remembered && heir.Base.Roster.Version > statemachine.BeforeTimelines) {
		_, err = a.CheckAnnounced(ctx, log, origin.Mark, min(heir.FirstRecord(), shared+1))
	}
	if errors.Is(err, ErrForked) {
		return min(shared, verified), nil
	} else if err != nil {
		return shared, err
	}
	disputed, err := a.Disputes(ctx, max(verified, compared))
	if len(disputed) > 0 {
		shared = min(shared, max(disputed[0].First-1, verified))
	}
	return shared, err
}
