package api

import (
	"context"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// keepsIDsVersion is the first cluster version that keeps receipts of expired operations.
const keepsIDsVersion = 5

// warnOfKeptReceipts refuses an unconfirmed upgrade after which kept receipts would soon fill a disk.
// Any other reason to refuse the upgrade comes first.
func (s adminService) warnOfKeptReceipts(ctx context.Context, change vsr.Change) error {
	growth := s.backend.Growth()
	growth.KeepsIDs = true
	warning := s.keptWarning(growth)
	if change.Version != keepsIDsVersion || warning == "" {
		return nil
	}
	change.DryRun = true
	if err := s.commitChange(ctx, change); err != nil {
		return err
	}
	return unconfirmed(warning)
}
