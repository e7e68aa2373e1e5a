// Command mutants tests the simulator. It plants one bug at a time in temporary
// copies of source files, and fails unless each is reported as a broken promise.
//
//	go run ./internal/testing/mutants [-record] [-both] [-seeds N] [NAME...]
//
// A mutant that only changes a script's output, or only crashes, is not caught:
// an author who rewrites the output would never notice.
//
// The script, seed or test that last caught a mutant is its killer, and is tried first. Only if the
// killer misses does a search begin, so a stale record costs time but changes no verdict.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"time"
)

var (
	seeds = flag.Int("seeds", 50000, "how many seeds a mutant may survive")
	// -both tries the seeds on every mutant.
	// Gain: it shows whether random seeds find a bug that a script catches. The gain was not measured.
	// Off because one catch is enough, and the seeds take longer.
	// Turn it on to judge a change to the simulator's generators of faults.
	// No journal entry or document covers it. docs/testing.md describes the mutants.
	both   = flag.Bool("both", false, "try the seeds even if a script catches the mutant")
	write  = flag.String("write", "", "only write one mutant to this directory, for go build -overlay DIR/overlay.json")
	record = flag.Bool("record", false, "store what caught each mutant in "+killersFile)
	judge  = flag.String("judge", "", "only the mutants that the \"simulator\" judges, or only the \"others\"")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, flag.Args())
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context, names []string) error {
	root, err := os.Getwd()
	if err != nil {
		return err
	}
	chosen, err := choose(names)
	if err != nil {
		return err
	}
	if *write != "" {
		_, err := chosen[0].writeOverlay(root, *write)
		return err
	}
	recorded, err := readKillers()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "mutants")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	b, err := newBench(ctx, root, dir, chosen)
	if err != nil {
		return err
	}

	// A search for a late seed is the longest job, so those mutants go first.
	slices.SortStableFunc(chosen, func(x, y mutant) int { return cmp.Compare(recorded[y.name].seed(), recorded[x.name].seed()) })
	found, failures := make([]killer, len(chosen)), make([]error, len(chosen))
	var trials sync.WaitGroup
	for i, m := range chosen {
		b.cores <- struct{}{}
		trials.Go(func() {
			defer func() { <-b.cores }()
			began := time.Now()
			found[i], failures[i] = b.try(ctx, m, recorded[m.name])
			if failures[i] != nil {
				failures[i] = fmt.Errorf("%s: %w", m.name, failures[i])
				return
			}
			fmt.Printf("%-40s %4.0f s  %s\n", m.name, time.Since(began).Seconds(), found[i])
		})
	}
	trials.Wait()

	stale := 0
	for i, m := range chosen {
		if failures[i] == nil && recorded[m.name] != found[i] {
			recorded[m.name] = found[i]
			stale++
		}
	}
	if *record {
		failures = append(failures, writeKillers(recorded))
	} else if stale > 0 {
		fmt.Printf("%d mutants needed a search. Run with -record to save the next run that time.\n", stale)
	}
	if err := errors.Join(failures...); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	fmt.Printf("All %d mutants were caught.\n", len(chosen))
	return nil
}

// choose returns the mutants that the command line selects.
func choose(names []string) ([]mutant, error) {
	chosen := slices.DeleteFunc(slices.Clone(mutants), func(m mutant) bool { return len(names) > 0 && !slices.Contains(names, m.name) })
	if len(chosen) < len(names) {
		return nil, fmt.Errorf("not all of %q name mutants: see internal/testing/mutants/mutants.go", names)
	}
	switch *judge {
	case "":
		return chosen, nil
	case "simulator", "others":
		return slices.DeleteFunc(chosen, func(m mutant) bool { return (m.judge() == simulator) != (*judge == "simulator") }), nil
	default:
		return nil, fmt.Errorf("-judge is %q, but must be simulator or others", *judge)
	}
}
