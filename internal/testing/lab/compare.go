//go:build linux

package lab

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
)

// A Comparison is the runs of one scenario on several servers, under the same lab.
type Comparison struct {
	Scenario string   `json:"scenario"`
	Servers  []string `json:"servers"`
	Figures  []*Row   `json:"figures"`
	// Problems has every run that failed, and Caveats every run in which a part of the lab was saturated.
	// The figures include those runs.
	Problems []string `json:"problems"`
	Caveats  []string `json:"caveats"`
	Checked  bool     `json:"checked"`

	runs int
}

// A Row is one figure, by server and then by run. A run that lacks the figure has nil.
type Row struct {
	Name   string       `json:"name"`
	Values [][]*float64 `json:"values"`
}

// Compare runs a scenario on each server in turn, and repeats that. A run changes its scenario, so read must return a new one.
// Compare goes on after a run that fails. It returns an error only if the scenario cannot be read, or ctx ends.
func Compare(ctx context.Context, read func() (*Scenario, error), servers []*Server, runs int, options Options) (*Comparison, error) {
	c, outDir := &Comparison{Checked: !options.Unchecked, runs: runs}, options.OutDir
	for _, server := range servers {
		c.Servers = append(c.Servers, server.Name)
	}
	for run := range runs {
		for i, server := range servers {
			s, err := read()
			if err != nil {
				return nil, err
			}
			c.Scenario = s.Name
			options.Server, options.OutDir = server, filepath.Join(outDir, fmt.Sprintf("%s-%c%d", s.Name, 'a'+i, run+1))
			if options.Progress != nil {
				fmt.Fprintf(options.Progress, "%s, %s\n", s.Name, c.label(i, run))
			}
			report, err := Run(ctx, s, options)
			if ctx.Err() != nil {
				return nil, context.Cause(ctx)
			}
			c.add(i, run, report, err)
		}
	}
	return c, nil
}

func (c *Comparison) label(server, run int) string {
	return fmt.Sprintf("run %d of %s", run+1, c.Servers[server])
}

func (c *Comparison) add(server, run int, report *Report, err error) {
	label := c.label(server, run)
	if err != nil {
		c.Problems = append(c.Problems, fmt.Sprintf("%s: %v", label, err))
	}
	if report == nil {
		return
	}
	for _, problem := range report.problems() {
		c.Problems = append(c.Problems, label+": "+problem)
	}
	if parts := report.saturated(); len(parts) > 0 {
		c.Caveats = append(c.Caveats, label+" saturated "+strings.Join(parts, ", "))
	}
	if report.PeakMissed {
		c.Caveats = append(c.Caveats, label+": "+peakMissedCaveat)
	}
	for name, value := range report.comparedFigures {
		c.row(name).Values[server][run] = &value
	}
}

// row finds a row, or adds it.
func (c *Comparison) row(name string) *Row {
	if i := slices.IndexFunc(c.Figures, func(r *Row) bool { return r.Name == name }); i >= 0 {
		return c.Figures[i]
	}
	row := &Row{Name: name}
	for range c.Servers {
		row.Values = append(row.Values, make([]*float64, c.runs))
	}
	c.Figures = append(c.Figures, row)
	return row
}

// comparedFigures yields the figures of the targets, and then the main figures of each phase.
func (r *Report) comparedFigures(yield func(string, float64) bool) {
	more := true
	add := func(name string, value float64) { more = more && yield(name, value) }
	for _, o := range r.Targets {
		if o.Error == "" {
			add(o.Name, o.Figure)
		}
	}
	if r.Capacity > 0 {
		add("capacity", r.Capacity)
	}
	for _, p := range r.order {
		if near, ok := p.Sites[p.PrimarySite]; ok {
			add(p.name+": p50 in the primary's site, ms", near.P50Ms)
			add(p.name+": p99 in the primary's site, ms", near.P99Ms)
		}
		add(p.name+": p99 of the worst second, ms", p.WorstSecondP99Ms)
		add(p.name+": failed calls", float64(p.Refused+p.Unknown+p.FailedReads))
		add(p.name+": cores of the busiest replica", p.BusiestCores)
		add(p.name+": primary's ns an operation", p.Primary.NsPerOp)
		add(p.name+": primary's run-queue wait, s/s", p.Primary.RunQueueWait)
		add(p.name+": generator's cores", p.Generator.Cores)
		add(p.name+": generator's lateness at p99, ms", p.LatenessP99Ms)
	}
}

// saturated lists the parts of the lab that were saturated, each with its phase.
func (r *Report) saturated() (parts []string) {
	for _, p := range r.order {
		if p.Generator.Saturated {
			parts = append(parts, "the generator in "+p.name)
		}
		if p.Emulator.Saturated {
			parts = append(parts, "the emulator in "+p.name)
		}
	}
	return parts
}

// Print writes a table of each figure's median, range and runs, and of each later server's median over the first server's.
func (c *Comparison) Print(out io.Writer) {
	t := newTable(c.Scenario)
	for i, name := range c.Servers {
		t.Heading = append(t.Heading, name+": median", "range", "runs")
		if i > 0 {
			t.Heading = append(t.Heading, "ratio")
		}
	}
	for _, row := range c.Figures {
		cells := []any{row.Name}
		for i, values := range row.Values {
			cells = append(cells, describeRuns(values)...)
			if i > 0 {
				cells = append(cells, describeRatio(present(row.Values[0]), present(values)))
			}
		}
		t.add(cells...)
	}
	t.print(out)
	for _, line := range slices.Concat(c.Caveats, c.Problems) {
		fmt.Fprintln(out, line)
	}
	if !c.Checked {
		fmt.Fprintln(out, "PROMISES NOT CHECKED")
	}
}

// present returns the values that exist, in ascending order.
func present(values []*float64) (sorted []float64) {
	for _, v := range values {
		if v != nil {
			sorted = append(sorted, *v)
		}
	}
	slices.Sort(sorted)
	return sorted
}

func median(sorted []float64) float64 { return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2 }

func describeRuns(values []*float64) []any {
	runs := slices.Repeat([]string{"-"}, len(values))
	for i, v := range values {
		if v != nil {
			runs[i] = formatNumber(*v)
		}
	}
	sorted := present(values)
	if len(sorted) == 0 {
		return []any{"-", "-", strings.Join(runs, " ")}
	}
	return []any{median(sorted), formatNumber(sorted[0]) + ".." + formatNumber(sorted[len(sorted)-1]), strings.Join(runs, " ")}
}

// describeRatio marks a ratio with a star if the two ranges do not overlap.
func describeRatio(first, other []float64) string {
	if len(first) == 0 || len(other) == 0 || median(first) == 0 {
		return "-"
	}
	apart := other[0] > first[len(first)-1] || first[0] > other[len(other)-1]
	return fmt.Sprintf("%.2f%s", median(other)/median(first), wordIf(apart && min(len(first), len(other)) > 1, " *"))
}
