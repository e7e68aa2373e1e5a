package api

import (
	"context"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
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

// checkClosedDates refuses an upgrade that would close the present. The upgrade closes the dates up to the
// oldest retained record, which is dated in the future if all clocks have once been ahead.
func (s adminService) checkClosedDates(change vsr.Change) error {
	report := s.backend.Status()
	lead := report.LogTime.Lead
	if change.Version != keepsIDsVersion || report.Oldest <= 1 || lead <= status.MaxClockSkew {
		return nil
	}
	if report.Oldest <= report.Position {
		if oldest, err := s.backend.TimeAt(ledger.Position(report.Oldest)); err == nil && time.Since(time.Unix(0, oldest)) > time.Minute {
			return nil
		}
	}
	return rpcError(failf(pb.Reason_REASON_UNSAFE, "the log's time is %v ahead of the clocks, and so is the history that has expired. "+
		"After the upgrade every new UUIDv7 would count as expired for that long: finalize once the clocks have caught up", lead.Round(time.Second)))
}

// checkFinalized refuses a setting that replicas of version 4 could not read.
func (s adminService) checkFinalized() error {
	if s.backend.Growth().KeepsIDs {
		return nil
	}
	return rpcError(writeFailure(replica.ErrNeedsUpgrade))
}
