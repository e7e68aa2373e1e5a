package restore

import (
	"context"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/salvage"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
)

// A Surplus is what an archive holds, and a salvage of some disk would lose.
type Surplus struct {
	// Writes says that the archive of the disk's own log has operations or changes of settings that the disk lacks.
	Writes bool
	// Later lists the logs to which the cluster has moved on since the disk's last entry.
	Later []Undone
	// Revoked has the revocations that the disk may lack.
	Revoked statemachine.Revocations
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
	if surplus.Writes {
		surplus.Revoked = s.present.Revoked
	} else if len(s.later) > 0 {
		surplus.Revoked = s.present.Revoked.Minus(s.own.present.Revoked)
	}
	surplus.Later, err = s.undoneLater(ctx)
	return surplus, err
}
