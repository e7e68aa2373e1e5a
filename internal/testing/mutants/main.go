// Command mutants tests the simulator. It plants one bug at a time in temporary
// copies of source files, and fails unless each is reported as a broken promise.
//
//	go run ./internal/testing/mutants [-both] [-seeds N] [NAME...]
//
// A mutant that only changes a script's output, or only crashes, is not caught:
// an author who rewrites the output would never notice.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
)

var (
	seeds = flag.Int("seeds", 50000, "how many seeds a mutant may survive")
	// -both tries the seeds on every mutant.
	// Gain: it shows whether random seeds find a bug that a script catches. The gain was not measured.
	// Off because one catch is enough, and the seeds take longer.
	// Turn it on to judge a change to the simulator's generators of faults.
	// No journal entry or document covers it. docs/simulator.md describes the mutants.
	both  = flag.Bool("both", false, "try the seeds even if a script catches the mutant")
	write = flag.String("write", "", "only write one mutant to this directory, for go build -overlay DIR/overlay.json")
)

// A mutant is one bug.
type mutant struct {
	name    string
	stalls  bool // it breaks only P5, so only for this one does a stall count
	patches []patch
	tests   []string // arguments of go test, for a bug outside the simulated code
}

// A patch replaces text that occurs exactly once in a file under internal.
type patch struct{ file, old, new string }

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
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
	chosen := slices.DeleteFunc(slices.Clone(mutants), func(m mutant) bool { return len(names) > 0 && !slices.Contains(names, m.name) })
	if len(chosen) < len(names) {
		return fmt.Errorf("not all of %q name mutants: see internal/testing/mutants/mutants.go", names)
	}
	if *write != "" {
		_, err := chosen[0].writeOverlay(root, *write)
		return err
	}
	// What fails without a mutant would seem to catch them all.
	if out, err := exec.CommandContext(ctx, "go", "test", "./internal/testing/sim", "-seeds=600").CombinedOutput(); err != nil {
		return fmt.Errorf("the simulator's tests must pass first, from the repository's root:\n%s", out)
	}

	failures := make([]error, len(chosen))
	turns := make(chan struct{}, max(runtime.GOMAXPROCS(0)/3, 1))
	var trials sync.WaitGroup
	for i, m := range chosen {
		turns <- struct{}{}
		trials.Go(func() {
			defer func() { <-turns }()
			if verdict, err := m.try(ctx, root); err != nil {
				failures[i] = fmt.Errorf("%s: %w", m.name, err)
			} else {
				fmt.Printf("%-32s %s\n", m.name, verdict)
			}
		})
	}
	trials.Wait()
	if err := errors.Join(failures...); err != nil {
		return err
	}
	fmt.Printf("All %d mutants were caught.\n", len(chosen))
	return nil
}

// apply returns the mutated text of each file that changes, by path.
func (m mutant) apply(root string) (map[string]string, error) {
	files := map[string]string{}
	for _, p := range m.patches {
		path := filepath.Join(root, "internal", p.file)
		original, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		text := cmp.Or(files[path], string(original))
		if n := strings.Count(text, p.old); n != 1 {
			return nil, fmt.Errorf("the patch no longer applies: %s has %q %d times; update internal/testing/mutants/mutants.go", p.file, p.old, n)
		}
		files[path] = strings.Replace(text, p.old, p.new, 1)
	}
	return files, nil
}

// writeOverlay writes the mutated copies to a directory, with the file that lays them over the source.
func (m mutant) writeOverlay(root, dir string) (overlay string, err error) {
	files, err := m.apply(root)
	if err != nil {
		return "", err
	}
	copies := map[string]string{}
	for path, text := range files {
		copies[path] = filepath.Join(dir, strconv.Itoa(len(copies))+".go")
		err = errors.Join(err, os.WriteFile(copies[path], []byte(text), 0o600))
	}
	overlay = filepath.Join(dir, "overlay.json")
	encoded, encodeErr := json.Marshal(map[string]any{"Replace": copies})
	return overlay, errors.Join(err, encodeErr, os.WriteFile(overlay, encoded, 0o600))
}

// build compiles the simulator's tests with the mutated copies laid over the source.
func (m mutant) build(ctx context.Context, root, dir string) (binary string, err error) {
	overlay, err := m.writeOverlay(root, dir)
	if err != nil {
		return "", err
	}
	binary = filepath.Join(dir, "sim.test")
	if out, err := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", binary, "./internal/testing/sim").CombinedOutput(); err != nil {
		return "", fmt.Errorf("it no longer compiles:\n%s", out)
	}
	return binary, nil
}

// try returns what caught the mutant.
func (m mutant) try(ctx context.Context, root string) (string, error) {
	dir, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return "", err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	if m.tests != nil {
		return m.tryTests(ctx, root, dir)
	}
	binary, err := m.build(ctx, root, dir)
	if err != nil {
		return "", err
	}
	promises := "P[1-4]|exactly once|true time"
	if m.stalls {
		promises = "P5"
	}
	test := func(arguments ...string) string {
		command := exec.CommandContext(ctx, binary, arguments...)
		command.Dir = filepath.Join(root, "internal", "testing", "sim")
		out, _ := command.CombinedOutput() // failure is the hope, and the output tells which kind
		return string(out)
	}

	var catchers []string
	violation := regexp.MustCompile(`violation of (` + promises + `)`)
	for _, failure := range strings.Split(test("-test.run=TestScripts"), "--- FAIL: TestScripts/")[1:] {
		if found := violation.FindStringSubmatch(failure); found != nil {
			catchers = append(catchers, fmt.Sprintf("%s (%s)", strings.Fields(failure)[0], found[1]))
		}
	}
	if len(catchers) > 2 {
		catchers = append(catchers[:2], fmt.Sprintf("%d more scripts", len(catchers)-2))
	}
	if len(catchers) == 0 || *both {
		out := test("-test.run=TestSeeds", "-seeds", strconv.Itoa(*seeds), "-hunt", promises)
		if found := regexp.MustCompile(`(seed \d+): ` + violation.String()).FindStringSubmatch(out); found != nil {
			catchers = append(catchers, fmt.Sprintf("%s (%s)", found[1], found[2]))
		}
	}
	if len(catchers) == 0 {
		return "", cmp.Or(ctx.Err(), fmt.Errorf("it SURVIVED the scripts and %d seeds", *seeds))
	}
	return strings.Join(catchers, ", "), nil
}
