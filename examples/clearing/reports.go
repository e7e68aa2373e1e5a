package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/ledgerlog/ledgerlog/client"
)

// find looks a payment up by its end-to-end reference, from which its id was derived.
func (d *day) find(ctx context.Context) (string, error) {
	record, _, err := d.bank[4].Lookup(ctx, d.id("E2E-0002"))
	if err != nil || record == nil {
		return "", errors.Join(errors.New("the payment was not found"), err)
	}
	return fmt.Sprintf("%s has %d legs, and was written by the certificate %q", record.Op.Reference, len(record.Op.Legs), record.Writer), nil
}

// cutOff records an event that moves no money, and fixes the day's closing balances. Only an admin's cut evicts an admin's.
func (d *day) cutOff(ctx context.Context) (string, error) {
	event := client.Transaction{ID: d.id("cut-off"), Memo: []byte("the day is closed")}
	cut, err := commit(ctx, d.operations, client.Applied, event.Op(), client.Op{Kind: client.KindCut, ID: d.id("closing")})
	d.closing = cut.Position
	return "the books are fixed", err
}

func (d *day) balancesAt(ctx context.Context, cut string) (map[client.ID]int64, error) {
	balances := map[client.ID]int64{}
	return balances, d.payments.ReadCut(ctx, d.id(cut), func(page client.CutPage) error {
		for _, account := range page.Accounts {
			balances[account.ID] = account.Balance
		}
		return nil
	})
}

func post(balances map[client.ID]int64, records []client.Record) {
	for i := range records {
		for _, leg := range records[i].Moved() {
			balances[leg.Debit] -= leg.Amount
			balances[leg.Credit] += leg.Amount
		}
	}
}

// statement is one account's balance in two cuts, and its records between them.
func (d *day) statement(ctx context.Context) (string, error) {
	account, lines, change := d.euros(4), 0, map[client.ID]int64{}
	opening, from, openingErr := d.payments.BalanceAt(ctx, d.id("opening"), account)
	closing, through, closingErr := d.payments.BalanceAt(ctx, d.id("closing"), account)
	if opening == nil || closing == nil {
		return "", errors.Join(errors.New("the account was not found in both cuts"), openingErr, closingErr)
	}
	err := d.payments.ReadLog(ctx, client.LogQuery{From: from, Through: through, Account: account}, func(page client.LogPage) error {
		lines += len(page.Records)
		post(change, page.Records)
		return nil
	})
	return fmt.Sprintf("bank 4 opened with %d, changed by %d in %d records, and closed with %d", opening.Balance, change[account], lines, closing.Balance), err
}

// feed keeps a copy of the balances, as a reporting database would. It starts from a cut, and stores its cursor
// together with each page's changes. So it has no gap and no duplicate, although it stops three times.
func (d *day) feed(ctx context.Context) (string, error) {
	balances, err := d.balancesAt(ctx, "opening")
	cursor, errCrash, crashes := d.opening+1, errors.New("crash"), 0
	for cursor <= d.closing && (err == nil || errors.Is(err, errCrash)) {
		err = d.payments.ReadLog(ctx, client.LogQuery{From: cursor, Through: d.closing}, func(page client.LogPage) error {
			post(balances, page.Records)
			cursor = page.Next
			if crashes == 3 {
				return nil
			}
			crashes++
			return errCrash
		})
	}
	if err != nil {
		return "", err
	}
	closing, err := d.balancesAt(ctx, "closing")
	for account, balance := range closing {
		if balances[account] != balance {
			return "", fmt.Errorf("account %v has %d in the copy, and %d in the cut", account, balances[account], balance)
		}
	}
	return fmt.Sprintf("after %d crashes, the copy agrees with the closing cut", crashes), err
}

// audit computes the closing cut's digest again from the day's records, and takes the trial balance.
func (d *day) audit(ctx context.Context) (string, error) {
	totals, held := map[string]int64{}, int64(0)
	_, err := d.payments.VerifyCut(ctx, d.id("closing"), func(page client.CutPage) error {
		for _, account := range page.Accounts {
			totals[account.Currency.String()] += account.Balance
			if account.ID == d.euros(0) {
				held = account.Held
			}
		}
		return nil
	})
	return fmt.Sprintf("the digest is right, euros sum to %d, dollars sum to %d, and bank 0 has %d held overnight", totals["EUR"], totals["USD"], held), err
}
