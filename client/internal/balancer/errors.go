package balancer

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"

	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// The errors that waiting can't cure. Package client exports and documents them.
var (
	ErrDenied   = errors.New("access denied")
	ErrWrongLog = errors.New("wrong log")
	ErrClosed   = errors.New("the client is closed")
)

var errAllSilent = errors.New("no replica has answered yet")

// A SalvagedError says that the client's log has ended, and that the cluster has begun a new log on
// what survived of it. It matches [ErrWrongLog].
type SalvagedError struct {
	Old, New string // the ids of the two logs
	Position uint64 // the last position that they are known to share
}

func (e *SalvagedError) Error() string {
	return fmt.Sprintf("%v: log %s was salvaged as log %s, and anything after position %d of the old log is lost or may differ", ErrWrongLog, e.Old, e.New, e.Position)
}

func (e *SalvagedError) Unwrap() error { return ErrWrongLog }

// A RemoteError is something that a replica said, as opposed to a failure to reach the replica.
type RemoteError struct {
	Message string
	Cause   error // the sentinel error that the message amounts to, or nil
}

func (e *RemoteError) Error() string { return e.Message }
func (e *RemoteError) Unwrap() error { return e.Cause }

// DialError adds the address to the error of a failed connection. If either side refused
// the other's certificate, the result also matches [ErrDenied].
func DialError(address string, err error) error {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" {
		return fmt.Errorf("%w: %s: %w: use a certificate that was made for this cluster, and is not revoked", ErrDenied, address, err)
	}
	if untrusted || errors.Is(err, pki.ErrUntrusted) {
		return fmt.Errorf("%w: %s: %w", ErrDenied, address, err)
	}
	return fmt.Errorf("%s: %w", address, err)
}

// notReadyError says why a replica is not ready, and what to do.
func notReadyError(address string, health *pb.Health) error {
	why := " is recovering or stopping: see `ledgerlog status`"
	switch {
	case len(health.GetLogId()) == 0:
		why = " knows of no log: if the cluster is new, run `ledgerlog init`"
	case health.GetReadiness() == pb.Readiness_READINESS_WAITING:
		why = " hears no primary: see `ledgerlog status`"
	}
	return &RemoteError{Message: address + why}
}
