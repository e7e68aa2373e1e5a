package api

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func (s adminService) FinalizeUpgrade(ctx context.Context, r *connect.Request[pb.FinalizeUpgradeRequest]) (*connect.Response[pb.FinalizeUpgradeResponse], error) {
	change := vsr.Change{Version: vsr.Version(r.Msg.GetClusterVersion()), AllowAbsent: r.Msg.GetAllowAbsent(), DryRun: r.Msg.GetDryRun()}
	if change.Version == 0 {
		return nil, invalid(errors.New("give the cluster version to go up to"))
	}
	layout, err := s.layout(ctx)
	if err == nil && layout.Roster.Version < change.Version {
		if change.Version == vsr.Version8 && !r.Msg.GetConfirm() {
			err = s.confirmDoubtOfUnnotedDates(ctx)
		}
		if err == nil {
			err = s.commitChange(ctx, change)
		}
	}
	if err != nil {
		return nil, err
	}
	return respond(&pb.FinalizeUpgradeResponse{}, nil)
}

// confirmDoubtOfUnnotedDates asks for confirmation if the log has forgotten ids or will, since version 8 may then refuse more writes.
func (s *Server) confirmDoubtOfUnnotedDates(ctx context.Context) error {
	settings, err := s.backend.Settings(ctx)
	if err != nil {
		return rpcError(readFailure(err))
	} else if !s.backend.Forgets(1) && settings.RetainIDs == 0 {
		return nil
	}
	return unconfirmed("this log forgets ids, and earlier versions did not note all their dates. From cluster version 8, " +
		"a UUIDv7 that is dated over an hour before or after its write needs `after` too, and otherwise gets \"id in doubt\"")
}
