package main

import (
	"context"
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

type verifyVerb struct {
	Dir string `arg:"" type:"existingdir" help:"The data directory. Nothing in it is changed."`
	watermarkFlag
}

func (v *verifyVerb) Run(ctx context.Context) error {
	problems, err := examine(ctx, v.Dir, v.watermarkFlag, statemachine.Verify)
	if err != nil {
		return err
	}
	if problems > 0 {
		return fmt.Errorf("found %d problems: if its peers hold the log, start the replica, and it will repair damaged files from them; "+
			"if this may be the only copy, first copy the directory to a safe place", problems)
	}
	fmt.Println("\nNo problem found in the checksums, the hash chain or the conservation of money.")
	return nil
}
