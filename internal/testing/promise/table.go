//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/ledgerlog/ledgerlog/internal/testing/lab"
)

// staysUp is the id of the promise that no replica exits unexpectedly. Every run tests it.
const staysUp = "stays-up"

// reportsExit reports whether a reason for a run's failure is that a replica exited unexpectedly.
func reportsExit(reason string) bool {
	return strings.Contains(reason, lab.UnexpectedExit)
}

// A report is what the lab's report.json and the outside checker's have in common.
type report struct {
	Passed       bool
	Acknowledged int64
	Violations   []violation
	Failures     []string
	Coverage     []coverage
}

type violation struct{ Promise, Rule, Detail string }

type coverage struct {
	Promise, Rule string
	Checked       int64
}

// An outcome is what one run says about the promises. Its maps are by promise id.
type outcome struct {
	Checked map[string]int64  // items; for a promise with several rules, those of the rule that covered the most
	Broken  map[string]string // the first violation
	Doubts  []string          // why the run is inconclusive
}

// judge turns a run's report into an outcome. The report is nil if the run wrote none. A run is
// conclusive only if both its report and its exit status say so.
func (p *plan) judge(r *run, left *report, failure error) outcome {
	o := p.judgeRules(r, left, failure)
	o.Checked[staysUp] = int64(max(r.replicas, 1))
	if i := slices.IndexFunc(o.Doubts, reportsExit); i >= 0 {
		o.Broken[staysUp] = o.Doubts[i]
	}
	return o
}

func (p *plan) judgeRules(r *run, left *report, failure error) outcome {
	o := outcome{Checked: map[string]int64{}, Broken: map[string]string{}}
	for _, id := range r.Shows {
		o.Checked[id] = 0
	}
	if left == nil {
		for _, promise := range p.Promises {
			if len(promise.Rules) > 0 {
				o.Checked[promise.ID] = 0
			}
		}
		o.Doubts = []string{fmt.Sprint(failure)}
		return o
	}
	for _, id := range r.Shows {
		o.Checked[id] = left.Acknowledged
	}
	for _, c := range left.Coverage {
		if id := p.promiseOf(c.Rule, c.Promise); id != "" && c.Checked > 0 {
			o.Checked[id] = max(o.Checked[id], c.Checked)
		}
	}
	o.Doubts = slices.Clone(left.Failures)
	for _, v := range left.Violations {
		text, id := v.Rule+": "+v.Detail, p.promiseOf(v.Rule, v.Promise)
		if id == "" { // such as the lab's rule that its record covers every position
			o.Doubts = append(o.Doubts, text)
			continue
		}
		for _, id := range append([]string{id}, r.Shows...) {
			o.Broken[id] = cmp.Or(o.Broken[id], text)
		}
	}
	explained := len(o.Doubts) > 0 || len(o.Broken) > 0
	unsuccessful := !left.Passed || failure != nil || left.Acknowledged == 0
	if unsuccessful && !explained {
		o.Doubts = []string{fmt.Sprintf("it failed or acknowledged nothing, and gave no reason; see output.txt (%v)", failure)}
	}
	return o
}

// caught reports whether a run has a planted fault, and found it under the right promise.
func (r *run) caught() bool { return r.Breaks != "" && r.outcome.Broken[r.Breaks] != "" }

func (r *run) summary() string {
	broken := strings.Join(slices.Sorted(maps.Keys(r.outcome.Broken)), ", ")
	switch {
	case r.caught():
		return "caught, as it broke " + broken
	case r.Breaks != "":
		return "MISSED, as it did not break " + r.Breaks
	case broken != "":
		return "BROKE " + broken
	case len(r.outcome.Doubts) > 0:
		return "INCONCLUSIVE"
	}
	return "passed"
}

// A table is the result of the whole check.
type table struct {
	rows     []*row
	runs     []*run // of the unchanged code
	controls []*run // with a planted fault
	partial  bool   // the user chose the runs, so promises may be left unchecked
}

// A row is what all runs say about one promise.
type row struct {
	promise
	runs     int   // conclusive runs that tested it
	checked  int64 // items in those runs
	broken   []*run
	open     []*run   // known to break it, though they did not this time
	skipped  []string // the cases that are known to break it, and were not run
	doubtful []*run
}

func tabulate(p *plan, runs []*run, partial bool) *table {
	t := &table{partial: partial}
	for _, r := range runs {
		if r.Breaks != "" {
			t.controls = append(t.controls, r)
		} else {
			t.runs = append(t.runs, r)
		}
	}
	for _, promise := range p.Promises {
		row := &row{promise: promise}
		for _, r := range t.runs {
			row.add(r)
		}
		for i, c := range p.Cases {
			if c.Open == promise.ID && !slices.ContainsFunc(runs, func(r *run) bool { return r.testCase == &p.Cases[i] }) {
				row.skipped = append(row.skipped, c.name())
			}
		}
		t.rows = append(t.rows, row)
	}
	return t
}

func (row *row) add(r *run) {
	checked, tested := r.outcome.Checked[row.ID]
	switch {
	case r.outcome.Broken[row.ID] != "":
		row.broken = append(row.broken, r)
	case r.Open == row.ID:
		row.open = append(row.open, r)
	case !tested:
		return
	case len(r.outcome.Doubts) > 0:
		row.doubtful = append(row.doubtful, r)
		return
	}
	row.runs++
	row.checked += checked
}

// verdict returns a row's verdict, and where to look for the reason.
func (row *row) verdict() (verdict, evidence string) {
	switch {
	case len(row.broken) > 0:
		return fmt.Sprintf("BROKEN in %d", len(row.broken)), row.broken[0].evidence
	case len(row.open) > 0:
		return "BROKEN, open", "not reproduced this time by " + row.open[0].name
	case len(row.skipped) > 0:
		return "BROKEN, open", "by " + strings.Join(row.skipped, ", ") + ", not run this time"
	case len(row.doubtful) > 0:
		return fmt.Sprintf("INCONCLUSIVE in %d", len(row.doubtful)), row.doubtful[0].evidence
	case row.checked > 0:
		return "kept", ""
	case row.Elsewhere != "":
		return "not checked here", row.Elsewhere
	}
	return "NOT CHECKED", ""
}

func (t *table) exitStatus() int {
	isBroken := func(r *row) bool { return len(r.broken)+len(r.open)+len(r.skipped) > 0 }
	isUnchecked := func(r *row) bool { return r.checked == 0 && r.Elsewhere == "" && !t.partial }
	isDoubtful := func(r *run) bool { return len(r.outcome.Doubts) > 0 }
	isMissed := func(r *run) bool { return !r.caught() }
	switch {
	case slices.ContainsFunc(t.rows, isBroken):
		return exitBroken
	case slices.ContainsFunc(t.rows, isUnchecked), slices.ContainsFunc(t.runs, isDoubtful), slices.ContainsFunc(t.controls, isMissed):
		return exitInconclusive
	}
	return exitKept
}

func (t *table) String() string {
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(columns, "Promise\t\tRuns\tChecked\tVerdict\tEvidence")
	for _, row := range t.rows {
		verdict, evidence := row.verdict()
		fmt.Fprintf(columns, "%s\t%s\t%d\t%s\t%s\t%s\n", row.ID, row.Text, row.runs, withCommas(row.checked), verdict, evidence)
	}
	_ = columns.Flush() // a strings.Builder cannot fail

	for _, r := range t.runs {
		if len(r.outcome.Broken)+len(r.outcome.Doubts) > 0 {
			fmt.Fprintf(&text, "\n%s: %s\n", r.evidence, r.summary())
		}
		for _, reason := range slices.Concat(slices.Compact(slices.Sorted(maps.Values(r.outcome.Broken))), r.outcome.Doubts) {
			fmt.Fprintf(&text, "  %.300s\n", strings.Join(strings.Fields(reason), " "))
		}
	}
	if len(t.controls) > 0 {
		fmt.Fprintln(&text, "\nPlanted faults, which show that the check can fail:")
	}
	for _, r := range t.controls {
		fmt.Fprintf(&text, "  %s: %s\n", r.name, r.summary())
	}
	fmt.Fprintln(&text)
	fmt.Fprintln(&text, map[int]string{
		exitKept:         "No run broke a promise.",
		exitBroken:       "A PROMISE IS BROKEN.",
		exitInconclusive: "THE CHECK IS INCONCLUSIVE.",
	}[t.exitStatus()])
	return text.String()
}

func withCommas(n int64) string {
	if n < 1000 {
		return strconv.FormatInt(n, 10)
	}
	return fmt.Sprintf("%s,%03d", withCommas(n/1000), n%1000)
}
