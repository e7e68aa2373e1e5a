package endtoend

import (
	"crypto/rand"
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
)

// A burstCall is one batch of a burst, and its answer.
type burstCall struct {
	ops      []client.Op
	receipts []client.Receipt
	err      error
}

// Four Go clients are given 360,000 transfers at once, and the primary dies while their queues are full.
// The lab's bursts arrive over time, so its clients refuse most of them.
func TestEveryAnswerHoldsIfThePrimaryDiesInABurst(t *testing.T) {
	const clients, batches, batchSize = 4, 240, 1500
	c := testcluster.Start(t, 3, 0, nil)
	primary := c.AwaitReady()
	var senders []*client.Client
	for range clients {
		sender := c.Client(client.Options{MaxPending: 1 << 20})
		c.Must(sender.Connect(c.Within(time.Minute)))
		senders = append(senders, sender)
	}
	calls := make([]burstCall, batches)
	for i := range calls {
		calls[i].ops = testcluster.Payments(batchSize)
		for j := range calls[i].ops {
			rand.Read(calls[i].ops[j].ID[:])
		}
	}

	var burst sync.WaitGroup
	answers, ctx := make(chan struct{}, batches), c.Within(time.Minute)
	for i := range calls {
		burst.Go(func() {
			calls[i].receipts, calls[i].err = senders[i%clients].Submit(ctx, calls[i].ops)
			answers <- struct{}{}
		})
	}
	<-answers
	c.Kill(primary)
	c.StartReplica(primary)
	burst.Wait()

	logged, answered := wholeLog(c), 0
	for i, call := range calls {
		if call.err == nil {
			answered++
		}
		var previous uint64
		for j, op := range call.ops {
			record, ran := logged[op.ID]
			switch {
			case ran && errors.Is(call.err, client.ErrRefused):
				t.Fatalf("batch %d got %v, and yet the log has %+v", i, call.err, record)
			case ran && record.Position <= previous:
				t.Fatalf("operation %d of batch %d is at position %d, and an earlier one at %d", j, i, record.Position, previous)
			case call.err == nil && (!ran || call.receipts[j].Position != record.Position || call.receipts[j].Time != record.Time || call.receipts[j].Outcome != record.Outcome):
				t.Fatalf("operation %d of batch %d got %+v, and the log has %+v", j, i, call.receipts[j], record)
			}
			previous = max(previous, record.Position)
		}
	}
	t.Logf("%d of %d batches have receipts", answered, batches)
	if answered == 0 {
		t.Error("no batch has receipts")
	}
}

// wholeLog returns every record by its id, and demands that no id is there twice.
func wholeLog(c *testcluster.Cluster) map[client.ID]client.Record {
	c.AwaitReady()
	reader := c.Client(client.Options{})
	_, last, err := reader.Balance(c.Within(time.Minute), testcluster.Alice)
	c.Must(err)
	logged := map[client.ID]client.Record{}
	err = reader.Tail(c.Within(time.Minute), 1, func(records []client.Record) error {
		for _, r := range records {
			if first, twice := logged[r.Op.ID]; twice {
				c.Fatalf("%+v ran again at position %d", first, r.Position)
			}
			logged[r.Op.ID] = r
		}
		if uint64(len(logged)) >= last {
			return io.EOF
		}
		return nil
	})
	if !errors.Is(err, io.EOF) {
		c.Fatalf("the tail ended with %v", err)
	}
	return logged
}
