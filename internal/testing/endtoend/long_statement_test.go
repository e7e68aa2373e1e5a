package endtoend

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A replica reads long pages ahead, into memory that other pages have used. These readers share a certificate, and so their tokens too.
func TestReadersOfLongStatementsGetEveryLineWhileOthersWriteAndAReplicaDies(t *testing.T) {
	const lines, pageLines = 8000, 700
	c := testcluster.Start(t, 3, 0, nil)
	ledger, ctx, ops := c.Client(client.Options{Timeout: time.Minute}), c.Within(2*time.Minute), testcluster.Payments(lines)
	describe := func(id, memo string, balance int64) string { return fmt.Sprint(id, memo, " ", balance) }
	var want []string
	for i := range ops {
		ops[i].Memo = fmt.Append(nil, " invoice ", i)
		want = append(want, describe(ops[i].ID.String(), string(ops[i].Memo), int64(i+1)))
	}
	receipts, err := ledger.Submit(ctx, ops)
	c.Must(err)
	from, through := receipts[0].Position, receipts[lines-1].Position
	var readers sync.WaitGroup
	read := func(name string, all func() ([]string, error)) {
		readers.Go(func() {
			if got, err := all(); err != nil || !slices.Equal(got, want) {
				t.Errorf("%s: the %d lines differ: %v", name, len(got), err)
			}
		})
	}
	for name, encoding := range encodings {
		s := stockClient(c, 0, "admin", encoding)
		for _, limit := range []uint32{pageLines, pageLines, 2 * pageLines} {
			read(name, func() (got []string, _ error) {
				for request := (&pb.StatementRequest{Account: "alice", Start: position(from), End: position(through), Limit: limit}); got == nil || len(request.Page) > 0; {
					page, err := s.Statement(ctx, connect.NewRequest(request))
					if err != nil || len(page.Msg.GetLines()) > int(limit) {
						return nil, err
					}
					for _, l := range page.Msg.GetLines() {
						transfer := l.GetRecord().GetOperation().GetTransfer()
						got = append(got, describe(transfer.GetId(), transfer.GetMemo(), l.GetBalance()))
					}
					request.Page = page.Msg.GetNextPage()
				}
				return got, nil
			})
		}
	}
	readNatively := func(reader *client.Client, eachPage func(lines int)) func() ([]string, error) {
		query := client.StatementQuery{Account: testcluster.Alice, From: client.AtPosition(from), Through: client.AtPosition(through), PageLines: pageLines}
		return func() (got []string, err error) {
			err = reader.Statement(ctx, query, func(p client.StatementPage) error {
				for _, l := range p.Lines {
					got = append(got, describe(l.Op.ID.String(), string(l.Op.Memo), l.After.Balance))
				}
				eachPage(len(got))
				_, err := ledger.Submit(ctx, testcluster.Payments(100))
				return err
			})
			return got, err
		}
	}
	read("go", readNatively(ledger, func(int) {}))
	readers.Wait()

	restart := sync.OnceFunc(func() {
		c.Kill(2)
		c.StartReplica(2)
	})
	read("go, from a replica that is killed", readNatively(c.Client(client.Options{Addresses: c.Config.ClientAddresses()[2:], Timeout: time.Minute}), func(got int) {
		if got > lines/3 {
			restart()
		}
	}))
	readers.Wait()
}
