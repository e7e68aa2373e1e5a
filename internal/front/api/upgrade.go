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
		err = s.commitChange(ctx, change)
	}
	if err != nil {
		return nil, err
	}
	return respond(&pb.FinalizeUpgradeResponse{}, nil)
}
