package server

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// The party reserves all but 500 of the largest balance for each of two payees. Their outcomes must not show which payee has more than 500.
func TestManyOverdraftsRevealNoBalance(t *testing.T) {
	knownbug.Open(t, "party-learns-of-other-accounts")
	const payers, overdraft = 1024, 1 << 53
	c, addresses := foundWithShop(t, func(*config.Cluster) {})
	c.submit(`{"openAccount": {"id": "rich", "currency": "EUR"}}, {"transfer": {"id": "t", "debit": "buyer", "credit": "rich", "amount": 501}}`)
	bank := c.clientAt("bank-1", addresses[0])
	outcomes := func(payee string) (all []client.Outcome) {
		var setup, holds []client.Op
		for left := int64(math.MaxInt64 - 500); len(holds) < payers; left -= min(left, overdraft) {
			payer := client.NewID()
			setup = append(setup, client.Op{Kind: client.KindOpenAccount, ID: payer, Currency: client.Currency([]byte("EUR")), Overdraft: client.Unlimited},
				client.Assign{ID: client.NewID(), Account: payer, Party: 1}.Op())
			leg := client.Leg{Debit: payer, Credit: named(payee), Amount: min(left, overdraft)}
			holds = append(holds, client.Transaction{ID: client.NewID(), Legs: []client.Leg{leg}, Hold: &client.Hold{Expires: time.Now().Add(time.Hour)}}.Op())
		}
		_, err := c.client.Submit(t.Context(), setup)
		c.must(err)
		receipts, err := bank.Submit(t.Context(), holds)
		c.must(err)
		for _, r := range receipts {
			all = append(all, r.Outcome)
		}
		return slices.Compact(all)
	}
	if poor, rich := outcomes("courier"), outcomes("rich"); !slices.Equal(poor, rich) {
		t.Errorf("holds for an empty account get %v, and for one with 501 get %v", poor, rich)
	}
}
