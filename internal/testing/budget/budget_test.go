package budget

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
)

var (
	update = flag.Bool("update", false, "rewrite the budgets that no longer match, in "+budgetsFile)
	seed   = flag.Uint64("seed", 1, "of the replicas and the load; the budgets should hold with any seed")
)

const howToUpdate = "go test ./internal/testing/budget -update"

// budgetsGoVersion is the release of Go whose allocations the budgets have. Keep it at that of go.mod.
const budgetsGoVersion = "go1.26"

var raceDetector bool

// allocatesAsReleased reports whether this binary allocates as the product does.
// Instrumented code is inlined differently, and the race detector also empties pools at random.
func allocatesAsReleased() bool {
	return !raceDetector && testing.CoverMode() == "" && strings.HasPrefix(runtime.Version(), budgetsGoVersion)
}

func TestBudgets(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // pools, and some teams of workers, go by the processors
	budgets, err := readTable()
	if err != nil {
		t.Fatal(err)
	}
	withAllocations := allocatesAsReleased()
	if !withAllocations {
		t.Logf("allocations are counted only with %s, and without -race or -cover", budgetsGoVersion)
	}
	for _, w := range workloads {
		t.Run(w.name, func(t *testing.T) {
			if testing.Short() && w.name != "one-transfer" {
				t.Skip("under the race detector, all the workloads take three minutes")
			}
			synctest.Test(t, func(t *testing.T) {
				counts := newLoad(newCluster(t), w).measure(withAllocations)
				budgets.compare(t, w.name, counts, withAllocations)
			})
		})
	}
	budgets.dropStale(t, func(r row) bool {
		return !slices.ContainsFunc(workloads, func(w workload) bool { return w.name == r.workload })
	})
	if *update && !t.Failed() {
		if err := budgets.write(); err != nil {
			t.Fatal(err)
		}
	}
}

// compare fails the test for each count that has left its budget. With -update it changes the budget instead.
func (b *table) compare(t *testing.T, workload string, counts []count, complete bool) {
	for _, c := range counts {
		r := b.find(workload, c.name)
		problem := c.judge(r)
		switch {
		case problem == "":
		case !*update:
			t.Error(problem)
		case r == nil:
			b.rows = append(b.rows, row{workload: workload, count: c.name, budget: c.figure()})
		default:
			t.Logf("%s goes from %s to %s", c.name, format(r.budget), format(c.figure()))
			r.budget = c.figure()
		}
	}
	b.dropStale(t, func(r row) bool {
		return complete && r.workload == workload && !slices.ContainsFunc(counts, func(c count) bool { return c.name == r.count })
	})
}

// dropStale removes the rows for which nothing is counted. Without -update, each of them fails the test.
func (b *table) dropStale(t *testing.T, stale func(row) bool) {
	b.rows = slices.DeleteFunc(b.rows, func(r row) bool {
		if stale(r) && !*update {
			t.Errorf("nothing counts %s of %s any more; run: %s", r.count, r.workload, howToUpdate)
		}
		return stale(r)
	})
}

func (c count) figure() float64 { return float64(c.total) / c.per }

// judge says what is wrong with a count, given its row. It returns "" if nothing is.
func (c count) judge(r *row) string {
	if r == nil {
		return fmt.Sprintf("%s has no budget; run: %s", c.name, howToUpdate)
	}
	slack := r.budget*c.slack.share + c.slack.fixed/c.per
	switch figure := c.figure(); {
	case figure > r.budget+slack:
		return fmt.Sprintf("%s has risen from %s to %s. Find the cause. If it is worth that cost, say why in the commit, and run: %s",
			c.name, format(r.budget), format(figure), howToUpdate)
	case figure < r.budget-slack:
		return fmt.Sprintf("%s has fallen from %s to %s. Lower the budget, so that the gain stays: %s", c.name, format(r.budget), format(figure), howToUpdate)
	}
	return ""
}

func TestACountIsJudgedFromBothSides(t *testing.T) {
	for total, want := range map[int64]string{979: "fallen", 980: "", 1020: "", 1021: "risen"} {
		problem := count{"frames/call", total, 4, slack{0.01, 10}}.judge(&row{budget: 250})
		if (problem == "") != (want == "") || !strings.Contains(problem, want) {
			t.Errorf("a total of %d against 1000 gets %q", total, problem)
		}
	}
}

// A newer Go in go.mod would otherwise end the counting of allocations, unnoticed.
func TestTheBudgetsAreForTheModulesReleaseOfGo(t *testing.T) {
	text, err := os.ReadFile("../../../go.mod")
	if want := "\ngo " + strings.TrimPrefix(budgetsGoVersion, "go"); err != nil || !strings.Contains(string(text), want) {
		t.Errorf("go.mod does not name %s (%v): change budgetsGoVersion, and run: %s", budgetsGoVersion, err, howToUpdate)
	}
}
