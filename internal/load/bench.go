package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// recoveryTimeout is how long a replica gets, after the load, to finish recovering.
const recoveryTimeout = 2 * time.Minute

// A Bench is a whole benchmark against a cluster that someone else operates. It opens its own
// accounts, so several benchmarks may share a cluster, from several machines.
type Bench struct {
	// Plan needs no routes or sites, because they are learnt from the replicas.
	Plan      Plan
	Addresses []string
	// Shared is off by default: see benchVerb in cmd/ledgerlog.
	Shared   bool          // others have used the cluster, or still do
	Command  []string      // as for [Start]; used only if the workload needs more processes
	Timeout  time.Duration // for first reaching the cluster
	Progress io.Writer
}

// Run runs the benchmark. If ctx ends early, Run still reports on the load so far.
func (b Bench) Run(ctx context.Context) (*Result, error) {
	defer CollectRarely()()
	meta, err := b.discover(ctx)
	if err != nil {
		return nil, err
	}
	var w watcher
	if b.Plan.RecordingDir != "" {
		if w.journal, err = recording.Create(b.Plan.RecordingDir, meta); err != nil {
			return nil, err
		}
	}
	var result *Result
	if err = w.start(ctx, &b); err == nil {
		result, err = b.measure(ctx, &w)
	}
	if err == nil && b.Plan.RecordingDir != "" {
		err = b.dump(context.WithoutCancel(ctx), meta.Before+1)
	}
	return result, errors.Join(err, w.stop())
}

func (b *Bench) client(addresses ...string) (*client.Client, error) {
	d, err := dialerOf(b.Plan)
	if err != nil {
		return nil, err
	}
	return d.dial(addresses...)
}

// discover asks the replicas for their slots, sites and retention, and completes the plan.
func (b *Bench) discover(ctx context.Context) (meta recording.Meta, err error) {
	ctx, cancel := context.WithTimeout(ctx, b.Timeout)
	defer cancel()
	c, err := b.client(b.Addresses...)
	if err != nil {
		return meta, err
	}
	defer c.Close()
	if err := b.Plan.Workload.Validate(); err != nil {
		return meta, err
	}
	meta = recording.Meta{Shape: b.Plan.Workload.Shape, Shared: b.Shared}
	if _, meta.Before, err = c.Balance(ctx, client.NewID()); err != nil {
		return meta, err
	}
	if meta.Before > 0 && !b.Shared {
		return meta, fmt.Errorf("this ledger already holds %d operations, and a benchmark's would stay in it; if that is fine, add --shared", meta.Before)
	}
	reports := c.Status(ctx)
	i := slices.IndexFunc(reports, func(r client.Report) bool { return r.Err == nil && r.Status.Ready })
	if i < 0 {
		return meta, errors.Join(errors.New("no replica says that it is ready"), reports[0].Err)
	}
	ready := reports[i].Status
	meta.Members = recording.SlotsOf(ready.Members)
	meta.Replicas, meta.Retention = len(ready.Peers), recording.Retention{Bytes: ready.RetainBytes, Age: ready.RetainAge}
	b.Plan.LogID, b.Plan.Routes = ready.LogID, map[string][]string{}
	for slot, report := range reports {
		if report.Err == nil {
			if b.Plan.RecordingDir != "" && (report.Status.Slot != slot || len(reports) != meta.Replicas) {
				return meta, errors.New("to record a history, give the addresses of all the replicas, in the order of their slots")
			}
			slot = report.Status.Slot
		}
		site := ready.Peers[slot%meta.Replicas].Site
		b.Plan.ReplicaSites, b.Plan.Routes[site] = append(b.Plan.ReplicaSites, site), b.Addresses
	}
	return meta, b.Plan.validate()
}

func (b *Bench) measure(ctx context.Context, watcher *watcher) (*Result, error) {
	w := b.Plan.Workload
	fmt.Fprintf(b.Progress, "Opening %d accounts (seed %d).\n", w.Accounts, w.Seed)
	if err := OpenAccounts(ctx, b.Plan); err != nil {
		return nil, err
	}
	command := b.Command
	if w.processes() == 1 {
		command = nil
	}
	run, err := Start(ctx, &b.Plan, command)
	if err != nil {
		return nil, err
	}
	ended := make(chan struct{})
	var printer sync.WaitGroup
	printer.Go(func() { b.printProgress(run, ended) })
	stats, err := run.Wait()
	close(ended)
	printer.Wait()
	return resultOf(stats, run.Began, watcher.firstAbsence()), err
}

func (b *Bench) printProgress(run *Run, ended <-chan struct{}) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	var last Totals
	for {
		select {
		case <-ended:
			return
		case <-ticker.C:
		}
		now := run.Progress()
		fmt.Fprintf(b.Progress, "%4.0f s: %8d writes acknowledged, %d refused, %d unknown; %d reads\n", time.Since(run.Began).Seconds(),
			now.Acknowledged-last.Acknowledged, now.Refused-last.Refused, now.Unknown-last.Unknown, now.Reads-last.Reads)
		last = now
	}
}

func (b *Bench) dump(ctx context.Context, from uint64) error {
	fmt.Fprintln(b.Progress, "Recording every replica's balances and log.")
	failures := make([]error, len(b.Addresses))
	var group sync.WaitGroup
	for slot, address := range b.Addresses {
		group.Go(func() {
			failures[slot] = Dump(ctx, b.Plan, slot, address, DumpOptions{From: from, Timeout: recoveryTimeout})
		})
	}
	group.Wait()
	return errors.Join(failures...)
}
