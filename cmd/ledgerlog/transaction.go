package main

import (
	"context"
	"errors"

	"github.com/ledgerlog/ledgerlog/client"
)

type transactionVerb struct {
	legFlags
	Reference string     `placeholder:"TEXT" help:"Up to 64 bytes for your reports, such as an end-to-end reference."`
	RefersTo  *client.ID `placeholder:"ID" help:"An operation that this one follows from, such as the payment that it returns."`
	writeFlags
}

func (v *transactionVerb) Run(ctx context.Context) error {
	w, err := v.transaction()
	if err != nil {
		return err
	}
	if len(w.op.Legs) == 0 && len(w.op.Memo) == 0 && w.op.Reference == "" {
		return errors.New("give legs with --leg or --legs; or, for an event that moves no money, give --memo or --reference")
	}
	return w.run(ctx)
}

func (v *transactionVerb) transaction() (write, error) {
	table, err := v.table()
	transaction := client.Transaction{ID: idOrNew(v.ID), Legs: table.legs, Memo: []byte(v.Memo), Reference: v.Reference, After: v.after()}
	if v.RefersTo != nil {
		transaction.RefersTo = *v.RefersTo
	}
	w := v.write(transaction.Op())
	w.currencies = table.currencies
	return w, err
}
