package endtoend

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/loopback"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// books is a cluster with many accounts, and a client for each interface.
type books struct {
	*testcluster.Cluster
	ledger   *client.Client
	accounts []client.ID
}

func openBooks(b *testing.B, accounts int) *books {
	addresses, err := loopback.Reserve(0, 1)
	if err != nil {
		b.Fatal(err)
	}
	front := config.Front{Name: "front-0", Client: addresses[0]}
	c := testcluster.Start(b, 3, 0, func(file *config.Cluster) { file.Log, file.Fronts = config.Log{}, []config.Front{front} })
	c.StartFront(front)
	k := &books{c, c.Client(client.Options{}), nil}
	k.load(accounts, 8000, func() client.Op {
		k.accounts = append(k.accounts, client.NewID())
		return client.Op{Kind: client.KindOpenAccount, ID: k.accounts[len(k.accounts)-1], Currency: client.Currency{'E', 'U', 'R'}, Overdraft: client.Unlimited}
	})
	return k
}

// load commits operations, and returns the last position.
func (k *books) load(count, batch int, next func() client.Op) (last uint64) {
	for ops := make([]client.Op, batch); count > 0; count -= batch {
		for i := range ops {
			ops[i] = next()
		}
		receipts, err := k.ledger.Submit(k.Context(), ops)
		k.Must(err)
		last = receipts[batch-1].Position
	}
	return last
}

func (k *books) legs(count int) []client.Leg {
	legs := make([]client.Leg, count)
	for i := range legs {
		from := rand.N(len(k.accounts))
		to := (from + 1 + rand.N(len(k.accounts)-1)) % len(k.accounts)
		legs[i] = client.Leg{Debit: k.accounts[from], Credit: k.accounts[to], Amount: 1 + rand.Int64N(1e6)}
	}
	return legs
}

// each times one job through every interface. For a front, it replaces the client that the native job uses.
func (k *books) each(b *testing.B, name string, native func() error, schema func(stock) error, command ...string) {
	run := func(kind string, job func() error) {
		b.Run(name+"/"+kind, func(b *testing.B) {
			_ = job() // to connect, and to wait for what has just been written
			for b.Loop() {
				if err := job(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	run("go", native)
	for _, encoding := range []string{"grpc", "json"} {
		s := stockClient(k.Cluster, 0, "admin", encodings[encoding])
		run(encoding, func() error { return schema(s) })
	}
	for _, front := range k.Config.Fronts {
		credentials, err := client.LoadTLS(k.Config.Certs, "write")
		k.Must(err)
		direct, s := k.ledger, stockClientAt(k.Cluster, front.Client, "write", encodings["grpc"])
		k.ledger, err = client.New(client.Options{Addresses: []string{front.Client}, TLS: credentials})
		k.Must(err)
		run("front-go", native)
		run("front-grpc", func() error { return schema(s) })
		k.ledger.Close()
		k.ledger = direct
	}
	command = slices.Concat(command, []string{"--config", k.ConfigPath()})
	run("command", func() error { return exec.Command(testcluster.Program, command...).Run() })
	run("command-json", func() error { return exec.Command(testcluster.Program, append(command, "--json")...).Run() })
}

// BenchmarkSingleCalls times calls that follow each other.
func BenchmarkSingleCalls(b *testing.B) {
	k, ctx := openBooks(b, 8000), b.Context()
	submit := func(s stock, operation *pb.Operation) error {
		_, err := s.Submit(ctx, connect.NewRequest(&pb.SubmitRequest{Operations: []*pb.Operation{operation}}))
		return err
	}
	native := func(op client.Op) func() error {
		return func() error {
			op.ID = client.NewID()
			_, err := k.ledger.Submit(ctx, []client.Op{op})
			return err
		}
	}
	k.each(b, "transfer", native(testcluster.Payments(1)[0]), func(s stock) error {
		return submit(s, &pb.Operation{Kind: &pb.Operation_Transfer{Transfer: &pb.TransferRequest{Id: client.NewID().String(), Debit: "bank", Credit: "alice", Amount: 1}}})
	}, "transfer", "bank", "alice", "1")
	for _, count := range []int{1, client.MaxLegs} {
		legs, messages, command := k.legs(count), []*pb.Leg{}, []string{"transaction"}
		for _, leg := range legs {
			messages = append(messages, &pb.Leg{Debit: leg.Debit.String(), Credit: leg.Credit.String(), Amount: leg.Amount})
			command = append(command, fmt.Sprintf("--leg=%v,%v,%d", leg.Debit, leg.Credit, leg.Amount))
		}
		k.each(b, fmt.Sprint("legs=", count), native(client.Transaction{Legs: legs}.Op()), func(s stock) error {
			return submit(s, &pb.Operation{Kind: &pb.Operation_Transaction{Transaction: &pb.Transaction{Id: client.NewID().String(), Legs: messages}}})
		}, command...)
	}
	k.each(b, "amend", native(client.Amend{Account: testcluster.Alice, Overdraft: new(int64(5))}.Op()), func(s stock) error {
		return submit(s, &pb.Operation{Kind: &pb.Operation_Amend{Amend: &pb.Amend{Id: client.NewID().String(), Account: "alice", Overdraft: new(int64(5))}}})
	}, "account", "amend", "alice", "--overdraft=5")
	for _, count := range []int{1, client.MaxLegs} {
		hold := client.Transaction{ID: client.NewID(), Legs: k.legs(count), Hold: &client.Hold{Expires: time.Now().Add(time.Hour)}}
		k.load(1, 1, hold.Op)
		k.each(b, fmt.Sprint("get-hold-legs=", count), func() error {
			_, _, err := k.ledger.GetHold(ctx, hold.ID)
			return err
		}, func(s stock) error {
			_, err := s.GetHold(ctx, connect.NewRequest(&pb.GetHoldRequest{Hold: &pb.Ref{Id: hold.ID.String()}}))
			return err
		}, "hold", "show", hold.ID.String())
	}
}

// BenchmarkReports times the reading of two million accounts, of four million transfers, and of as many legs in transactions of eight.
func BenchmarkReports(b *testing.B) {
	k, ctx := openBooks(b, 2_000_000), b.Context()
	statement := func(name string, from uint64) {
		account := k.accounts[0]
		k.each(b, name, func() error {
			return k.ledger.ReadLog(ctx, client.LogQuery{From: from, Account: account}, func(client.LogPage) error { return nil })
		}, func(s stock) error {
			_, err := s.readToEnd(&pb.ReadLogRequest{From: from, Account: account.String(), Understands: 5})
			return err
		}, "tail", fmt.Sprint("--from=", from), "--account", account.String())
	}
	opening := k.load(1, 1, func() client.Op { return client.Op{Kind: client.KindCut, ID: client.NewID()} })
	transfers := k.load(4_000_000, 8000, func() client.Op {
		leg := k.legs(1)[0]
		return client.Transfer{ID: client.NewID(), Debit: leg.Debit, Credit: leg.Credit, Amount: leg.Amount}.Op()
	})
	statement("filter-transfers", opening)
	k.load(500_000, 2000, func() client.Op { return client.Transaction{ID: client.NewID(), Legs: k.legs(8)}.Op() })
	statement("filter-legs", transfers)

	k.timeCut(b)
}
