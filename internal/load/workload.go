// Package load drives a cluster through its public API, measures what clients
// would feel, and can record all that they see as a history for the checker.
//
// The load is open loop. Calls arrive by a Poisson schedule that the seed fixes,
// and are sent when due whether or not earlier ones were answered. Latency runs
// from the time that a call was due to its final answer, so that a stall, in the
// cluster or in the generator, counts against every call that it delayed.
package load

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/config"
	"github.com/ledgerlog/ledgerlog/internal/recording"
)

// A Workload says what to send, and when. Its seed fixes every draw, however
// many processes share the work.
type Workload struct {
	recording.Shape // the seed, accounts, skew, ids, sessions and memos

	Rate float64 `toml:"rate"` // first-time transfers a second
	Mix
	Steps []Step `toml:"step"`

	// Batched is the share of writes, old or new, that wait for their connection's next
	// one, and go with it in one call. At 0.75 a call has four on average.
	Batched float64 `toml:"batched"`

	Duration config.Duration `toml:"duration"` // zero runs until stopped
	Deadline config.Duration `toml:"deadline"` // for each call, from when it was due

	// Sessions are spread evenly over Connections, and those over Sites by
	// weight. Without Sites, each replica's site gets an equal share for it.
	Connections int                `toml:"connections"`
	Sites       map[string]float64 `toml:"sites"`
	Processes   int                `toml:"processes"` // zero picks enough for the connections

	Readers      int `toml:"readers"`       // follow the log
	StuckReaders int `toml:"stuck_readers"` // ask for it, and never read
}

// A Mix gives the calls that come on top of the transfers, per transfer.
type Mix struct {
	// Retries and look-ups name a transfer of any age, from one that is still in
	// flight to the oldest, with each order of magnitude equally likely.
	Retries        float64 `toml:"retries"`
	ChangedRetries float64 `toml:"changed_retries"` // the same id with another body
	BalanceReads   float64 `toml:"balance_reads"`
	Lookups        float64 `toml:"lookups"`
	AbsentLookups  float64 `toml:"absent_lookups"`
}

func (m Mix) shares() [5]float64 {
	return [...]float64{m.Retries, m.ChangedRetries, m.BalanceReads, m.Lookups, m.AbsentLookups}
}

// calls returns the number of calls for each transfer, itself included.
func (m Mix) calls() float64 {
	calls := 1.0
	for _, share := range m.shares() {
		calls += share
	}
	return calls
}

// A Step changes the load from some time on. A burst is two steps.
type Step struct {
	At   config.Duration `toml:"at"`
	Rate float64         `toml:"rate"` // zero keeps it
	Ramp bool            `toml:"ramp"` // reach the rate gradually, from the step before
	Mix  *Mix            `toml:"mix"`  // nil keeps it
}

// Harborline returns the reference user's load.
func Harborline() Workload {
	return Workload{
		Shape:       recording.Shape{Seed: 1, Accounts: 10_000_000, Zipf: 1.1, RandomIDs: 0.5, Sessions: 40_000, MemoBytes: 32},
		Rate:        120_000,
		Mix:         Mix{Retries: 0.009, ChangedRetries: 0.001, BalanceReads: 0.03, Lookups: 0.015, AbsentLookups: 0.005},
		Deadline:    config.Duration{Duration: 10 * time.Second},
		Connections: 40,
	}
}

// Script returns the operations of a valid workload.
func (w Workload) Script() *recording.Script { return recording.NewScript(w.Shape) }

// Validate reports the first setting that is out of range.
func (w Workload) Validate() error {
	switch {
	case w.Rate == 0:
		return errors.New("rate must be above zero")
	case !(w.Batched >= 0 && w.Batched <= 1):
		return errors.New("batched is a share, between 0 and 1")
	case w.Deadline.Duration <= 0:
		return errors.New(`deadline must be above zero, such as "10s"`)
	case w.Connections < 1 || uint64(w.Connections) > w.Sessions:
		return errors.New("connections must be between 1 and the number of sessions")
	case w.Processes < 0 || w.Processes > min(w.Connections, 256):
		return errors.New("processes must be at most 256, and no more than connections")
	case w.Readers < 0 || w.StuckReaders < 0 || w.Readers+w.StuckReaders > 1000:
		return errors.New("readers and stuck_readers must together be between 0 and 1000")
	}
	for _, site := range slices.Sorted(maps.Keys(w.Sites)) {
		if !(w.Sites[site] > 0) {
			return fmt.Errorf("the weight of site %q must be above zero; leave it out to give it no clients", site)
		}
	}
	var at time.Duration
	for _, step := range w.allSteps() {
		if err := step.validate(); err != nil {
			return err
		}
		if step.At.Duration < at {
			return errors.New("steps must be in order of time")
		}
		at = step.At.Duration
	}
	return w.Shape.Validate()
}

func (s Step) validate() error {
	if !(s.Rate >= 0 && s.Rate <= 1e8) {
		return errors.New("rate must be between 0 and 100 million")
	}
	if s.Mix != nil {
		for _, share := range s.Mix.shares() {
			if !(share >= 0 && share <= 100) {
				return errors.New("retries, reads and look-ups must each be between 0 and 100 a transfer")
			}
		}
	}
	return nil
}

// allSteps includes the start, and fills in what each step keeps.
func (w Workload) allSteps() []Step {
	steps := []Step{{Rate: w.Rate, Mix: &w.Mix}}
	for _, step := range w.Steps {
		steps = append(steps, step.after(steps[len(steps)-1]))
	}
	return steps
}

func (s Step) after(previous Step) Step {
	s.Rate, s.Mix = cmp.Or(s.Rate, previous.Rate), cmp.Or(s.Mix, previous.Mix)
	return s
}

// connectionsPerProcess leaves room below the usual limit on open files.
const connectionsPerProcess = 10_000

func (w Workload) processes() int {
	return cmp.Or(w.Processes, (w.Connections+connectionsPerProcess-1)/connectionsPerProcess)
}
