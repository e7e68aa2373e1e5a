package api

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func failf(reason pb.Reason, format string, args ...any) *pb.Failure {
	return &pb.Failure{Reason: reason, Message: strings.ToValidUTF8(fmt.Sprintf(format, args...), "?")}
}

// A failureError ends a call with a failure that has been chosen already, by this package or by a replica behind a front.
type failureError struct{ *pb.Failure }

func (e failureError) Error() string { return e.GetMessage() }

// Unwrap returns the error that the failure stands for, if this package acts on that error.
func (e failureError) Unwrap() error { return causes[e.GetReason()] }

var causes = map[pb.Reason]error{
	pb.Reason_REASON_NOT_READY:  replica.ErrNotReady,
	pb.Reason_REASON_OVERLOADED: replica.ErrOverloaded,
	pb.Reason_REASON_STALE:      replica.ErrStale,
	pb.Reason_REASON_WRONG_LOG:  errWentBack,
}

// ErrorOf returns the error with which an [Upstream] gives its caller a failure.
func ErrorOf(f *pb.Failure) error { return failureError{f} }

// writeFailure turns the backend's error for a write into a failure. Only errors that are known
// to be refusals are reported as refusals. Any other error leaves the outcome unknown.
func writeFailure(err error) *pb.Failure {
	if decided, ok := errors.AsType[failureError](err); ok {
		return decided.Failure
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, replica.ErrNotReady):
		f := failf(pb.Reason_REASON_NOT_READY, "%v", err)
		f.TimeInDoubt = errors.Is(err, replica.ErrTimeInDoubt)
		return f
	case errors.Is(err, replica.ErrPartlyDone):
		return &pb.Failure{Reason: pb.Reason_REASON_OVERLOADED, Message: err.Error(), PartlyDone: true}
	case errors.Is(err, replica.ErrOverloaded):
		_, here := errors.AsType[replica.OverloadedHereError](err)
		return &pb.Failure{Reason: pb.Reason_REASON_OVERLOADED, Message: err.Error(), TryAnother: here}
	case errors.Is(err, replica.ErrNoSpace):
		return failf(pb.Reason_REASON_NO_SPACE, "%v", err)
	case errors.Is(err, replica.ErrTooManyWriters):
		return &pb.Failure{Reason: pb.Reason_REASON_DENIED, Message: err.Error(), TryAnother: true}
	case errors.Is(err, errWentBack):
		return failf(pb.Reason_REASON_WRONG_LOG, "%v", err)
	case errors.Is(err, replica.ErrStale):
		return failf(pb.Reason_REASON_STALE, "%v", err)
	}
	return failf(pb.Reason_REASON_OUTCOME_UNKNOWN, "%v", err)
}

// readFailure turns the backend's error for a read into a failure. An unexpected error, such as a
// corrupt file, becomes NOT_READY, because another replica may be able to serve the read. The
// caller's own deadline says nothing against this replica.
func readFailure(err error) *pb.Failure {
	if decided, ok := errors.AsType[failureError](err); ok {
		return decided.Failure
	}
	if expired, ok := errors.AsType[*storage.ExpiredError](err); ok {
		return &pb.Failure{Reason: pb.Reason_REASON_EXPIRED, Message: err.Error(), Oldest: uint64(expired.Oldest)}
	}
	f := writeFailure(err)
	if f.GetReason() == pb.Reason_REASON_OUTCOME_UNKNOWN && !errors.Is(err, context.DeadlineExceeded) {
		f.Reason = pb.Reason_REASON_NOT_READY
	}
	return f
}

// codes gives the gRPC status code for each reason.
var codes = map[pb.Reason]connect.Code{
	pb.Reason_REASON_OUTCOME_UNKNOWN: connect.CodeDeadlineExceeded,
	pb.Reason_REASON_NOT_READY:       connect.CodeUnavailable,
	pb.Reason_REASON_OVERLOADED:      connect.CodeResourceExhausted,
	pb.Reason_REASON_NO_SPACE:        connect.CodeResourceExhausted,
	pb.Reason_REASON_STALE:           connect.CodeUnavailable,
	pb.Reason_REASON_INVALID:         connect.CodeInvalidArgument,
	pb.Reason_REASON_DENIED:          connect.CodePermissionDenied,
	pb.Reason_REASON_WRONG_LOG:       connect.CodeFailedPrecondition,
	pb.Reason_REASON_EXPIRED:         connect.CodeOutOfRange,
	pb.Reason_REASON_NOT_FOUND:       connect.CodeNotFound,
	pb.Reason_REASON_ID_CONFLICT:     connect.CodeAlreadyExists,
	pb.Reason_REASON_ALREADY_FOUNDED: connect.CodeAlreadyExists,
	pb.Reason_REASON_WRONG_FOUNDER:   connect.CodeFailedPrecondition,

	pb.Reason_REASON_SETTINGS_CONFLICT: connect.CodeAborted,
	pb.Reason_REASON_REASSIGNED:        connect.CodeFailedPrecondition,
	pb.Reason_REASON_UNSAFE:            connect.CodeFailedPrecondition,
	pb.Reason_REASON_UNCONFIRMED:       connect.CodeFailedPrecondition,
	pb.Reason_REASON_NOT_FINALIZED:     connect.CodeFailedPrecondition,
}

// codeOf gives UNAVAILABLE to a refusal that only this front makes, since stock gRPC takes no other code to another server.
func codeOf(f *pb.Failure) connect.Code {
	if f == frontSaturated || f.GetReason() == pb.Reason_REASON_DENIED && f.GetTryAnother() {
		return connect.CodeUnavailable
	}
	return codes[f.GetReason()]
}

// rpcError returns an RPC error that carries the failure as its detail.
func rpcError(f *pb.Failure) error { return errorWithCode(codeOf(f), f) }

func errorWithCode(code connect.Code, f *pb.Failure) error {
	err := connect.NewError(code, errors.New(f.GetMessage()))
	if detail, detailErr := connect.NewErrorDetail(f); detailErr == nil {
		err.AddDetail(detail)
	}
	return err
}

func invalid(err error) error { return rpcError(failf(pb.Reason_REASON_INVALID, "%v", err)) }
