package endtoend

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// A verdict is what a caller concludes from an answer about a transfer.
type verdict string

const (
	paid    verdict = "paid"
	expired verdict = "unknown for good"
	unpaid  verdict = "unpaid" // the caller would pay again, with a new id
	retry   verdict = "to be asked again"
)

// A way is one interface by which a caller asks about a transfer: it sends the transfer again, or looks it up.
type way struct {
	name string
	ask  func(client.Transfer) verdict
}

// A forgetfulCluster keeps about a second of history.
type forgetfulCluster struct {
	*testcluster.Cluster
	ledger *client.Client
}

// Every kind of id pays once, and is then sent and looked up through every interface, long after its record has expired.
func TestNoAnswerInvitesASecondPaymentAfterExpiry(t *testing.T) {
	t.Parallel()
	c := forgetfulCluster{Cluster: testcluster.Start(t, 3, 0, func(file *config.Cluster) {
		file.Log = config.Log{SegmentSize: 1 << 20, CheckpointInterval: 1 << 20, RetainAge: config.Duration{Duration: time.Second}}
	})}
	c.ledger = c.Client(client.Options{})

	// The crowd closes the present second, so a UUIDv7 of that second leaves no receipt.
	now, crowd := time.Now(), testcluster.Payments(100)
	for i := range crowd {
		crowd[i].ID = dated(now)
	}
	ids := map[string]client.ID{
		"a name": {'w', 'a', 'g', 'e', 's'}, "a random id": dated(time.Time{}), "a UUIDv7": dated(now),
		"a UUIDv7 that is an hour old": dated(now.Add(-time.Hour)), "a UUIDv7 that is a year ahead": dated(now.AddDate(1, 0, 0)),
	}
	transfers := map[string]client.Transfer{}
	for kind, id := range ids {
		transfers[kind] = client.Transfer{ID: id, Debit: testcluster.Bank, Credit: client.NewID(), Amount: 1}
		opening := client.Op{Kind: client.KindOpenAccount, ID: transfers[kind].Credit, Currency: client.Currency{'E', 'U', 'R'}}
		crowd = append(crowd, opening, transfers[kind].Op())
	}
	_, err := c.ledger.Submit(c.Within(time.Minute), crowd)
	c.Must(err)
	c.onboard()
	c.writeUntil("the crowd's second is closed", func() bool { return c.byGoLookup(transfers["a UUIDv7"]) == expired })
	c.writeUntil("the onboarding has expired", func() bool {
		record, _, err := c.ledger.Lookup(c.Within(time.Minute), client.ID{'f', 'u', 'n', 'd'})
		return err == nil && record.Expired()
	})

	askAgain := func(when string) {
		for kind, transfer := range transfers {
			want := paid
			if kind == "a UUIDv7" {
				want = expired
			}
			for _, way := range c.ways() {
				if got := c.settle(way, transfer); got != want {
					t.Errorf("%s, %s says that %s is %s, want %s", when, way.name, kind, got, want)
				}
			}
			c.wantBalance(transfer.Credit, 1)
		}
		c.onboard()
	}
	askAgain("after expiry")

	for slot := range c.Config.Replicas {
		c.Kill(slot)
		c.Must(os.RemoveAll(c.Path(slot, "")))
		c.StartReplica(slot)
		c.AwaitReady()
	}
	for slot := range c.Config.Replicas {
		c.Kill(slot)
	}
	for slot := range c.Config.Replicas {
		c.StartReplica(slot)
	}
	c.AwaitReady()
	askAgain("after a wipe of each disk and a restart")
}

// dated returns a UUIDv7 of some time, or a UUIDv4 if that time is zero.
func dated(at time.Time) (id client.ID) {
	rand.Read(id[:])
	id[6], id[8] = 0x40|id[6]&0x0f, 0x80|id[8]&0x3f
	if !at.IsZero() {
		binary.BigEndian.PutUint64(id[:], uint64(at.UnixMilli())<<16|0x7000|uint64(id[7]))
	}
	return id
}

// onboard is a script that opens an account and funds it. However often it runs, it succeeds, and funds the account once.
func (c forgetfulCluster) onboard() {
	c.Helper()
	for _, words := range [][]string{{"account", "open", "member", "--currency", "EUR"}, {"transfer", "bank", "member", "500", "--id", "fund"}} {
		if code, output := c.command(words...); code != 0 {
			c.Fatalf("%q exits with %d: %s", words, code, output)
		}
	}
	c.wantBalance(client.ID{'m', 'e', 'm', 'b', 'e', 'r'}, 500)
}

func (c forgetfulCluster) wantBalance(id client.ID, want int64) {
	c.Helper()
	account, _, err := c.ledger.Balance(c.Within(time.Minute), id)
	c.Must(err)
	if account.Balance != want {
		c.Errorf("account %v has %d, want %d", id, account.Balance, want)
	}
}

// writeUntil makes new payments, which push history out, until something has happened.
func (c forgetfulCluster) writeUntil(what string, happened func() bool) {
	c.Helper()
	for end := time.Now().Add(3 * time.Minute); !happened(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			c.Fatalf("it never happened that %s", what)
		}
		_, err := c.ledger.Submit(c.Within(time.Minute), testcluster.Payments(2000))
		c.Must(err)
	}
}

// settle asks as a caller would, until the answer is not to ask again.
func (c forgetfulCluster) settle(w way, transfer client.Transfer) verdict {
	got := w.ask(transfer)
	for end := time.Now().Add(30 * time.Second); got == retry && time.Now().Before(end); got = w.ask(transfer) {
		time.Sleep(100 * time.Millisecond)
	}
	return got
}

func (c forgetfulCluster) ways() []way {
	return slices.Concat(c.stockWays("gRPC", connect.WithGRPC()), c.stockWays("JSON", connect.WithProtoJSON()), []way{
		{"the Go client", func(t client.Transfer) verdict {
			receipt, err := c.ledger.Transfer(c.Within(time.Minute), t)
			return goVerdict(receipt.Outcome == client.Applied, err)
		}},
		{"the Go client's look-up", c.byGoLookup},
		{"the command", func(t client.Transfer) verdict {
			return commandVerdict(c.command("transfer", t.Debit.String(), t.Credit.String(), "1", "--id", t.ID.String(), "--json"))
		}},
		{"the command's look-up", func(t client.Transfer) verdict { return commandVerdict(c.command("lookup", t.ID.String(), "--json")) }},
	})
}

func (c forgetfulCluster) byGoLookup(t client.Transfer) verdict {
	record, _, err := c.ledger.Lookup(c.Within(time.Minute), t.ID)
	return goVerdict(record != nil && record.Outcome == client.Applied, err)
}

func goVerdict(applied bool, err error) verdict {
	switch {
	case errors.Is(err, client.ErrIDExpired) && errors.Is(err, client.ErrUnknown):
		return expired
	case errors.Is(err, client.ErrIDConflict), err == nil && !applied:
		return unpaid
	case err != nil:
		return retry
	}
	return paid
}

func (c forgetfulCluster) command(words ...string) (code int, output []byte) {
	command := exec.Command(testcluster.Program, append(words, "--config", c.ConfigPath(), "--timeout", "1m")...)
	output, _ = command.CombinedOutput()
	return command.ProcessState.ExitCode(), output
}

func commandVerdict(code int, output []byte) verdict {
	switch {
	case code == 0:
		return paid
	case code != 3 || bytes.Contains(output, []byte("not committed")):
		return unpaid
	case bytes.Contains(output, []byte(`"outcome":"id-expired"`)):
		return expired
	}
	return retry
}

func (c forgetfulCluster) stockWays(name string, protocol connect.ClientOption) []way {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(name == "gRPC")
	transport.Protocols.SetHTTP1(name != "gRPC")
	c.Cleanup(transport.CloseIdleConnections)
	stock := rpc.NewLedgerServiceClient(&http.Client{Transport: transport}, "http://"+c.Config.ClientAddresses()[1], protocol)
	request := func(t client.Transfer) *pb.TransferRequest {
		return &pb.TransferRequest{Id: t.ID.String(), Debit: t.Debit.String(), Credit: t.Credit.String(), Amount: t.Amount}
	}
	ways := []way{
		{name, func(t client.Transfer) verdict {
			response, err := stock.Transfer(c.Within(time.Minute), connect.NewRequest(request(t)))
			return stockVerdict(err, func() pb.Outcome { return response.Msg.GetReceipt().GetOutcome() })
		}},
		{"a look-up over " + name, func(t client.Transfer) verdict {
			response, err := stock.Lookup(c.Within(time.Minute), connect.NewRequest(&pb.LookupRequest{Id: t.ID.String()}))
			return stockVerdict(err, func() pb.Outcome { return response.Msg.GetRecord().GetOutcome() })
		}},
	}
	for _, accepts := range []bool{false, true} {
		ways = append(ways, way{fmt.Sprintf("a batch over %s with accepts_expired %v", name, accepts), func(t client.Transfer) verdict {
			batch := &pb.SubmitRequest{Operations: []*pb.Operation{{Kind: &pb.Operation_Transfer{Transfer: request(t)}}}, AcceptsExpired: accepts}
			response, err := stock.Submit(c.Within(time.Minute), connect.NewRequest(batch))
			if accepts && err == nil && response.Msg.GetReceipts()[0].GetOutcome() == pb.Outcome_OUTCOME_ID_EXPIRED {
				return expired
			}
			return stockVerdict(err, func() pb.Outcome { return response.Msg.GetReceipts()[0].GetOutcome() })
		}})
	}
	return ways
}

func stockVerdict(err error, outcome func() pb.Outcome) verdict {
	remote, failed := errors.AsType[*connect.Error](err)
	switch {
	case !failed && outcome() == pb.Outcome_OUTCOME_APPLIED:
		return paid
	case !failed, slices.Contains([]connect.Code{connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeAlreadyExists}, remote.Code()):
		return unpaid
	}
	for _, detail := range remote.Details() {
		if failure, _ := detail.Value(); failure.(*pb.Failure).GetIdExpired() {
			return expired
		}
	}
	return retry
}
