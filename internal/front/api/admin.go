package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/ledgerlog/ledgerlog/internal/base/exactjson"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// adminService implements AdminService, the operators' RPCs.
type adminService struct{ *Server }

func (s adminService) GetStatus(context.Context, *connect.Request[pb.GetStatusRequest]) (*connect.Response[pb.GetStatusResponse], error) {
	report := s.backend.Status()
	report.Ready = report.Ready && s.draining.Err() == nil
	if report.LogID == "" {
		report.UnfoundedBeside = s.options.UnfoundedBeside
	}
	exact, exactErr := exactjson.Marshal(report)
	text, err := json.Marshal(report)
	var fields map[string]any // the way through a map takes under half the time that protojson does
	err = errors.Join(exactErr, err, json.Unmarshal(text, &fields))
	rounded, structErr := structpb.NewStruct(fields)
	return respond(&pb.GetStatusResponse{Status: rounded, StatusJson: string(exact)}, errors.Join(err, structErr))
}

func (s adminService) Init(ctx context.Context, r *connect.Request[pb.InitRequest]) (*connect.Response[pb.InitResponse], error) {
	named := r.Msg.GetNewLedger()
	if cluster := s.backend.Status().Cluster; named != "" && named != cluster {
		return nil, invalid(fmt.Errorf("a new ledger was asked for in cluster %q, and this is cluster %q: check the name and the addresses", named, cluster))
	}
	logID, err := s.backend.Found(ctx, s.options.Settings, named != "")
	_, unlisted := errors.AsType[*replica.UnlistedError](err)
	if _, copied := errors.AsType[*replica.CopyError](err); copied || unlisted {
		return nil, invalid(err)
	}
	switch wrong, ok := errors.AsType[*replica.WrongFounderError](err); {
	case ok:
		return nil, rpcError(&pb.Failure{Reason: pb.Reason_REASON_WRONG_FOUNDER, Message: err.Error(), Slot: uint32(wrong.Slot)})
	case errors.Is(err, replica.ErrNoLedger):
		return nil, rpcError(failf(pb.Reason_REASON_UNCONFIRMED, "%v: new_ledger, or Client.InitNewLedger, asks for one", err))
	case errors.Is(err, replica.ErrFounded):
		return nil, rpcError(failf(pb.Reason_REASON_ALREADY_FOUNDED, "%v", err))
	case err != nil:
		return nil, rpcError(writeFailure(err))
	}
	s.options.Logger.Info("founded the cluster", "log", logID)
	return respond(&pb.InitResponse{LogId: logID.String()}, nil)
}

func (s adminService) SetRebuildMaxRate(ctx context.Context, r *connect.Request[pb.SetRebuildMaxRateRequest]) (*connect.Response[pb.SetRebuildMaxRateResponse], error) {
	if rate := r.Msg.GetBytesPerSecond(); rate != 0 && rate < config.MinRebuildMaxRate {
		return nil, invalid(fmt.Errorf("the maximum rate is too low: give at least %d bytes a second, or 0 for none", config.MinRebuildMaxRate))
	}
	if err := checkOrder(ctx, s.backend.CurrentRevocations); err != nil {
		return nil, err
	}
	s.orderRebuildRate(callerOf(ctx).holder, r.Msg.GetBytesPerSecond())
	s.options.Logger.Info("changed the rebuild's maximum rate", "bytes_per_second", r.Msg.GetBytesPerSecond())
	return respond(&pb.SetRebuildMaxRateResponse{}, nil)
}
