//go:build linux

package lab

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/ledgerlog/ledgerlog/internal/load"
)

// A table is one part of a report, in the form that both text and page show.
type table struct {
	Heading []string
	Rows    [][]string
}

func newTable(heading ...string) *table { return &table{Heading: heading} }

func (t *table) add(cells ...any) {
	row := make([]string, len(cells))
	for i, cell := range cells {
		if number, ok := cell.(float64); ok {
			cell = formatNumber(number)
		}
		row[i] = fmt.Sprint(cell)
	}
	t.Rows = append(t.Rows, row)
}

func (t *table) print(out io.Writer) {
	columns := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(columns)
	for _, row := range append([][]string{t.Heading}, t.Rows...) {
		fmt.Fprintln(columns, strings.Join(row, "\t"))
	}
	_ = columns.Flush() // like the other writes here, it can be reported nowhere
}

// formatNumber keeps three figures, or all that come before the point.
func formatNumber(v float64) string {
	if math.Abs(v) < 1000 {
		rounded, _ := strconv.ParseFloat(strconv.FormatFloat(v, 'g', 3, 64), 64)
		return strconv.FormatFloat(rounded, 'f', -1, 64)
	}
	digits := strconv.FormatFloat(v, 'f', 0, 64)
	for i := len(digits) - 3; i > 0 && digits[i-1] != '-'; i -= 3 {
		digits = digits[:i] + "," + digits[i:]
	}
	return digits
}

func formatBytes(bytes int64) string {
	value, units := float64(bytes), []string{"B", "kB", "MB", "GB", "TB"}
	for ; value >= 1000 && len(units) > 1; units = units[1:] {
		value /= 1000
	}
	return formatNumber(value) + " " + units[0]
}

// tables returns the parts of the report that have any rows.
func (r *Report) tables() []*table {
	tables := []*table{
		r.phaseTable(), r.statementTable(), r.refusalTable(), r.costTable(), r.stageTable(), r.diskWorkTable(), r.climbTable(),
		r.rebuildTable(), r.milestoneTable(), r.replicaTable(), r.promiseTable(), r.targetTable(),
	}
	return slices.DeleteFunc(tables, func(t *table) bool { return len(t.Rows) == 0 })
}

func latencies(s load.Summary) []any {
	return []any{s.Rate, s.P50Ms, s.P99Ms, s.P999Ms, s.WorstSecondP99Ms, s.LongestGapMs, s.Refused, s.Unknown}
}

var latencyHeading = []string{"rate/s", "p50 ms", "p99 ms", "p99.9 ms", "worst second", "gap ms", "refused", "unknown"}

func (r *Report) phaseTable() *table {
	t := newTable(slices.Concat([]string{"phase"}, latencyHeading, []string{"seconds", "primary", "new views", "busiest cores"})...)
	for _, p := range r.order {
		t.add(slices.Concat([]any{p.name}, latencies(p.Summary), []any{p.Seconds, p.PrimarySite, p.ViewChanges, p.BusiestCores})...)
		for _, site := range slices.Sorted(maps.Keys(p.Sites)) {
			if len(p.Sites) > 1 {
				t.add(slices.Concat([]any{"  " + site}, latencies(p.Sites[site]), []any{"", "", "", ""})...)
			}
		}
	}
	return t
}

func (r *Report) statementTable() *table {
	t := newTable("statements' first pages", "p50 ms", "p99 ms", "failed")
	for _, p := range r.order {
		if p.StatementP50Ms > 0 {
			t.add(p.name, p.StatementP50Ms, p.StatementP99Ms, p.FailedStatements)
		}
	}
	return t
}

func (r *Report) climbTable() *table {
	t := newTable(append([]string{"offered/s"}, latencyHeading...)...)
	for _, step := range r.Climb {
		t.add(append([]any{step.Offered}, latencies(step.Summary)...)...)
	}
	return t
}

func (r *Report) rebuildTable() *table {
	t := newTable("rebuild", "seconds", "ideal", "retained", "written", "copied", "from primary", "by donor")
	for _, b := range r.Rebuilds {
		seconds, donors := "unfinished", []string{}
		if b.Finished {
			seconds = formatNumber(b.Seconds)
		}
		for _, bytes := range b.BytesByDonor {
			donors = append(donors, fmt.Sprintf("%d%%", 100*bytes/max(b.Bytes, 1)))
		}
		t.add(slotWord(b.Slot)+" "+b.Site, seconds, b.IdealSeconds, formatBytes(b.RetainedBytes), formatBytes(b.WrittenBytes),
			formatBytes(b.Bytes), fmt.Sprintf("%.1f%%", 100*b.PrimaryShare), strings.Join(donors, " "))
	}
	return t
}

func (r *Report) replicaTable() *table {
	t := newTable("replica", "cores", "peak memory", "peak disk", "slowest restart", "program")
	for _, replica := range r.Replicas {
		program, slowest := "ledgerlog", 0.0
		if replica.Instrumented {
			program = "ledgerlab replica"
		}
		for _, restart := range r.Restarts {
			if restart.Slot == replica.Slot {
				slowest = max(slowest, restart.Seconds)
			}
		}
		restart := "-"
		if slowest > 0 {
			restart = formatNumber(slowest) + " s"
		}
		t.add(slotWord(replica.Slot)+" "+replica.Site, replica.Cores,
			formatBytes(replica.PeakMemoryBytes), formatBytes(replica.PeakDiskBytes), restart, program)
	}
	return t
}

func (r *Report) promiseTable() *table {
	t := newTable("promise", "verdict", "checked")
	for _, c := range r.Coverage {
		if verdict := "kept"; c.Checked > 0 || c.Failed > 0 {
			if c.Failed > 0 {
				verdict = "BROKEN"
			}
			t.add(c.Promise+" "+c.Rule, verdict, formatNumber(float64(c.Checked))+" "+c.Unit)
		}
	}
	return t
}

func (r *Report) targetTable() *table {
	t := newTable("target", "verdict", "figure")
	for _, o := range r.Targets {
		verdict := "met"
		if !o.Met {
			verdict = "MISSED"
		}
		t.add(o.Name, verdict, o.comparison())
	}
	return t
}

// caveats returns what a reader must know to weigh the figures.
func (r *Report) caveats() []string {
	caveats := []string{fmt.Sprintf("One machine with %d cores and one disk, which syncs in %s ms when idle.",
		r.Machine.Cores, formatNumber(r.Machine.SyncMs))}
	if r.Machine.InMemory {
		caveats = append(caveats, "The work directory is in memory, so syncs cost nothing. Choose one on a disk with --work-dir.")
	}
	if r.EvictedBytes > 0 {
		caveats = append(caveats, fmt.Sprintf("The lab evicted %s of the replicas' files from the page cache.", formatBytes(r.EvictedBytes)))
	}
	if r.PeakMissed {
		caveats = append(caveats, peakMissedCaveat)
	}
	if p := r.Preload; p.Operations > 0 {
		caveats = append(caveats, fmt.Sprintf(
			"Preloaded with %s operations: %s in %s segments and %s of state, shared by hard link. A rebuilder's copy is its own.",
			formatNumber(float64(p.Operations)), formatBytes(p.SegmentBytes), formatNumber(float64(p.Segments)), formatBytes(p.StateBytes)))
	}
	if g := r.Preload.Generated; g != nil {
		caveats = append(caveats, g.String())
	}
	if e := r.Emulator; e != nil {
		caveats = append(caveats, fmt.Sprintf(
			"The link emulator added %.2f ms to a crossing at p50, %.2f at p99 and %.2f at p99.9, and used %.1f cores.",
			e.LateP50Ms, e.LateP99Ms, e.LateP999Ms, e.Cores))
		if e.CongestionControl != "" {
			caveats = append(caveats, fmt.Sprintf("The replicas' hosts had %s as their default congestion control.", e.CongestionControl))
		}
	}
	return append(caveats, r.Notes...)
}

// problems returns the violations and the failures.
func (r *Report) problems() (problems []string) {
	for _, v := range r.Violations {
		problems = append(problems, "VIOLATION "+v.String())
	}
	for _, failure := range r.Failures {
		problems = append(problems, "FAILURE "+failure)
	}
	return problems
}

func (r *Report) verdict() string {
	verdict, met := "passed", 0
	if !r.Passed {
		verdict = "FAILED"
	}
	for _, o := range r.Targets {
		if o.Met {
			met++
		}
	}
	promises := fmt.Sprintf("%d lost, %d violations", r.Lost, len(r.Violations))
	if !r.Checked {
		verdict, promises = strings.Replace(verdict, "passed", "ran", 1), "PROMISES NOT CHECKED"
	}
	return fmt.Sprintf("%s %s: %s writes acknowledged, %s; longest gap %s ms; %d of %d targets met",
		r.Scenario, verdict, formatNumber(float64(r.Acknowledged)), promises,
		formatNumber(r.LongestGapMs), met, len(r.Targets))
}

// Print writes the report for a person.
func (r *Report) Print(out io.Writer) {
	for _, t := range r.tables() {
		t.print(out)
	}
	fmt.Fprintf(out, "\n%s\n\n", strings.Join(r.caveats(), "\n"))
	fmt.Fprintln(out, strings.Join(append(r.problems(), r.verdict()), "\n"))
}
