package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/pki"
)

type initVerb struct {
	target
}

func (v *initVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleAdmin)
	if err != nil {
		return err
	}
	defer c.Close()
	logID, err := c.Init(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%w; every replica must be running: check `ledgerlog status`, and run init again", err)
	}
	if err != nil {
		return err
	}
	fmt.Printf("Founded the cluster. Its log id is %s.\n", logID)
	return nil
}
