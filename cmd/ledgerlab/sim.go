package main

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/sim"
)

type simVerb struct {
	Seeds    uint64 `help:"How many seeds to run. Without it, one seed is run and traced."`
	Seed     uint64 `help:"The first seed." default:"1"`
	Verbose  int    `help:"Trace more: once for commits and answers, twice for every message." short:"v" type:"counter"`
	Parallel int    `help:"How many seeds to run at a time. The default is one for each core."`
	Failures int    `help:"Stop after this many seeds have failed." default:"1"`
	Digests  bool   `help:"Print each seed's digest instead of the summary. A change that keeps behaviour keeps every digest."`
}

// A tally adds up the results of many seeds.
type tally struct {
	seeds, failed int
	stalled       int // seeds with a known stall
	sizes         map[int]int
	simulated     time.Duration
	hits, hitIn   map[string]int // by probe: times, and seeds
}

func (v *simVerb) Run(ctx context.Context) error {
	if v.Seeds == 0 {
		return v.traceOne()
	}
	parallel := cmp.Or(max(v.Parallel, 0), runtime.GOMAXPROCS(0))
	sim.TuneHeap(1000, 2+parallel/2)

	t := tally{sizes: map[int]int{}, hits: map[string]int{}, hitIn: map[string]int{}}
	began := time.Now()
	reported := began
	sim.RunMany(ctx, v.Seed, v.Seeds, parallel, func(r sim.Result) bool {
		t.add(r)
		if v.Digests {
			fmt.Printf("%d %016x\n", r.Seed, r.Digest)
		}
		if r.Violation != nil {
			fmt.Printf("seed %d: %v\nTo see how: ledgerlab sim --seed %[1]d -v\n\n", r.Seed, r.Violation)
		}
		if r.KnownStall != nil && !v.Digests {
			printKnownStall(r)
		}
		if time.Since(reported) > 30*time.Second {
			reported = time.Now()
			fmt.Fprintf(os.Stderr, "%d of %d seeds\n", t.seeds, v.Seeds)
		}
		return t.failed < max(v.Failures, 1)
	})
	if !v.Digests {
		if err := t.print(time.Since(began)); err != nil {
			return err
		}
	}
	if t.failed > 0 {
		return fmt.Errorf("%d of %d seeds broke a promise", t.failed, t.seeds)
	}
	return ctx.Err()
}

func (v *simVerb) traceOne() error {
	out := bufio.NewWriter(os.Stdout)
	r := sim.Run(v.Seed, out, sim.Detail(v.Verbose))
	if err := out.Flush(); err != nil {
		return err
	}
	if r.Violation != nil {
		return fmt.Errorf("seed %d: %w", r.Seed, r.Violation)
	}
	if r.KnownStall != nil {
		printKnownStall(r)
		return nil
	}
	fmt.Printf("Seed %d kept every promise. Its digest is %016x.\n", r.Seed, r.Digest)
	return nil
}

func printKnownStall(r sim.Result) { fmt.Printf("known issue in seed %d: %v\n", r.Seed, r.KnownStall) }

func (t *tally) add(r sim.Result) {
	t.seeds++
	if r.KnownStall != nil {
		t.stalled++
	}
	if r.Violation != nil {
		t.failed++
	}
	t.sizes[r.Replicas]++
	t.simulated += r.Simulated
	for name, hits := range r.Probes {
		t.hits[name] += hits
		t.hitIn[name]++
	}
}

func (t *tally) print(took time.Duration) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	_, _ = fmt.Fprintln(table, "times\tseeds\t  rare path")
	for _, name := range slices.Sorted(maps.Keys(t.hits)) {
		_, _ = fmt.Fprintf(table, "%d\t%d\t  %s\n", t.hits[name], t.hitIn[name], name)
	}
	err := table.Flush()
	fmt.Printf("\n%d seeds (%d, %d and %d with 3, 5 and 7 replicas), %v simulated in %v: %d failed, and %d broke P5 by a known issue.\n",
		t.seeds, t.sizes[3], t.sizes[5], t.sizes[7], t.simulated.Round(time.Second), took.Round(time.Millisecond), t.failed, t.stalled)
	return err
}
