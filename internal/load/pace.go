package load

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// A hold's deadline follows from its number and the [recording.Pace]. So with payments, every process and the
// checker must agree on the very call at which the rate changes. This file chooses those calls.

// paceLeadTime replaces leadTime for payments, because a process that learns of a change too late spoils the run.
const paceLeadTime = 500 * time.Millisecond

var errLateChange = errors.New("a load process learned of a new rate too late to date its holds: the machine is too busy")

// choosePace sets the pace of the payments, all but the time at which they begin.
func (p *Plan) choosePace() error {
	w := &p.Workload
	if !w.hasPayments() {
		return nil
	}
	w.Pace = recording.Pace{First: max(p.Preloaded, w.Accounts), PerSecond: w.Rate * w.calls(), Admin: true}
	if p.Certificates != "" {
		w.Pace.Writer, w.Pace.Admin = cmp.Or(p.CertificateName, "write"), p.CertificateName == "admin"
	}
	if w.Payments.Amendments > 0 && !w.Pace.Admin {
		return errors.New("amendments need plain text, or the certificate named admin")
	}
	w.Steps = w.allSteps()[1:]
	for i := range w.Steps {
		addPace(&w.Pace, &w.Steps[i])
	}
	return nil
}

// recordPace gives the checker the pace, which fixes the deadlines of the holds.
func (p *Plan) recordPace() error {
	if !p.Workload.hasPayments() || p.RecordingDir == "" {
		return nil
	}
	return recording.SetPace(p.RecordingDir, p.Workload.Pace)
}

// addPace ties a step, which has its rate and mix, to the call that is expected at the step's time.
func addPace(pace *recording.Pace, step *Step) {
	last := pace.Latest()
	calls := max(math.Ceil((step.At.Seconds()-last.Seconds)*last.PerSecond), 1)
	step.Pace = recording.PaceChange{First: last.First + uint64(calls), Seconds: last.Seconds + calls/last.PerSecond, PerSecond: step.Rate * step.Mix.calls()}
	pace.Changes = append(pace.Changes, step.Pace)
}

// paceDrift bounds how far the Poisson schedule may have run ahead of a pace by some time: six standard deviations.
func paceDrift(pace *recording.Pace, at time.Duration) time.Duration {
	var variance, from float64
	rate := pace.PerSecond
	for _, change := range pace.Changes {
		variance += (change.Seconds - from) / rate
		from, rate = change.Seconds, change.PerSecond
	}
	variance += max(at.Seconds()-from, 0) / rate
	return time.Duration(6 * math.Sqrt(variance) * float64(time.Second))
}

// pacedStep returns a change of a load with payments that every process can still make, and adds it to the plan's pace.
// The change follows every step that the workload lists.
func (p *Plan) pacedStep(step Step, now time.Duration) Step {
	w := &p.Workload
	steps := w.allSteps()
	step = step.after(steps[len(steps)-1])
	step.At.Duration = max(now+paceLeadTime+paceDrift(&w.Pace, now), steps[len(steps)-1].At.Duration)
	addPace(&w.Pace, &step)
	w.Steps = append(w.Steps, step)
	return step
}
