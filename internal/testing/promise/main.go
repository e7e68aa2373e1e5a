//go:build linux

// Command promise checks the ledger's promises on real processes, and prints one
// table. Run it as scripts/promise-check. docs/testing.md describes it.
//
// promises.toml lists the promises, and the checkers' rules that test each one.
// cases.toml lists what to run: scenarios of the fault lab, and drills of the
// outside checker in blackbox/. Every run is a process of its own, which leaves a report.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

// The exit statuses.
const (
	exitKept         = 0
	exitBroken       = 1
	exitInconclusive = 2
)

type commandLine struct {
	// Quick takes only some of the runs.
	// Gain: about 8 minutes on 32 cores, against about 80 (docs/testing.md).
	// Off because it leaves cases out.
	// Turn it on between full checks, but not in place of the check before a release.
	// Journal: journal/repeatable-promise-check.md, which has no timings.
	Quick   bool   `help:"Take only the runs that are marked quick: some five minutes on 32 cores."`
	Only    string `placeholder:"REGEXP" help:"Take only the runs whose names match."`
	List    bool   `help:"Print the names of the runs, and take none."`
	Offset  uint64 `name:"seed-offset" placeholder:"N" help:"Add N to every seed but those of planted faults, to draw other faults than the last check did."`
	Resume  bool   `help:"Keep the result of each run that has already ended in --out, whether it passed or failed."`
	Cores   int    `placeholder:"N" help:"How many cores the runs may use together. The default is all."`
	Out     string `type:"path" placeholder:"DIR" help:"Where the table and each run's evidence go. The default is a new directory in lab-runs/."`
	WorkDir string `type:"path" placeholder:"DIR" env:"LEDGERLAB_WORK_DIR" help:"Where replicas keep their data. The default is the temporary directory."`
}

func main() {
	var flags commandLine
	kong.Parse(&flags, kong.Name("promise-check"), kong.Description(
		"Check the ledger's promises on real processes. Exit status: 0 all were kept; 1 one was broken; 2 the check is inconclusive."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	status, err := flags.run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "promise-check:", err)
		status = max(status, exitInconclusive)
	}
	os.Exit(status)
}

func (flags commandLine) run(ctx context.Context) (status int, err error) {
	plan, err := readPlan()
	if err != nil {
		return 0, err
	}
	plan.seedOffset = flags.Offset
	only, err := regexp.Compile(flags.Only)
	if err != nil {
		return 0, err
	}
	runs := slices.DeleteFunc(plan.runs(), func(r *run) bool { return flags.Quick && !r.quick || !only.MatchString(r.name) })
	if len(runs) == 0 {
		return 0, errors.New("no run matches; --list shows their names")
	}
	if flags.List {
		for _, r := range runs {
			fmt.Println(r.name)
		}
		return exitKept, nil
	}

	runner, err := flags.newRunner()
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(runner.workDir)) }()
	began := time.Now()
	if err := runner.takeAll(ctx, plan, runs); err != nil {
		return 0, err
	}
	table := tabulate(plan, runs, flags.Only != "")
	text := table.String() + fmt.Sprintf("%d runs took %v on %d cores. Their evidence is in %s.\n", len(runs), time.Since(began).Round(time.Second), runner.cores, runner.outDir)
	fmt.Print("\n", text)
	return table.exitStatus(), os.WriteFile(filepath.Join(runner.outDir, "table.txt"), []byte(text), 0o644)
}

func (flags commandLine) newRunner() (_ *runner, err error) {
	r := &runner{cores: flags.Cores, outDir: flags.Out, resume: flags.Resume}
	if r.cores <= 0 {
		r.cores = runtime.GOMAXPROCS(0)
	}
	if r.outDir == "" {
		r.outDir = filepath.Join("lab-runs", time.Now().Format("promise-check-0102-150405"))
	}
	if err := os.MkdirAll(r.outDir, 0o755); err != nil {
		return nil, err
	}
	r.workDir, err = os.MkdirTemp(flags.WorkDir, "promise-check-")
	return r, err
}
