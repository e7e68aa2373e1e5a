//go:build linux

package lab

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
)

// buildPrograms returns options with the programs that a run needs.
func buildPrograms(t *testing.T) (base Options) {
	var errs [2]error
	base.WorkDir = t.TempDir()
	base.Binary, errs[0] = Build(t.Context(), "ledgerlog", base.WorkDir)
	base.Self, errs[1] = Build(t.Context(), "ledgerlab", base.WorkDir)
	if err := errors.Join(errs[:]...); err != nil {
		t.Fatal(err)
	}
	return base
}

// These tests run real processes. They assert on promises, never on speed.
func TestRuns(t *testing.T) {
	base := buildPrograms(t)
	// A small run mostly waits, so more of them fit than t.Parallel would allow.
	var runs sync.WaitGroup
	room := make(chan struct{}, min(2*runtime.GOMAXPROCS(0), 6))
	run := func(name string, test func(*testing.T, Options)) {
		room <- struct{}{}
		runs.Go(func() {
			defer func() { <-room }()
			t.Run(name, func(t *testing.T) {
				options := base
				options.OutDir, options.Progress = t.TempDir(), t.Output()
				test(t, options)
			})
		})
	}
	names := []string{
		"moving-target", "amnesia", "site-fire", "rebuild-20g", "chaos", "zombie",
		"second-failure", "payments", "rolling-wipe", "power-cut", "rebuild", "failover", "steady", "hostile/strangers",
		"wrong-clocks", "rebuild-2tb", "statements", "targets/capacity-payments",
	}
	if testing.Short() {
		names = []string{"chaos", "zombie", "rebuild"}
	}
	for _, name := range names {
		run(name, func(t *testing.T, options Options) { testPasses(t, name, options) })
	}
	run("comparison", testAComparisonRunsEachServerInTurn)
	run("a step that never fires", testAStepThatNeverFires)
	run("every disk forgets", testBeyondThePromises)
	run("a machine that fills", testAFullMachineCutsTheLoad)
	run("interrupted", testAnInterruptedRunLeavesNothing)
	runs.Wait()
}

func runSmall(t *testing.T, options Options, name string, overrides ...string) *Report {
	s := mustRead(t, name, overrides...)
	s.Shrink()
	report, err := Run(t.Context(), s, options)
	if err != nil {
		t.Fatal(err)
	}
	report.Print(t.Output())
	return report
}

// smallOverrides mend what shrinking a scenario would spoil.
var smallOverrides = map[string][]string{
	// History must be expiring before the wipe. At a small size that begins after about 16 s,
	// and shrinking would cut the wait before the wipe to 3 s.
	"moving-target": {"step.2.after=320s"},
	// Every kind of record must be applied, and a small run would have only about two amendments.
	"payments": {"load.payments.amendments=0.05"},
	// Resolves and expiries must come while the rate changes.
	"targets/capacity-payments": {"load.payments.hold_seconds=2", "load.payments.resolve_seconds=1", "step.1.for=120s"},
	// The temporary directory may be in memory.
	"statements": {"page_cache=0"},
}

func testPasses(t *testing.T, name string, options Options) {
	if report := runSmall(t, options, name, smallOverrides[name]...); !report.Passed || report.Acknowledged == 0 {
		logs, _ := filepath.Glob(filepath.Join(options.OutDir, "*.log"))
		for _, path := range logs {
			text, _ := os.ReadFile(path)
			t.Logf("%s:\n%s", filepath.Base(path), text)
		}
		t.Fatal(report.verdict())
	}
	page, err := os.ReadFile(filepath.Join(options.OutDir, "report.html"))
	if err != nil || !bytes.Contains(page, []byte(`<path class="s1" d="M`)) || bytes.Contains(page, []byte("http")) {
		t.Errorf("the page has no plots, or is not self-contained: %v", err)
	}
}

// This one also starts blank, and so founds its cluster through the API.
func testAStepThatNeverFires(t *testing.T, options Options) {
	report := runSmall(t, options, "steady", "preload.size=0", `step=[{when="voters == 6", timeout="100ms"}]`)
	if report.Passed || len(report.Violations) > 0 || !strings.Contains(strings.Join(report.Failures, ""), "did not fire") {
		t.Error(report.verdict())
	}
}

func testAFullMachineCutsTheLoad(t *testing.T, options Options) {
	report := runSmall(t, options, "rebuild-2tb", "preload.generated.keep_free=1000TB", "preload.generated.skipped_writes=2", "load.rate=3000000")
	if len(report.Failures) != 1 || !strings.Contains(report.Failures[0], "the load was cut") || len(report.Violations) > 0 {
		t.Error(report.verdict())
	}
	if rate := report.Phases["after"].Rate; rate > 500 || !report.Rebuilds[0].Finished {
		t.Errorf("the rebuild must end, under a hundredth of the load; the rate was %.0f", rate)
	}
}

// The whole chain must be able to fail. If every disk goes back to an old image
// at once, no protocol can know, and acknowledged writes really are lost.
func testBeyondThePromises(t *testing.T, options Options) {
	report := runSmall(t, options, "steady", "load.readers=0", `step=[
		{do="kill", on="all"}, {do="save-image", on="all"}, {do="start", on="all"}, {when="leader && ready == 5"},
		{after="2s", do="kill", on="all"}, {do="restore-image", on="all"}]`)
	if report.Passed || report.Lost == 0 {
		t.Error(report.verdict())
	}
}

// onProgress calls a function with each line of progress.
type onProgress func(line string)

func (f onProgress) Write(line []byte) (int, error) {
	f(string(line))
	return len(line), nil
}

func testAnInterruptedRunLeavesNothing(t *testing.T, options Options) {
	s := mustRead(t, "steady", `step=[{do="pause", on="primary"}, {after="1h"}]`, "load.deadline=1s")
	s.Shrink()
	s.Steps[1].After.Duration = time.Hour
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	options.WorkDir, options.Progress = t.TempDir(), onProgress(func(line string) {
		if strings.Contains(line, "pause") {
			interrupt()
		}
	})
	if _, err := Run(ctx, s, options); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	if left, _ := filepath.Glob(filepath.Join(options.WorkDir, "run-*")); len(left) > 0 {
		t.Errorf("left %v", left)
	}
	commands, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range commands {
		if command, _ := os.ReadFile(path); bytes.Contains(command, []byte(options.WorkDir)) {
			t.Errorf("left the process %q", command)
		}
	}
}
