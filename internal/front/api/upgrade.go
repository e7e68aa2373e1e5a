package api

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func (s adminService) FinalizeUpgrade(ctx context.Context, r *connect.Request[pb.FinalizeUpgradeRequest]) (*connect.Response[pb.FinalizeUpgradeResponse], error) {
	change := vsr.Change{Version: vsr.Version(r.Msg.GetClusterVersion()), AllowAbsent: r.Msg.GetAllowAbsent(), DryRun: r.Msg.GetDryRun()}
	if change.Version == 0 {
		return nil, invalid(errors.New("give the cluster version to go up to"))
	}
	layout, err := s.layout(ctx)
	if err == nil && layout.Roster.Version < change.Version {
		if change.Version == streamcodec.DoubtVersion && !r.Msg.GetConfirm() {
			err = s.confirmRefusalOfDoubts(ctx)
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

// confirmRefusalOfDoubts asks for confirmation if the log has forgotten ids or will, since it then begins to refuse some writes.
func (s *Server) confirmRefusalOfDoubts(ctx context.Context) error {
	settings, err := s.backend.Settings(ctx)
	switch {
	case err != nil:
		return rpcError(readFailure(err))
	case s.backend.Forgets(1):
		return unconfirmed("this log has forgotten ids, through `retain-ids` or before cluster version 5, and from version 7 no such id can pay twice: " + afterWarning)
	case settings.RetainIDs != 0:
		return unconfirmed("`retain-ids` is set, and from cluster version 7 no forgotten id can pay twice: " + afterWarning)
	}
	return nil
}
