package load

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

// A fakeCaller answers at once. It gives each write the next position, unless it refuses the write.
type fakeCaller struct {
	caller
	sizes   []int
	refusal error
}

func (c *fakeCaller) SubmitAsync(_ time.Time, ops []client.Op, done func([]client.Receipt, error)) {
	c.sizes = append(c.sizes, len(ops))
	if c.refusal != nil {
		done(nil, c.refusal)
		return
	}
	receipts := make([]client.Receipt, len(ops))
	for i := range receipts {
		receipts[i] = client.Receipt{Position: uint64(i + 1), Outcome: client.Applied}
	}
	done(receipts, nil)
}

// sendDue passes a pacer some writes, of which the i-th was due i milliseconds after the start, which was a second ago.
func sendDue(t *testing.T, text string, c *fakeCaller, writes int, waits func(i int) bool) Summary {
	w, _ := parse(t, text)
	p := &pacer{
		script: w.Script(), coalesces: w.coalesces(), stats: newStats(), end: new(atomic.Int64), beganAt: recording.Now() - int64(time.Second),
		connections: []*connection{{client: c, site: "a", unanswered: new(sync.WaitGroup)}},
	}
	for i := range writes {
		p.add(&scheduledCall{due: time.Duration(i) * time.Millisecond, subject: w.Accounts + uint64(i), waits: waits(i)})
	}
	p.flush()
	if collected := p.collectAnswered(); collected != p.sent || p.sent != int64(writes) {
		t.Errorf("of %d writes, %d were sent and %d collected", writes, p.sent, collected)
	}
	p.stats.Length = time.Hour
	return p.stats.Summary(0, time.Second, "")
}

func TestWritesShareACallOnlyIfTheWorkloadAllowsIt(t *testing.T) {
	for text, want := range map[string]string{"": "[256 4]", "batched = 0.5": "[64 64 2 64 64 2]"} {
		c := new(fakeCaller)
		sendDue(t, text, c, 260, func(i int) bool { return text != "" && i%130 != 129 })
		if got := fmt.Sprint(c.sizes); got != want {
			t.Errorf("with %q the calls have %s writes, not %s", text, got, want)
		}
	}
	c := new(fakeCaller)
	sendDue(t, "stock_grpc = true", c, 3, func(int) bool { return false })
	if len(c.sizes) != 3 {
		t.Errorf("unary calls have %v writes", c.sizes)
	}
}

func TestEachCoalescedWriteKeepsItsOwnTimeAndFate(t *testing.T) {
	c := &fakeCaller{refusal: fmt.Errorf("%w: %w", client.ErrRefused, client.ErrOverloaded)}
	s := sendDue(t, "", c, 200, func(int) bool { return false })
	if s.Refused != 200 || s.RefusedBy["client_limit"] != 200 {
		t.Errorf("got %+v", s)
	}
	// The first write was due 100 ms before the median one. A histogram rounds by up to 0.8%.
	if spread := s.MaxMs - s.P50Ms; math.Abs(spread-100) > 1+s.MaxMs/64 {
		t.Errorf("the latencies differ by %v ms: %+v", spread, s)
	}
}

func TestHoldsKeepTheirLifetimeWhenTheRateChanges(t *testing.T) {
	w, err := parse(t, `
		rate = 50_000
		payments = { holds = 1.0, hold_seconds = 30 }
		step = [{ at = "1s", rate = 200_000 }]`)
	plan := &Plan{Workload: w}
	if err != nil || plan.choosePace() != nil {
		t.Fatal(err)
	}
	script := plan.Workload.Script()
	s := newSchedule(plan.Workload, script, 0)
	expires := map[uint64]int64{}
	var hold recording.Payment
	for due, changed := time.Duration(0), false; due < 5*time.Second; {
		due, _ = s.advance()
		if due > 2*time.Second && !changed {
			s.change(plan.pacedStep(Step{Rate: 20_000}, due))
			changed = true
		}
		script.Payment(s.number, recording.Original, &hold)
		expires[s.number] = hold.Expires
		if lifetime := time.Duration(hold.Expires) - due; (lifetime - 30*time.Second).Abs() > 50*time.Millisecond {
			t.Fatalf("the hold that is due at %v lasts %v", due, lifetime)
		}
	}
	if want := (50_000 + 1.5*200_000 + 2.5*20_000) * w.calls(); s.tooLate || !near(float64(len(expires)), want, 0.05) {
		t.Errorf("it made %d calls, not about %v; too late: %v", len(expires), want, s.tooLate)
	}
	checkers := plan.Workload.Script()
	for n, want := range expires {
		checkers.Payment(n, recording.Original, &hold)
		if hold.Expires != want {
			t.Fatalf("the checker would date hold %d at %d, not %d", n, hold.Expires, want)
		}
	}
	s.change(plan.pacedStep(Step{Rate: 1000}, 3*time.Second))
	if !s.tooLate {
		t.Error("a change of calls that were already made went unnoticed")
	}
}
