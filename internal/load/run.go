package load

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// leadTime is how far in the future a start or a change is scheduled, so that every process learns
// of it in time.
const leadTime = 20 * time.Millisecond

// A part is a generator, in this process or another.
type part interface {
	begin(ctx context.Context, at int64)
	change(Step)
	hangUp()
	stop(at time.Duration)
	progress() Totals
	wait() (*Stats, error)
}

// A Run is a load in progress. It is safe for concurrent use.
type Run struct {
	Began time.Time // the time from which steps and [Stats] count

	parts []part
	wait  func() (*Stats, error)

	mutex sync.Mutex // guards the plan's steps and pace
	plan  *Plan
}

// Start connects the plan's clients and begins the load. The accounts must be
// open. Ending ctx stops the load, as [Run.Stop] does. The run keeps the pace of the payments in the plan, for [Dump].
//
// If command is empty the load runs in this process. Otherwise it is shared by
// processes of that command, each of which must call [Child].
func Start(ctx context.Context, plan *Plan, command []string) (*Run, error) {
	if err := cmp.Or(plan.validate(), plan.choosePace()); err != nil {
		return nil, err
	}
	r := &Run{parts: make([]part, 1), plan: plan}
	if len(command) > 0 {
		r.parts = make([]part, plan.Workload.processes())
	}
	var group errgroup.Group
	for i := range r.parts {
		group.Go(func() (err error) {
			r.parts[i], err = newPart(ctx, *plan, command, i, len(r.parts))
			return err
		})
	}
	err := group.Wait()

	r.Began = time.Now().Add(leadTime)
	at := recording.Now() + int64(leadTime)
	if plan.Workload.hasPayments() {
		plan.Workload.Pace.Began = at
	}
	err = cmp.Or(err, plan.recordPace())
	for _, p := range r.parts {
		if p != nil {
			if err != nil {
				p.stop(0)
			}
			p.begin(ctx, at)
		}
	}
	forget := context.AfterFunc(ctx, r.Stop)
	r.wait = sync.OnceValues(func() (*Stats, error) {
		defer forget()
		return r.gather()
	})
	if err != nil {
		_, _ = r.wait() // the first error is the one that matters
		return nil, err
	}
	return r, nil
}

func newPart(ctx context.Context, plan Plan, command []string, i, parts int) (part, error) {
	if len(command) > 0 {
		return startChild(ctx, command, request{Plan: &plan, Part: i, Parts: parts, Clock: recording.ClockAnchor()})
	}
	g, err := newGenerator(ctx, plan, i, parts)
	if err != nil {
		return nil, err
	}
	return g, nil
}

func (r *Run) each(do func(part)) {
	for _, p := range r.parts {
		if p != nil {
			do(p)
		}
	}
}

func (r *Run) gather() (*Stats, error) {
	all := newStats()
	var failure error
	r.each(func(p part) {
		stats, err := p.wait()
		failure = errors.Join(failure, err)
		if stats != nil {
			all.Merge(stats)
		}
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return all, errors.Join(failure, r.plan.recordPace())
}

// Change applies a step as soon as it can, and ignores the step's At. It returns when the step will begin.
func (r *Run) Change(step Step) time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Since(r.Began)
	step.At.Duration, step.Ramp = now+leadTime, false
	if r.plan.Workload.hasPayments() {
		step = r.plan.pacedStep(step, now)
	}
	r.each(func(p part) { p.change(step) })
	return r.Began.Add(step.At.Duration)
}

// HangUp closes the sockets of all the load's Go clients, which then connect again.
func (r *Run) HangUp() { r.each(part.hangUp) }

// Stop ends the load. Calls in flight go on until their answers or deadlines.
func (r *Run) Stop() {
	at := max(time.Since(r.Began), 0)
	r.each(func(p part) { p.stop(at) })
}

// Progress counts the calls that have ended, up to a moment ago.
func (r *Run) Progress() (totals Totals) {
	r.each(func(p part) { totals.add(p.progress()) })
	return totals
}

// Processes returns the ids of the load's child processes.
func (r *Run) Processes() (ids []int) {
	r.each(func(p part) {
		if c, ok := p.(*child); ok {
			ids = append(ids, c.process.Process.Pid)
		}
	})
	return ids
}

// Wait returns once the load has ended, and every call is answered and recorded.
func (r *Run) Wait() (*Stats, error) { return r.wait() }
