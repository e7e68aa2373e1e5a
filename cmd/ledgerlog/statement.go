package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/pki"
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

// A statementRow is a line, or the opening or closing balance.
type statementRow interface {
	fmt.Stringer
	cells() statementCells
}

func (v *statementVerb) Run(ctx context.Context) error {
	if v.CSV && v.JSON {
		return errors.New("choose either --csv or --json")
	}
	c, err := v.connect(pki.RoleRead)
	if err != nil {
		return err
	}
	defer c.Close()
	out, begun, printed := bufio.NewWriterSize(os.Stdout, outputBufferBytes), false, uint64(0)
	write := func(row statementRow) { _ = v.print(out, row) } // the writer's first error stays with it, so Flush reports it
	if v.CSV {
		write = newStatementCSV(out).write
	}
	var closing statementBalance
	query := client.StatementQuery{Account: v.Account, From: v.From.first, Through: v.Through.last, PageLines: math.MaxInt32}
	if v.Limit > 0 {
		query.PageLines = int(min(v.Limit, math.MaxInt32-1)) + 1 // one more shows whether the statement is cut short
	}
	err = c.Statement(ctx, query, func(page client.StatementPage) error {
		currency := page.Currency.String()
		if !begun {
			write(statementBalance{"opening", v.Account, currency, page.Opening.Balance, page.Opening.Held, page.From - 1, false})
		}
		begun, closing = true, statementBalance{"closing", v.Account, currency, page.Closing.Balance, page.Closing.Held, page.Through, page.AtEnd}
		for i := range page.Lines {
			printed++
			if v.Limit > 0 && printed > uint64(v.Limit) {
				return errEnough
			}
			l := &page.Lines[i]
			write(statementLine{entryOf(&l.Record), l.Change.Balance, l.After.Balance, l.Change.Held, l.After.Held, v.Account, currency})
		}
		return out.Flush()
	})
	if err == nil {
		write(closing)
	} else if !errors.Is(err, errEnough) {
		return pastError(err)
	}
	return out.Flush()
}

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

func (l statementLine) String() string {
	text := fmt.Sprintf("%+12d %13d  %v", l.Change, l.Balance, l.entry)
	if l.HeldChange != 0 {
		text += fmt.Sprintf(" (held %+d, now %d)", l.HeldChange, l.Held)
	}
	return text
}
