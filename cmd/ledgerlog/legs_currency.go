package main

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/archive/importer/csvfile"
)

// A leg has no currency of its own: it pays in that of its accounts. So a currency that a file names is checked against them.

// A statedCurrency is what one line of a file says that its leg pays.
type statedCurrency struct {
	line int
	leg  client.Leg
	code string
}

var currencyHeading = regexp.MustCompile(`(?i)currenc|ccy|^(cur|curr|asset|unit)\.?$`)

// statedCurrencies returns the fields of every column that holds currencies. Such a column has a heading
// that says so or, in any language, only ISO codes. There must be a leg for each row.
func (c legColumns) statedCurrencies(rows []csvRow, legs []client.Leg) (stated []statedCurrency) {
	for column, heading := range c.headings {
		if column == c.debit || column == c.credit || column == c.amount {
			continue
		}
		var fields []statedCurrency
		for i, row := range rows {
			if column < len(row.fields) && row.fields[column] != "" {
				fields = append(fields, statedCurrency{row.Line, legs[i], row.fields[column]})
			}
		}
		if currencyHeading.MatchString(heading) || !slices.ContainsFunc(fields, func(s statedCurrency) bool { return !csvfile.IsISOCurrency(s.code) }) {
			stated = append(stated, fields...)
		}
	}
	return stated
}

// checkCurrencies returns an error unless each leg's payer, and its payee if the caller can read that, are in the stated currency.
// An account's currency never changes, so the verdict still holds when the legs are paid.
func checkCurrencies(ctx context.Context, c *client.Client, stated []statedCurrency) error {
	for part := range slices.Chunk(stated, client.MaxRead/2) {
		var ids []client.ID
		for _, s := range part {
			ids = append(ids, s.leg.Debit, s.leg.Credit)
		}
		accounts, _, err := c.Balances(ctx, ids)
		if err != nil {
			return fmt.Errorf("reading the accounts' currencies: %w", err)
		}
		for i, account := range accounts {
			switch s := part[i/2]; {
			case account == nil && i%2 == 1: // a party cannot read its payees, and the ledger declines one that is unknown or in another currency
			case account == nil:
				return fmt.Errorf("--legs: line %d pays %.16s, but there is no account %v", s.line, s.code, ids[i])
			case !strings.EqualFold(account.Currency.String(), s.code):
				return fmt.Errorf("--legs: line %d pays %.16s, but account %v is in %s: correct the line, or remove the column if it is not the payment's currency",
					s.line, s.code, ids[i], account.Currency)
			}
		}
	}
	return nil
}
