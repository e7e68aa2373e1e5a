package api

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func TestNotEvenAnAdminMaySendARecordThatOnlyTheClusterWrites(t *testing.T) {
	for _, kind := range []ledger.Kind{ledger.Expiry, ledger.HoldEnd} {
		valid := (&ledger.Op{Kind: ledger.Cut, ID: ledger.ID{1}}).Append(nil)
		ops := (&ledger.Op{Kind: kind, ID: ledger.ID{2}}).Append(valid)
		_, failure := new(Server).checkOps(&replica.Write{Ops: ops, Writer: ledger.Writer{Admin: true}})
		if failure.GetReason() != pb.Reason_REASON_INVALID || !strings.Contains(failure.GetMessage(), "operation 1: only the cluster writes") {
			t.Errorf("a record of the kind %v got the failure %v", kind, failure)
		}
	}
}

func TestNoTwoNamesAreRecordedAsOneWriter(t *testing.T) {
	longest := strings.Repeat("s", ledger.MaxWriterBytes)
	owners := map[string]string{}
	for _, name := range []string{longest, longest + "-payroll", longest + "-refunds", strings.Repeat("€", 50), "a?", "a\xff", "a\xfe"} {
		recorded := writerOf(&pki.Holder{Identity: pki.Identity{Name: name}}).Name
		if other, taken := owners[recorded]; taken {
			t.Errorf("%q is recorded like %q", name, other)
		}
		if len(recorded) > ledger.MaxWriterBytes || !utf8.ValidString(recorded) {
			t.Errorf("no record can hold %q", recorded)
		}
		owners[recorded] = name
	}
	if owners[longest] != longest {
		t.Error("a name that fits was changed")
	}
}
