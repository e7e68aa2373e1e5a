package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/history"
	"github.com/ledgerlog/ledgerlog/internal/status"
)

const (
	sampleEvery = 100 * time.Millisecond
	// warmUp is left out of the summary of any run that is long enough to spare it.
	warmUp = time.Second
	// returnPatience is how long a replica gets, after the load, to finish recovering.
	returnPatience = 2 * time.Minute
)

// A Bench is a whole run against a cluster that someone else operates. It opens
// accounts of its own, so several may share a cluster, from several machines.
type Bench struct {
	// Plan needs no routes or sites: they are learnt from the replicas.
	Plan      Plan
	Addresses []string
	Shared    bool          // others have used the cluster, or still do
	Command   []string      // as for [Start]; used only if the workload needs more processes
	Timeout   time.Duration // for first reaching the cluster
	Progress  io.Writer
}

// A Result is what a [Bench] measured.
type Result struct {
	Summary
	Began     time.Time          `json:"began"`
	Sites     map[string]Summary `json:"sites"` // by the site of the replica that clients prefer
	PerSecond []Summary          `json:"per_second"`
}

// Run ends early if ctx does, and still reports on the load so far.
func (b Bench) Run(ctx context.Context) (*Result, error) {
	meta, err := b.survey(ctx)
	if err != nil {
		return nil, err
	}
	if b.Plan.History == "" {
		return b.measure(ctx)
	}
	journal, err := history.Create(b.Plan.History, meta)
	if err != nil {
		return nil, err
	}
	watching, stopWatching := context.WithCancel(context.WithoutCancel(ctx))
	var watchers sync.WaitGroup
	for _, address := range b.Addresses {
		watchers.Go(func() { b.watch(watching, address, journal) })
	}
	result, err := b.measure(ctx)
	if err == nil {
		err = b.dump(context.WithoutCancel(ctx), meta.Before+1)
	}
	stopWatching()
	watchers.Wait()
	return result, errors.Join(err, journal.Close())
}

func (b *Bench) client(addresses ...string) (*client.Client, error) {
	d, err := dialerOf(b.Plan)
	if err != nil {
		return nil, err
	}
	return d.dial(addresses...)
}

// survey asks the replicas who they are, and completes the plan.
func (b *Bench) survey(ctx context.Context) (meta history.Meta, err error) {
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
	meta = history.Meta{Shape: b.Plan.Workload.Shape, Shared: b.Shared}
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
	meta.Replicas, meta.Retention = len(ready.Peers), history.Retention{Bytes: ready.RetainBytes, Age: ready.RetainAge}
	b.Plan.LogID, b.Plan.Routes = ready.LogID, map[string][]string{}
	for slot, report := range reports {
		if report.Err == nil {
			if b.Plan.History != "" && (report.Status.Slot != slot || len(reports) != meta.Replicas) {
				return meta, errors.New("to record a history, give the addresses of all the replicas, in the order of their slots")
			}
			slot = report.Status.Slot
		}
		site := ready.Peers[slot%meta.Replicas].Site
		b.Plan.ReplicaSites, b.Plan.Routes[site] = append(b.Plan.ReplicaSites, site), b.Addresses
	}
	return meta, b.Plan.validate()
}

func (b *Bench) measure(ctx context.Context) (*Result, error) {
	w := b.Plan.Workload
	fmt.Fprintf(b.Progress, "Opening %d accounts (seed %d).\n", w.Accounts, w.Seed)
	if err := OpenAccounts(ctx, b.Plan); err != nil {
		return nil, err
	}
	command := b.Command
	if w.processes() == 1 {
		command = nil
		defer CollectRarely()()
	}
	run, err := Start(ctx, b.Plan, command)
	if err != nil {
		return nil, err
	}
	ended := make(chan struct{})
	var narrator sync.WaitGroup
	narrator.Go(func() { b.narrate(run, ended) })
	stats, err := run.Wait()
	close(ended)
	narrator.Wait()
	return resultOf(stats, run.Began), err
}

func (b *Bench) narrate(run *Run, ended <-chan struct{}) {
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

func resultOf(stats *Stats, began time.Time) *Result {
	var from time.Duration
	if stats.Length >= 5*warmUp {
		from = warmUp
	}
	result := &Result{Summary: stats.Summary(from, stats.Length, ""), Began: began, Sites: map[string]Summary{}}
	for _, site := range stats.Sites() {
		result.Sites[site] = stats.Summary(from, stats.Length, site)
	}
	for at := time.Duration(0); at+time.Second <= stats.Length; at += time.Second {
		result.PerSecond = append(result.PerSecond, stats.Summary(at, at+time.Second, ""))
	}
	return result
}

func (r *Result) String() string {
	text := fmt.Sprintf("%-12s %12s %9s %9s %9s %9s", "clients", "transfers/s", "p50 ms", "p99 ms", "p99.9 ms", "max ms")
	row := func(name string, s Summary) {
		text += fmt.Sprintf("\n%-12s %12.0f %9.2f %9.2f %9.2f %9.2f", name, s.Rate, s.P50Ms, s.P99Ms, s.P999Ms, s.MaxMs)
	}
	if len(r.Sites) > 1 {
		for _, site := range slices.Sorted(maps.Keys(r.Sites)) {
			row("of "+site, r.Sites[site])
		}
	}
	row("all", r.Summary)
	return text + fmt.Sprintf("\n%.0f/s were offered for %.1f s; %d writes were refused and %d ended unknown; the longest gap was %.0f ms."+
		"\nReads: p50 %.2f ms, p99 %.2f ms. The generator's own delay, included above: p99 %.2f ms.",
		r.Offered, r.Seconds, r.Refused, r.Unknown, r.LongestGapMs, r.ReadP50Ms, r.ReadP99Ms, r.LatenessP99Ms)
}

// watch records what one replica says of itself, until ctx ends.
func (b *Bench) watch(ctx context.Context, address string, journal *history.Journal) {
	c, err := b.client(address)
	if err != nil {
		return // the survey has made such a client already
	}
	defer c.Close()
	ticker := time.NewTicker(sampleEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		sent := history.Now()
		if s := c.Status(ctx)[0].Status; s != nil {
			journal.Sample(history.Sample{
				Sent: sent, Done: history.Now(), Slot: s.Slot, Incarnation: s.Incarnation,
				Voter: s.Role.Votes(), Primary: s.Role == status.Primary, View: s.View, Applied: s.Applied, Hash: s.StateHash,
			})
		}
		<-ticker.C
	}
}

func (b *Bench) dump(ctx context.Context, from uint64) error {
	fmt.Fprintln(b.Progress, "Recording every replica's balances and log.")
	failures := make([]error, len(b.Addresses))
	var group sync.WaitGroup
	for slot, address := range b.Addresses {
		group.Go(func() {
			failures[slot] = Dump(ctx, b.Plan, slot, address, DumpOptions{From: from, Patience: returnPatience})
		})
	}
	group.Wait()
	return errors.Join(failures...)
}
