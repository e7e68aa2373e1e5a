//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
)

// runTimeout ends a run that hangs. The longest takes about five minutes.
const runTimeout = 20 * time.Minute

// A runner takes runs side by side, as many as its cores allow.
type runner struct {
	cores   int
	outDir  string // kept
	workDir string // deleted at the end
	resume  bool   // runs that have ended in outDir are not taken again
}

// takeAll takes the runs in order. An interruption leaves the rest inconclusive.
func (t *runner) takeAll(ctx context.Context, plan *plan, runs []*run) error {
	runs = slices.DeleteFunc(slices.Clone(runs), func(r *run) bool {
		r.evidence = filepath.Join(t.outDir, r.name)
		return t.resume && readJSON(filepath.Join(r.evidence, outcomeFile), &r.outcome) == nil
	})
	built := map[string]bool{}
	for _, r := range runs { // before any run, so that the compiler does not compete with one
		if !built[r.Mutant] {
			if err := t.build(ctx, r.Mutant); err != nil {
				return err
			}
			built[r.Mutant] = true
		}
	}
	free := semaphore.NewWeighted(int64(t.cores))
	var running sync.WaitGroup
	var ended atomic.Int64
	for _, r := range runs {
		cores := int64(min(cmp.Or(r.Cores, defaultCores), t.cores))
		if err := free.Acquire(ctx, cores); err != nil {
			r.outcome = plan.judge(r, nil, errors.New("the check was interrupted"))
			continue
		}
		running.Go(func() {
			defer free.Release(cores)
			began := time.Now()
			report, err := t.take(ctx, r)
			r.outcome = plan.judge(r, report, err)
			if ctx.Err() == nil {
				if err := writeJSON(filepath.Join(r.evidence, outcomeFile), r.outcome); err != nil {
					fmt.Fprintln(os.Stderr, "promise-check:", err)
				}
			}
			if r.caught() { // the record of a planted bug is large, and of no further use
				_ = os.RemoveAll(filepath.Join(r.evidence, "history"))
				_ = os.RemoveAll(filepath.Join(r.evidence, recordFile))
			}
			took := time.Since(began)
			fmt.Fprintf(os.Stderr, "[%d/%d] %s: %s, in %v on %.1f of %d cores\n",
				ended.Add(1), len(runs), r.name, r.summary(), took.Round(time.Second), r.processorTime.Seconds()/took.Seconds(), cores)
		})
	}
	running.Wait()
	return nil
}

// buildDir holds the binaries with one planted bug, or with none, and the data of their runs.
func (t *runner) buildDir(mutant string) string {
	return filepath.Join(t.workDir, cmp.Or(mutant, "unchanged"))
}

func (t *runner) build(ctx context.Context, mutant string) error {
	dir, err := filepath.Abs(t.buildDir(mutant))
	if err := errors.Join(err, os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	goTool := func(arguments ...string) error {
		if output, err := exec.CommandContext(ctx, "go", arguments...).CombinedOutput(); err != nil {
			return fmt.Errorf("go %q: %w\n%s", arguments, err, output)
		}
		return nil
	}
	overlay := ""
	if mutant != "" {
		overlay = filepath.Join(dir, "overlay.json")
		if err := goTool("run", "./internal/testing/mutants", "-write", dir, mutant); err != nil {
			return err
		}
	}
	if err := goTool("build", "-C", "blackbox", "-o", dir, "."); err != nil {
		return err
	}
	return goTool("build", "-overlay="+overlay, "-o", dir, "./cmd/ledgerlog", "./cmd/ledgerlab", "./internal/testing/rebind")
}

// take runs one run's process. It returns the report that the process wrote, if any, and the way in
// which the process failed, if it did.
func (t *runner) take(ctx context.Context, r *run) (*report, error) {
	// A report from an earlier check in the same directory must not stand for this run.
	if err := errors.Join(os.RemoveAll(r.evidence), os.MkdirAll(r.evidence, 0o755)); err != nil {
		return nil, err
	}
	arguments := t.command(r)
	output, err := os.Create(filepath.Join(r.evidence, "output.txt"))
	if err != nil {
		return nil, err
	}
	defer output.Close()
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	process := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	process.Stdout, process.Stderr, process.SysProcAttr = output, output, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	process.Env = append(process.Environ(), "TMPDIR="+t.buildDir(r.Mutant)) // where the outside checker keeps its replicas
	process.Cancel, process.WaitDelay = func() error { return process.Process.Signal(os.Interrupt) }, time.Minute
	failure := errors.Join(process.Run(), ctx.Err())
	if state := process.ProcessState; state != nil {
		r.processorTime = state.UserTime() + state.SystemTime()
	}

	var left report
	if err := readJSON(filepath.Join(r.evidence, "report.json"), &left); err != nil {
		printed, _ := os.ReadFile(output.Name()) // it only adds to the reason
		return nil, noReport(printed, cmp.Or(failure, err))
	}
	return &left, failure
}

// noReport explains a run that left no report. If the run printed that a replica had exited, that is the reason.
func noReport(printed []byte, cause error) error {
	for line := range strings.Lines(string(printed)) {
		if reportsExit(line) {
			cause = errors.New(strings.TrimSpace(line))
		}
	}
	return fmt.Errorf("it left no report; see output.txt (%w)", cause)
}

// command returns the command line of a run's process.
func (t *runner) command(r *run) []string {
	dir := t.buildDir(r.Mutant)
	ledgerlog := filepath.Join(dir, "ledgerlog")
	if r.BlackBox != "" {
		return append([]string{
			"blackbox/isolate", filepath.Join(dir, "blackbox"), "local", "-binary", ledgerlog, "-out", r.evidence,
			"-members", fmt.Sprint(r.replicas), "-seed", fmt.Sprint(r.seed),
		}, strings.Fields(r.BlackBox)...)
	}
	arguments := []string{
		filepath.Join(dir, "ledgerlab"), "run", filepath.Join("scenarios", r.Scenario+".toml"),
		"--binary", ledgerlog, "--out", r.evidence, "--work-dir", filepath.Join(dir, "lab"),
		"--cache-gb", "8", // most preloads serve one run, and the default once filled the disk
	}
	for _, override := range r.overrides() {
		arguments = append(arguments, "--set", override)
	}
	if r.Small {
		arguments = append(arguments, "--small")
	}
	return arguments
}

// recordFile holds the record of a run of the outside checker that did not pass.
const recordFile = "record.json.gz"

// outcomeFile holds the outcome of a run that ended without an interruption.
const outcomeFile = "outcome.json"

func writeJSON(path string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o644)
}

func readJSON(path string, value any) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, value)
}
