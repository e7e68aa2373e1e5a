package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

type balanceVerb struct {
	Accounts []client.ID `arg:"" name:"account" help:"All are read at one position."`
	Cut      *client.ID  `xor:"when" placeholder:"ID" help:"Read them as they were at this cut."`
	At       *pointFlag  `xor:"when" placeholder:"POSITION|TIME" help:"Read their balances at this position, at this RFC 3339 time, or at the end of this date. A time with no zone is UTC."`
	format
	target
}

type balance struct {
	ID             client.ID    `json:"id"`
	Balance        int64        `json:"balance"`
	Currency       string       `json:"currency"`
	Overdraft      overdraft    `json:"overdraft"`
	Held           int64        `json:"held,omitempty"`
	Version        uint64       `json:"version,omitempty"`
	DebitsBlocked  bool         `json:"debits_blocked,omitempty"`
	CreditsBlocked bool         `json:"credits_blocked,omitempty"`
	Closed         bool         `json:"closed,omitempty"`
	Party          client.Party `json:"party,omitempty"`
	Position       uint64       `json:"position"`
}

func balanceOf(a *client.Account, position uint64) balance {
	return balance{a.ID, a.Balance, a.Currency.String(), overdraft(a.Overdraft), a.Held, a.Version, a.DebitsBlocked, a.CreditsBlocked, a.Closed, a.Party, position}
}

func (b balance) String() string {
	terms := b.Overdraft.describe()
	if b.Held != 0 {
		terms = fmt.Sprintf("%d held; %s", b.Held, terms)
	}
	if b.DebitsBlocked {
		terms += "; debits blocked"
	}
	if b.CreditsBlocked {
		terms += "; credits blocked"
	}
	if b.Closed {
		terms += "; closed"
	}
	if b.Party != 0 {
		terms += "; " + partyName(b.Party)
	}
	if b.Version != 0 {
		terms += fmt.Sprintf("; version %d", b.Version)
	}
	return fmt.Sprintf("%v: %d %s (%s; at position %d)", b.ID, b.Balance, b.Currency, terms, b.Position)
}

func (v *balanceVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleRead)
	if err != nil {
		return err
	}
	defer c.Close()
	read := v.readAccounts
	if v.At != nil {
		read = v.readPast
	}
	accounts, position, err := read(ctx, c)
	if err != nil {
		return err
	}
	var missing error
	for i, a := range accounts {
		if a == nil {
			missing = errors.Join(missing, fmt.Errorf("there is no account %v at position %d", v.Accounts[i], position))
		} else if err := v.print(os.Stdout, a); err != nil {
			return err
		}
	}
	if missing != nil {
		return exitError{missing, exitDeclined}
	}
	return nil
}

type pastBalance struct {
	ID       client.ID `json:"id"`
	Balance  int64     `json:"balance"`
	Currency string    `json:"currency"`
	Held     int64     `json:"held,omitempty"`
	Position uint64    `json:"position"`
}

func (b pastBalance) String() string {
	held := ""
	if b.Held != 0 {
		held = fmt.Sprintf("%d held; ", b.Held)
	}
	return fmt.Sprintf("%v: %d %s (%sat position %d)", b.ID, b.Balance, b.Currency, held, b.Position)
}

// readPast and readAccounts return what to print for each account, or nil if the account does not exist.
func (v *balanceVerb) readPast(ctx context.Context, c *client.Client) (shown []fmt.Stringer, position uint64, err error) {
	shown, at := make([]fmt.Stringer, len(v.Accounts)), v.At.last
	for i, id := range v.Accounts {
		var past *client.PastBalance
		if past, position, err = c.PastBalance(ctx, id, at); err != nil {
			return nil, 0, pastError(err)
		}
		at = client.AtPosition(position)
		if past != nil {
			shown[i] = pastBalance{id, past.Balance, past.Currency.String(), past.Held, position}
		}
	}
	return shown, position, nil
}

func (v *balanceVerb) readAccounts(ctx context.Context, c *client.Client) ([]fmt.Stringer, uint64, error) {
	accounts, position, err := v.read(ctx, c)
	shown := make([]fmt.Stringer, len(accounts))
	for i, a := range accounts {
		if a != nil {
			shown[i] = balanceOf(a, position)
		}
	}
	return shown, position, err
}

func (v *balanceVerb) read(ctx context.Context, c *client.Client) (accounts []*client.Account, position uint64, err error) {
	if v.Cut == nil {
		return c.Balances(ctx, v.Accounts)
	}
	accounts = make([]*client.Account, len(v.Accounts))
	for i := 0; i < len(accounts) && err == nil; i++ {
		accounts[i], position, err = c.BalanceAt(ctx, *v.Cut, v.Accounts[i])
	}
	return accounts, position, cutError(err)
}
