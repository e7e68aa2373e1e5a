package api

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// An account's activity is read as a statement is: see statement.go.

const defaultActivityLines = 100

func parseActivity(r *pb.ActivityRequest) (*statementQuery, *pb.Failure) {
	through, err := parsePoint("end", r.GetEnd(), endOfDay)
	q := &statementQuery{through: through, lines: cmp.Or(r.GetLimit(), defaultActivityLines), token: r.GetPage(), newestFirst: true}
	q.packed, _ = proto.Marshal(r) // it was decoded
	if err := errors.Join(parseID(&q.account, "account", r.GetAccount()), err); err != nil {
		return nil, failf(pb.Reason_REASON_INVALID, "%v", err)
	}
	return q, nil
}

func (s ledgerService) Activity(ctx context.Context, r *connect.Request[pb.ActivityRequest]) (*connect.Response[pb.ActivityResponse], error) {
	query, f := parseActivity(r.Msg)
	if f != nil {
		return nil, rpcError(f)
	}
	page, err := s.showStatement(ctx, query, atLeastAdjustments(r.Msg.GetUnderstands()))
	response := &pb.ActivityResponse{
		NextPage: page.GetNextPage(), Currency: page.GetCurrency(), From: page.GetFrom(), Through: page.GetThrough(),
		Balance: page.GetClosingBalance(), Held: page.GetClosingHeld(), LogId: page.GetLogId(),
	}
	response.ProtoReflect().SetUnknown(page.ProtoReflect().GetUnknown()) // the lines
	return respond(response, err)
}

func unpackActivityQuery(request *pb.StreamRequest) (*statementQuery, *pb.Failure) {
	message := new(pb.ActivityRequest)
	if proto.Unmarshal(request.GetPayload(), message) != nil {
		return nil, failf(pb.Reason_REASON_INVALID, "reading activity takes an ActivityRequest")
	}
	return parseActivity(message)
}
