package checker

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"text/tabwriter"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// A rule is one thing that the checker verifies.
type rule int

const (
	receiptsMatch rule = iota
	logsReachTheEnd
	expiryIsJustified

	logsAgree
	tailsHaveNoGaps
	exactlyOnce
	onlyOldIDsExpire
	recordsWereSent
	noStrayCopyRuns
	writesInRealTime
	receiptsAreDated
	batchesKeepOrder
	readsInRealTime
	lookupsMatch
	outcomesMatch
	balancesMatch
	holdsMatch
	cutsMatch
	statesAgree
	linearizable

	onlyVotersLead
	recoveryNeedsQuorum
	recoveringNotCounted
	noQuorumNoAnswer

	quorumCarriesLoad
	availableMeansCommits
	writesResume
	sparesAreReal
	replicasReturn
	spaceWasShort

	recordIsComplete
	ruleCount
)

var rules = [ruleCount]struct{ promise, text, unit string }{
	receiptsMatch:         {"P1", "an acknowledged write keeps its position, outcome and time", "receipts"},
	logsReachTheEnd:       {"P1", "a replica's final log holds all that anyone had seen", "final logs"},
	expiryIsJustified:     {"P1", "only retention removes history", "expiries"},
	logsAgree:             {"P2", "all readers of the log see one order", "records"},
	tailsHaveNoGaps:       {"P2", "a tail skips and repeats nothing", "pages"},
	exactlyOnce:           {"P2", "no id is executed twice", "operations"},
	onlyOldIDsExpire:      {"P2", "only an old UUIDv7 is told that it has expired", "calls"},
	recordsWereSent:       {"P2", "the log holds only what was sent and not refused", "operations"},
	noStrayCopyRuns:       {"P2", "a call runs at most once, and only where its receipt says", "operations"},
	writesInRealTime:      {"P2", "a write follows all that was seen before it was sent", "operations"},
	receiptsAreDated:      {"P2", "a receipt bears the time of its call, unless most clocks were wrong", "receipts"},
	batchesKeepOrder:      {"P2", "a batch runs in the order given", "pairs"},
	readsInRealTime:       {"P2", "a read reflects all that was seen before it was sent", "reads"},
	lookupsMatch:          {"P2", "a look-up finds what the log holds", "look-ups"},
	outcomesMatch:         {"P2", "outcomes match a replay", "operations"},
	balancesMatch:         {"P2", "balances match a replay", "balances"},
	holdsMatch:            {"P2", "a hold is read as the log has it", "holds"},
	cutsMatch:             {"P2", "a cut and its digest match a replay", "cuts"},
	statesAgree:           {"P2", "replicas at one entry have one state", "samples"},
	linearizable:          {"P2", "Porcupine finds the calls linearizable", "calls"},
	onlyVotersLead:        {"P3", "a view has one primary, and it is a voter", "samples"},
	recoveryNeedsQuorum:   {"P3", "a wiped replica votes only after hearing a quorum", "wipes"},
	recoveringNotCounted:  {"P3", "a recovering replica completes no quorum", "calls"},
	noQuorumNoAnswer:      {"P4", "nothing is answered while no quorum can talk", "calls"},
	quorumCarriesLoad:     {"P5", "a sound quorum carries the load within 5 s", "seconds"},
	availableMeansCommits: {"P5", "writes commit while status says available", "samples"},
	writesResume:          {"P5", "writes resume once enough replicas are healthy", "healthy periods"},
	sparesAreReal:         {"P5", "as many replicas may fail as status says", "failures"},
	replicasReturn:        {"P5", "every running replica serves again by the end", "replicas"},
	spaceWasShort:         {"P5", "a write is refused for space only if no quorum has room", "refusals"},
	recordIsComplete:      {"--", "the record covers every position", "positions"},
}

// A Violation is a broken promise, with one instance of it.
type Violation struct {
	Promise string `json:"promise"`
	Rule    string `json:"rule"`
	Detail  string `json:"detail"`
}

func (v Violation) String() string { return fmt.Sprintf("%s (%s): %s", v.Promise, v.Rule, v.Detail) }

// Coverage says how often one rule was tested. If Checked is zero, the recording says nothing about
// the rule.
type Coverage struct {
	Promise string `json:"promise"`
	Rule    string `json:"rule"`
	Unit    string `json:"unit"`
	Checked int64  `json:"checked"`
	Failed  int64  `json:"failed"`
}

// A Report is the checker's verdict on a recording.
type Report struct {
	// Violations holds the first few violations of each rule. Coverage counts them all.
	Violations []Violation `json:"violations"`
	Coverage   []Coverage  `json:"coverage"`
	Notes      []string    `json:"notes,omitempty"`

	// Applied counts the applied records of each kind, if the workload has payments.
	Applied map[string]int64 `json:"applied,omitempty"`

	// These fields count writes. A lost write was acknowledged, but the log contradicts its receipt,
	// or no replica's final log reaches its position.
	Acknowledged int64 `json:"acknowledged"`
	Refused      int64 `json:"refused"`
	Unknown      int64 `json:"unknown"`
	Lost         int64 `json:"lost"`
	// ExpiredRetries is the part of Unknown that no fault caused: late retries that were promptly told
	// "unknown, expired".
	ExpiredRetries int64 `json:"expired_retries"`
}

// Print writes the report for a person.
func (r *Report) Print(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, c := range r.Coverage {
		verdict := "ok"
		if c.Failed > 0 {
			verdict = fmt.Sprintf("%d FAILED", c.Failed)
		} else if c.Checked == 0 {
			verdict = "untested"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d %s\n", c.Promise, c.Rule, verdict, c.Checked, c.Unit)
	}
	_ = table.Flush() // like the other writes here, it can be reported nowhere
	if r.Applied != nil {
		fmt.Fprintln(out, "applied:", strings.TrimPrefix(fmt.Sprint(r.Applied), "map"))
	}
	for _, note := range r.Notes {
		fmt.Fprintln(out, "note:", note)
	}
	for _, v := range r.Violations {
		fmt.Fprintln(out, "VIOLATION", v)
	}
	fmt.Fprintf(out, "%d writes acknowledged, %d lost; %d refused, %d of unknown outcome, of which %d retried an expired id\n",
		r.Acknowledged, r.Lost, r.Refused, r.Unknown, r.ExpiredRetries)
}

const examplesPerRule = 5

// findings gathers failures from all goroutines.
type findings struct {
	failed   [ruleCount]atomic.Int64
	mutex    sync.Mutex
	examples [ruleCount][]string
	notes    []string
	applied  map[string]int64
}

func (f *findings) fail(r rule, format string, args ...any) {
	if f.failed[r].Add(1) <= examplesPerRule {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.examples[r] = append(f.examples[r], fmt.Sprintf(format, args...))
	}
}

func (f *findings) note(format string, args ...any) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.notes = append(f.notes, fmt.Sprintf(format, args...))
}

// A tally is one goroutine's counts.
type tally struct {
	checked [ruleCount]int64
	writes  [recording.Unknown + 1]int64
	lost    int64

	expiredRetries int64
}

func (f *findings) report(tallies []*tally) *Report {
	report := &Report{Violations: []Violation{}, Notes: f.notes, Applied: f.applied}
	for r, about := range rules {
		coverage := Coverage{Promise: about.promise, Rule: about.text, Unit: about.unit, Failed: f.failed[r].Load()}
		for _, t := range tallies {
			coverage.Checked += t.checked[r]
		}
		report.Coverage = append(report.Coverage, coverage)
		for _, detail := range f.examples[r] {
			report.Violations = append(report.Violations, Violation{about.promise, about.text, detail})
		}
	}
	for _, t := range tallies {
		report.Acknowledged += t.writes[recording.Answered]
		report.Refused += t.writes[recording.Refused]
		report.Unknown += t.writes[recording.Unknown]
		report.Lost += t.lost
		report.ExpiredRetries += t.expiredRetries
	}
	return report
}
