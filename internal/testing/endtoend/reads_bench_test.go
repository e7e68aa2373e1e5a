package endtoend

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// BenchmarkReads times reads that follow each other, of one id and of a thousand.
func BenchmarkReads(b *testing.B) {
	k, ctx := openBooks(b, 200_000), b.Context()
	var transfers []client.ID
	k.load(200_000, 8000, func() client.Op {
		leg := k.legs(1)[0]
		transfers = append(transfers, client.NewID())
		return client.Transfer{ID: transfers[len(transfers)-1], Debit: leg.Debit, Credit: leg.Credit, Amount: leg.Amount}.Op()
	})
	pick := func(from []client.ID, count int) (ids []client.ID, texts []string) {
		for range count {
			id := from[rand.N(len(from))]
			ids, texts = append(ids, id), append(texts, id.String())
		}
		return ids, texts
	}
	for _, count := range []int{1, 1000} {
		ids, texts := pick(k.accounts, count)
		k.each(b, fmt.Sprint("balances=", count), func() error {
			_, _, err := k.ledger.Balances(ctx, ids)
			return err
		}, func(s stock) (err error) {
			if count == 1 {
				_, err = s.GetBalance(ctx, connect.NewRequest(&pb.GetBalanceRequest{Id: texts[0]}))
			} else {
				_, err = s.BatchGetBalance(ctx, connect.NewRequest(&pb.BatchGetBalanceRequest{Ids: texts}))
			}
			return err
		}, append([]string{"balance"}, texts...)...)

		ids, texts = pick(transfers, count)
		k.each(b, fmt.Sprint("lookups=", count), func() error {
			_, _, err := k.ledger.Lookups(ctx, ids)
			return err
		}, func(s stock) (err error) {
			if count == 1 {
				_, err = s.Lookup(ctx, connect.NewRequest(&pb.LookupRequest{Id: texts[0]}))
			} else {
				_, err = s.BatchLookup(ctx, connect.NewRequest(&pb.BatchLookupRequest{Ids: texts}))
			}
			return err
		}, append([]string{"lookup"}, texts...)...)
	}
}
