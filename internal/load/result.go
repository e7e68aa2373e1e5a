package load

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// warmUp is left out of the summary of any run that is long enough to spare it.
const warmUp = time.Second

// A Result is what a [Bench] measured.
type Result struct {
	Summary
	Began     time.Time          `json:"began"`
	Sites     map[string]Summary `json:"sites"` // by the site of the replica that clients prefer
	Recovery  *Recovery          `json:"recovery,omitempty"`
	PerSecond []Summary          `json:"per_second"`
}

// A Recovery describes the first replica that lost its vote during a run, and
// regained it. Wipe one to see what a rebuild costs the clients.
type Recovery struct {
	Slot         int     `json:"slot"`
	Seconds      float64 `json:"seconds"` // from when it was first seen running without a vote
	BytesByDonor []int64 `json:"bytes_by_donor"`
	Before       Summary `json:"before"`
	During       Summary `json:"during"`
}

func resultOf(stats *Stats, began time.Time, away absence) *Result {
	var from time.Duration
	if stats.Length >= 5*warmUp {
		from = warmUp
	}
	result := &Result{Summary: stats.Summary(from, stats.Length, ""), Began: began, Sites: map[string]Summary{}}
	for _, site := range stats.Sites() {
		result.Sites[site] = stats.Summary(from, stats.Length, site)
	}
	for at := time.Duration(0); at+time.Second <= stats.Length; at += time.Second {
		result.PerSecond = append(result.PerSecond, stats.Summary(at, at+time.Second, ""))
	}
	if !away.to.IsZero() {
		// The replica went down a little before it was seen again.
		left := away.from.Sub(began) - time.Second
		result.Recovery = &Recovery{
			Slot: away.slot, Seconds: away.to.Sub(away.from).Seconds(), BytesByDonor: away.copied,
			Before: stats.Summary(from, left, ""), During: stats.Summary(left, away.to.Sub(began), ""),
		}
	}
	return result
}

func (r *Result) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%-16s %12s %9s %9s %9s %9s\n", "clients", "transfers/s", "p50 ms", "p99 ms", "p99.9 ms", "max ms")
	row := func(name string, s Summary) {
		fmt.Fprintf(&text, "%-16s %12.0f %9.2f %9.2f %9.2f %9.2f\n", name, s.Rate, s.P50Ms, s.P99Ms, s.P999Ms, s.MaxMs)
	}
	if len(r.Sites) > 1 {
		for _, site := range slices.Sorted(maps.Keys(r.Sites)) {
			row("of "+site, r.Sites[site])
		}
	}
	row("all", r.Summary)
	if v := r.Recovery; v != nil {
		row("before recovery", v.Before)
		row("during recovery", v.During)
		fmt.Fprintf(&text, "Replica %d recovered, and voted again after %.1f s.\n", v.Slot, v.Seconds)
	}
	fmt.Fprintf(&text, "%.0f/s were offered for %.1f s; %d writes were refused and %d ended unknown; the longest gap was %.0f ms.\n",
		r.Offered, r.Seconds, r.Refused, r.Unknown, r.LongestGapMs)
	if r.NoSpace > 0 {
		fmt.Fprintf(&text, "The cluster ran out of disk space, which caused %d of the refusals.\n", r.NoSpace)
	}
	fmt.Fprintf(&text, "Reads: p50 %.2f ms, p99 %.2f ms. The generator's own delay, included above: p99 %.2f ms, at most %.2f ms.",
		r.ReadP50Ms, r.ReadP99Ms, r.LatenessP99Ms, r.LatenessMaxMs)
	return text.String()
}
