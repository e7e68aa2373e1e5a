package main

import (
	"cmp"
	"strings"

	"github.com/anishathalye/porcupine"

	"github.com/ledgerlog/ledgerlog/blackbox/pb"
)

// An account is in the model's state.
type account struct {
	open               bool
	overdraft, balance int64
}

// A group is the state of accounts that trade only with each other. Their names end in their index.
type group [groupSize]account

// account names the one that is opened, read or debited.
func (op Op) account() string { return cmp.Or(op.Debit, op.ID) }

func groupOf(name string) string { return strings.TrimRight(name, "0123456789") }

func indexOf(name string) int { return int(name[len(name)-1]-'0') % groupSize }

// apply is the ledger, as docs/api.md describes it.
func (g *group) apply(op Op) pb.Outcome {
	if op.Debit == "" {
		g[indexOf(op.ID)] = account{open: true, overdraft: op.Amount}
		return pb.Outcome_OUTCOME_APPLIED
	}
	debit, credit := &g[indexOf(op.Debit)], &g[indexOf(op.Credit)]
	switch {
	case !debit.open:
		return pb.Outcome_OUTCOME_UNKNOWN_DEBIT_ACCOUNT
	case !credit.open:
		return pb.Outcome_OUTCOME_UNKNOWN_CREDIT_ACCOUNT
	case debit.balance-op.Amount < -debit.overdraft:
		return pb.Outcome_OUTCOME_INSUFFICIENT_FUNDS
	}
	debit.balance -= op.Amount
	credit.balance += op.Amount
	return pb.Outcome_OUTCOME_APPLIED
}

// shows reports whether a read of a balance fits the state.
func (g *group) shows(c *Call) bool {
	a := g[indexOf(c.Op.ID)]
	return a.open == c.Found && a.balance == c.Balance
}

// model takes a *Call as its input. It knows nothing of positions.
var model = porcupine.Model{
	Init: func() any { return group{} },
	Step: func(state, input, _ any) (bool, any) {
		g, c := state.(group), input.(*Call)
		if c.Kind == balance {
			return g.shows(c), g
		}
		fits := g.apply(c.Op) == c.Entry.Outcome
		return fits, g
	},
}
