package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

func TestAReplicaServesWithinFiveSecondsOfASurgeThatFilledItsLink(t *testing.T) {
	for _, surge := range []time.Duration{2 * time.Second, 3 * time.Second, 4 * time.Second} {
		c := newGreyCluster(t, 5, 0)
		for from := range c.net.links {
			clear(c.net.links[from][:])
		}
		far := c.follower(4).process
		c.thinLink(c.outOf(far.slot), 1_250_000)
		c.serve(100, 3*time.Second)
		c.gateways = only(far.slot)
		c.serve(3000, surge)
		c.gateways = c.everyone()
		c.serve(100, 5*time.Second)
		if s := far.replica.Status(); !s.Ready {
			t.Errorf("5 s after a surge of %v, %v serves no clients: %s", surge, far, s.Progress.Fault.Explain())
		}
	}
}

// A follower gets through only a part of the load, so its lag grows until its reads fail. Readiness is what /readyz reports.
func TestAReplicaThatSaysReadyAnswersReads(t *testing.T) {
	for _, stage := range []string{"execution", "link"} {
		for _, percent := range []int64{50, 80} {
			t.Run(fmt.Sprint(stage, " at ", percent), func(t *testing.T) {
				t.Parallel()
				c := newCreditCluster(t, 5, flow.DefaultMaxFollowerLag)
				slow := c.follower(4)
				rates := []*int64{&slow.executeRate}
				if stage == "link" { // from any primary, or another would take over
					rates = nil
					for from := range (c.everyone() &^ only(slow.process.slot)).each {
						rates = append(rates, &c.net.links[from][slow.process.slot].rate)
					}
				}
				fullRate := *rates[0]
				setRate := func(to int64) {
					for _, rate := range rates {
						*rate = to
					}
				}
				setRate(percent * largeOpBytes)
				if failures := c.readBesideWrites(t, slow.process); failures == 0 {
					t.Error("no read failed")
				}
				setRate(fullRate)
				c.offer(100, 5*time.Second)
				if slow.process.replica.Status().ReadsLate {
					t.Error("5 s after the fault, the replica still says that its reads are late")
				}
			})
		}
	}
}

// readBesideWrites reads at a replica for 10 s. No read may fail while the replica has been ready ever since that read began.
func (c *overloadCluster) readBesideWrites(t *testing.T, p *process) (failures int) {
	var results []*error
	readyFrom := 0
	for range 100 {
		results = append(results, &c.read(p, replica.Query{Accounts: []ledger.ID{c.newID()}}).err)
		c.offer(100, 100*time.Millisecond)
		if s := p.replica.Status(); !s.Ready || !s.KeepsUp() {
			readyFrom = len(results)
		}
		for _, err := range results[readyFrom:] {
			if *err != nil {
				t.Fatalf("the replica was ready throughout a read that failed: %v", *err)
			}
		}
	}
	return len(slices.DeleteFunc(results, func(err *error) bool { return *err == nil }))
}
