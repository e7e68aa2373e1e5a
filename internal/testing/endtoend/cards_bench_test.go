package endtoend

import (
	"context"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// BenchmarkCards times the calls of a card's issuer and of its app, one after another.
func BenchmarkCards(b *testing.B) {
	for _, size := range []struct {
		name                       string
		accounts, transfers, holds int
	}{{"small", 8000, 8000, 8000}, {"large", 1_000_000, 3_000_000, 1_000_000}} {
		b.Run(size.name, func(b *testing.B) {
			k := openBooks(b, size.accounts)
			busy, dormant, card := k.accounts[0], k.takeAccount(), k.takeAccount()
			hold := k.holdOf(client.Leg{Debit: busy, Credit: dormant, Amount: 1 << 50})
			k.load(1, 1, hold.Op)
			k.load(100, 100, paymentOf(dormant, busy))
			for range 50 { // the card has a line in each part of the history
				k.loadBusyAccount(size.transfers / 50)
				k.load(1, 1, paymentOf(card, busy))
			}
			k.load(size.holds, 8000, func() client.Op {
				leg := k.legs(1)[0]
				for leg.Debit == busy || leg.Credit == busy {
					leg = k.legs(1)[0]
				}
				return k.holdOf(leg).Op()
			})
			k.load(5, 5, func() client.Op { return k.holdOf(client.Leg{Debit: card, Credit: k.accounts[1], Amount: 1}).Op() })

			for name, account := range map[string]client.ID{"busy": busy, "dormant": dormant, "card": card} {
				k.timeReadsOf(b, name, account)
			}
			k.each(b, "accounts", func() error {
				_, err := k.ledger.ListAccounts(b.Context(), 0, client.Paging{Limit: 50})
				return err
			}, func(s stock) error { return unary(s.ListAccounts, &pb.ListAccountsRequest{Limit: 50}) }, "account", "list", "-n", "50")
			k.timeWrites(b, hold.ID, card, busy)
			k.timeCut(b)
		})
	}
}

// takeAccount returns an account that no random leg will name.
func (k *books) takeAccount() client.ID {
	last := k.accounts[len(k.accounts)-1]
	k.accounts = k.accounts[:len(k.accounts)-1]
	return last
}

func (*books) holdOf(leg client.Leg) client.Transaction {
	return client.Transaction{ID: client.NewID(), Legs: []client.Leg{leg}, Hold: &client.Hold{Expires: time.Now().Add(time.Hour)}}
}

func paymentOf(debit, credit client.ID) func() client.Op {
	return func() client.Op {
		return client.Transfer{ID: client.NewID(), Debit: debit, Credit: credit, Amount: 1}.Op()
	}
}

func unary[Request, Response any](call func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request) error {
	_, err := call(context.Background(), connect.NewRequest(request))
	return err
}

func (k *books) timeReadsOf(b *testing.B, name string, account client.ID) {
	paging, id := client.Paging{Limit: 50}, account.String()
	k.each(b, "activity-"+name, func() error {
		_, err := k.ledger.Activity(b.Context(), client.ActivityQuery{Account: account, Paging: paging})
		return err
	}, func(s stock) error { return unary(s.Activity, &pb.ActivityRequest{Account: id, Limit: 50}) }, "activity", id, "-n", "50")
	k.each(b, "holds-"+name, func() error {
		_, err := k.ledger.ListHolds(b.Context(), account, paging)
		return err
	}, func(s stock) error { return unary(s.ListHolds, &pb.ListHoldsRequest{Account: id, Limit: 50}) }, "hold", "list", id, "-n", "50")
}

// timeCut makes a cut, and times the reading of all of it, and of one account.
func (k *books) timeCut(b *testing.B) {
	id, ctx, last := client.NewID(), b.Context(), k.accounts[len(k.accounts)-1]
	k.load(1, 1, func() client.Op { return client.Op{Kind: client.KindCut, ID: id} })
	k.each(b, "cut", func() error { return k.ledger.ReadCut(ctx, id, func(client.CutPage) error { return nil }) }, func(s stock) error {
		for request := (&pb.ReadCutRequest{Id: id.String(), Understands: 7}); ; {
			page, err := s.ReadCut(ctx, connect.NewRequest(request))
			if err != nil || len(page.Msg.GetNextPage()) == 0 {
				return err
			}
			request.Page = page.Msg.GetNextPage()
		}
	}, "cut", "show", id.String())
	k.each(b, "one-account-of-cut", func() error {
		_, _, err := k.ledger.BalanceAt(ctx, id, last)
		return err
	}, func(s stock) error {
		return unary(s.ReadCut, &pb.ReadCutRequest{Id: id.String(), Account: last.String()})
	}, "balance", last.String(), "--cut", id.String())
	b.Run("verify/command", func(b *testing.B) {
		for b.Loop() {
			k.Must(exec.Command(testcluster.Program, "cut", "verify", id.String(), "--config", k.ConfigPath()).Run())
		}
	})
}

func (k *books) timeWrites(b *testing.B, hold, from, to client.ID) {
	write := func(name string, op client.Op, message func(id string) *pb.Operation, command ...string) {
		k.each(b, name, func() error {
			op.ID = client.NewID()
			receipts, err := k.ledger.Submit(b.Context(), []client.Op{op})
			if err == nil && receipts[0].Outcome != client.Applied {
				return fmt.Errorf("the outcome is %v", receipts[0].Outcome)
			}
			return err
		}, func(s stock) error {
			return unary(s.Submit, &pb.SubmitRequest{Operations: []*pb.Operation{message(client.NewID().String())}})
		}, command...)
	}
	write("transfer", paymentOf(from, to)(), func(id string) *pb.Operation {
		return &pb.Operation{Kind: &pb.Operation_Transfer{Transfer: &pb.TransferRequest{Id: id, Debit: from.String(), Credit: to.String(), Amount: 1}}}
	}, "transfer", from.String(), to.String(), "1")
	write("capture", client.Adjust{Hold: hold, Changes: []client.Change{{Capture: 1}}}.Op(), func(id string) *pb.Operation {
		return &pb.Operation{Kind: &pb.Operation_Adjust{Adjust: &pb.Adjust{Id: id, Hold: &pb.Ref{Id: hold.String()}, Changes: []*pb.Adjust_Change{{Capture: 1}}}}}
	}, "hold", "adjust", hold.String(), "--capture=1")
	sweep := client.Guarded{
		Conditions: []client.Condition{{Account: from, Value: client.ValueUnheld, AtMost: new(int64(0))}},
		Sweep:      &client.Sweep{Debit: from, Credit: to, Keep: -1 << 40, AtMost: new(int64(1))},
	}
	write("sweep", sweep.Op(), func(id string) *pb.Operation {
		return &pb.Operation{Kind: &pb.Operation_Guarded{Guarded: &pb.Guarded{
			Transaction: &pb.Transaction{Id: id},
			Conditions:  []*pb.Guarded_Condition{{Account: from.String(), Value: pb.Guarded_Condition_VALUE_UNHELD, AtMost: new(int64(0))}},
			Sweep:       &pb.Guarded_Sweep{Debit: from.String(), Credit: to.String(), Keep: -1 << 40, AtMost: new(int64(1))},
		}}}
	}, "transaction", fmt.Sprintf("--if=unheld(%v)<=0", from), fmt.Sprintf("--sweep=%v,%v", from, to), fmt.Sprint("--keep=", -1<<40), "--at-most=1")
}
