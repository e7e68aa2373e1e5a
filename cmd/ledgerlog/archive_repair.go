package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// archiveRepairVerb has the cluster mend the archive and back up, and then reads all of that archive for what is beyond repair.
type archiveRepairVerb struct{ backupVerb }

func (v *archiveRepairVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleAdmin)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.RepairArchive(ctx); err != nil {
		return err
	}
	if err := v.backUp(ctx, c); err != nil {
		return err
	}
	source := &clusterArchive{target: v.target}
	found, err := source.openWith(ctx, c)
	if err != nil && found.Bucket == nil {
		return exitError{fmt.Errorf("the backup is complete, but older objects are unchecked: run `ledgerlog archive verify` where the bucket can be read. Here: %w", err), exitDeclined}
	}
	var report archive.Report
	err = errors.Join(err, source.unvouched)
	if err == nil {
		report, err = verifyArchive(ctx, found, 0, nil, findingsPrinter{repaired: true})
	}
	if err != nil {
		return exitError{fmt.Errorf("the backup is complete, but the rest of the archive fails its check: %w", err), exitDeclined}
	}
	if len(report.Problems) > 0 {
		return exitError{errors.New("the backup is complete, but the cluster cannot mend those older objects: " + lossAdvice), exitDeclined}
	}
	return nil
}
