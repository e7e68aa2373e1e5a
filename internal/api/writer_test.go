package api

import (
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func TestNotEvenAnAdminMaySendARecordThatOnlyTheClusterWrites(t *testing.T) {
	for _, kind := range []ledger.Kind{ledger.Expiry, ledger.HoldEnd} {
		valid := (&ledger.Op{Kind: ledger.Cut, ID: ledger.ID{1}}).Append(nil)
		ops := (&ledger.Op{Kind: kind, ID: ledger.ID{2}}).Append(valid)
		_, failure := checkOps(&replica.Write{Ops: ops, Writer: ledger.Writer{Admin: true}})
		if failure.GetReason() != pb.Reason_REASON_INVALID || !strings.Contains(failure.GetMessage(), "operation 1: only the cluster writes") {
			t.Errorf("a record of the kind %v got the failure %v", kind, failure)
		}
	}
}
