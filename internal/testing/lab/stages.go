//go:build linux

package lab

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/stagetrace"
	"github.com/ledgerlog/ledgerlog/internal/base/work"
)

// stageNames are the parts of a write's latency, in order. The deciding voter is the one that completes the quorum.
var stageNames = [...]string{
	"generator", // from when the write was due, to its call
	"client",    // until the client writes the request
	"in",        // until the gateway has the request
	"entry",     // until the primary has appended the entry
	"out",       // until the deciding voter has appended the entry, less the link's delay
	"disk",      // until the entry is durable there
	"back",      // until the gateway knows of the commit, less the link's delay
	"execute",   // until the gateway has applied the entry
	"confirm",   // until a second replica's hash lets the gateway answer
	"reply",     // until the caller has the receipt
}

const stageOut, stageBack = 4, 6

// suspectLanes are the lanes whose long jobs may delay a write.
var suspectLanes = map[work.Lane]string{
	work.Apply: "apply", work.Prefetch: "prefetch", work.Precheck: "precheck", work.Flush: "flush", work.Compact: "compact", work.Scrub: "scrub",
	work.Serve: "serve", work.Receive: "receive", work.Index: "index", work.Checkpoint: "checkpoint", work.Thin: "thin",
}

// Stages explain the latency of a phase's writes whose gateway was in the primary's site. Each pair of
// figures is for the fastest 90% of those writes, and for the slowest 1%.
type Stages struct {
	Writes int                   `json:"writes"`  // that were traced
	MeanMs map[string][2]float64 `json:"mean_ms"` // by stage
	// Met is the share of the writes that coincided with some long work at the gateway, the primary or the deciding voter.
	Met map[string][2]float64 `json:"met"`
}

// A tracedReplica is the events of one replica's process, ready for searches.
type tracedReplica struct {
	slot    int
	reached [stagetrace.Applied + 1][]stagetrace.Event
	// busy has long work by name, in order of its end. Each event's Began is the earliest of its own and all later ones.
	busy map[string][]stagetrace.Event
}

// never is later than any event, with room for a link's delay.
const never = math.MaxInt64 / 2

// timeOf returns when the replica reached an entry. The first event only says where the process began.
func (r *tracedReplica) timeOf(kind stagetrace.Kind, entry uint64) int64 {
	events := r.reached[kind]
	if i := sort.Search(len(events), func(i int) bool { return events[i].Entry >= entry }); i > 0 && i < len(events) {
		return events[i].At
	}
	return never
}

func (r *tracedReplica) wasBusy(name string, from, to int64) bool {
	events := r.busy[name]
	i := sort.Search(len(events), func(i int) bool { return events[i].At > from })
	return i < len(events) && events[i].Began < to
}

type tracedRequest struct {
	stagetrace.Event
	gateway *tracedReplica
}

// A joinedTrace has the events of all the processes of a run.
type joinedTrace struct {
	scenario *Scenario
	replicas []*tracedReplica
	calls    []stagetrace.Event
	requests []tracedRequest  // in order of position
	batches  map[uint64]int64 // by first position, when the client wrote the request
}

func joinTraces(s *Scenario, processes []stagetrace.Process) *joinedTrace {
	t := &joinedTrace{scenario: s, batches: map[uint64]int64{}}
	for _, p := range processes {
		r := &tracedReplica{slot: p.Slot, busy: map[string][]stagetrace.Event{}}
		if p.Slot != stagetrace.Generator {
			t.replicas = append(t.replicas, r)
		}
		for _, e := range p.Events {
			switch e.Kind {
			case stagetrace.Appended, stagetrace.Durable, stagetrace.Committed, stagetrace.Applied:
				r.reached[e.Kind] = append(r.reached[e.Kind], e)
			case stagetrace.Call:
				t.calls = append(t.calls, e)
			case stagetrace.Batch:
				t.batches[e.Position] = e.Began
			case stagetrace.Request:
				t.requests = append(t.requests, tracedRequest{e, r})
			case stagetrace.Turn:
				r.busy["loop"] = append(r.busy["loop"], e)
			case stagetrace.Job:
				if name := suspectLanes[work.Lane(e.Lane)]; name != "" && e.At-e.Began >= int64(stagetrace.LongWork) {
					r.busy[name] = append(r.busy[name], e)
				}
			}
		}
		for _, events := range r.busy {
			slices.SortFunc(events, func(a, b stagetrace.Event) int { return cmp.Compare(a.At, b.At) })
			for i := len(events) - 2; i >= 0; i-- {
				events[i].Began = min(events[i].Began, events[i+1].Began)
			}
		}
	}
	slices.SortFunc(t.requests, func(a, b tracedRequest) int { return cmp.Compare(a.Position, b.Position) })
	return t
}

// A tracedWrite is one write's way through the cluster.
type tracedWrite struct {
	due, done int64
	took      [len(stageNames)]int64
	replicas  [3]*tracedReplica // the gateway, the primary and the deciding voter
}

func (t *joinedTrace) oneWay(a, b *tracedReplica) int64 {
	if a == b {
		return 0
	}
	return int64(t.scenario.shape(t.scenario.Sites[a.slot], t.scenario.Sites[b.slot]).RoundTrip.Duration / 2)
}

// follow joins a call with its request and its entry. It fails if an event is missing, or the gateway is outside the primary's site.
func (t *joinedTrace) follow(call stagetrace.Event) (w tracedWrite, ok bool) {
	i := sort.Search(len(t.requests), func(i int) bool { return t.requests[i].Position > call.Position }) - 1
	quorum := t.scenario.founding().Members.Len()/2 + 1
	if i < 0 || call.Position >= t.requests[i].Position+uint64(t.requests[i].Count) || len(t.replicas) < quorum {
		return w, false
	}
	request := t.requests[i]
	gateway, entry := request.gateway, request.Entry
	primary := slices.MinFunc(t.replicas, func(a, b *tracedReplica) int {
		return cmp.Compare(a.timeOf(stagetrace.Appended, entry), b.timeOf(stagetrace.Appended, entry))
	})
	heard := func(r *tracedReplica) int64 { return r.timeOf(stagetrace.Durable, entry) + t.oneWay(r, gateway) }
	voter := slices.SortedFunc(slices.Values(t.replicas), func(a, b *tracedReplica) int { return cmp.Compare(heard(a), heard(b)) })[quorum-1]
	times := [...]int64{
		call.Began, call.Sent, t.batches[request.Position], request.Began, primary.timeOf(stagetrace.Appended, entry),
		voter.timeOf(stagetrace.Appended, entry), voter.timeOf(stagetrace.Durable, entry),
		gateway.timeOf(stagetrace.Committed, entry), gateway.timeOf(stagetrace.Applied, entry), request.At, call.At,
	}
	w = tracedWrite{due: call.Began, done: call.At, replicas: [...]*tracedReplica{gateway, primary, voter}}
	for stage := range w.took {
		w.took[stage] = times[stage+1] - times[stage]
	}
	w.took[stageOut] -= t.oneWay(primary, voter)
	w.took[stageBack] -= t.oneWay(voter, gateway)
	complete := slices.Min(times[:]) >= call.Began && slices.Max(times[:]) <= call.At
	return w, complete && t.scenario.Sites[gateway.slot] == t.scenario.Sites[primary.slot]
}

// explain returns the stages of the writes that were due between two times, or nil if none was traced.
func (t *joinedTrace) explain(from, to time.Time) *Stages {
	var writes []tracedWrite
	for _, call := range t.calls {
		if call.Began < from.UnixNano() || call.Began >= to.UnixNano() {
			continue
		}
		if w, ok := t.follow(call); ok {
			writes = append(writes, w)
		}
	}
	if len(writes) == 0 {
		return nil
	}
	slices.SortFunc(writes, func(a, b tracedWrite) int { return cmp.Compare(a.done-a.due, b.done-b.due) })
	means := func(figure func(*tracedWrite) float64) (pair [2]float64) {
		for i, group := range [][]tracedWrite{writes[:len(writes)*9/10], writes[len(writes)*99/100:]} {
			for j := range group {
				pair[i] += figure(&group[j])
			}
			pair[i] = ratio(pair[i], float64(len(group)))
		}
		return pair
	}
	s := &Stages{Writes: len(writes), MeanMs: map[string][2]float64{}, Met: map[string][2]float64{}}
	for stage, name := range stageNames {
		s.MeanMs[name] = means(func(w *tracedWrite) float64 { return milliseconds(time.Duration(w.took[stage])) })
	}
	// Every write gets the same window, or else a slow write would meet more work only because it lasts longer.
	window := writes[len(writes)/2].done - writes[len(writes)/2].due
	for _, name := range append(slices.Collect(maps.Values(suspectLanes)), "loop") {
		s.Met[name] = means(func(w *tracedWrite) float64 {
			if slices.ContainsFunc(w.replicas[:], func(r *tracedReplica) bool { return r.wasBusy(name, w.due, w.due+window) }) {
				return 1
			}
			return 0
		})
	}
	return s
}

func (c *cluster) traceDir() string { return c.workspace.path("trace") }

// traced returns a command that records its events, if this build traces.
func (c *cluster) traced(argv ...string) []string {
	if !stagetrace.On {
		return argv
	}
	return append([]string{"env", stagetrace.DirVariable + "=" + c.traceDir()}, argv...)
}

// explainPhases adds the stages to each phase, once every process has ended.
func (l *lab) explainPhases() error {
	processes, err := stagetrace.Read(l.traceDir())
	trace := joinTraces(l.scenario, processes)
	for _, p := range l.phases {
		p.Stages = trace.explain(l.began.Add(p.from), l.began.Add(p.to))
	}
	return err
}

func (r *Report) stageTable() *table {
	t := newTable("traced writes in the primary's site", "fastest 90%", "slowest 1%")
	for _, p := range r.order {
		if p.Stages == nil {
			continue
		}
		t.add(p.name, "", "")
		for _, name := range stageNames {
			t.add("  "+name+", ms", p.Stages.MeanMs[name][0], p.Stages.MeanMs[name][1])
		}
		for _, name := range slices.Sorted(maps.Keys(p.Stages.Met)) {
			if met := p.Stages.Met[name]; max(met[0], met[1]) >= 0.01 {
				t.add("  met long work of "+name+", %", 100*met[0], 100*met[1])
			}
		}
	}
	return t
}
