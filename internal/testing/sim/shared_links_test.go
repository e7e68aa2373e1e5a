package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica"
)

// newSharedLinkCluster returns the lab's five replicas in three sites. All the replicas of a site share its links.
// The capacity is linkCapacity times scale, since the link to the west carries the log twice.
func newSharedLinkCluster(t *testing.T, scale float64) *overloadCluster {
	c := newOverloadCluster(t, func(p *plan) {
		five := steadyPlan(5)
		five.auditing, five.settings = 0, p.settings
		five.replica = replica.Config{Cluster: "sim", Sites: strings.Fields("east east west west south")}
		*p = five
	})
	const east, west, south = slotSet(0b00011), slotSet(0b01100), slotSet(0b10000)
	for from := range c.net.links {
		clear(c.net.links[from][:])
	}
	join := func(a, b slotSet, oneWay time.Duration, copies float64) {
		for _, r := range []route{{a, b, allClasses}, {b, a, allClasses}} {
			c.thinLink(r, int64(copies*scale*linkCapacity*largeOpBytes))
			for from := range r.from.each {
				for to := range r.to.each {
					c.net.links[from][to].delay = oneWay
				}
			}
		}
	}
	join(east, west, time.Millisecond/2, 2)
	join(east, south, 5*time.Millisecond, 1)
	join(west, south, 5*time.Millisecond, 1)
	return c
}

// This is the lab's noisy-neighbour, with the same bytes a second in larger operations.
func TestAFloodOnSharedLinksCostsModestCertificatesNothing(t *testing.T) {
	t.Parallel()
	for _, floodAt := range []time.Duration{3 * time.Second, 3300 * time.Millisecond, 3700 * time.Millisecond} {
		c := newSharedLinkCluster(t, 1)
		bulk := &application{tenant: 1, slots: []vsr.Slot{0, 1, 2, 3}, rate: linkCapacity / 4, callOps: 8, sessions: 1000, timeout: 2 * time.Second}
		beside := &application{tenant: 2, slots: []vsr.Slot{1}, rate: linkCapacity / 7, callOps: 1, sessions: 2000, timeout: 2 * time.Second}
		apart := &application{tenant: 3, slots: []vsr.Slot{4}, rate: 20, callOps: 1, sessions: 200, timeout: 2 * time.Second}
		c.serve(floodAt, bulk, beside, apart)
		bulk.rate = 10 * linkCapacity
		var lost, served, slowest []int
		total := 0
		for second := range 10 {
			c.serve(time.Second, bulk, beside, apart)
			lost = append(lost, beside.refused+beside.timedOut+apart.refused+apart.timedOut)
			served = append(served, (bulk.served+beside.served+apart.served)*100/linkCapacity)
			slowest = append(slowest, int(max(beside.slowest, apart.slowest).Milliseconds()))
			total += lost[second]
		}
		var trials int64
		for p := range c.running {
			trials += p.replica.Status().Progress.Trials
		}
		t.Logf("by second: modest attempts lost %v, their slowest in ms %v, goodput in %% %v; %d trials, %d changes of view",
			lost, slowest, served, trials, c.machines[0].process.replica.Status().Counters.ViewChanges)
		if total > 0 {
			t.Errorf("%d attempts of the modest certificates were refused or timed out", total)
		}
	}
}

// Jitter makes early rounds fail, and the flood makes the gateways refuse writes. That is no reason to send the last round.
func TestTrialsSpareAFloodedLinkThatJitters(t *testing.T) {
	t.Parallel()
	c := newSharedLinkCluster(t, 1)
	c.net.jitter = 40 * time.Millisecond
	bulk := &application{tenant: 1, slots: []vsr.Slot{0, 1, 2, 3}, rate: linkCapacity / 4, callOps: 8, sessions: 1000, timeout: 2 * time.Second}
	beside := &application{tenant: 2, slots: []vsr.Slot{1}, rate: linkCapacity / 7, callOps: 1, sessions: 2000, timeout: 2 * time.Second}
	apart := &application{tenant: 3, slots: []vsr.Slot{4}, rate: 20, callOps: 1, sessions: 200, timeout: 2 * time.Second}
	c.serve(3*time.Second, bulk, beside, apart)
	bulk.rate = 10 * linkCapacity
	var served []int
	for range 20 {
		c.serve(time.Second, bulk, beside, apart)
		served = append(served, (bulk.served+beside.served+apart.served)*100/linkCapacity)
	}
	if slices.Min(served) < 65 {
		t.Errorf("goodput by second, in percent: %v", served)
	}
}
