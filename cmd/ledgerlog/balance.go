package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/pki"
)

type balanceVerb struct {
	Accounts []client.ID `arg:"" name:"account" help:"All are read at one position."`
	format
	target
}

type balance struct {
	ID        client.ID `json:"id"`
	Balance   int64     `json:"balance"`
	Currency  string    `json:"currency"`
	Overdraft overdraft `json:"overdraft"`
	Position  uint64    `json:"position"`
}

func (b balance) String() string {
	return fmt.Sprintf("%v: %d %s (%s; at position %d)", b.ID, b.Balance, b.Currency, b.Overdraft.describe(), b.Position)
}

func (v *balanceVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleRead)
	if err != nil {
		return err
	}
	defer c.Close()
	accounts, position, err := c.Balances(ctx, v.Accounts)
	if err != nil {
		return err
	}
	var missing error
	for i, a := range accounts {
		if a == nil {
			missing = errors.Join(missing, fmt.Errorf("there is no account %v at position %d", v.Accounts[i], position))
		} else if err := v.print(os.Stdout, balance{a.ID, a.Balance, a.Currency.String(), overdraft(a.Overdraft), position}); err != nil {
			return err
		}
	}
	if missing != nil {
		return exitError{missing, exitDeclined}
	}
	return nil
}
