package main

import (
	"context"
	"errors"

	"github.com/ledgerlog/ledgerlog/client"
)

type transactionVerb struct {
	transactionFlags
	sweepFlags
}

// transactionFlags are what a transaction and a hold share.
type transactionFlags struct {
	legFlags
	If        []conditionFlag `sep:"none" placeholder:"CONDITION" help:"Only if an account's balance, unheld balance or version is within a bound, as in 'balance(alice)>=500' or 'version(bob)=2'. May be repeated."`
	Reference string          `placeholder:"TEXT" help:"Up to 64 bytes for your reports, such as an end-to-end reference."`
	RefersTo  *client.ID      `placeholder:"ID" help:"An operation that this one follows from, such as the payment that it returns."`
	writeFlags
}

func (v *transactionVerb) Run(ctx context.Context) error {
	w, err := v.transaction()
	if err != nil {
		return err
	}
	sweep, err := v.sweep()
	if err != nil {
		return err
	}
	if sweep != nil {
		w.op.Kind, w.op.Guard = client.KindGuarded, &client.Guard{Conditions: v.conditions(), Sweep: sweep}
	} else if len(w.op.Legs) == 0 && len(w.op.Memo) == 0 && w.op.Reference == "" {
		return errors.New("give legs with --leg or --legs, or a --sweep; or, for an event that moves no money, give --memo or --reference")
	}
	return w.run(ctx)
}

func (v *transactionFlags) conditions() (conditions []client.Condition) {
	for _, c := range v.If {
		conditions = append(conditions, client.Condition(c))
	}
	return conditions
}

func (v *transactionFlags) transaction() (write, error) {
	table, err := v.table()
	transaction := client.Transaction{ID: idOrNew(v.ID), Legs: table.legs, Memo: []byte(v.Memo), Reference: v.Reference, After: v.after()}
	if v.RefersTo != nil {
		transaction.RefersTo = *v.RefersTo
	}
	w := v.write(transaction.Op())
	if len(v.If) > 0 {
		w.op = client.Guarded{Transaction: transaction, Conditions: v.conditions()}.Op()
	}
	w.currencies = table.currencies
	return w, err
}
