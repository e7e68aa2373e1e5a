//go:build linux

package main

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/lab"
)

const root = "../../.."

func mustReadPlan(t *testing.T) *plan {
	p, err := readPlan()
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// outsideManual returns the outside checker's README, in which that checker's own tests demand every rule and drill.
func outsideManual(t *testing.T) string {
	text, err := os.ReadFile(filepath.Join(root, "blackbox/README.md"))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

var fixedSize = regexp.MustCompile(`(voters|ready) == \d`)

// A mistake in a case would otherwise be found only during a long check.
func TestEveryCaseCanBeRun(t *testing.T) {
	mutants, _ := filepath.Glob(filepath.Join(root, "internal/testing/mutants/*.go"))
	for _, r := range mustReadPlan(t).runs() {
		if r.Scenario != "" {
			scenario, err := lab.ReadScenario(filepath.Join(root, "scenarios", r.Scenario+".toml"), r.overrides()...)
			if err != nil {
				t.Fatalf("%s: %v", r.name, err)
			}
			for _, step := range scenario.Steps {
				if len(r.Replicas) > 1 && fixedSize.MatchString(step.When) {
					t.Errorf("%s runs with several sizes, but waits for %q; use `replicas`", r.name, step.When)
				}
			}
		}
		if r.BlackBox != "" {
			checkDrills(t, r)
		}
		definesMutant := func(path string) bool {
			source, _ := os.ReadFile(path)
			return strings.Contains(string(source), `name: "`+r.Mutant+`"`)
		}
		if r.Mutant != "" && !slices.ContainsFunc(mutants, definesMutant) {
			t.Errorf("%s: there is no such mutant", r.name)
		}
	}
}

func checkDrills(t *testing.T, r *run) {
	flags, manual := strings.Fields(r.BlackBox), outsideManual(t)
	if len(flags) < 2 || flags[0] != "-drills" {
		t.Fatalf("%s: black_box must begin with -drills", r.name)
	}
	for _, word := range append(strings.Split(flags[1], ","), flags[2:]...) {
		if isValue := word[0] >= '0' && word[0] <= '9'; !isValue && !strings.Contains(manual, "`"+word+"`") {
			t.Errorf("%s: the outside checker has no drill or flag %q", r.name, word)
		}
	}
}

func TestEveryRuleExistsAndEveryPromiseHasAQuickTest(t *testing.T) {
	p := mustReadPlan(t)
	manual := outsideManual(t)
	for _, promise := range p.Promises {
		for _, rule := range promise.Rules {
			if !strings.Contains(rule, " ") && !strings.Contains(manual, "`"+rule+"`") {
				t.Errorf("the outside checker has no rule %q", rule)
			}
		}
		shown := slices.ContainsFunc(p.runs(), func(r *run) bool { return r.quick && slices.Contains(r.Shows, promise.ID) })
		if len(promise.Rules) == 0 && promise.Elsewhere == "" && !shown && promise.ID != staysUp {
			t.Errorf("no quick case shows the promise %s", promise.ID)
		}
	}
}

// The lab applies the rule of the promise "progress" only to the scenarios that ask for it.
func TestAQuickCaseAsksThatAQuorumCarriesTheLoad(t *testing.T) {
	asks := func(r *run) bool {
		if !r.quick || r.Scenario == "" || r.Breaks != "" {
			return false
		}
		scenario, err := lab.ReadScenario(filepath.Join(root, "scenarios", r.Scenario+".toml"), r.overrides()...)
		return err == nil && scenario.QuorumCarriesLoad
	}
	if !slices.ContainsFunc(mustReadPlan(t).runs(), asks) {
		t.Error("no quick case sets quorum_carries_load, so the quick check can't test the promise progress")
	}
}

func TestOnlyAConclusiveRunIsAPass(t *testing.T) {
	p := &plan{Promises: []promise{{ID: "P1", Rules: []string{"saved"}}}}
	covered := []coverage{{Rule: "saved", Checked: 7}}
	passed := &report{Passed: true, Acknowledged: 7, Coverage: covered}
	failed := func(failures []string, violations ...violation) *report {
		return &report{Acknowledged: 7, Coverage: covered, Failures: failures, Violations: violations}
	}
	crash := errors.New("exit status 2")
	for name, test := range map[string]struct {
		testCase
		left    *report
		failure error
		verdict string
		status  int
	}{
		"a pass":                    {left: passed, verdict: "kept", status: exitKept},
		"a violation":               {left: failed(nil, violation{Rule: "saved"}), failure: crash, verdict: "BROKEN in 1", status: exitBroken},
		"a new rule of the lab":     {left: failed(nil, violation{Promise: "P1", Rule: "new"}), verdict: "BROKEN in 1", status: exitBroken},
		"an incomplete record":      {left: failed(nil, violation{Promise: "--", Rule: "complete"}), verdict: "INCONCLUSIVE in 1", status: exitInconclusive},
		"a step that never fired":   {left: failed([]string{"step 2"}), verdict: "INCONCLUSIVE in 1", status: exitInconclusive},
		"a failure with no reason":  {left: failed(nil), verdict: "INCONCLUSIVE in 1", status: exitInconclusive},
		"a crash":                   {failure: crash, verdict: "INCONCLUSIVE in 1", status: exitInconclusive},
		"a crash after the report":  {left: passed, failure: crash, verdict: "INCONCLUSIVE in 1", status: exitInconclusive},
		"a rule that saw nothing":   {left: &report{Passed: true, Acknowledged: 7}, verdict: "NOT CHECKED", status: exitInconclusive},
		"an open failure, by luck":  {testCase: testCase{Open: "P1"}, left: passed, verdict: "BROKEN, open", status: exitBroken},
		"a planted fault is no run": {testCase: testCase{Breaks: "P1"}, left: passed, verdict: "NOT CHECKED", status: exitInconclusive},
	} {
		r := &run{testCase: &test.testCase}
		r.outcome = p.judge(r, test.left, test.failure)
		table := tabulate(p, []*run{r}, false)
		if verdict, _ := table.rows[0].verdict(); verdict != test.verdict || table.exitStatus() != test.status {
			t.Errorf("%s: got %q and exit status %d", name, verdict, table.exitStatus())
		}
	}
}

func TestAPlantedFaultMustBreakItsOwnPromise(t *testing.T) {
	p := &plan{Promises: []promise{{ID: "P1"}, {ID: "P2"}}}
	for label, status := range map[string]int{"P1": exitKept, "P2": exitInconclusive} {
		r := &run{testCase: &testCase{Breaks: "P1"}}
		r.outcome = p.judge(r, &report{Violations: []violation{{Promise: label}}}, nil)
		if got := tabulate(p, []*run{r}, true).exitStatus(); got != status {
			t.Errorf("with a violation of %s, the exit status is %d", label, got)
		}
	}
}

func TestAnUnexpectedExitBreaksAPromise(t *testing.T) {
	p := &plan{Promises: []promise{{ID: staysUp, Rules: []string{"crash"}}}}
	exit := func(words string) string { return "replica 2 " + words + " (exit status 2)" }
	for name, test := range map[string]struct {
		left    *report
		failure error
		status  int
	}{
		"no exit":           {left: &report{Passed: true, Acknowledged: 7}, status: exitKept},
		"in the lab":        {left: &report{Acknowledged: 7, Failures: []string{exit(lab.UnexpectedExit)}}, status: exitBroken},
		"in the black box":  {left: &report{Acknowledged: 7, Violations: []violation{{Rule: "crash"}}}, status: exitBroken},
		"before any report": {failure: noReport([]byte("founding\n"+exit(lab.UnexpectedExit)+"\n"), errors.New("exit status 1")), status: exitBroken},
	} {
		r := &run{testCase: &testCase{}}
		r.outcome = p.judge(r, test.left, test.failure)
		if got := tabulate(p, []*run{r}, false).exitStatus(); got != test.status {
			t.Errorf("%s: the exit status is %d, want %d", name, got, test.status)
		}
	}
}

func TestACaseThatIsKnownToFailCountsEvenIfItIsNotRun(t *testing.T) {
	p := &plan{Promises: []promise{{ID: "fairness", Elsewhere: "the full check"}}, Cases: []testCase{{Name: "flood", Open: "fairness"}}}
	for _, partial := range []bool{false, true} {
		table := tabulate(p, nil, partial)
		if verdict, _ := table.rows[0].verdict(); verdict != "BROKEN, open" || table.exitStatus() != exitBroken {
			t.Errorf("got %q and exit status %d", verdict, table.exitStatus())
		}
	}
}

func TestAResumedCheckKeepsAFailure(t *testing.T) {
	p := &plan{Promises: []promise{{ID: "P1"}}}
	earlier := &runner{outDir: t.TempDir(), resume: true, cores: 1}
	r := &run{testCase: &testCase{}, name: "chaos"}
	failed := p.judge(r, &report{Violations: []violation{{Promise: "P1"}}}, nil)
	dir := filepath.Join(earlier.outDir, r.name)
	err := errors.Join(os.Mkdir(dir, 0o755), writeJSON(filepath.Join(dir, outcomeFile), failed), earlier.takeAll(t.Context(), p, []*run{r}))
	if verdict, evidence := tabulate(p, []*run{r}, false).rows[0].verdict(); err != nil || verdict != "BROKEN in 1" || evidence != dir {
		t.Errorf("got %q in %s (%v)", verdict, evidence, err)
	}
}
