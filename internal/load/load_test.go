package load

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

func parse(t *testing.T, text string) (Workload, error) {
	t.Helper()
	w := Harborline()
	w.Accounts = 1000
	if err := toml.NewDecoder(strings.NewReader(text)).DisallowUnknownFields().Decode(&w); err != nil {
		t.Fatal(err)
	}
	return w, w.Validate()
}

func near(got, want, tolerance float64) bool { return math.Abs(got-want) <= tolerance*want }

func TestScheduleFollowsTheSteps(t *testing.T) {
	w, err := parse(t, `
		rate = 50_000
		[[step]]
		at = "1s"
		rate = 200_000
		mix = { retries = 1.0, lookups = 2.0 }
		[[step]]
		at = "2s"
		rate = 100_000
		ramp = true`)
	if err != nil {
		t.Fatal(err)
	}
	s := newSchedule(w, w.Script(), 0)
	late := Step{Rate: 20_000}
	late.At.Duration = 3 * time.Second
	s.change(late)
	var transfers, lookups [4]float64
	connections := make([]float64, w.Connections)
	for due, connection := s.advance(); due < 4*time.Second; due, connection = s.advance() {
		connections[connection]++
		if call := s.call(); call.Kind == recording.Write && !call.Retry {
			transfers[due/time.Second]++
		} else if call.Kind == recording.Lookup {
			lookups[due/time.Second]++
		}
	}
	for second, want := range [][2]float64{{50_000, 1000}, {150_000, 300_000}, {100_000, 200_000}, {20_000, 40_000}} {
		if !near(transfers[second], want[0], 0.03) || !near(lookups[second], want[1], 0.1) {
			t.Errorf("second %d has %v transfers and %v look-ups; want %v", second, transfers[second], lookups[second], want)
		}
	}
	if !near(slices.Min(connections), slices.Max(connections), 0.05) {
		t.Errorf("connections are used unevenly: %v", connections)
	}
}

func TestTheDispatcherGivesEachPacerItsOwnCallsInOrder(t *testing.T) {
	w, _ := parse(t, "connections = 4")
	d := dispatcher{schedule: newSchedule(w, w.Script(), 0), pacerOf: []int{0, -1, 1, 0}, queues: make([][]scheduledCall, 2)}
	var dealt [2][]scheduledCall
	for ms := range 100 {
		pacer := min(ms%7, 1)
		dealt[pacer] = append(dealt[pacer], d.take(pacer, nil, time.Duration(ms)*time.Millisecond)...)
	}
	s := newSchedule(w, w.Script(), 0)
	for due, connection := s.advance(); due < 90*time.Millisecond; due, connection = s.advance() {
		if pacer := d.pacerOf[connection]; pacer >= 0 {
			if got := dealt[pacer][0]; got.due != due || got.subject != s.call().Subject {
				t.Fatalf("got %+v, want %+v at %v", got, s.call(), due)
			}
			dealt[pacer] = dealt[pacer][1:]
		}
	}
	d.take(0, nil, time.Hour)
	if len(d.queues[1]) > maxQueuedCalls {
		t.Errorf("a pacer that takes nothing holds %d calls", len(d.queues[1]))
	}
}

func TestRetriesNameEarlierWritesOfEveryAge(t *testing.T) {
	w, _ := parse(t, "retries = 0.5")
	s := newSchedule(w, w.Script(), 0)
	written := map[uint64]bool{}
	nearest, furthest := uint64(math.MaxUint64), uint64(0)
	for range 100_000 {
		s.advance()
		switch call := s.call(); {
		case call.Retry:
			if call.Subject >= w.Accounts && !written[call.Subject] {
				t.Fatalf("call %d retries %d, which was never sent", s.number, call.Subject)
			}
			nearest, furthest = min(nearest, s.number-call.Subject), max(furthest, s.number-call.Subject)
		case call.Kind == recording.Write:
			written[call.Subject] = true
		}
	}
	if nearest != 1 || furthest < 90_000 {
		t.Errorf("retries reach from %d to %d calls back", nearest, furthest)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"rate = 0":                              "rate",
		"connections = 50_000":                  "connections",
		"lookups = -1.0":                        "look-ups",
		"random_ids = 0.7\ncounter_ids = 0.7":   "counter_ids",
		"sites = { north = 0.0 }":               "north",
		"step = [{ at = '2s' }, { at = '1s' }]": "order",
	} {
		if _, err := parse(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v; want an error about %s", text, err, want)
		}
	}
}

func TestConnectionsSpreadOverSitesAndReplicas(t *testing.T) {
	addresses := []string{"0", "1", "2", "3", "4"}
	plan := Plan{
		ReplicaSites: []string{"a", "a", "b", "b", "c"},
		Routes:       map[string][]string{"a": addresses, "b": addresses, "c": addresses},
	}
	preferred := map[string]int{}
	for i := range 40 {
		preferred[plan.addresses(plan.siteOf(i, 40), i)[0]]++
	}
	for _, address := range addresses {
		if preferred[address] != 8 {
			t.Fatalf("connections by replica: %v", preferred)
		}
	}
}

func TestBucketsNeverUnderstateALatency(t *testing.T) {
	for d := time.Microsecond; d < time.Hour; d += d/37 + 1 {
		if ceiling := ceilingOf(bucketOf(d)); ceiling <= d || ceiling > d+d/128+time.Microsecond {
			t.Fatalf("%v is reported as %v", d, ceiling)
		}
	}
}

func TestStatsMergeAndCutIntoPhases(t *testing.T) {
	// Two processes each send a write every millisecond. Site b stalls for 300 ms
	// in the third second, and one of its writes is refused.
	all := newStats()
	for _, site := range []string{"a", "b"} {
		part := newStats()
		part.Length = 4 * time.Second
		for due := time.Duration(0); due < part.Length; due += time.Millisecond {
			call, done := recording.Call{}, due+2*time.Millisecond
			if site == "b" && done > 2500*time.Millisecond && done < 2800*time.Millisecond {
				done = 2800 * time.Millisecond
			}
			if site == "b" && due == 3*time.Second {
				call.Status = recording.Refused
			}
			part.add(site, &call, timing{due, due, done}, otherReason)
		}
		all.Merge(part)
	}
	calm := all.Summary(time.Second, 2*time.Second, "")
	if calm.Rate != 2000 || !near(calm.P999Ms, 2, 0.01) || calm.LongestGapMs != 0 {
		t.Errorf("the calm second: %+v", calm)
	}
	b := all.Summary(0, time.Hour, "b")
	if b.Seconds != 4 || b.Refused != 1 || !near(b.P50Ms, 2, 0.01) || !near(b.P99Ms, 261, 0.01) ||
		!near(b.WorstSecondP99Ms, 291, 0.01) || b.LongestGapMs != 299 {
		t.Errorf("site b: %+v", b)
	}
}

func TestOnlyWritesThatRanAreCommits(t *testing.T) {
	stats := newStats()
	stats.Length = time.Second
	for _, call := range []recording.Call{
		{Outcome: recording.Applied},
		{Outcome: recording.Applied, Retry: true}, // its first call was refused
		{Outcome: recording.Applied, Retry: true, Duplicate: true},
		{Outcome: recording.IDConflict, Retry: true},
		{Status: recording.Refused},
		{Status: recording.Unknown},
		{Kind: recording.Lookup, Outcome: recording.Applied},
	} {
		stats.add("a", &call, timing{done: time.Millisecond}, otherReason)
	}
	if s := stats.Summary(0, time.Second, ""); s.Rate != 1 || s.Commits != 2 {
		t.Errorf("the rate is %v, with %v commits", s.Rate, s.Commits)
	}
}

func TestARecoveryIsReportedApart(t *testing.T) {
	stats, began := newStats(), time.Now()
	stats.Length = 10 * time.Second
	for due := time.Duration(0); due < stats.Length; due += time.Millisecond {
		latency := time.Millisecond
		if due > 4500*time.Millisecond && due < 7*time.Second {
			latency *= 9
		}
		stats.add("a", &recording.Call{}, timing{due, due, due + latency}, otherReason)
	}
	var w watcher
	w.note(&status.Replica{Slot: 2, Role: status.Blank})
	w.note(&status.Replica{Slot: 1, Role: status.Follower})
	if resultOf(stats, began, w.firstAbsence()).Recovery != nil {
		t.Error("a recovery was reported before its end")
	}
	w.note(&status.Replica{Slot: 2, Role: status.Follower})
	away := w.firstAbsence()
	away.from, away.to = began.Add(5*time.Second), began.Add(7*time.Second)
	if r := resultOf(stats, began, away).Recovery; r == nil || r.Slot != 2 || r.Before.MaxMs > 2 || r.During.P99Ms < 9 {
		t.Errorf("the recovery is %+v", r)
	}
}
