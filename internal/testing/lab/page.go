//go:build linux

package lab

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/load"
)

//go:embed page.html
var pageText string

var pageTemplate = template.Must(template.New("page").Parse(pageText))

// A point is the clients' figures for one short stretch.
type point struct {
	at float64 // its middle, in seconds
	load.Summary
	failed float64 // refused or unknown, a second
}

func plotPoints(stats *load.Stats, end time.Duration) (points []point) {
	width := max(2*load.Grain, (end / 400).Truncate(load.Grain))
	for at := time.Duration(0); at+width <= end; at += width {
		s := stats.Summary(at, at+width, "")
		points = append(points, point{(at + width/2).Seconds(), s, float64(s.Refused+s.Unknown) / width.Seconds()})
	}
	return points
}

func p99BySecond(stats *load.Stats, end time.Duration, sites []string) map[string][]float64 {
	bySite := map[string][]float64{}
	for _, site := range slices.Compact(slices.Sorted(slices.Values(sites))) {
		for at := time.Duration(0); at+time.Second <= end; at += time.Second {
			bySite[site] = append(bySite[site], stats.Summary(at, at+time.Second, site).P99Ms)
		}
	}
	return bySite
}

// The plots are SVG, drawn here, so that the page needs no script. This is the
// area inside a plot's axes; page.html leaves a margin around it.
const plotWidth, plotHeight = 900.0, 160.0

type (
	plot struct {
		Title  string
		Lines  []line
		Levels []label
	}
	line  struct{ Name, Path string }
	label struct {
		At   float64
		Text string
	}
	// A band is a stretch of time in which a replica had one role.
	band struct {
		X, Y, Width float64
		Role        string
	}
	// A series is values over time. NaN leaves a gap.
	series struct {
		name          string
		times, values []float64
	}
)

func (r *Report) x(seconds float64) float64 {
	return math.Round(10*plotWidth*seconds/r.Seconds) / 10
}

func (r *Report) writePage(out io.Writer) error {
	plots := []plot{
		r.plot("Throughput, writes a second", false,
			r.clientSeries("acknowledged", func(p point) float64 { return p.Rate }),
			r.clientSeries("refused or unknown", func(p point) float64 { return p.failed })),
		r.plot("Latency from the intended send time, ms", true,
			r.clientSeries("p50", func(p point) float64 { return p.P50Ms }),
			r.clientSeries("p99", func(p point) float64 { return p.P99Ms }),
			r.clientSeries("p99.9", func(p point) float64 { return p.P999Ms })),
	}
	if len(r.Rebuilds) > 0 {
		plots = append(plots, r.plot("Rebuild, per cent copied", false, r.replicaSeries(func(_, g replicaSample, _ time.Duration) float64 {
			return cmp.Or(100*g.copied, math.NaN())
		})...))
	}
	plots = append(plots,
		r.plot("CPU, cores", false, r.replicaSeries(func(before, g replicaSample, span time.Duration) float64 {
			return float64(g.cpu-before.cpu) / float64(span)
		})...),
		r.plot("Memory, MB", false, r.replicaSeries(func(_, g replicaSample, _ time.Duration) float64 { return float64(g.memory) / 1e6 })...))

	var marks, phases, times, slots []label
	for _, step := range r.Steps {
		if step.Do != "" {
			marks = append(marks, label{r.x(step.At), fmt.Sprintf("%.1f s: %s", step.At, step)})
		}
	}
	for _, p := range r.order {
		phases = append(phases, label{r.x(p.At), p.name})
	}
	for at, step := 0.0, roundStep(r.Seconds/10); at <= r.Seconds; at += step {
		times = append(times, label{r.x(at), formatNumber(at) + " s"})
	}
	for _, replica := range r.Replicas {
		slots = append(slots, label{bandHeight * float64(replica.Slot), slotWord(replica.Slot)})
	}
	return pageTemplate.Execute(out, map[string]any{
		"Report": r, "Verdict": r.verdict(), "Problems": r.problems(), "Caveats": r.caveats(), "Tables": r.tables(),
		"Plots": plots, "Marks": marks, "Phases": phases, "Times": times,
		"Bands": r.bands(), "Slots": slots, "BandsHeight": bandHeight*len(slots) + 10,
	})
}

func (r *Report) clientSeries(name string, value func(point) float64) series {
	s := series{name: name}
	for _, p := range r.points {
		s.times, s.values = append(s.times, p.at), append(s.values, value(p))
	}
	return s
}

// replicaSeries returns a series for each slot, of a value worked out from two moments.
func (r *Report) replicaSeries(value func(before, now replicaSample, span time.Duration) float64) (all []series) {
	stride := max(2, len(r.timeline)/400)
	for slot, replica := range r.Replicas {
		s := series{name: slotWord(slot) + " " + replica.Site}
		for i := stride; i < len(r.timeline); i += stride {
			before, now := r.timeline[i-stride], r.timeline[i]
			s.times = append(s.times, now.at.Seconds())
			s.values = append(s.values, value(before.replicas[slot], now.replicas[slot], now.at-before.at))
		}
		all = append(all, s)
	}
	return all
}

// roundStep returns the least of 1, 2 or 5 times a power of ten that is at least v.
func roundStep(v float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(v)))
	steps := []float64{power, 2 * power, 5 * power, 10 * power}
	i, _ := slices.BinarySearch(steps[:3], v)
	return steps[i]
}

func (r *Report) plot(title string, logarithmic bool, all ...series) plot {
	low, high := 1.0, 1.0
	for _, s := range all {
		for _, v := range s.values {
			if v > 0 {
				low, high = min(low, v), max(high, v)
			}
		}
	}
	scale, bottom, step := func(v float64) float64 { return v }, 0.0, roundStep(high/4)
	unscale := scale
	if logarithmic {
		scale, bottom, step = math.Log10, math.Floor(math.Log10(low)), 1
		unscale = func(v float64) float64 { return math.Pow(10, v) }
	}
	top := max(math.Ceil(scale(high)/step)*step, bottom+step)
	y := func(scaled float64) float64 { return math.Round(10*plotHeight*(top-scaled)/(top-bottom)) / 10 }

	p := plot{Title: title}
	for level := bottom; level < top+step/2; level += step {
		p.Levels = append(p.Levels, label{y(level), formatNumber(unscale(level))})
	}
	for _, s := range all {
		var path strings.Builder
		pen := "M"
		for i, v := range s.values {
			if math.IsNaN(v) || logarithmic && v <= 0 {
				pen = "M"
				continue
			}
			fmt.Fprintf(&path, "%s%g %g", pen, r.x(s.times[i]), y(scale(v)))
			pen = "L"
		}
		p.Lines = append(p.Lines, line{s.name, path.String()})
	}
	return p
}

const bandHeight = 16

func (r *Report) bands() (bands []band) {
	for slot := range r.Replicas {
		for i, m := range r.timeline {
			x, role := r.x(m.at.Seconds()), string(cmp.Or(m.replicas[slot].role, "down"))
			if i > 0 {
				bands[len(bands)-1].Width = x - bands[len(bands)-1].X
			}
			if i == 0 || bands[len(bands)-1].Role != role {
				bands = append(bands, band{X: x, Y: bandHeight * float64(slot), Role: role})
			}
		}
	}
	return bands
}
