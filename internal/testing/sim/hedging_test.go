package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/front/clientflow"
	"github.com/ledgerlog/ledgerlog/internal/replica"
)

// A hedgingClient is a model of a Go client that keeps a spare. When to hedge, and whether the budget pays,
// is decided by that client's own code in package clientflow. The choice of links follows package balancer,
// but dials take no time, and there are neither pings nor probes.
type hedgingClient struct {
	home                     vsr.Slot // the replica that it ranks first; the others follow in a ring
	active, spare            *process
	ejectedUntil             [vsr.MaxSlots]time.Duration
	ejections                [vsr.MaxSlots]int
	timer                    clientflow.HedgeTimer
	latency                  clientflow.Latency
	refusingUntil, lateUntil time.Duration // until when a refusal, or a late write, is a sign of overload
	budget                   clientflow.RetryBudget
	calls                    []*hedgedCall // oldest first
}

// A hedgedCall is a write through all its attempts.
type hedgedCall struct {
	ops       []*operation
	began     time.Duration
	attempts  int
	notBefore time.Duration // for the next attempt
	copies    []*request    // of the latest attempt, in flight
	hedgedAt  *process
	inDoubt   bool
}

// The Go client's own times, without their jitter.
const (
	refusalMemory, overloadedTrial = 2 * time.Second, 1600 * time.Millisecond
	spareTimeout                   = 200 * time.Millisecond
	firstEjection, maxEjection     = 1500 * time.Millisecond, 22 * time.Second
	firstRetryDelay, maxRetryDelay = 3 * time.Millisecond, 135 * time.Millisecond
)

// A clientModel gives a cluster its clients, and returns their counterpart of [greyCluster.measure].
type clientModel func(*greyCluster) (measure func(rate int, span time.Duration) service)

func stockClients(c *greyCluster) func(int, time.Duration) service { return c.measure }

// hedgingClients models a Go client for each replica. The clients take turns to make the calls.
func hedgingClients(c *greyCluster) func(int, time.Duration) service {
	var clients []*hedgingClient
	for _, m := range c.machines {
		clients = append(clients, &hedgingClient{home: m.slot, budget: clientflow.NewRetryBudget()})
	}
	return func(rate int, span time.Duration) service { return c.measureHedged(clients, rate, span) }
}

func (c *greyCluster) measureHedged(clients []*hedgingClient, rate int, span time.Duration) (s service) {
	const step = 10 * time.Millisecond
	began := c.now
	for turn := 0; c.now-began < span; turn++ {
		call, caller := &hedgedCall{began: c.now}, clients[turn%len(clients)]
		for range rate / int(time.Second/step) {
			call.ops = append(call.ops, c.next())
		}
		caller.calls = append(caller.calls, call)
		degraded := c.degradedSlots()
		for _, client := range clients {
			client.chooseLinks(c.world, degraded)
			client.send(c.world)
			client.hedge(c.world)
		}
		c.runFor(step)
		for _, client := range clients {
			client.collect(c.now, func(call *hedgedCall, succeeded bool) {
				if succeeded {
					s.timelyOps += len(call.ops)
				} else {
					s.fail(call.began - began)
				}
			})
		}
	}
	return s
}

// degradedSlots returns the replicas that tell their clients to prefer another.
func (w *world) degradedSlots() (degraded slotSet) {
	for _, m := range w.machines {
		if m.process != nil && m.process.replica.Status().Degraded {
			degraded |= only(m.slot)
		}
	}
	return degraded
}

// chooseLinks makes the two best replicas that are ready the active one and the spare.
func (h *hedgingClient) chooseLinks(w *world, degraded slotSet) {
	var ready []*process
	for i := range w.machines {
		if p := w.machines[(int(h.home)+i)%len(w.machines)].process; p != nil && p.replica.Ready() {
			ready = append(ready, p)
		}
	}
	penalty := func(p *process) time.Duration {
		left := max(h.ejectedUntil[p.slot]-w.now, 0)
		if left == 0 && degraded.has(p.slot) {
			return 1
		}
		return left
	}
	slices.SortStableFunc(ready, func(x, y *process) int { return int(penalty(x) - penalty(y)) })
	ready = append(ready, nil, nil)
	h.active, h.spare = ready[0], ready[1]
}

func (h *hedgingClient) eject(p *process, now time.Duration) {
	if h.ejectedUntil[p.slot] <= now {
		h.ejections[p.slot]++
	}
	h.ejectedUntil[p.slot] = now + min(firstEjection<<min(h.ejections[p.slot]-1, 4), maxEjection)
}

// send begins an attempt of each call that has no copy in flight.
func (h *hedgingClient) send(w *world) {
	for _, call := range h.calls {
		if h.active != nil && len(call.copies) == 0 && w.now >= call.notBefore {
			call.attempts++
			call.copies, call.hedgedAt = []*request{w.write(h.active, call.ops...)}, nil
		}
	}
}

func (h *hedgingClient) hedge(w *world) {
	if w.now < h.refusingUntil {
		return
	}
	var oldest *request
	for _, call := range h.calls {
		if len(call.copies) == 0 || w.now-call.copies[0].began < h.timer.Delay() {
			continue
		}
		first, to := call.copies[0], h.active
		if first.at == to {
			to = h.spare
		}
		if oldest == nil {
			oldest = first
		}
		if to == nil || len(call.copies) > 1 || call.hedgedAt == to {
			continue
		}
		if !h.timer.InWindow(first.began-oldest.began, 0) || !h.budget.Spend(len(call.ops)) {
			return
		}
		call.copies, call.hedgedAt = append(call.copies, w.write(to, call.ops...)), to
	}
}

// collect takes in the responses, and reports each call that has ended.
func (h *hedgingClient) collect(now time.Duration, report func(call *hedgedCall, succeeded bool)) {
	h.calls = slices.DeleteFunc(h.calls, func(call *hedgedCall) bool {
		ended, succeeded := true, false
		if now-call.began <= callDeadline {
			ended, succeeded = h.advance(call, now)
		}
		if ended {
			report(call, succeeded)
		}
		return ended
	})
}

func (h *hedgingClient) advance(call *hedgedCall, now time.Duration) (ended, succeeded bool) {
	if i := slices.IndexFunc(call.copies, func(r *request) bool { return r.ended && r.err == nil }); i >= 0 {
		h.timer.Observe(now - call.copies[i].began)
		h.latency.Observe(now-call.copies[i].began, now)
		h.lateUntil = max(h.lateUntil, now+4*h.latency.QueueDelay(now))
		h.budget.Earn(len(call.ops))
		if i > 0 && call.copies[0].at == h.active {
			h.eject(h.active, now)
		}
		return true, true
	}
	overloaded, timeout := false, spareTimeout+h.latency.Base()+min(2*h.latency.QueueDelay(now), time.Second)
	if now < max(h.refusingUntil, h.lateUntil) {
		timeout += overloadedTrial
	}
	call.copies = slices.DeleteFunc(call.copies, func(r *request) bool {
		dropped := !r.ended && r.at != h.active && now-r.began > timeout
		if !r.ended && !dropped {
			return false
		}
		overloaded = errors.Is(r.err, replica.ErrOverloaded)
		if _, tryAnother := errors.AsType[replica.OverloadedHereError](r.err); tryAnother || !overloaded {
			h.eject(r.at, now)
		} else if r.at == h.active {
			h.refusingUntil = now + refusalMemory
		}
		call.inDoubt = call.inDoubt || dropped || errors.Is(r.err, replica.ErrUnknown)
		call.notBefore = now + min(firstRetryDelay<<min(call.attempts-1, 6), maxRetryDelay)
		return true
	})
	refused := overloaded && len(call.copies) == 0 && !call.inDoubt
	return refused && !h.budget.SpendOnRefused(len(call.ops), call.attempts), false
}
