//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/load"
	"github.com/ledgerlog/ledgerlog/internal/testing/lab"
)

// labVerbs are `run`, and the processes that it starts.
type labVerbs struct {
	Run     runVerb           `cmd:"" help:"Run a scenario on real processes, and check it against the promises."`
	Compare compareVerb       `cmd:"" help:"Run scenarios on the servers of several commits in turn, and compare their figures."`
	Links   linksVerb         `cmd:"" hidden:""`
	Abuse   abuseVerb         `cmd:"" hidden:""`
	Load    loadVerb          `cmd:"" hidden:""`
	Replica lab.FaultyReplica `cmd:"" hidden:""`
}

type (
	linksVerb struct{}
	abuseVerb struct{}
	loadVerb  struct{}
)

func (linksVerb) Run() error { return lab.ServeLinks() }
func (abuseVerb) Run() error { return lab.ServeAbuse() }
func (loadVerb) Run() error  { return load.Child(os.Stdin, os.Stdout) }

type runVerb struct {
	Scenario string `arg:"" type:"existingfile" help:"A scenario's file, such as scenarios/rebuild.toml."`
	Binary   string `type:"existingfile" placeholder:"FILE" help:"The ledgerlog to run. The default is to build it from this source tree."`
	runFlags
}

// runFlags are the flags that `run` and `compare` share.
type runFlags struct {
	Set []string `sep:"none" placeholder:"KEY=VALUE" help:"Override one of the scenario's keys, such as load.rate=50000 or step.2.after=10s."`
	// Small shrinks the load, data, links and waits, and keeps the steps.
	// Gain: a run takes seconds on two cores. At full size, `rebuild` takes minutes and wants 16 cores.
	// Off because a small run says nothing of speed at full load, and has 10 s instead of 5 for "k more may fail".
	// Turn it on to try a scenario, or on a small machine.
	// Journal: journal/checks/review-of-changed-tests.md for that limit. The sizes are in docs/testing.md.
	Small bool `help:"Shrink the scenario to a few seconds on two cores."`
	JSON  bool `help:"Print the figures as JSON too, on the last line."`
	Quiet bool `help:"Show no progress."`

	Out     string `type:"path" placeholder:"DIR" help:"Where the reports and logs go. The default is a new directory in lab-runs/."`
	WorkDir string `type:"path" placeholder:"DIR" env:"LEDGERLAB_WORK_DIR" help:"Where replicas keep their data, and preloads are cached. The default is in the temporary directory."`
	CacheGB uint16 `name:"cache-gb" placeholder:"N" help:"How many gigabytes of preloads are cached. The default is 30."`
	// Keep saves the run's data.
	// Gain: the recording and the replicas' directories can be examined afterwards. The gain was not measured.
	// Off because they can take many gigabytes. The recording of a run that broke a promise is kept anyway.
	// Turn it on to trace a failure.
	// No journal entry covers it.
	Keep bool `help:"Keep the history and the replicas' directories, beside the reports."`
	// Profile names the phases to profile.
	// Gain: each replica's CPU and heap profiles. Neither the gain nor the cost was measured.
	// Off because profiling is extra work in the replicas that are being timed.
	// Turn it on to find the cause of a missed target.
	// No journal entry covers it.
	Profile []string `placeholder:"PHASE" help:"Take each replica's CPU and heap profiles in this phase."`
	// Unchecked skips the recording and the check.
	// Gain: the figures come sooner. The saving was not measured.
	// Off because the run could lose a write and still pass.
	// Turn it on only to compare speeds, and say that the figures are unchecked.
	// No journal entry records the choice of default. journal/cost-of-the-fixes.md shows it in use.
	Unchecked bool `help:"Record and check nothing, for a quick look at the figures."`
}

func (f *runFlags) read(path string) (*lab.Scenario, error) {
	scenario, err := lab.ReadScenario(path, f.Set...)
	if err == nil && f.Small {
		scenario.Shrink()
	}
	return scenario, err
}

// options returns the options of a run, whose name goes into that of the default directory for reports.
func (f *runFlags) options(name string) (options lab.Options, err error) {
	options = lab.Options{
		Keep: f.Keep, Profile: f.Profile, Unchecked: f.Unchecked, CacheBytes: int64(f.CacheGB) * 1e9,
		WorkDir: cmp.Or(f.WorkDir, filepath.Join(os.TempDir(), fmt.Sprintf("ledgerlab-%d", os.Getuid()))),
		OutDir:  cmp.Or(f.Out, filepath.Join("lab-runs", name+time.Now().Format("-0102-150405"))),
	}
	if !f.Quiet {
		options.Progress = os.Stderr
	}
	options.Self, err = os.Executable()
	return options, err
}

func (v *runVerb) Run(ctx context.Context) error {
	scenario, err := v.read(v.Scenario)
	if err != nil {
		return err
	}
	options, err := v.options(scenario.Name)
	if err != nil {
		return err
	}
	options.Binary = v.Binary
	if options.Baseline, err = v.runBaseline(ctx, scenario.Baseline, options); err != nil {
		return err
	}
	report, err := lab.Run(ctx, scenario, options)
	if report == nil {
		return err
	}
	report.Print(os.Stdout)
	fmt.Println("Plots:", filepath.Join(options.OutDir, "report.html"))
	if v.JSON {
		err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(report))
	}
	if !report.Passed {
		err = errors.Join(err, errors.New("the scenario failed"))
	}
	return err
}

// runBaseline runs the scenario with further overrides, and without its targets. If there are no overrides, it does nothing.
func (v *runVerb) runBaseline(ctx context.Context, overrides []string, options lab.Options) (*lab.Report, error) {
	if len(overrides) == 0 {
		return nil, nil
	}
	scenario, err := lab.ReadScenario(v.Scenario, slices.Concat(v.Set, overrides)...)
	if err != nil {
		return nil, err
	}
	scenario.Name += "-baseline"
	scenario.Targets = nil
	options.OutDir = filepath.Join(options.OutDir, "baseline")
	report, err := lab.Run(ctx, scenario, options)
	if err == nil && !report.Passed {
		err = fmt.Errorf("the baseline failed; its report is in %s", options.OutDir)
	}
	return report, err
}
