package sim

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/front/clientflow"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

// An application is one certificate's clients. Its calls arrive at a steady rate, whatever becomes of
// earlier calls. Each of its sessions takes a call, and resends it at once after every refusal or
// timeout, until it has a receipt. Calls wait in a backlog while all sessions are occupied.
type application struct {
	tenant   flow.Tenant
	slots    []vsr.Slot // the replicas that it uses
	rate     int        // operations a second
	callOps  int        // operations in a call
	sessions int
	timeout  time.Duration // of each attempt
	// goClient makes the sessions share the Go client's concurrency limit. Otherwise nothing holds them back.
	goClient bool

	owed     int // operations that are due, times the steps in a second
	backlog  []*appCall
	active   []*appCall
	pacers   [vsr.MaxSlots]flow.RefusalPacer // as each replica's API has for this tenant
	lastSlot int
	limit    clientflow.ConcurrencyLimit
	inFlight int // operations in attempts that the sessions still wait for
	tally
}

// An appCall is a call of an application, through all its attempts.
type appCall struct {
	ops      []*operation
	due      time.Duration
	attempt  *request      // the latest; nil if the call is to be sent
	heardAt  time.Duration // when that attempt's refusal reaches the caller; zero until it has been refused
	resumeAt time.Duration // when the Go client's own refusal reaches the caller
}

// A tally counts operations over some period.
type tally struct {
	served, refused, timedOut int
	slowest                   time.Duration // from a call's arrival to its receipt
}

// applicationStep is how often applications act, and so the round trip of their refusals.
const applicationStep = 2 * time.Millisecond

// serve runs applications for a while. Each application's tally then covers that time.
func (c *overloadCluster) serve(span time.Duration, apps ...*application) {
	for _, a := range apps {
		a.tally = tally{}
	}
	for range span / applicationStep {
		for _, a := range apps {
			a.arrive(c)
			a.active = slices.DeleteFunc(a.active, func(call *appCall) bool { return a.advance(c, call) })
		}
		c.runFor(applicationStep)
	}
}

func (a *application) arrive(c *overloadCluster) {
	perCall := a.callOps * int(time.Second/applicationStep)
	for a.owed += a.rate; a.owed >= perCall; a.owed -= perCall {
		a.backlog = append(a.backlog, &appCall{due: c.now})
	}
	for len(a.backlog) > 0 && len(a.active) < a.sessions {
		call := a.backlog[0]
		for range a.callOps {
			call.ops = append(call.ops, c.next())
		}
		a.backlog, a.active = a.backlog[1:], append(a.active, call)
	}
}

// advance moves a call on, and reports whether the call has its receipt.
func (a *application) advance(c *overloadCluster, call *appCall) (served bool) {
	if r := call.attempt; r != nil {
		refused := r.ended && r.err != nil
		if refused && call.heardAt == 0 {
			call.heardAt = c.now + a.pacers[r.at.slot].Pause(c.now, max(r.began+a.timeout-c.now, 1))
		}
		if refused && c.now < call.heardAt || !r.ended && c.now-r.began < a.timeout {
			return false
		}
		a.inFlight -= a.callOps
		call.attempt, call.heardAt = nil, 0
		switch {
		case refused:
			a.refused += a.callOps
			a.limit.Decrease(a.inFlight, c.now)
		case !r.ended:
			a.timedOut += a.callOps
		default:
			a.served += a.callOps
			a.slowest = max(a.slowest, c.now-call.due)
			a.limit.Increase(a.callOps)
			return true
		}
	}
	if c.now >= call.resumeAt {
		a.send(c, call)
	}
	return false
}

func (a *application) send(c *overloadCluster, call *appCall) {
	if a.goClient && a.inFlight > 0 && !a.limit.Allows(a.inFlight+a.callOps, c.now) {
		call.resumeAt = c.now + clientflow.RefusalPause/2 + c.upTo(clientflow.RefusalPause/2)
		return
	}
	a.lastSlot = (a.lastSlot + 1) % len(a.slots)
	if p := c.machines[a.slots[a.lastSlot]].process; p != nil {
		a.inFlight += a.callOps
		call.attempt = c.writeWith(replica.Write{Tenant: a.tenant, Timeout: a.timeout}, p, call.ops...)
	}
}

// waiting returns the operations that have arrived and have no receipt yet.
func (a *application) waiting() int { return (len(a.backlog) + len(a.active)) * a.callOps }
