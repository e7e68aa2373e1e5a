package endtoend

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

var encodings = map[string]connect.ClientOption{"grpc": connect.WithGRPC(), "json": connect.WithProtoJSON()}

// A stock is a client that is generated from the schema.
type stock struct {
	*testcluster.Cluster
	rpc.LedgerServiceClient
}

func stockClient(c *testcluster.Cluster, slot int, certificate string, encoding connect.ClientOption) stock {
	return stockClientAt(c, c.Config.ClientAddresses()[slot], certificate, encoding)
}

func stockClientAt(c *testcluster.Cluster, address, certificate string, encoding connect.ClientOption) stock {
	credentials, err := client.LoadTLS(c.Config.Certs, certificate)
	c.Must(err)
	credentials.ServerName, _, _ = net.SplitHostPort(address) // for a front
	transport := &http.Transport{TLSClientConfig: credentials, ForceAttemptHTTP2: true}
	c.Cleanup(transport.CloseIdleConnections)
	return stock{c, rpc.NewLedgerServiceClient(&http.Client{Transport: transport}, "https://"+address, encoding)}
}

// readToEnd follows the pages of a request until one says that it is the last.
func (s stock) readToEnd(request *pb.ReadLogRequest) (records []*pb.Record, _ error) {
	for {
		page, err := s.ReadLog(s.Context(), connect.NewRequest(request))
		if err != nil {
			return records, err
		}
		records, request.From = append(records, page.Msg.GetRecords()...), page.Msg.GetNext()
		if page.Msg.GetAtEnd() {
			return records, nil
		}
	}
}

// everyKind follows the accounts "bank" and "alice". Each step has an outcome, and perhaps the account that is declined.
var everyKind = []struct{ operation, outcome string }{
	{`"openAccount": {"id": "bob", "currency": "EUR"}`, "APPLIED"},
	{`"cut": {"id": "first"}`, "APPLIED"},
	{`"openAccount": {"id": "carol", "currency": "EUR", "overdraft": 5}`, "APPLIED"},
	{`"transfer": {"id": "t", "debit": "bank", "credit": "alice", "amount": "9007199254740993", "memo": "é"}`, "APPLIED"},
	{`"transaction": {"id": "x1", "legs": [{"debit": "alice", "credit": "bob", "amount": 1}, {"debit": "bob", "credit": "bank", "amount": 2}]}`, "INSUFFICIENT_FUNDS bob"},
	{`"transaction": {"id": "x2", "legs": [{"debit": "alice", "credit": "bank", "amount": 3}], "memoBytes": "/w==", "reference": "E2E", "refersTo": {"id": "t"}}`, "APPLIED"},
	{`"transaction": {"id": "x3", "legs": [{"debit": "alice", "credit": "nobody", "amount": 3}]}`, "UNKNOWN_CREDIT_ACCOUNT nobody"},
	{`"transaction": {"id": "event", "memo": "rent"}`, "APPLIED"},
	{`"transaction": {"id": "h1", "legs": [{"debit": "alice", "credit": "bob", "amount": 4}], "hold": {"expires": "2200-01-01T00:00:00.000000001Z"}}`, "APPLIED"},
	{`"transaction": {"id": "h2", "legs": [{"debit": "alice", "credit": "bank", "amount": 5}], "hold": {"expires": "2200-01-01T00:00:00Z"}}`, "APPLIED"},
	{`"resolve": {"id": "r1", "hold": {"id": "h1"}, "action": "ACTION_POST", "memo": "ok"}`, "APPLIED"},
	{`"resolve": {"id": "r2", "hold": {"id": "h1"}, "action": "ACTION_VOID"}`, "HOLD_POSTED"},
	{`"amend": {"id": "a1", "account": "bob", "ifVersion": 0, "overdraft": -1, "debitsBlocked": false, "creditsBlocked": true, "memo": "case 7"}`, "APPLIED"},
	{`"amend": {"id": "a2", "account": "carol", "close": true}`, "APPLIED"},
	{`"transfer": {"id": "t2", "debit": "bank", "credit": "bob", "amount": 1}`, "CREDITS_BLOCKED"},
	{`"cut": {"id": "second"}`, "APPLIED"},
}

func TestEveryKindThroughTheSchema(t *testing.T) {
	for name, encoding := range encodings {
		t.Run(name, func(t *testing.T) {
			c := testcluster.Start(t, 3, 0, nil)
			batch := new(pb.SubmitRequest)
			for _, step := range everyKind {
				operation := new(pb.Operation)
				c.Must(protojson.Unmarshal([]byte("{"+step.operation+"}"), operation))
				batch.Operations = append(batch.Operations, operation)
			}
			if _, err := stockClient(c, 0, "write", encoding).Submit(t.Context(), connect.NewRequest(batch)); connect.CodeOf(err) != connect.CodePermissionDenied {
				t.Fatalf("a writer's amendment gives %v", err)
			}
			for attempt := range 2 {
				response, err := stockClient(c, attempt, "admin", encoding).Submit(t.Context(), connect.NewRequest(batch))
				c.Must(err)
				for i, r := range response.Msg.GetReceipts() {
					got := strings.TrimSpace(r.GetOutcome().String() + " " + r.GetDeclinedAccount())
					if got != "OUTCOME_"+everyKind[i].outcome || attempt > 0 && !r.GetDuplicate() {
						t.Errorf("attempt %d of %s gives %v", attempt, everyKind[i].operation, r)
					}
				}
			}
			reader := stockClient(c, 2, "read", encoding)
			records, err := reader.readToEnd(&pb.ReadLogRequest{From: 3, Understands: 5, Limit: 5})
			c.Must(err)
			sent := slices.DeleteFunc(slices.Clone(records), func(r *pb.Record) bool { return r.GetOperation().GetHoldEnd() != nil })
			if !slices.EqualFunc(sent, batch.Operations, func(r *pb.Record, o *pb.Operation) bool {
				return proto.Equal(r.GetOperation(), o) && r.GetWriter() == "admin"
			}) {
				t.Errorf("the log has %v", sent)
			}
			checkFilter(reader)
			checkOldReader(reader)
			cut, err := reader.ReadCut(t.Context(), connect.NewRequest(&pb.ReadCutRequest{Id: "second"}))
			c.Must(err)
			if got := publishedDigest("second", records[2:len(records)-1], cut.Msg); !bytes.Equal(got, cut.Msg.GetDigest()) {
				t.Errorf("the published encoding gives %x for %v", got, cut.Msg)
			}
		})
	}
}

func positionsOf(records []*pb.Record) (positions []uint64) {
	for _, r := range records {
		positions = append(positions, r.GetPosition())
	}
	return positions
}

func checkFilter(s stock) {
	for account, want := range map[string][]uint64{"bob": {3, 7, 11, 13, 16, 18}, "nobody": {9}, "event": nil} {
		for _, limit := range []uint32{0, 1} {
			records, err := s.readToEnd(&pb.ReadLogRequest{Account: account, Understands: 5, Limit: limit})
			if got := positionsOf(records); err != nil || !slices.Equal(got, want) {
				s.Errorf("%s has the records %v and the error %v, want %v", account, got, err, want)
			}
		}
		tail, err := s.Tail(s.Within(time.Minute), connect.NewRequest(&pb.TailRequest{Account: account, Understands: 5}))
		s.Must(err)
		var got []uint64
		for tail.Msg().GetNext() < 20 && tail.Receive() {
			got = append(got, positionsOf(tail.Msg().GetRecords())...)
		}
		if tail.Err() != nil || !slices.Equal(got, want) {
			s.Errorf("the tail of %s has the records %v and the error %v, want %v", account, got, tail.Err(), want)
		}
	}
}

func checkOldReader(s stock) {
	stopped := func(err error) bool {
		return connect.CodeOf(err) == connect.CodeInvalidArgument && strings.Contains(err.Error(), "position 4")
	}
	if records, err := s.readToEnd(&pb.ReadLogRequest{}); len(records) != 3 || !stopped(err) {
		s.Errorf("an old reader gets %v and %v", records, err)
	}
	tail, err := s.Tail(s.Within(time.Minute), connect.NewRequest(&pb.TailRequest{From: 3}))
	s.Must(err)
	if !tail.Receive() || len(tail.Msg().GetRecords()) != 1 || tail.Receive() || !stopped(tail.Err()) {
		s.Errorf("an old tail gets %v and %v", tail.Msg(), tail.Err())
	}
	if _, err := s.Lookup(s.Context(), connect.NewRequest(&pb.LookupRequest{Id: "first", Understands: 4})); !stopped(err) {
		s.Errorf("an old look-up gets %v", err)
	}
}

func TestABadOperationIsNamedAndItsBatchChangesNothing(t *testing.T) {
	c := testcluster.Start(t, 3, 0, nil)
	const leg = `{"debit": "bank", "credit": "alice", "amount": 1}`
	for operation, want := range map[string]string{
		`"transaction": {"id": "x", "legs": [` + leg + `, {"debit": "a b", "credit": "c", "amount": 1}]}`: "operation 1: leg 1: debit",
		`"transaction": {"id": "x", "legs": [` + leg + `, {"debit": "a", "credit": "c"}]}`:                "leg 1: amount 0 is not positive",
		`"transaction": {"id": "x", "legs": [{"debit": "a", "credit": "c", "amount": 25.00}]}`:            "for 25.00, write 2500",
		`"transaction": {"id": "x", "legs": [` + strings.Repeat(leg+",", 256) + leg + `]}`:                "257 legs",
		`"transaction": {"id": "x", "legs": [` + leg + `], "hold": {}}`:                                   "hold.expires is missing",
		`"transaction": {"id": "x", "hold": {"expires": "9999-12-31T23:59:59Z"}}`:                         "before the year 2262",
		`"transaction": {"id": "x", "expires": "2200-01-01T00:00:00Z"}`:                                   "unknown field",
		`"transaction": {"id": "x", "reference": "` + strings.Repeat("r", 65) + `"}`:                      "reference has 65 bytes",
		`"transaction": {"id": "x", "refersTo": {}}`:                                                      "refers_to.id",
		`"resolve": {"id": "x", "action": "ACTION_POST"}`:                                                 "hold.id",
		`"resolve": {"id": "x", "hold": {"id": "h"}, "action": 257}`:                                      "post or void",
		`"amend": {"id": "x", "account": "alice"}`:                                                        "changes nothing",
		`"amend": {"id": "x", "account": "alice", "overdraft": -2}`:                                       "overdraft -2",
		`"amend": {"id": "x", "account": "alice", "overdraft": 1e3}`:                                      "not a whole number",
		`"amend": {"id": "x", "account": "alice", "close": true, "if_version": 0.0}`:                      "digits alone",
		`"cut": {}`:              "operation 1: id",
		`"expiry": {"id": "h"}`:  "only the cluster",
		`"holdEnd": {"id": "h"}`: "only the cluster",
	} {
		body := fmt.Sprintf(`{"operations": [{"transaction": {"id": "good", "legs": [%s]}}, {%s}]}`, leg, operation)
		response, err := http.Post("http://"+c.Config.ClientAddresses()[0]+rpc.LedgerServiceSubmitProcedure, "application/json", strings.NewReader(body))
		c.Must(err)
		text, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode != http.StatusBadRequest || !strings.Contains(string(text), want) {
			t.Errorf("%.200s gives %s, want %q", operation, text, want)
		}
	}
	if _, position, err := c.Client(client.Options{}).Balance(t.Context(), testcluster.Alice); position != 2 || err != nil {
		t.Errorf("the log ends at %d, with the error %v", position, err)
	}
}

func TestHoldsAndCutsOutliveRetentionARestartAndAWipe(t *testing.T) {
	c := testcluster.Start(t, 3, 0, func(file *config.Cluster) {
		file.Log = config.Log{SegmentSize: 256 << 10, CheckpointInterval: 1 << 20, RetainSize: 2 << 20}
	})
	ledger, ctx := c.Client(client.Options{}), c.Within(5*time.Minute)
	// The holds and the cut are dated in one past second, so expiry closes that second and keeps no receipts of the holds.
	dated := uint64(time.Now().Add(-time.Minute).UnixMilli())<<16 | 0x7000
	pastID := func() client.ID {
		id := client.NewID()
		binary.BigEndian.PutUint64(id[:], dated)
		return id
	}
	ops := make([]client.Op, 4000) // several pages of each
	for i := 0; i < len(ops); i += 2 {
		ops[i] = client.Op{Kind: client.KindOpenAccount, ID: client.NewID(), Currency: client.Currency{'E', 'U', 'R'}}
		legs := slices.Repeat([]client.Leg{{Debit: testcluster.Bank, Credit: ops[i].ID, Amount: 1}}, 16)
		ops[i+1] = client.Transaction{ID: pastID(), Legs: legs, Hold: &client.Hold{Expires: time.Now().Add(time.Hour)}}.Op()
	}
	hold, cut := ops[1], client.Op{Kind: client.KindCut, ID: pastID()}
	beside := testcluster.Payments(1)[0] // expires with the cut, which always keeps its receipt
	beside.ID = pastID()
	_, err := ledger.Submit(ctx, ops[:2000])
	c.Must(err)
	_, err = ledger.Submit(ctx, append(ops[2000:], beside, cut))
	for err == nil {
		_, err = ledger.Submit(ctx, testcluster.Payments(5000))
		c.Must(err)
		_, _, err = ledger.Lookup(ctx, beside.ID)
	}
	if !errors.Is(err, client.ErrIDExpired) {
		c.Must(err)
	}
	if record, _, err := ledger.Lookup(ctx, cut.ID); err != nil || record == nil || !record.Expired() {
		t.Fatalf("the cut's record is %+v, %v", record, err)
	}
	for slot := range 3 {
		c.Kill(slot)
	}
	c.Must(os.RemoveAll(c.Path(0, "")))
	for slot := range 3 {
		c.StartReplica(slot)
	}
	c.AwaitReady()

	rebuilt := c.Client(client.Options{Addresses: c.Config.ClientAddresses()[:1], FixedAddresses: true})
	if _, err := rebuilt.VerifyCut(ctx, cut.ID, nil); err != nil {
		t.Error(err)
	}
	request, rows := &pb.ReadCutRequest{Id: cut.ID.String()}, 0
	for pages := 0; pages == 0 || len(request.Page) > 0; pages++ { // each from another replica
		reader := stockClient(c, pages%3, "read", encodings["grpc"])
		page, err := reader.ReadCut(ctx, connect.NewRequest(request))
		c.Must(err)
		if pages > 0 {
			request.Page[0]++
			if _, err := reader.ReadCut(ctx, connect.NewRequest(request)); connect.CodeOf(err) != connect.CodeInvalidArgument {
				t.Fatalf("a page of another cut gives %v", err)
			}
		}
		rows, request.Page = rows+len(page.Msg.GetOpenHolds())+len(page.Msg.GetAccounts()), page.Msg.GetNextPage()
	}
	if rows != len(ops)+2 {
		t.Errorf("the cut has %d holds and accounts", rows)
	}
	if again, err := rebuilt.Submit(ctx, []client.Op{hold}); err != nil || !again[0].Duplicate {
		t.Errorf("a retry of the open hold gives %v and %v", again, err)
	}
	for _, want := range []client.HoldState{client.StateOpen, client.StatePosted} {
		found, _, err := rebuilt.GetHold(ctx, hold.ID)
		if err != nil || found == nil || found.State() != want {
			t.Fatalf("got %+v and %v, want a hold that is %v", found, err, want)
		}
		_, err = rebuilt.Resolve(ctx, client.Resolve{ID: client.NewID(), Hold: hold.ID, Action: client.Post})
		c.Must(err)
	}
	// The replica dies after the first of three pages.
	if _, err := c.Client(client.Options{InOrder: true}).VerifyCut(ctx, cut.ID, func(client.CutPage) error { c.Kill(0); return nil }); err != nil {
		t.Errorf("an audit through a failover gives %v", err)
	}
}
