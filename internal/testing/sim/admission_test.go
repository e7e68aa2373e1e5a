package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

// -sweep-admission runs every point of the sweeps of admission control.
// Gain: the tests cover every point, and not only the first few. The gain was not measured.
// Off because it takes minutes.
// Turn it on after a change to admission control or to fair shares. .ci/run does not.
// Journal: journal/bugs/known-flood-refuses-modest-writes-at-first.md, which names the tests but not the
// choice of default.
var sweepAdmission = flag.Bool("sweep-admission", false, "try every point of the sweeps of admission control, which takes minutes")

// sweep runs a test at the first few points, or at all of them with -sweep-admission.
func sweep[Point any](t *testing.T, usual int, points []Point, test func(*testing.T, Point)) {
	switch {
	case testing.Short():
		points = points[:1]
	case !*sweepAdmission:
		points = points[:usual]
	}
	for _, point := range points {
		t.Run(fmt.Sprintf("%+v", point), func(t *testing.T) {
			t.Parallel()
			test(t, point)
		})
	}
}

const ms = time.Millisecond

var everySlot = []vsr.Slot{0, 1, 2}

// requireBusy checks property 3 of docs/flow-control.md while there is a backlog: goodput is at
// least 80% of capacity in every second.
func (c *overloadCluster) requireBusy(t *testing.T, seconds int, app *application) {
	t.Helper()
	for second := range seconds {
		c.serve(time.Second, app)
		if app.served < linkCapacity*8/10 && len(app.backlog) > 0 {
			t.Errorf("second %d, with %d operations waiting: %+v", second, app.waiting(), app.tally)
		}
	}
}

// requireCalm checks property 3 after a backlog: it drains at capacity, and then all is served promptly.
func (c *overloadCluster) requireCalm(t *testing.T, app *application) {
	t.Helper()
	drain := time.Duration(app.waiting()) * time.Second / time.Duration(linkCapacity*8/10-app.rate)
	c.serve(drain+time.Second, app)
	c.serve(time.Second, app)
	if app.refused+app.timedOut > 0 || app.slowest > 50*ms || app.served < app.rate*9/10 {
		t.Errorf("%v after the backlog should have gone, %d operations wait: %+v", time.Second, app.waiting(), app.tally)
	}
}

func TestClientsThatResendAtOnceCauseNoCollapse(t *testing.T) {
	t.Parallel()
	type point struct {
		timeout           time.Duration
		sessions, callOps int
		election          time.Duration
		goClient          bool
	}
	points := []point{
		{200 * ms, 500, 8, 400 * ms, false},
		{time.Second, 500, 8, 2 * time.Second, true},
		{100 * ms, 500, 4, 400 * ms, false},
		{300 * ms, 4000, 1, 400 * ms, false},
		{500 * ms, 100, 40, 800 * ms, false},
		{time.Second, 500, 8, 2 * time.Second, false},
		{time.Second, 4000, 1, 1500 * ms, false},
		{5 * time.Second, 500, 8, 400 * ms, false},
		{300 * ms, 500, 8, 5 * time.Second, false},
		{200 * ms, 4000, 1, 400 * ms, true},
		{500 * ms, 500, 8, 400 * ms, true},
	}
	sweep(t, 2, points, func(t *testing.T, p point) {
		c := newOverloadCluster(t, func(plan *plan) { plan.replica.Protocol.Election = p.election })
		app := &application{slots: everySlot, rate: 10 * linkCapacity, callOps: p.callOps, sessions: p.sessions, timeout: p.timeout, goClient: p.goClient}
		c.serve(400*ms, app)
		app.rate = linkCapacity * 3 / 4 // the backlog keeps every session busy
		early := app.served
		c.serve(600*ms, app)
		if early+app.served < linkCapacity*8/10 {
			t.Errorf("%d operations were served in the flood's first second", early+app.served)
		}
		c.requireBusy(t, 4, app)
		app.rate = linkCapacity / 10
		c.requireCalm(t, app)
	})
}

func TestAFollowersDeathStartsNoRetryStorm(t *testing.T) {
	t.Parallel()
	sweep(t, 1, []time.Duration{200 * ms, 100 * ms, 500 * ms, time.Second}, func(t *testing.T, timeout time.Duration) {
		c := newOverloadCluster(t, func(*plan) {})
		app := &application{slots: everySlot, rate: linkCapacity * 7 / 10, callOps: 4, sessions: 1000, timeout: timeout}
		c.serve(time.Second, app)
		c.kill(c.machines[(c.primary().slot+1)%3], killed)
		c.serve(time.Second, app)
		c.requireCalm(t, app)
	})
}

// This is property 5: a modest certificate gets all that it offers, and greedy ones get equal shares.
func TestCertificatesShareCapacityFairly(t *testing.T) {
	t.Parallel()
	type point struct {
		bulkSlots, otherSlots []vsr.Slot
		bulkCallOps           int
		otherRate             int
	}
	points := []point{
		{everySlot, []vsr.Slot{0}, 8, linkCapacity / 3},
		{[]vsr.Slot{0, 1}, []vsr.Slot{2}, 8, 2 * linkCapacity},
		{everySlot, []vsr.Slot{1}, 8, 2 * linkCapacity},
		{everySlot, []vsr.Slot{1}, 200, linkCapacity / 20},
		{[]vsr.Slot{0}, []vsr.Slot{0}, 8, linkCapacity / 20},
		{[]vsr.Slot{1}, []vsr.Slot{2}, 50, linkCapacity / 3},
		{[]vsr.Slot{1}, everySlot, 8, 2 * linkCapacity},
	}
	sweep(t, 2, points, func(t *testing.T, p point) {
		c := newOverloadCluster(t, func(*plan) {})
		bulk := &application{tenant: 1, slots: p.bulkSlots, rate: 10 * linkCapacity, callOps: p.bulkCallOps, sessions: 4000 / p.bulkCallOps, timeout: callDeadline}
		other := &application{tenant: 2, slots: p.otherSlots, rate: p.otherRate, callOps: 4, sessions: 300, timeout: callDeadline}
		const capacity = 2 * linkCapacity
		modest := p.otherRate < linkCapacity/2
		for second := 0; second < 6; second += 2 {
			c.serve(2*time.Second, bulk, other)
			switch {
			case bulk.served+other.served < capacity*8/10:
				t.Errorf("from second %d, capacity is unused: %+v and %+v", second, bulk.tally, other.tally)
			case modest && other.refused+other.timedOut > 0:
				t.Errorf("from second %d, the modest certificate suffered: %+v", second, other.tally)
			case !modest && min(bulk.served, other.served) < capacity*4/10:
				t.Errorf("from second %d, the shares are unequal: %+v and %+v", second, bulk.tally, other.tally)
			}
		}
	})
}

func TestOldRetriesAndLookupsCrowdOutNobody(t *testing.T) {
	t.Parallel()
	c := newOverloadCluster(t, func(p *plan) {
		p.settings.SegmentBytes, p.jobTime[work.Precheck], p.jobTime[work.Lookup] = 4<<10, 40*ms, 40*ms
		p.replica.Store = steadyPlan(3).replica.Store
	})
	c.next = func() *operation { return c.transfer(0) }
	c.offer(5000, time.Second)
	c.offer(0, time.Second)
	const noisy, quiet flow.Tenant = 1, 2
	p, old := c.primary(), c.clients.sent[:4000]
	var storm, others []*request
	for step := range 50 {
		storm = append(storm, c.writeWith(replica.Write{Tenant: noisy}, p, old[step%10*400:][:400]...))
		c.read(p, replica.Query{Tenant: noisy, Operations: make([]ledger.ID, 1024)})
		others = append(others,
			c.writeWith(replica.Write{Tenant: quiet}, p, old[step]),
			c.read(p, replica.Query{Tenant: quiet, Operations: []ledger.ID{old[step].ID}}))
		c.runFor(10 * ms)
	}
	c.runFor(2 * time.Second)
	if storm[len(storm)-1].err == nil && storm[len(storm)-2].err == nil {
		t.Error("the storm of old retries was not refused")
	}
	for i, r := range others {
		if !r.ended || r.err != nil {
			t.Fatalf("request %d of the quiet certificate ended with %v", i, r.err)
		}
	}
}

// The batches of new transfers have one old retry each. A Bloom filter matches some of the single transfers by chance.
func TestNewTransfersSurviveTheirOwnCertificatesOldRetries(t *testing.T) {
	t.Parallel()
	c := newOverloadCluster(t, func(p *plan) {
		p.settings.SegmentBytes, p.jobTime[work.Precheck] = 4<<10, 40*ms
		p.replica.Store = steadyPlan(3).replica.Store
	})
	c.next = func() *operation { return c.transfer(0) }
	c.offer(5000, time.Second)
	c.offer(0, time.Second)
	p, old := c.primary(), c.clients.sent[:4000]
	var storm, others []*request
	for step := range 200 {
		storm = append(storm, c.write(p, old[step%40*100:][:100]...))
		ops := []*operation{old[step]}
		for len(ops) < 16 {
			ops = append(ops, c.next())
		}
		others = append(others, c.write(p, ops...), c.write(p, c.next()))
		c.runFor(4 * ms)
	}
	c.runFor(time.Second)
	if !slices.ContainsFunc(storm, func(r *request) bool { return refusal(r.err) }) {
		t.Error("the storm of old retries was not refused")
	}
	for i, r := range others {
		if !r.ended || r.err != nil {
			t.Fatalf("call %d of new transfers ended with %v", i, r.err)
		}
	}
}

// The checks of every write show that a refused write never commits.
func TestAWriteThatWaitsAtThePrimaryBeyondItsDeadlineIsRefused(t *testing.T) {
	t.Parallel()
	c := newOverloadCluster(t, func(*plan) {})
	primary := c.primary()
	follower := c.machines[(primary.slot+1)%3].process
	for _, m := range c.machines {
		m.process.hang(work.Apply)
	}
	c.offer(5*linkCapacity, 100*ms) // fills the pipeline
	waiting := c.writeWith(replica.Write{Tenant: 1, Timeout: 5 * time.Second}, follower, c.next())
	c.runFor(1500 * ms)
	if !refusal(waiting.err) || follower.replica.Status().Counters.RefusedBy.Deadline == 0 {
		t.Errorf("the write ended with %v", waiting.err)
	}
}
