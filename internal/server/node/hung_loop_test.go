package node_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
)

// `status --safe-to-stop` counts a replica only if the replica answers a read of the layout.
func TestAReplicaWhoseLoopHasJustHungConfirmsNoLayout(t *testing.T) {
	c := newCluster(t)
	c.awaitLayout(2)
	defer c.hangLoop(2)()
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := c.nodes[2].Layout(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the loop of replica 2 hung before the question, and the read's error is %v", err)
	}
}

func (c *cluster) awaitLayout(slot int) {
	c.eventually("the replica confirms the layout", func() bool {
		_, err := c.nodes[slot].Layout(c.t.Context())
		return err == nil
	})
}

// hangLoop blocks a replica's loop in the middle of a turn.
func (c *cluster) hangLoop(slot int) (release func()) {
	hung, released := make(chan struct{}), make(chan struct{})
	go c.nodes[slot].Read(replica.Query{Accounts: []ledger.ID{{1}}}, func(replica.Answer, error) { // the loop runs this callback
		close(hung)
		<-released
	})
	<-hung
	return sync.OnceFunc(func() { close(released) })
}
