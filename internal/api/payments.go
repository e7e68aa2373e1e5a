package api

import (
	"context"

	"connectrpc.com/connect"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// These calls are in the schema, and are not served yet.

func (s ledgerService) GetHold(ctx context.Context, r *connect.Request[pb.GetHoldRequest]) (*connect.Response[pb.GetHoldResponse], error) {
	return rpc.UnimplementedLedgerServiceHandler{}.GetHold(ctx, r)
}

func (s ledgerService) ReadCut(ctx context.Context, r *connect.Request[pb.ReadCutRequest]) (*connect.Response[pb.ReadCutResponse], error) {
	return rpc.UnimplementedLedgerServiceHandler{}.ReadCut(ctx, r)
}

func (s adminService) SetMaxHolds(ctx context.Context, r *connect.Request[pb.SetMaxHoldsRequest]) (*connect.Response[pb.SetMaxHoldsResponse], error) {
	return rpc.UnimplementedAdminServiceHandler{}.SetMaxHolds(ctx, r)
}
