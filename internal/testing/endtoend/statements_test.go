package endtoend

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func position(p uint64) *pb.Point { return &pb.Point{Kind: &pb.Point_Position{Position: p}} }
func date(day string) *pb.Point   { return &pb.Point{Kind: &pb.Point_Date{Date: day}} }

func TestAWrongQuestionAboutThePastNamesItsCause(t *testing.T) {
	c := testcluster.Start(t, 3, 0, nil)
	for name, encoding := range encodings {
		s := stockClient(c, 0, "read", encoding)
		for want, request := range map[string]any{
			`give the account as "account"`:        &pb.GetBalanceRequest{Id: "alice", At: position(1)},
			`"account" needs "at"`:                 &pb.GetBalanceRequest{Account: "alice"},
			"at: give a position":                  &pb.GetBalanceRequest{Account: "alice", At: new(pb.Point)},
			"position 3 is beyond the end":         &pb.GetBalanceRequest{Account: "alice", At: position(3)},
			`end.date: "2027-02-30" is not a date`: &pb.StatementRequest{Account: "alice", End: date("2027-02-30")},
			"page is not a next_page":              &pb.StatementRequest{Account: "alice", Page: []byte("2")},
			"not_found: there is no account bob":   &pb.StatementRequest{Account: "bob"},
			"this replica holds log":               &pb.StatementRequest{Account: "alice", LogId: "00"},
		} {
			var err error
			if balance, ok := request.(*pb.GetBalanceRequest); ok {
				_, err = s.GetBalance(c.Within(time.Minute), connect.NewRequest(balance))
			} else {
				_, err = s.Statement(c.Within(time.Minute), connect.NewRequest(request.(*pb.StatementRequest)))
			}
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%s: %v gave %v, want %q", name, request, err, want)
			}
		}
	}
}

// An agedCluster has a payment that only its archive still has, and an id of the same second that never ran.
type agedCluster struct {
	*testcluster.Cluster
	ledger       *client.Client
	link         string // to the archive's directory
	paid, unpaid client.ID
	receipt      client.Receipt
}

func startAgedCluster(t testing.TB, payments int) *agedCluster {
	c := &agedCluster{Cluster: testcluster.Start(t, 3, 0, func(file *config.Cluster) {
		file.Log = config.Log{SegmentSize: 1 << 20, CheckpointInterval: 2 << 20, RetainSize: 2 << 20}
	})}
	c.ledger, c.link = c.Client(client.Options{}), filepath.Join(c.Dir, "archive")
	ctx := c.Within(5 * time.Minute)
	c.Must(os.Mkdir(c.link+".real", 0o700))
	c.pointTo(c.link + ".real")
	c.Must(c.ledger.SetArchive(ctx, "file://"+c.link, func(string) bool { return true }))
	first, now := testcluster.Payments(100), time.Now()
	for i := range first {
		first[i].ID = dated(now)
	}
	receipts, err := c.ledger.Submit(ctx, first)
	c.Must(err)
	c.paid, c.unpaid, c.receipt = first[49].ID, dated(now), receipts[49]
	for ; payments > 0 || !errors.Is(err, client.ErrIDExpired); payments -= 8000 {
		if payments <= 0 {
			time.Sleep(200 * time.Millisecond) // a second closes only after 10 s
		}
		_, err = c.ledger.Submit(ctx, testcluster.Payments(8000))
		c.Must(err)
		_, err = c.ledger.Submit(ctx, first[:1])
	}
	return c
}

func (c *agedCluster) pointTo(target string) {
	c.Must(os.Symlink(target, c.link+".new"))
	c.Must(os.Rename(c.link+".new", c.link))
}

var errFirstPage = errors.New("one page is enough")

func TestOldReadsFallThroughToTheArchive(t *testing.T) {
	c := startAgedCluster(t, 0)
	c.checkGoClient()
	for _, encoding := range encodings {
		c.checkStockClient(stockClient(c.Cluster, 1, "read", encoding))
	}

	c.pointTo(c.ConfigPath())
	s, ctx := stockClient(c.Cluster, 2, "read", connect.WithGRPC()), c.Within(time.Minute)
	_, lookupErr := s.Lookup(ctx, connect.NewRequest(&pb.LookupRequest{Id: c.unpaid.String()}))
	_, logErr := s.ReadLog(ctx, connect.NewRequest(&pb.ReadLogRequest{From: 5000}))
	_, statementErr := s.Statement(ctx, connect.NewRequest(&pb.StatementRequest{Account: "alice", Start: position(5000)}))
	for i, err := range []error{lookupErr, logErr, statementErr} {
		if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "archive") {
			t.Errorf("in an outage, read %d gave %v", i, err)
		}
	}
	if record, _, err := c.ledger.Lookup(c.Within(2*time.Second), c.unpaid); err == nil || !strings.Contains(err.Error(), "archive") {
		t.Errorf("in an outage, the Go client's look-up gave %v and %v", record, err)
	}
	// The replica may have the whole record in its cache. The bare receipt would say that no archive has that record.
	kept, err := s.Lookup(ctx, connect.NewRequest(&pb.LookupRequest{Id: "bank"}))
	whole := err == nil && kept.Msg.GetRecord().GetPosition() == 1 && kept.Msg.GetRecord().GetOperation().GetOpenAccount() != nil
	refused := connect.CodeOf(err) == connect.CodeUnavailable && strings.Contains(err.Error(), "archive")
	if !whole && !refused {
		t.Errorf("in an outage, the look-up of a kept receipt gave %v and %v", kept, err)
	}
	_, err = s.Statement(ctx, connect.NewRequest(&pb.StatementRequest{Account: "alice"}))
	if err != nil {
		t.Errorf("in an outage, a statement of retained history gave %v", err)
	}
	c.pointTo(c.link + ".real")
	c.checkGoClient()
}

func (c *agedCluster) checkGoClient() {
	ctx := c.Within(time.Minute)
	found, _, err := c.ledger.Lookups(ctx, []client.ID{c.paid, c.unpaid, testcluster.Alice})
	if err != nil || found[0].Position != c.receipt.Position || found[0].Op.Amount != 1 || found[1] != nil || found[2].Expired() {
		c.Errorf("the look-ups gave %+v and %v", found, err)
	}
	past, at, err := c.ledger.PastBalance(ctx, testcluster.Alice, client.AtTime(time.Unix(0, c.receipt.Time)))
	if err != nil || past.Balance != 100 || at != 102 {
		c.Errorf("the past balance is %+v at %d: %v", past, at, err)
	}
	var page client.StatementPage
	err = c.ledger.Statement(ctx, client.StatementQuery{Account: testcluster.Alice, From: client.AtPosition(c.receipt.Position)}, func(p client.StatementPage) error {
		page = p
		return errFirstPage
	})
	if !errors.Is(err, errFirstPage) || page.Opening.Balance != 49 || len(page.Lines) > 0 && page.Lines[0].Op.ID != c.paid {
		c.Errorf("the statement opens with %+v and has %d lines: %v", page.Opening, len(page.Lines), err)
	}
	for from, reachesArchive := range []bool{false, true} {
		var first uint64
		err := c.ledger.ReadLog(ctx, client.LogQuery{From: uint64(from)}, func(p client.LogPage) error {
			first = cmp.Or(first, p.Records[0].Position) // the client itself checks for gaps
			return nil
		})
		if err != nil || first == 0 || (first == 1) != reachesArchive {
			c.Errorf("a read of the log from %d began at %d, and ended with %v", from, first, err)
		}
	}
}

func (c *agedCluster) checkStockClient(s stock) {
	ctx := c.Within(time.Minute)
	one, err := s.Lookup(ctx, connect.NewRequest(&pb.LookupRequest{Id: c.paid.String()}))
	if err != nil || one.Msg.GetRecord().GetOperation().GetTransfer().GetId() != c.paid.String() {
		c.Errorf("Lookup gave %v and %v", one, err)
	}
	both, err := s.BatchLookup(ctx, connect.NewRequest(&pb.BatchLookupRequest{Ids: []string{c.unpaid.String(), c.paid.String()}}))
	if err != nil || both.Msg.Results[0].Record != nil || both.Msg.Results[1].GetRecord().GetPosition() != c.receipt.Position {
		c.Errorf("BatchLookup gave %v and %v", both, err)
	}
	past, err := s.GetBalance(ctx, connect.NewRequest(&pb.GetBalanceRequest{Account: "alice", At: position(c.receipt.Position)}))
	if err != nil || past.Msg.GetPast().GetBalance() != 50 || past.Msg.Account != nil {
		c.Errorf("GetBalance gave %v and %v", past, err)
	}
	tail, err := s.Tail(ctx, connect.NewRequest(&pb.TailRequest{From: 1, Account: "alice"}))
	c.Must(err)
	defer tail.Close()
	if !tail.Receive() || tail.Msg().Records[0].Position != 2 {
		c.Errorf("Tail did not begin with the opening: %v", tail.Err())
	}
	var lines []*pb.StatementLine
	for request := (&pb.StatementRequest{Account: "alice", Start: date("2020-01-01"), End: position(102), Limit: 40}); lines == nil || request.Page != nil; {
		page, err := s.Statement(ctx, connect.NewRequest(request))
		c.Must(err)
		lines, request.Page = append(lines, page.Msg.Lines...), page.Msg.NextPage
	}
	if len(lines) != 101 || lines[100].Balance != 100 || lines[100].Change != 1 {
		c.Errorf("Statement gave %d lines, of which the last is %v", len(lines), lines[len(lines)-1])
	}
}

// eachPast times the first page of a statement, and a past balance, through every interface.
func (k *books) eachPast(b *testing.B, account client.ID, from uint64) {
	ctx, name, at := b.Context(), account.String(), fmt.Sprint(from)
	k.each(b, "1000-lines", func() error {
		err := k.ledger.Statement(ctx, client.StatementQuery{Account: account, From: client.AtPosition(from)}, func(client.StatementPage) error { return errFirstPage })
		return map[bool]error{false: err}[errors.Is(err, errFirstPage)]
	}, func(s stock) error {
		_, err := s.Statement(ctx, connect.NewRequest(&pb.StatementRequest{Account: name, Start: position(from)}))
		return err
	}, "statement", name, "--from", at, "--limit", "1000")
	k.each(b, "past-balance", func() error {
		_, _, err := k.ledger.PastBalance(ctx, account, client.AtPosition(from))
		return err
	}, func(s stock) error {
		_, err := s.GetBalance(ctx, connect.NewRequest(&pb.GetBalanceRequest{Account: name, At: position(from)}))
		return err
	}, "balance", name, "--at", at)
}

// BenchmarkStatements reads an account that has 1,250 lines among five million transfers.
func BenchmarkStatements(b *testing.B) {
	k := openBooks(b, 8000)
	k.load(5e6, 8000, func() client.Op {
		leg := k.legs(1)[0]
		return client.Transfer{ID: client.NewID(), Debit: leg.Debit, Credit: leg.Credit, Amount: leg.Amount}.Op()
	})
	time.Sleep(3 * time.Second) // for the last lists
	k.eachPast(b, k.accounts[0], 100_000)
}

// BenchmarkOldReads reads from an archive in a directory, which has five million transfers.
func BenchmarkOldReads(b *testing.B) {
	c := startAgedCluster(b, 5e6)
	k := &books{Cluster: c.Cluster, ledger: c.ledger}
	time.Sleep(3 * time.Second) // for the last lists
	k.eachPast(b, testcluster.Alice, 100_000)
	k.each(b, "expired-id", func() error {
		_, _, err := c.ledger.Lookup(b.Context(), c.paid)
		return err
	}, func(s stock) error {
		_, err := s.Lookup(b.Context(), connect.NewRequest(&pb.LookupRequest{Id: c.paid.String()}))
		return err
	}, "lookup", c.paid.String())
}
