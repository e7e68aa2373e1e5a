package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

type setVerb struct {
	Retention      retentionVerb  `cmd:"" help:"Set how much history the cluster keeps. An operation that expires cannot run again."`
	RetainIDs      retainIDsVerb  `cmd:"" name:"retain-ids" help:"Set for how long the receipts of expired operations are kept. Writes then need --after, unless their ids are recent UUIDv7."`
	MaxAccounts    accountsVerb   `cmd:"" help:"Set how many accounts may be opened. Each takes 68 bytes of every replica's memory."`
	MaxHolds       holdsVerb      `cmd:"" help:"Set how many holds may be open at once. All are in every replica's memory."`
	Archive        setArchiveVerb `cmd:"" help:"Choose the bucket to which history is copied, for backups and old reads."`
	RebuildMaxRate maxRateVerb    `cmd:"" aliases:"rebuild-ceiling" help:"Limit the rate of rebuilding, on each replica until it restarts."`
}

// retentionVerb requires both limits, so that changing one never silently removes the other.
type retentionVerb struct {
	// Retention is off by default: see [config.Log.RetainSize].
	Size config.SizeWithUnit `required:"" placeholder:"SIZE" help:"With its unit, such as 2TB; 0 for no limit."`
	Age  config.Duration     `required:"" placeholder:"TIME" help:"Such as 36h; 0 for no limit. History expires when it passes either limit."`
	confirmation
	target
}

func (v *retentionVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleAdmin)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.ShortenRetention(ctx, int64(v.Size), v.Age.Duration, v.asker(ctx)); err != nil {
		return explainUnconfirmed(err)
	}
	var limits []string
	if v.Size != 0 {
		limits = append(limits, "beyond the newest "+config.Size(v.Size).String())
	}
	if v.Age.Duration != 0 {
		limits = append(limits, "older than "+v.Age.String())
	}
	if len(limits) == 0 {
		fmt.Println("History is now kept for ever.")
	} else {
		fmt.Printf("History now expires when it is %s.\n", strings.Join(limits, " or "))
	}
	return nil
}

// retainIDsVerb sets a limit that is off by default.
// Gain: kept receipts stop growing, which saves 36 bytes of disk for each old id that is not a UUIDv7.
// Off because a write with such an id then needs `after`, and a late retry cannot learn its outcome.
// Turn it on if clients cannot use UUIDv7, and set `after`.
// Journal: journal/ids-in-doubt.md.
type retainIDsVerb struct {
	Age config.Duration `arg:"" help:"At least 24h, such as 2160h; 0 to keep receipts for ever."`
	confirmation
	target
}

func (v *retainIDsVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleAdmin)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.SetRetainIDs(ctx, v.Age.Duration, v.asker(ctx)); err != nil {
		return explainUnconfirmed(err)
	}
	if v.Age.Duration == 0 {
		fmt.Println("Receipts of expired operations are now kept for ever.")
	} else {
		fmt.Printf("The receipt of an expired operation is now dropped when it is older than %v. Every write must set `after`, unless its id is a recent UUIDv7.\n", v.Age)
	}
	return nil
}

type accountsVerb struct {
	Limit int64 `arg:"" help:"Such as 200000000."`
	target
}

func (v *accountsVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleAdmin)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.SetMaxAccounts(ctx, v.Limit); err != nil {
		return err
	}
	fmt.Printf("Accounts can now be opened until there are %d.\n", v.Limit)
	return nil
}

type holdsVerb struct {
	Limit int64 `arg:"" help:"Such as 20000000."`
	target
}

func (v *holdsVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleAdmin)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.SetMaxHolds(ctx, v.Limit); err != nil {
		return err
	}
	fmt.Printf("Holds can now be placed until %d are open.\n", v.Limit)
	return nil
}

type maxRateVerb struct {
	// The limit is off by default: see [config.Rebuild.MaxRate].
	Rate config.Size `arg:"" help:"Bytes a second, such as 50MB; 0 for no limit."`
	target
}

func (v *maxRateVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleAdmin)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.SetRebuildMaxRate(ctx, int64(v.Rate)); err != nil {
		return fmt.Errorf("the maximum rate is set on every replica but these:\n%w", err)
	}
	if v.Rate == 0 {
		fmt.Println("Rebuilds now have no maximum rate.")
	} else {
		fmt.Printf("Each replica now serves, or fetches, at most %v a second for rebuilds, until it restarts.\nTo make that last, set rebuild.max_rate in the configuration.\n", v.Rate)
	}
	return nil
}
