package endtoend

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os/exec"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// loadBusyAccount commits transfers with short memos, of which two in three name the first account.
func (k *books) loadBusyAccount(count int) {
	k.load(count, min(count, 8000), func() client.Op {
		leg := k.legs(1)[0]
		if rand.N(3) > 0 && leg.Credit != k.accounts[0] {
			leg.Debit = k.accounts[0]
		}
		return client.Transfer{ID: client.NewID(), Debit: leg.Debit, Credit: leg.Credit, Amount: leg.Amount, Memo: fmt.Append(nil, "invoice ", leg.Amount)}.Op()
	})
}

// tokenOnly is a JSON codec that decodes only what follows a page's lines, as a client that saves each page to a file would.
type tokenOnly struct{}

func (tokenOnly) Name() string { return "json" }

func (tokenOnly) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (tokenOnly) Unmarshal(text []byte, message any) error {
	return protojson.Unmarshal(append([]byte("{"), text[bytes.LastIndex(text, []byte(`"nextPage"`)):]...), message.(proto.Message))
}

// BenchmarkLongStatement times a statement of two million lines.
func BenchmarkLongStatement(b *testing.B) {
	k, ctx := openBooks(b, 200_000), b.Context()
	k.loadBusyAccount(3_000_000)
	account := k.accounts[0]
	readAll := func(s stock) error {
		for request := (&pb.StatementRequest{Account: account.String(), Limit: math.MaxInt32}); ; {
			page, err := s.Statement(ctx, connect.NewRequest(request))
			if err != nil || len(page.Msg.GetNextPage()) == 0 {
				return err
			}
			request.Page = page.Msg.GetNextPage()
		}
	}
	k.each(b, "statement", func() error {
		return k.ledger.Statement(ctx, client.StatementQuery{Account: account, PageLines: math.MaxInt32}, func(client.StatementPage) error { return nil })
	}, readAll, "statement", account.String())
	b.Run("statement/json-undecoded", func(b *testing.B) {
		for s := stockClient(k.Cluster, 0, "admin", connect.WithCodec(tokenOnly{})); b.Loop(); {
			k.Must(readAll(s))
		}
	})
	b.Run("statement/command-csv", func(b *testing.B) {
		for b.Loop() {
			k.Must(exec.Command(testcluster.Program, "statement", account.String(), "--csv", "--config", k.ConfigPath()).Run())
		}
	})
}
