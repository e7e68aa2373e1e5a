package restore

import (
	"context"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/salvage"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// A Surplus is what an archive holds, and a salvage of some disk would lose.
type Surplus struct {
	// Writes says that the archive of the disk's own log has operations or changes of settings that the disk lacks.
	Writes bool
	// Later lists the logs to which the cluster has moved on since the disk's last entry.
	Later []Undone
	// News is what the new log should take from the archive.
	salvage.News
	// Unordered has the disk's revocations that may be earlier or later than the archive's. Revoked admits neither's certificates.
	Unordered statemachine.Revocations
	// Lost names the objects that could not be compared.
	Lost []error
}

// FindSurplus compares an archive with the plan of a salvage.
func FindSurplus(ctx context.Context, v archive.Inventory, disk *salvage.Plan) (Surplus, error) {
	s, err := takeSurvey(ctx, v, disk.End.Time)
	if err != nil {
		return Surplus{}, err
	}
	surplus := Surplus{Writes: !disk.HasEntryAt(s.own.lastRecord) || !disk.HasEntry(s.own.base.LastWrite), Lost: s.lost}
	surplus.Version, surplus.Branches = s.present.Version, s.present.Branches
	if surplus.Writes {
		surplus.Revoked = s.present.Revoked
	} else if len(s.later) > 0 {
		surplus.Revoked = s.present.Revoked.Minus(s.own.present.Revoked)
	}
	news := surplus.Revoked.Minus(disk.Revoked)
	if surplus.Unordered, err = s.neverArchived(ctx, disk.Revoked.Unordered(news)); err != nil {
		surplus.Lost = append(surplus.Lost, err)
	}
	if surplus.Revoked, err = news.Superseding(surplus.Unordered); err != nil {
		return surplus, err
	}
	surplus.Later, err = s.undoneLater(ctx)
	return surplus, err
}

// neverArchived returns the revocations in list that appear in no snapshot. The archive is known to have replaced any other.
// With an error, it returns those that it has not found so far.
func (s *survey) neverArchived(ctx context.Context, list statemachine.Revocations) (_ statemachine.Revocations, err error) {
	for _, t := range slices.Concat(s.later, []*tip{s.own}) {
		if list, err = t.absentFrom(ctx, t.Snapshots, list); err != nil {
			break
		}
	}
	return list, err
}
