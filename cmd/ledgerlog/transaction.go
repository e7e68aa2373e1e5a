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
	op, err := v.op()
	if err != nil {
		return err
	}
	if len(op.Legs) == 0 && len(op.Memo) == 0 && op.Reference == "" {
		return errors.New("give legs with --leg or --legs; or, for an event that moves no money, give --memo or --reference")
	}
	return v.write(op).run(ctx)
}

func (v *transactionVerb) op() (client.Op, error) {
	legs, err := v.legs()
	transaction := client.Transaction{ID: idOrNew(v.ID), Legs: legs, Memo: []byte(v.Memo), Reference: v.Reference, After: v.after()}
	if v.RefersTo != nil {
		transaction.RefersTo = *v.RefersTo
	}
	return transaction.Op(), err
}
