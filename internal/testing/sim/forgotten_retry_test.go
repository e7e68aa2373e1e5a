package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
)

// Under retain_ids, an id is forgotten, and an untrue "after" lets it run again. One replica has executed none of that, and still holds the first record.
func TestALaggingReplicaAnswersNoRetryFromAForgottenRecord(t *testing.T) {
	t.Parallel()
	for name, amount := range map[string]int64{"the same body": 1, "another body": 2} {
		t.Run(name, func(t *testing.T) {
			p := steadyPlan(3)
			p.settings.SegmentBytes, p.settings.CheckpointBytes, p.settings.RetainBytes = 128, 1<<10, 2<<10
			p.settings.RetainIDs, p.replica.Protocol.WindowBytes = time.Millisecond, 1
			s := &script{t: t}
			s.startCluster(p, nil)
			op := ledger.Op{Kind: ledger.Transfer, ID: s.newID(), Debit: s.newID(), Credit: s.newID(), Amount: 1}
			send := func(slot string, since ledger.Position) ledger.Receipt {
				r := s.writeWith(replica.Write{Since: since}, s.process(slot), s.clients.operation(op))
				if !s.runUntil(10*election, func() bool { return r.ended }) || r.err != nil {
					t.Fatalf("replica %s gives no receipt: %v", slot, r.err)
				}
				return r.receipts[0]
			}
			first := send("0", 0)
			s.playLines("load 30 at 0", "wait 1", "hang-execution 2", "load 120 at 0", "wait 1")
			op.Amount = amount
			second := send("0", s.oracle.reference.position()+1)
			if !ran(second) {
				t.Fatalf("the id that ran at %d has not been forgotten: %+v", first.Position, second)
			}
			if retry := send("2", 0); !retry.Duplicate || retry.Position != second.Position {
				t.Errorf("the operation ran at %d, and its retry gets %+v", second.Position, retry)
			}
		})
	}
}
