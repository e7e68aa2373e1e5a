package main

import (
	"context"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

type backupVerb struct {
	Wait time.Duration `placeholder:"TIME" help:"Fail if the archive has not caught up after this long. By default there is no limit."`
	target
}

func (v *backupVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleAdmin)
	if err != nil {
		return err
	}
	defer c.Close()
	return v.backUp(ctx, c)
}

func (v *backupVerb) backUp(ctx context.Context, c *client.Client) error {
	waiting := ctx
	if v.Wait > 0 {
		var cancel func()
		waiting, cancel = context.WithTimeout(ctx, v.Wait)
		defer cancel()
	}
	describe := func() string { return describeBackup(fetchOverview(ctx, c, watchPeriod).Archive) }
	stop := reportProgress(describe)
	done, err := c.Backup(waiting)
	stop()
	if err != nil && waiting.Err() != nil && ctx.Err() == nil {
		return fmt.Errorf("the backup is not complete after %v, and the cluster goes on with it. %s", v.Wait, describe())
	} else if err != nil {
		return err
	}
	fmt.Printf("Backed up through position %d, to %s.\n", done.SnapshotPosition, done.URL)
	return nil
}

func describeBackup(a *status.Archive) string {
	if a == nil {
		return "Waiting for the cluster."
	}
	text := describeArchive(a)
	if a.Problem != "" {
		text += " The last attempt failed: " + a.Problem + "."
	}
	return text
}

func describeArchive(a *status.Archive) string {
	text := fmt.Sprintf("Archived through position %d, at %s.", a.Through, a.URL)
	if a.LagBytes > 0 {
		text += fmt.Sprintf(" That is %s and %v behind.", showBytes(a.LagBytes), a.Lag.Round(time.Second))
	}
	if !a.Restorable {
		text += " The first snapshot is not there yet."
	}
	if t := a.Task; t != nil && t.Bytes > 0 {
		verb := map[bool]string{false: "uploaded", true: "verified"}[t.Verifying]
		text += fmt.Sprintf(" Replica %d has %s %s of the next %s.", t.Replica, verb, showBytes(min(t.BytesDone, t.Bytes)), showBytes(t.Bytes))
	}
	return text
}
