package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/ledgerlog/ledgerlog/client"
)

// A conditionFlag is a condition as it is typed, such as "unheld(alice)>=500".
type conditionFlag client.Condition

var (
	conditionSyntax = regexp.MustCompile(`^\s*(balance|unheld|version)\(\s*([^()\s]+)\s*\)\s*(>=|<=|==?)\s*(\S+)\s*$`)
	conditionValues = map[string]client.Value{"balance": client.ValueBalance, "unheld": client.ValueUnheld, "version": client.ValueVersion}
)

func (c *conditionFlag) UnmarshalText(text []byte) error {
	parts := conditionSyntax.FindStringSubmatch(string(text))
	if parts == nil {
		return fmt.Errorf("%q is not a condition: write balance, unheld or version, the account in brackets, one of >= <= =, and a number, as in 'balance(alice)>=500'", text)
	}
	var limit amount
	if err := errors.Join(c.Account.UnmarshalText([]byte(parts[2])), limit.UnmarshalText([]byte(parts[4]))); err != nil {
		return err
	}
	c.Value = conditionValues[parts[1]]
	if parts[3] != "<=" {
		c.AtLeast = new(int64(limit))
	}
	if parts[3] != ">=" {
		c.AtMost = new(int64(limit))
	}
	return nil
}

// A sweepFlag is the two accounts of a sweep.
type sweepFlag struct{ debit, credit client.ID }

func (s *sweepFlag) UnmarshalText(text []byte) error {
	debit, credit, found := strings.Cut(string(text), ",")
	if !found || strings.Contains(credit, ",") {
		return fmt.Errorf("%q is not two accounts: write FROM,TO", text)
	}
	return errors.Join(s.debit.UnmarshalText([]byte(debit)), s.credit.UnmarshalText([]byte(credit)))
}

// sweepFlags add a sweep to a transaction.
type sweepFlags struct {
	Sweep  *sweepFlag `placeholder:"FROM,TO" help:"After the legs, move all of an account's balance that is not held."`
	Keep   *amount    `placeholder:"AMOUNT" help:"Leave this much out of the sweep."`
	AtMost *amount    `placeholder:"AMOUNT" help:"Sweep no more than this."`
}

func (f *sweepFlags) sweep() (*client.Sweep, error) {
	if f.Sweep == nil && (f.Keep != nil || f.AtMost != nil) {
		return nil, errors.New("--keep and --at-most need --sweep")
	} else if f.Sweep == nil {
		return nil, nil
	}
	s := &client.Sweep{Debit: f.Sweep.debit, Credit: f.Sweep.credit, AtMost: (*int64)(f.AtMost)}
	if f.Keep != nil {
		s.Keep = int64(*f.Keep)
	}
	return s, nil
}

// sweptBy looks up how much an applied sweep has moved. If it cannot, it says so, and returns zero.
func sweptBy(ctx context.Context, c *client.Client, op client.Op, receipt client.Receipt) int64 {
	if op.Guard == nil || op.Guard.Sweep == nil || receipt.Outcome != client.Applied {
		return 0
	}
	record, _, err := c.Lookup(ctx, op.ID)
	if err != nil || record == nil || record.Expired() {
		fmt.Fprintf(os.Stderr, "ledgerlog: the swept amount could not be read, and is not shown: try `ledgerlog lookup %v`\n", op.ID)
		return 0
	}
	return record.Swept
}

type condition struct {
	Account client.ID `json:"account"`
	Value   string    `json:"value"`
	AtLeast *int64    `json:"at_least,omitempty"`
	AtMost  *int64    `json:"at_most,omitempty"`
}

func (c condition) String() string {
	value := fmt.Sprintf("%s(%v)", c.Value, c.Account)
	switch {
	case c.AtMost == nil:
		return fmt.Sprintf("%s>=%d", value, *c.AtLeast)
	case c.AtLeast == nil:
		return fmt.Sprintf("%s<=%d", value, *c.AtMost)
	case *c.AtLeast == *c.AtMost:
		return fmt.Sprintf("%s=%d", value, *c.AtMost)
	}
	return fmt.Sprintf("%d<=%s<=%d", *c.AtLeast, value, *c.AtMost)
}

type sweep struct {
	Debit  client.ID `json:"debit"`
	Credit client.ID `json:"credit"`
	Keep   int64     `json:"keep,omitempty"`
	AtMost *int64    `json:"at_most,omitempty"`
}

func (e *entry) setGuard(g *client.Guard) {
	for _, c := range g.Conditions {
		e.Conditions = append(e.Conditions, condition{c.Account, c.Value.String(), c.AtLeast, c.AtMost})
	}
	e.Sweep = (*sweep)(g.Sweep)
}

// describeGuard returns what follows the legs of a guarded transaction.
func (e *entry) describeGuard() (text string) {
	if s := e.Sweep; s != nil {
		text = fmt.Sprintf(" with a sweep from %v to %v", s.Debit, s.Credit)
		if s.Keep != 0 {
			text += fmt.Sprintf(", keeping %d", s.Keep)
		}
		if s.AtMost != nil {
			text += fmt.Sprintf(", at most %d", *s.AtMost)
		}
	}
	for i, c := range e.Conditions {
		text += fmt.Sprintf(" %s %v", [...]string{"if", "and"}[min(i, 1)], c)
	}
	return text
}
