package main

import (
	"fmt"
	"io"
	"runtime"
	"strings"
	"text/tabwriter"
	"time"
)

// printTable ends the output, and is small enough to paste.
func printTable(out io.Writer, results []result, diskLimit float64) {
	fmt.Fprintf(out, "\nFive replicas on loopback, %d cores, one disk that stores %.0f MB/s. Times are in ms.\n", runtime.NumCPU(), diskLimit/1e6)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "system\tpeak/s\tp99\tcost\tbest/s with p99<50\tat %s/s: p50/p99/p99.9\tgaps on kill\n", thousands(float64(*rate)))
	for _, r := range results {
		peak, p99, each, prompt := "-", "-", "-", "-"
		if s := r.best(time.Hour); s != nil {
			peak, p99, each = thousands(s.rate()), ms(s.percentile(99)), s.each.String()
		}
		if s := r.best(50 * time.Millisecond); s != nil {
			prompt = thousands(s.rate())
		}
		var gaps []string
		for _, gap := range r.gaps {
			gaps = append(gaps, ms(gap))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", r.name, peak, p99, each, prompt, r.steadyCell(), strings.Join(gaps, ", "))
	}
	_ = table.Flush()
}

// best returns the fastest closed loop that had no failure and kept this p99.
func (r result) best(p99 time.Duration) (best *sample) {
	for _, s := range r.peaks {
		if s.failed == 0 && s.percentile(99) < p99 && (best == nil || s.rate() > best.rate()) {
			best = s
		}
	}
	return best
}

func (r result) steadyCell() string {
	switch s := r.steady; {
	case s == nil:
		return "-"
	case s.rate() < 0.97*float64(*rate):
		return "reached only " + thousands(s.rate())
	case s.failed > 0:
		return fmt.Sprintf("%d batches failed", s.failed)
	default:
		return ms(s.percentile(50)) + " / " + ms(s.percentile(99)) + " / " + ms(s.percentile(99.9))
	}
}

func thousands(n float64) string { return fmt.Sprintf("%.0fk", n/1000) }

func ms(d time.Duration) string {
	if d < 100*time.Millisecond {
		return fmt.Sprintf("%.1f", d.Seconds()*1000)
	}
	return fmt.Sprint(d.Milliseconds())
}
