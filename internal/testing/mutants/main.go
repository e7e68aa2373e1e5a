// Command mutants tests the tests. It plants one bug at a time in temporary copies of source files,
// and fails unless a test catches each. The simulator must report a broken promise.
//
//	go run ./internal/testing/mutants [-record] [-in PATH] [-seeds N] [NAME...]
//
// A NAME may hold wildcards, as in 'bookmark-*'.
//
// A mutant that only changes a script's output, or only crashes, is not caught:
// an author who rewrites the output would never notice.
//
// The test, script or search of the seeds that last caught a mutant is its killer, and is tried first.
// If the killer misses, the others are tried, so a stale record costs time but changes no verdict.
//
// One build holds all the mutants that change only the bodies of functions. Any other mutant costs
// a build of its own, of about 20 core-seconds. Journal: journal/ci-in-15-minutes.md.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
)

var (
	seeds  = flag.Int("seeds", 50000, "how many seeds a mutant may survive")
	in     = flag.String("in", "", "only the mutants that change a file whose path contains this, such as vsr/")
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
		texts, err := chosen[0].apply(root)
		if err == nil {
			_, err = writeOverlay(texts, *write)
		}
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

	found, failures := make([]killer, len(chosen)), make([]error, len(chosen))
	var trials sync.WaitGroup
	for i, m := range chosen {
		trials.Go(func() {
			t := &trial{mutant: m, bench: b}
			found[i], failures[i] = t.run(ctx, recorded[m.name])
			if failures[i] != nil {
				fmt.Println(m.name, "was NOT CAUGHT; the reason follows at the end")
				failures[i] = fmt.Errorf("%s: %w", m.name, failures[i])
				return
			}
			fmt.Println(t.report(found[i]))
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
		fmt.Printf("%d mutants have a new killer. Run with -record to save the next run that time.\n", stale)
	}
	if err := errors.Join(failures...); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	fmt.Printf("All %d mutants were caught.\n", len(chosen))
	return nil
}

// choose returns the mutants that the command line selects.
func choose(patterns []string) ([]mutant, error) {
	if !slices.Contains([]string{"", "simulator", "others"}, *judge) {
		return nil, fmt.Errorf("-judge is %q, but must be simulator or others", *judge)
	}
	for _, pattern := range patterns {
		if !slices.ContainsFunc(mutants, func(m mutant) bool { return m.matches(pattern) }) {
			return nil, fmt.Errorf("no mutant in internal/testing/mutants is named %q", pattern)
		}
	}
	chosen := slices.DeleteFunc(slices.Clone(mutants), func(m mutant) bool {
		named := len(patterns) == 0 || slices.ContainsFunc(patterns, m.matches)
		placed := slices.ContainsFunc(m.patches, func(p patch) bool { return strings.Contains(path.Join("internal", p.file), *in) })
		judged := *judge == "" || (m.judge() == simulator) == (*judge == "simulator")
		return !named || !placed || !judged
	})
	if len(chosen) == 0 {
		return nil, errors.New("no mutant meets all the conditions")
	}
	return chosen, nil
}

func (m mutant) matches(pattern string) bool {
	matches, _ := path.Match(pattern, m.name) // a malformed pattern names no mutant
	return matches
}
