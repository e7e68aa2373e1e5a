package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/term"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/config"
	"github.com/ledgerlog/ledgerlog/internal/pki"
)

type setVerb struct {
	Retention      retentionVerb `cmd:"" help:"Set how much history the cluster keeps. A retry is recognised only while its first operation is kept."`
	MaxAccounts    accountsVerb  `cmd:"" help:"Set how many accounts may be opened. Each takes 68 bytes of every replica's memory."`
	RebuildMaxRate maxRateVerb   `cmd:"" aliases:"rebuild-ceiling" help:"Limit the rate of rebuilding, on each replica until it restarts."`
}

// retentionVerb requires both limits, so that changing one never silently removes the other.
type retentionVerb struct {
	// Retention is off by default: see [config.Log.RetainSize].
	Size config.SizeWithUnit `required:"" placeholder:"SIZE" help:"With its unit, such as 2TB; 0 for no limit."`
	Age  config.Duration     `required:"" placeholder:"TIME" help:"Such as 36h; 0 for no limit. History expires when it passes either limit."`
	// Yes skips the confirmation.
	// Gain: a script can shorten retention. The gain was not measured.
	// Off because a slip, such as 2GB for 2TB, deletes history, and a retried transfer then runs again.
	// Turn it on only in a script that is meant to shorten the duplicate window. Other changes do not ask.
	// Journal: journal/settings-compare-and-set.md.
	Yes bool `help:"Go on without asking, even if this deletes history or shortens the duplicate window."`
	target
}

func (v *retentionVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleAdmin)
	if err != nil {
		return err
	}
	defer c.Close()
	err = c.ShortenRetention(ctx, int64(v.Size), v.Age.Duration, func(impact string) bool { return v.confirm(ctx, impact) })
	if errors.Is(err, client.ErrUnconfirmed) && !errors.Is(err, client.ErrUnknown) {
		return errors.New("nothing was changed: to confirm, run the command again with --yes")
	} else if err != nil {
		return err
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

// confirm shows what a change would delete, and asks the operator if there is a terminal.
func (v *retentionVerb) confirm(ctx context.Context, impact string) bool {
	fmt.Fprintf(os.Stderr, "%s.\n", impact)
	if v.Yes || !term.IsTerminal(int(os.Stdin.Fd())) {
		return v.Yes
	}
	fmt.Fprint(os.Stderr, `Type "yes" to go on: `)
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answer <- line
	}()
	select {
	case line := <-answer:
		return strings.TrimSpace(line) == "yes"
	case <-ctx.Done():
		return false
	}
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
