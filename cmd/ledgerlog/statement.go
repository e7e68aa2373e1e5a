package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime/debug"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

type statementVerb struct {
	Account client.ID `arg:""`
	From    pointFlag `placeholder:"POSITION|TIME" help:"Where to start: a position, a date such as 2027-01-31, or an RFC 3339 time. A time with no zone is UTC. By default, at the oldest position that the replicas retain."`
	Through pointFlag `aliases:"to" placeholder:"POSITION|TIME" help:"Where to stop. A date includes its whole day. By default, at the end of the log."`
	Limit   uint32    `short:"n" placeholder:"N" help:"Stop after this many lines. A statement that is cut short has no closing balance."`
	CSV     bool      `name:"csv" help:"Print CSV. Text that a spreadsheet would take for a formula, a number or a date gets a leading apostrophe."`
	format
	target
}

func (v *statementVerb) Run(ctx context.Context) error {
	out, err := newStatementPrinter(v.Account, v.format, v.CSV)
	if err != nil {
		return err
	}
	c, err := v.connect(pki.RoleRead)
	if err != nil {
		return err
	}
	defer c.Close()
	debug.SetGCPercent(statementGCPercent)
	var closing *statementBalance
	query, left := client.StatementQuery{Account: v.Account, From: v.From.first, Through: v.Through.last, PageLines: math.MaxInt32}, math.MaxInt
	if v.Limit > 0 {
		left = int(min(v.Limit, math.MaxInt32-1))
		query.PageLines = left + 1 // one more shows whether the statement is cut short
	}
	err = c.Statement(ctx, query, func(page client.StatementPage) (err error) {
		currency := page.Currency.String()
		if closing == nil {
			err = out.printBalance(statementBalance{"opening", v.Account, currency, page.Opening.Balance, page.Opening.Held, page.From - 1, false})
		}
		closing = &statementBalance{"closing", v.Account, currency, page.Closing.Balance, page.Closing.Held, page.Through, page.AtEnd}
		err = cmp.Or(err, out.printLines(page.Lines[:min(len(page.Lines), left)], currency))
		left -= len(page.Lines)
		if left < 0 {
			return cmp.Or(err, errEnough)
		}
		return err
	})
	switch {
	case err == nil:
		return out.printBalance(*closing)
	case errors.Is(err, errEnough):
		return nil
	}
	return pastError(err)
}

// statementGCPercent trades some tens of megabytes for fewer collections. Only two pages are ever live.
const statementGCPercent = 800

// pastError completes the errors of a read of the past that are final answers.
func pastError(err error) error {
	if expired, ok := errors.AsType[*client.ExpiredError](err); ok {
		return exitError{fmt.Errorf("this needs all history up to the present, but that just before position %d has expired and is not in the archive: begin there or later", expired.Oldest), exitDeclined}
	}
	if errors.Is(err, client.ErrNoAccount) {
		return exitError{err, exitDeclined}
	}
	return err
}

// A statementBalance is an account's money after a position.
type statementBalance struct {
	Kind     string    `json:"kind"`
	Account  client.ID `json:"account"`
	Currency string    `json:"currency"`
	Balance  int64     `json:"balance"`
	Held     int64     `json:"held"`
	Position uint64    `json:"position"`
	AtEnd    bool      `json:"at_end,omitempty"`
}

func (b statementBalance) String() string {
	text := fmt.Sprintf("%s balance of %v: %d %s", b.Kind, b.Account, b.Balance, b.Currency)
	if b.Held != 0 {
		text += fmt.Sprintf(" (%d held)", b.Held)
	}
	text += fmt.Sprintf(" at position %d", b.Position)
	if b.AtEnd {
		text += ", the end of the log"
	}
	return text
}

type statementLine struct {
	entry
	Change     int64 `json:"change"`
	Balance    int64 `json:"balance"`
	HeldChange int64 `json:"held_change"`
	Held       int64 `json:"held"`

	account  client.ID
	currency string
}

func lineOf(l *client.StatementLine, account client.ID, currency string) *statementLine {
	return &statementLine{entryOf(&l.Record), l.Change.Balance, l.After.Balance, l.Change.Held, l.After.Held, account, currency}
}

func (l *statementLine) String() string {
	b := l.appendText(fmt.Appendf(make([]byte, 0, 256), "%+12d %13d  ", l.Change, l.Balance))
	if l.HeldChange != 0 {
		b = fmt.Appendf(b, " (held %+d, now %d)", l.HeldChange, l.Held)
	}
	return string(b)
}
