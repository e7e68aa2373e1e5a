package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/server/dev"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

type devVerb struct {
	Dir string `default:"${dev_dir}" help:"Where the cluster keeps its description, certificates, data and logs."`

	Up   devUpVerb   `cmd:"" default:"withargs" help:"Start the replicas, found the cluster if it is new, and restart any that dies. This is the default."`
	Wipe devWipeVerb `cmd:"" help:"Kill one replica, destroy its disk, and watch it rebuild."`
}

func (v *devVerb) connect() (*client.Client, error) {
	t := target{Config: filepath.Join(v.Dir, dev.ConfigName), access: access{Timeout: time.Minute}}
	return t.connect(pki.RoleAdmin)
}

type devUpVerb struct {
	Replicas int `default:"5" enum:"3,5,7" help:"How many members a new cluster has."`
	// There are no standbys by default: see Replica.Standby in internal/server/config.
	Standbys int `default:"0" enum:"0,1,2" help:"How many standbys it has besides. One takes the place of a wiped member at once."`
	Fronts   int `placeholder:"N" help:"How many fronts to run, at least. They speak for every writer, and stay in the cluster's description."`
	Port     int `default:"7400" env:"LEDGERLOG_DEV_PORT" help:"A new cluster's first port. If it is 0 or taken, free ones are chosen."`
}

func (v *devUpVerb) Run(ctx context.Context, parent *devVerb) error {
	if v.Fronts < 0 || v.Fronts > 100 {
		return errors.New("--fronts takes 0 to 100")
	}
	cluster, err := dev.Start(dev.Options{Dir: parent.Dir, Replicas: v.Replicas, Standbys: v.Standbys, Fronts: v.Fronts, Port: v.Port, Out: os.Stdout})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	c, err := parent.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	err = cluster.AwaitReady(ctx, c)
	c.Close()
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	welcome(cluster, parent.Dir)
	<-ctx.Done()
	fmt.Println("\nStopping. The data stays in", parent.Dir)
	return nil
}

func welcome(cluster *dev.Cluster, dir string) {
	fmt.Printf("%d replicas are running, with their data and logs in %s. Each has a status page:\n\n", len(cluster.Config.Replicas), dir)
	for slot, r := range cluster.Config.Replicas {
		fmt.Printf("  replica %d  %-5s  http://%s\n", slot, r.Site, r.Client)
	}
	if len(cluster.Config.Fronts) > 0 {
		fmt.Print("\nThese fronts take calls too, but only over TLS. Give one to --address, and add --as write:\n\n")
	}
	for _, f := range cluster.Config.Fronts {
		fmt.Printf("  %-9s  %-5s  %s\n", f.Name, f.Site, f.Client)
	}
	program, wipeFlags := os.Args[0], ""
	if strings.Contains(program, "go-build") {
		program = "go run ./cmd/ledgerlog"
	}
	fmt.Print("\nIn another terminal, try:\n\n")
	if dir != devDir {
		wipeFlags = " --dir " + dir
		fmt.Printf("  export LEDGERLOG_CONFIG=%s\n", filepath.Join(dir, dev.ConfigName))
	}
	fmt.Printf(`  %[1]s account open bank --currency EUR --overdraft unlimited
  %[1]s account open alice --currency EUR
  %[1]s transfer bank alice 2500 --id wages-1
  %[1]s dev wipe 2%[2]s
  %[1]s status
  curl %[3]s/ledgerlog.v1.LedgerService/GetBalance --json '{"id": "alice"}'

Ready. Ctrl-C stops them all.
`, program, wipeFlags, cluster.Config.Replicas[2].Client)
}

type devWipeVerb struct {
	Slot vsr.Slot `arg:"" help:"The replica to wipe, from 0."`
}

func (v *devWipeVerb) Run(ctx context.Context, parent *devVerb) error {
	c, err := parent.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	epoch := fetchOverview(ctx, c, watchPeriod).Epoch
	if err := dev.Wipe(ctx, parent.Dir, v.Slot, func() error { return v.checkQuorum(ctx, c) }); err != nil {
		return err
	}
	fmt.Printf("Killed replica %d and destroyed its disk. It starts again, blank.\n", v.Slot)
	return v.watch(ctx, c, epoch)
}

// checkQuorum fails unless the other replicas, by their own answers, are a quorum of voters.
func (v *devWipeVerb) checkQuorum(ctx context.Context, c *client.Client) error {
	reports := c.Status(ctx)
	if int(v.Slot) >= len(reports) {
		return fmt.Errorf("there is no replica %d: choose one from 0 to %d", v.Slot, len(reports)-1)
	}
	others, quorum := 0, 1
	for slot, report := range reports {
		if slot != int(v.Slot) && report.Err == nil && report.Status.Role.Votes() {
			others++
			quorum = report.Status.Quorum
		}
	}
	if others < quorum {
		return fmt.Errorf("only %d other replicas vote, which is no quorum: is `ledgerlog dev` running, and has the last rebuild ended?", others)
	}
	return nil
}

// watch shows the rebuild until it ends, and any swap that follows a given epoch.
func (v *devWipeVerb) watch(ctx context.Context, c *client.Client, epoch uint64) error {
	for start, shown := time.Now(), ""; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		o := fetchOverview(ctx, c, watchPeriod)
		r := o.Replicas[v.Slot].Replica
		if r == nil {
			continue
		}
		if o.Epoch > epoch && o.Voters == o.Slots {
			epoch = o.Epoch
			fmt.Printf("  %5.1f s  a standby has taken its place, so %d replicas vote again\n", time.Since(start).Seconds(), o.Voters)
		}
		if r.Ready && r.Role == status.Standby {
			fmt.Printf("Replica %d is a standby after %.1f s, at position %d.\n", v.Slot, time.Since(start).Seconds(), r.Position)
			return nil
		}
		if r.Ready && r.Role.Votes() {
			fmt.Printf("Replica %d votes again after %.1f s, at position %d.\n", v.Slot, time.Since(start).Seconds(), r.Position)
			return nil
		}
		if stage := fmt.Sprint(r.Role, r.Rebuild.Phase, int(time.Since(start).Seconds())); stage != shown {
			shown = stage
			fmt.Printf("  %5.1f s  %s\n", time.Since(start).Seconds(), strings.TrimSpace(fmt.Sprint(r.Role, "  ", showProgress(&r.Rebuild))))
		}
	}
	return ctx.Err()
}
