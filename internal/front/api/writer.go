package api

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// writerOf returns the writer of an authorized write. Without a certificate that write came in plain text,
// which has no name and the admin role.
func writerOf(holder *pki.Holder) ledger.Writer {
	if holder == nil {
		return ledger.Writer{Admin: true}
	}
	return ledger.Writer{Name: writerName(holder.Name), Admin: holder.Role.Allows(pki.RoleAdmin), Party: ledger.Party(holder.Role.Party())}
}

// writerName returns a certificate's name as a record holds it. A name that is too long, or is not
// UTF-8, is shortened and ends with a hash of the whole. So no two names are recorded alike.
func writerName(name string) string {
	if len(name) <= ledger.MaxWriterBytes && utf8.ValidString(name) {
		return name
	}
	suffix := fmt.Sprintf("/%.16x", sha256.Sum256([]byte(name)))
	return strings.ToValidUTF8(name[:min(len(name), ledger.MaxWriterBytes-len(suffix))], "?") + suffix
}

// checkOps parses and counts the operations of a write. It fails if one is malformed, or is one that the writer may not send.
func (s *Server) checkOps(w *replica.Write) (count int, _ *pb.Failure) {
	request, err := ledger.ParseRequest(w.Ops, w.Checksum, w.Writer)
	switch {
	case errors.Is(err, ledger.ErrNeedsAdmin), errors.Is(err, ledger.ErrNotForParties):
		return 0, failf(pb.Reason_REASON_DENIED, "%v", err)
	case err != nil:
		return 0, failf(pb.Reason_REASON_INVALID, "%v", err)
	}
	w.Starts = request.Starts
	return request.Len(), nil
}
