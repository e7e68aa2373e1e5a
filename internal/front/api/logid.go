package api

import (
	"context"
	"strings"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// logIDField is the header's name in HTTP/2.
var logIDField = strings.ToLower(pb.LogIDHeader)

// A logGuard is the interceptor that refuses a call unless this replica holds the log that the call's header names.
type logGuard struct{ *Server }

func (g logGuard) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, r connect.AnyRequest) (connect.AnyResponse, error) {
		if err := g.checkLogHeader(r.Spec().Procedure, r.Header().Get(pb.LogIDHeader)); err != nil {
			return nil, err
		}
		return next(ctx, r)
	}
}

func (g logGuard) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		if err := g.checkLogHeader(conn.Spec().Procedure, conn.RequestHeader().Get(pb.LogIDHeader)); err != nil {
			return err
		}
		return next(ctx, conn)
	}
}

func (logGuard) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// checkLogHeader is checkLog for a header, which may be absent. A blank replica still reports its status,
// which changes nothing and shows that it holds no log.
func (s *Server) checkLogHeader(procedure, named string) error {
	if named == "" || procedure == rpc.AdminServiceGetStatusProcedure && s.state.LogID() == (vsr.LogID{}) {
		return nil
	}
	_, err := s.compareLog(strings.ToLower(named), procedure == rpc.LedgerServiceTailProcedure || procedure == rpc.LedgerServiceReadLogProcedure)
	return err
}

// checkLog refuses a caller that names another log than this replica's. It returns the id of this
// replica's log.
func (s *Server) checkLog(named string) (string, error) { return s.compareLog(named, true) }

// earlierLogs returns the logs whose readers can be told how far to rewind.
func earlierLogs(report *status.Replica) []status.Predecessor {
	if report.Predecessor == nil {
		return nil
	}
	return append([]status.Predecessor{*report.Predecessor}, report.Forks...)
}

// compareLog is checkLog. A caller that may rewind is told WRONG_LOG only by a replica that knows what the two logs share.
func (s *Server) compareLog(named string, mayRewind bool) (string, error) {
	own := s.state.LogID()
	switch {
	case own == vsr.LogID{}:
		return "", rpcError(failf(pb.Reason_REASON_NOT_READY, "this replica does not know its log yet"))
	case named == "" || named == own.String():
		return own.String(), nil
	}
	report := s.state.Status()
	for _, old := range earlierLogs(&report) {
		if old.LogID != named {
			continue
		}
		f := failf(pb.Reason_REASON_WRONG_LOG, "log %s was salvaged as log %v: the two are the same only through position %d", named, own, old.Position)
		f.SharedThrough, f.LogId = new(old.Position), own.String()
		return "", rpcError(f)
	}
	if mayRewind && !report.Ready { // a replica learns its log's id before that log's predecessor
		return "", rpcError(failf(pb.Reason_REASON_NOT_READY, "this replica holds log %v, and cannot tell yet whether that continues log %.32s", own, named))
	}
	return "", rpcError(failf(pb.Reason_REASON_WRONG_LOG, "this replica holds log %v, not %.32s", own, named))
}
