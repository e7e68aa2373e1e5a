package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
)

// `status --safe-to-stop` counts a replica only if the replica answers a read of the layout.
func TestAReplicaWhoseLoopHasJustHungConfirmsNoLayout(t *testing.T) {
	c := newCluster(t)
	c.eventually("replica 2 confirms the layout", func() bool {
		_, err := c.nodes[2].Layout(t.Context())
		return err == nil
	})

	hung, released := make(chan struct{}), make(chan struct{})
	defer close(released)
	go c.nodes[2].Read(replica.Query{Accounts: []ledger.ID{{1}}}, func(replica.Answer, error) { // the loop runs this callback
		close(hung)
		<-released
	})
	<-hung
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := c.nodes[2].Layout(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the loop of replica 2 hung before the question, and the read's error is %v", err)
	}
}
