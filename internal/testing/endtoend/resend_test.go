package endtoend

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// The link carries the whole backlog in under 8 s, but needs over three seconds for one attempt of every session.
// The limit is the time for that backlog at 80% of the link's capacity, and the 5 s that recovery may take.
func TestStockClientsThatResendAtOnceDrainTheirBacklogOverAThinLink(t *testing.T) {
	knownbug.Open(t, "stall-stock-clients-fill-their-link-with-resends")
	const (
		connections, sessionsEach, writesEach = 16, 100, 2
		bytesPerSecond                        = 100_000
		timeout, limit                        = time.Second, 15 * time.Second
	)
	c := testcluster.Start(t, 3, 0, nil)
	var link wire
	address := c.Proxy(c.Config.ClientAddresses()[0], func(bytes int, up bool) {
		if up {
			link.carry(bytes, bytesPerSecond)
		}
	})
	secured, err := client.LoadTLS(c.Config.Certs, "write")
	c.Must(err)

	var sessions sync.WaitGroup
	var receipts atomic.Int64
	ctx, began := c.Within(limit), time.Now()
	for range connections {
		conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(secured)))
		c.Must(err)
		defer conn.Close()
		for range sessionsEach {
			sessions.Go(func() {
				for range writesEach {
					if payStubbornly(ctx, conn, timeout) {
						receipts.Add(1)
					}
				}
			})
		}
	}
	sessions.Wait()
	t.Logf("the link carried %d KB in %v", link.carried.Load()/1000, time.Since(began).Round(time.Millisecond))
	if got, want := receipts.Load(), int64(connections*sessionsEach*writesEach); got != want {
		t.Fatalf("only %d of %d writes got a receipt from a healthy cluster", got, want)
	}
}

// payStubbornly sends one payment again and again, until it has a receipt or ctx ends.
func payStubbornly(ctx context.Context, conn *grpc.ClientConn, timeout time.Duration) (paid bool) {
	payment := &pb.TransferRequest{Id: client.NewID().String(), Debit: testcluster.Bank.String(), Credit: testcluster.Alice.String(), Amount: 1}
	for !paid && ctx.Err() == nil {
		attempt, cancel := context.WithTimeout(ctx, timeout)
		paid = conn.Invoke(attempt, rpc.LedgerServiceTransferProcedure, payment, new(pb.TransferResponse), grpc.WaitForReady(true)) == nil
		cancel()
	}
	return paid
}
