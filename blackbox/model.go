package main

import (
	"cmp"
	"math"
	"strings"

	"github.com/anishathalye/porcupine"

	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// An account is in the model's state.
type account struct {
	opened  Op // the zero value if there is no such account
	balance int64
}

// unlimited is the overdraft of an account that may go below zero by any amount.
const unlimited = -1

// A group is the state of accounts that trade only with each other. Their names end in their index.
type group [groupSize]account

// account names the one that is opened, read or debited.
func (op Op) account() string { return cmp.Or(op.Debit, op.ID) }

// inGroup reports whether an operation is about a group. Only the books judge the others.
func (op Op) inGroup() bool { return op.Body == "" && !isDesk(op.account()) }

func groupOf(name string) string { return strings.TrimRight(name, "0123456789") }

func indexOf(name string) int { return int(name[len(name)-1]-'0') % groupSize }

// apply is the ledger, as docs/api.md describes it. It is told the outcome that the cluster gave, because the
// limit on accounts has a rule of its own.
func (g *group) apply(op Op, told pb.Outcome) pb.Outcome {
	if op.Debit != "" {
		return g.transfer(op)
	}
	a := &g[indexOf(op.ID)]
	switch {
	case a.opened != Op{}:
		return pb.Outcome_OUTCOME_ACCOUNT_EXISTS
	case told == pb.Outcome_OUTCOME_TOO_MANY_ACCOUNTS:
		return told
	}
	a.opened = op
	return pb.Outcome_OUTCOME_APPLIED
}

func (g *group) transfer(op Op) pb.Outcome {
	debit, credit := &g[indexOf(op.Debit)], &g[indexOf(op.Credit)]
	switch {
	case op.Debit == op.Credit:
		return pb.Outcome_OUTCOME_SAME_ACCOUNT
	case debit.opened == Op{}:
		return pb.Outcome_OUTCOME_UNKNOWN_DEBIT_ACCOUNT
	case credit.opened == Op{}:
		return pb.Outcome_OUTCOME_UNKNOWN_CREDIT_ACCOUNT
	case debit.opened.Currency != credit.opened.Currency:
		return pb.Outcome_OUTCOME_CURRENCY_MISMATCH
	case debit.balance < math.MinInt64+op.Amount || credit.balance > math.MaxInt64-op.Amount:
		return pb.Outcome_OUTCOME_OVERFLOW
	case debit.opened.Amount != unlimited && debit.balance-op.Amount < -debit.opened.Amount:
		return pb.Outcome_OUTCOME_INSUFFICIENT_FUNDS
	}
	debit.balance -= op.Amount
	credit.balance += op.Amount
	return pb.Outcome_OUTCOME_APPLIED
}

// shows reports whether a read of a balance fits the state.
func (g *group) shows(c *Call) bool {
	a := g[indexOf(c.Op.ID)]
	return c.Found == (a.opened != Op{}) && a == account{c.Entry.Op, c.Balance}
}

// model takes a *Call as its input. It knows nothing of positions.
var model = porcupine.Model{
	Init: func() any { return group{} },
	Step: func(state, input, _ any) (bool, any) {
		g, c := state.(group), input.(*Call)
		if c.Kind == balance {
			return g.shows(c), g
		}
		fits := g.apply(c.Op, c.Entry.Outcome) == c.Entry.Outcome
		return fits, g
	},
}
