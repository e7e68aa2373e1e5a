package node_test

import (
	"fmt"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestNoReplicaIsSafeToStopBesideOneWhoseLoopHasJustHung(t *testing.T) {
	knownbug.Open(t, "operator-safe-to-stop-counts-a-hung-event-loop")
	c := newCluster(t)
	isSafeToStop := func() bool {
		var reports []status.Report
		for slot, n := range c.nodes {
			reports = append(reports, status.Report{Address: fmt.Sprint(slot), Replica: new(n.Status())})
		}
		return status.Assess(reports...).Members[1].SafeToStop
	}
	c.eventually("replica 1 is safe to stop", isSafeToStop)

	hung, released := make(chan struct{}), make(chan struct{})
	defer close(released)
	go c.nodes[2].Read(replica.Query{Accounts: []ledger.ID{{1}}}, func(replica.Answer, error) { // the loop runs this callback
		close(hung)
		<-released
	})
	<-hung
	if isSafeToStop() {
		t.Error("replica 1 is safe to stop, although the loop of replica 2 hung before the question")
	}
}
