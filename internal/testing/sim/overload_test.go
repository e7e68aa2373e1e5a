package sim

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// A crush is a cluster with real timeouts and thin links, and clients that never hold back.
type crush struct {
	*world
	calls []timedCall
	next  func() *operation
}

type timedCall struct {
	*request
	sent time.Duration
	ops  int
}

// A goodput is what came of some seconds' calls.
type goodput struct {
	timely, late, refused, unknown int // operations
	slowest, slowestRefusal        time.Duration
}

const (
	crushDeadline = time.Second
	crushCapacity = 2000 // of the large operations, a second, on each link
	crushOpBytes  = 1100
)

func newCrush(change func(*plan)) *crush {
	p := steadyPlan(3)
	p.auditing, p.replica = 0, replica.Config{Cluster: "sim", Sites: p.replica.Sites}
	p.settings = statemachine.Settings{SegmentBytes: 1 << 20, CheckpointBytes: 1 << 30, ChunkBytes: 64 << 10}
	change(&p)
	c := &crush{world: newWorld(p, rand.New(rand.NewPCG(1, 1)), nil)}
	c.next = func() *operation { return c.transfer(1024) }
	for from, m := range c.machines {
		c.start(m, 0)
		for to := range c.machines {
			c.net.links[from][to].rate = crushCapacity * crushOpBytes
		}
	}
	c.found(c.machines[0].process)
	c.runFor(3 * time.Second)
	c.offer(5, time.Second)
	return c
}

func (c *crush) transfer(memoBytes int) *operation {
	return c.clients.operation(ledger.Op{Kind: ledger.Transfer, ID: c.newID(), Debit: c.newID(), Credit: c.newID(), Amount: 1, Memo: make([]byte, memoBytes)})
}

// offer spreads so many operations a second over the replicas. It counts the answers that
// come meanwhile, whenever their calls were made.
func (c *crush) offer(rate int, span time.Duration) (g goodput) {
	const step = 2 * time.Millisecond
	owed := 0
	for range span / step {
		owed += rate
		ops := make([]*operation, owed/int(time.Second/step))
		owed %= int(time.Second / step)
		for i := range ops {
			ops[i] = c.next()
		}
		if len(ops) > 0 {
			if p := pick(c.rand, c.machines...).process; p != nil {
				c.calls = append(c.calls, timedCall{c.write(p, ops...), c.now, len(ops)})
			} else {
				g.refused += len(ops) // nothing listens there
			}
		}
		c.runFor(step)
		c.calls = slices.DeleteFunc(c.calls, func(call timedCall) bool { return g.count(call, c.now-call.sent) })
	}
	return g
}

func (g *goodput) count(call timedCall, took time.Duration) (ended bool) {
	switch {
	case !call.ended:
	case errors.Is(call.err, replica.ErrUnknown):
		g.unknown += call.ops
	case call.err != nil:
		g.refused, g.slowestRefusal = g.refused+call.ops, max(g.slowestRefusal, took)
	case took > crushDeadline:
		g.late, g.slowest = g.late+call.ops, max(g.slowest, took)
	default:
		g.timely, g.slowest = g.timely+call.ops, max(g.slowest, took)
	}
	return call.ended
}

func (g goodput) lost() int { return g.late + g.refused + g.unknown }

func TestAnOverloadedClusterWorksAtCapacityAndRefusesTheRestAtOnce(t *testing.T) {
	// Ten times the capacity has queued more than a second's work before the queue shows.
	for times, grace := range map[float64]time.Duration{1.5: 0, 3: 0, 10: 2 * time.Second} {
		t.Run(fmt.Sprint(times), func(t *testing.T) {
			c, rate := newCrush(func(*plan) {}), int(times*crushCapacity)
			c.offer(rate, grace)
			for second := range 4 {
				g := c.offer(rate, time.Second)
				if g.timely < crushCapacity*9/10 || g.late+g.unknown > 0 || g.slowestRefusal > tick || second > 1 && g.slowest > crushDeadline*2/3 {
					t.Errorf("second %d: %+v", second, g)
				}
			}
			c.offer(crushCapacity/2, time.Second)
			if g := c.offer(crushCapacity/2, time.Second); g.lost() > 0 || g.slowest > 2*tick {
				t.Errorf("afterwards: %+v", g)
			}
		})
	}
}

func TestSlowAnswersWithNoQueueAreNoOverload(t *testing.T) {
	for name, slow := range map[string]func(*crush){
		"distance":  func(c *crush) { c.net.latency = 100 * time.Millisecond },
		"disks":     func(c *crush) { c.plan.jobTime[work.Log] = 150 * time.Millisecond },
		"execution": func(c *crush) { c.plan.jobTime[work.Apply] = 200 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrush(func(*plan) {})
			slow(c)
			for _, when := range []string{"before", "after"} {
				c.offer(crushCapacity/2, 4*time.Second)
				if g := c.offer(crushCapacity/2, 2*time.Second); g.lost() > 0 {
					t.Errorf("%s an overload: %+v", when, g)
				}
				c.offer(3*crushCapacity, 2*time.Second)
			}
		})
	}
}

// Beacons take two seconds to show it.
func TestASuddenRiseOfTheRoundTripIsNoOverload(t *testing.T) {
	for _, rate := range []int{crushCapacity / 10, crushCapacity / 2} {
		c := newCrush(func(*plan) {})
		c.offer(rate, 2*time.Second)
		c.net.latency += 100 * time.Millisecond
		for second := range 4 {
			if g := c.offer(rate, time.Second); g.lost() > 0 {
				t.Errorf("second %d at %d a second: %+v", second, rate, g)
			}
		}
	}
}

// Nothing but the answers tells a replica that it is the others' disks that are slow.
func TestHoldingBackInVainEnds(t *testing.T) {
	c := newCrush(func(*plan) {})
	for _, m := range c.machines {
		if m.process != c.primary() {
			m.slowness[work.Log] = 250 * time.Millisecond
		}
	}
	c.offer(3*crushCapacity, 2*time.Second)
	c.offer(crushCapacity/10, 4*time.Second)
	if g := c.offer(crushCapacity/10, 2*time.Second); g.lost() > 0 {
		t.Errorf("%+v", g)
	}
}

func TestAPauseIsNoOverload(t *testing.T) {
	c := newCrush(func(*plan) {})
	for range 3 {
		g, primary := c.offer(crushCapacity/2, time.Second), c.primary()
		primary.hang(work.Apply)
		paused := c.offer(crushCapacity/2, 300*time.Millisecond)
		primary.unhang(work.Apply)
		if g.lost()+paused.lost() > 0 {
			t.Fatalf("%+v, then %+v", g, paused)
		}
	}
}

// Followers go on receiving entries while none is written, which is no sign of a queue. And
// a usual share of old retries is no storm, though they pile up before the screen gives way.
func TestAStallOfEveryDiskIsNoOverload(t *testing.T) {
	for name, retryEvery := range map[string]int{"new": math.MaxInt, "with old retries": 20} {
		t.Run(name, func(t *testing.T) {
			const rate = 3 * crushCapacity
			c := newCrush(func(p *plan) { p.replica.Store.MemoryBytes = 16 << 20 })
			for from := range c.net.links {
				clear(c.net.links[from][:])
			}
			c.offer(rate, 3*time.Second)
			fresh, count := c.next, 0
			c.next = func() *operation {
				count++
				if count%retryEvery == 0 {
					return pick(c.rand, c.clients.sent[:1000]...)
				}
				return fresh()
			}
			for _, m := range c.machines {
				c.after(800*time.Millisecond, m.process.hang(work.Log))
				c.after(800*time.Millisecond, m.process.hang(work.Precheck))
			}
			if g := c.offer(rate, time.Second); g.lost() > 0 || g.slowest < 750*time.Millisecond {
				t.Errorf("%+v", g)
			}
		})
	}
}

func TestClientsDoNotWaitForTheirReplicaToCatchUp(t *testing.T) {
	c := newCrush(func(*plan) {})
	c.net.links[c.primary().slot][(c.primary().slot+1)%3].rate /= 4
	if g := c.offer(crushCapacity*3/4, 4*time.Second); g.lost() > 0 || g.slowest > crushDeadline/2 {
		t.Errorf("%+v", g)
	}
}

// outrun returns five replicas, of which the last two have links of a part of the others' capacity.
func outrun(part int64) (c *crush, quick *process) {
	c = newCrush(func(p *plan) {
		five := steadyPlan(5)
		five.auditing, five.settings, five.replica = 0, p.settings, replica.Config{Cluster: "sim", Sites: five.replica.Sites}
		*p = five
	})
	primary := c.primary().slot
	for from := range c.machines {
		c.net.links[from][(primary+3)%5].rate /= part
		c.net.links[from][(primary+4)%5].rate /= part
	}
	return c, c.machines[(primary+1)%5].process
}

// It took as long as the overload had lasted.
func TestAFailureUnderOverloadDoesNotWaitLongForThoseWhoWereOutrun(t *testing.T) {
	c, quick := outrun(2)
	c.offer(2*crushCapacity, 10*time.Second)
	quick.hang(work.Log)
	c.offer(2*crushCapacity, time.Second)
	if g := c.offer(2*crushCapacity, 3*time.Second); g.timely+g.late == 0 {
		t.Errorf("%+v", g)
	}
}

func TestNobodyWaitsForReplicasThatAreFarTooSlow(t *testing.T) {
	c, _ := outrun(5)
	c.offer(2*crushCapacity, 3*time.Second)
	if g := c.offer(2*crushCapacity, 3*time.Second); g.timely < 3*crushCapacity*9/10 {
		t.Errorf("%+v", g)
	}
}

func TestAStormOfOldRetriesIsAnsweredInTimeOrRefused(t *testing.T) {
	c := newCrush(func(p *plan) {
		p.settings.SegmentBytes, p.jobTime[work.Precheck] = 4<<10, 40*time.Millisecond
		p.replica.Store = steadyPlan(3).replica.Store
	})
	c.next = func() *operation { return c.transfer(0) }
	c.offer(5000, 2*time.Second)
	c.offer(0, time.Second)
	c.next = func() *operation { return pick(c.rand, c.clients.sent[:5000]...) }
	if g := c.offer(20_000, 3*time.Second); g.timely < 20_000 || g.refused == 0 || g.slowest > crushDeadline/2 {
		t.Errorf("%+v", g)
	}
}

func TestOldRetriesDoNotHoldUpTheCallsBesideThem(t *testing.T) {
	c := newCrush(func(p *plan) {
		p.settings.SegmentBytes, p.jobTime[work.Precheck] = 4<<10, 40*time.Millisecond
		p.replica.Store = steadyPlan(3).replica.Store
	})
	c.next = func() *operation { return c.transfer(0) }
	c.offer(5000, time.Second)
	c.offer(0, time.Second)
	var requests []*request
	for i := range 500 {
		ops := []*operation{c.clients.sent[i]}
		for len(ops) < 16 {
			ops = append(ops, c.next())
		}
		requests = append(requests, c.writeWithin(0, replica.Calls{0xff, 0xff}, c.primary(), ops...))
		c.runFor(4 * time.Millisecond)
	}
	c.offer(0, time.Second)
	whole, receipts := 0, 0
	for _, r := range requests {
		receipts += len(r.receipts)
		if len(r.receipts) == 16 {
			whole++
		}
	}
	if whole < 5 || whole > len(requests)/5 || receipts < 14*len(requests) {
		t.Errorf("%d of %d requests went whole, and they had %d receipts in all", whole, len(requests), receipts)
	}
}

func TestLookupsYieldWhileWritesAreRefused(t *testing.T) {
	c := newCrush(func(*plan) {})
	burst := func() (taken int) {
		for range 8 {
			if !c.read(c.primary(), replica.Query{Operations: make([]ledger.ID, 1024)}).ended {
				taken++
			}
		}
		return taken
	}
	if taken := burst(); taken != 8 {
		t.Errorf("an idle replica took %d requests", taken)
	}
	c.offer(3*crushCapacity, time.Second)
	if taken := burst(); taken != 1 {
		t.Errorf("an overloaded replica took %d requests", taken)
	}
}

// A client that has been refused tries again with a single id, so if a resting replica
// refused those, its jobs would be of one id each.
func TestLookupsGatherWhileTheyRest(t *testing.T) {
	c := newCrush(func(p *plan) { p.jobTime[work.Lookup] = 10 * time.Millisecond })
	c.offer(3*crushCapacity, time.Second)
	var reads []*request
	for range 100 {
		reads = append(reads, c.read(c.primary(), replica.Query{Operations: make([]ledger.ID, 1)}))
		c.offer(3*crushCapacity, 20*time.Millisecond)
	}
	c.offer(0, 2*time.Second)
	if i := slices.IndexFunc(reads, func(r *request) bool { return !r.ended || r.err != nil }); i >= 0 {
		t.Errorf("look-up %d: %v", i, reads[i].err)
	}
}

// Without previews it would wait for the disk at every step, and never catch up.
func TestAReplicaFarBehindStillHasPreviews(t *testing.T) {
	const backlogBytes, groupBytes, probe = 52 << 20, 128 << 10, "store: execution used a preview"
	c := newCrush(func(*plan) {})
	for from := range c.net.links {
		clear(c.net.links[from][:])
	}
	straggler := c.machines[(c.primary().slot+1)%3].process
	straggler.hang(work.Apply)
	c.offer(backlogBytes/crushOpBytes, time.Second)
	c.offer(0, time.Second)
	before := c.probes[probe]
	straggler.unhang(work.Apply)
	c.offer(0, time.Second)
	if previewed := c.probes[probe] - before; previewed < backlogBytes/groupBytes {
		t.Errorf("only %d groups had previews", previewed)
	}
}

func TestSlowExecutionBringsACheckpointForward(t *testing.T) {
	c := newCrush(func(*plan) {})
	primary := c.primary()
	checkpoint := func() vsr.Index { return primary.replica.Store().State().Checkpoint.Base.Index }
	before := checkpoint()
	c.offer(20, 6*time.Second)
	if checkpoint() != before {
		t.Error("there was a checkpoint while execution was quick")
	}
	for range 60 {
		primary.hang(work.Apply)
		c.offer(500, 90*time.Millisecond)
		primary.unhang(work.Apply)
		c.offer(500, 10*time.Millisecond)
	}
	if checkpoint() == before {
		t.Error("there was none after five seconds of executing")
	}
}

func TestARestartExecutesLittleHoweverSlowExecutionWas(t *testing.T) {
	for name, lane := range map[string]work.Lane{"execution": work.Apply, "previews": work.Prefetch} {
		c := newCrush(func(*plan) {})
		m := c.machines[(c.primary().slot+1)%3]
		m.slowness[lane] = 20 * time.Millisecond
		c.offer(100, 2500*time.Millisecond)
		last := m.process.replica.Store().State().Applied
		c.kill(m, killed)
		c.start(m, 0)
		if again := time.Duration(last.Time - m.process.replica.Store().State().Applied.Time); again > time.Second/2 {
			t.Errorf("with slow %s, a restart executes the last %v of the log", name, again)
		}
	}
}

// Keeping up with a trickle shows nothing about a flood.
func TestALightLoadDoesNotEarnSlowExecutionALongPipeline(t *testing.T) {
	c := newCrush(func(p *plan) { p.jobTime[work.Apply] = 100 * time.Millisecond })
	for from := range c.net.links {
		clear(c.net.links[from][:])
	}
	c.offer(300, 20*time.Second)
	for _, m := range c.machines {
		m.process.hang(work.Apply)
	}
	before := c.oracle.reference.position()
	c.offer(50*crushCapacity, 100*time.Millisecond)
	if ahead := int(c.oracle.reference.position()-before) * crushOpBytes; ahead > 1<<20 {
		t.Errorf("it committed %d bytes beyond execution", ahead)
	}
}

// Even one full entry can be more than execution gets through before callers give up.
func TestThePipelineOfACrawlingClusterHoldsLessThanAnEntry(t *testing.T) {
	c := newCrush(func(*plan) {})
	for _, m := range c.machines {
		m.process.hang(work.Apply)
	}
	before := c.oracle.reference.position()
	c.offer(5, 3*time.Second)
	c.offer(crushCapacity, time.Second)
	if ahead := int(c.oracle.reference.position()-before) * crushOpBytes; ahead > 64<<10 {
		t.Errorf("it committed %d bytes beyond execution", ahead)
	}
}

// After a power cut, every client comes back at once, and execution may be slow.
func TestTheLogDoesNotRunFarAheadOfExecutionThatIsUntried(t *testing.T) {
	c := newCrush(func(*plan) {})
	for from, m := range c.machines {
		clear(c.net.links[from][:])
		m.process.hang(work.Apply)
	}
	before := c.oracle.reference.position()
	c.offer(50*crushCapacity, 100*time.Millisecond)
	c.offer(0, 2*time.Second)
	for _, m := range c.machines {
		m.process.unhang(work.Apply)
	}
	c.offer(0, 2*time.Second)
	if ahead := int(c.oracle.reference.position()-before) * crushOpBytes; ahead > 1<<20 {
		t.Errorf("it committed %d bytes for callers who had given up", ahead)
	}
	if g := c.offer(crushCapacity/2, time.Second); g.lost() > 0 {
		t.Errorf("afterwards: %+v", g)
	}
}

// A pause makes a queue stand and the quorum look slow, and holding back keeps the queue standing.
func TestAPauseDoesNotMakeThePrimaryWaitForSlowReplicas(t *testing.T) {
	const rate = crushCapacity / 2
	for _, after := range []time.Duration{10 * time.Second, 10600 * time.Millisecond} {
		c, _ := outrun(5)
		c.offer(rate, after)
		for _, m := range c.machines {
			c.after(700*time.Millisecond, m.process.hang(work.Log))
		}
		c.offer(rate, 2*time.Second)
		if g := c.offer(rate, 4*time.Second); g.timely < 4*rate*9/10 {
			t.Errorf("after %v: %+v", after, g)
		}
	}
}
