package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

func (f *fixture) tick(elapsed time.Duration) {
	f.now += elapsed
	f.Tick(f.now, &f.state, Route{})
	f.PublishLimits(true)
}

func (f *fixture) submitWithin(timeout time.Duration) *outcome {
	w := prepare(1)
	w.Timeout = timeout
	return f.submit(w)
}

func TestABatchCarriesItsLatestDeadline(t *testing.T) {
	f := newFixture(t)
	f.submitWithin(500 * time.Millisecond)
	f.submitWithin(100 * time.Millisecond)
	f.now += 50 * time.Millisecond
	if m := f.forward(); m.TimeLeft != 450*time.Millisecond {
		t.Errorf("the batch has %v left", m.TimeLeft)
	}
	f.submitWithin(0)
	if m := f.forward(); m.TimeLeft != tuning.BatchLifetime {
		t.Errorf("a batch without a deadline has %v left", m.TimeLeft)
	}
}

func TestAnExpiredBatchIsNotSentAndIsRefusedOnlyIfItNeverWas(t *testing.T) {
	f := newFixture(t)
	sent := f.submitWithin(time.Second)
	f.forward()
	unsent := f.submitWithin(time.Second)
	f.now += time.Second
	f.changeView()
	f.sent = nil
	f.SendDue(f.now, &f.state, true)
	f.expect(sent, ErrUnknown)
	f.expect(unsent, ErrDeadline)
	if len(f.sent) > 0 || f.Counters().RefusedBy.Deadline != 1 {
		t.Errorf("%d batches were sent, and the refusals are %+v", len(f.sent), f.Counters().RefusedBy)
	}
}

func TestAWriteThatWouldMissItsDeadlineIsRefusedAtOnce(t *testing.T) {
	f := newFixture(t)
	f.submit(prepare(5000))
	f.forward()
	f.now += 200 * time.Millisecond
	f.expect(f.submitWithin(100*time.Millisecond), ErrDeadline)
	if o := f.submitWithin(time.Second); o.calls > 0 {
		t.Errorf("a write with time enough ended with %v", o.err)
	}
}

func TestOnlyAGatewayThatRefusesAloneSaysToTryAnother(t *testing.T) {
	for _, peersShed := range []bool{false, true} {
		f := newFixture(t)
		f.state.Membership = vsr.Membership{Members: vsr.FirstSlots(3)}
		f.tick(0)
		for f.RefuseEarly(0, 0) == nil {
			f.submit(prepare(1000))
			f.PublishLimits(true)
		}
		if err := f.RefuseEarly(flow.TenantOf("another"), 1); err != nil {
			t.Errorf("another tenant got %v", err)
		}
		for elapsed := time.Duration(0); elapsed < tuning.OverloadHold+5*tuning.Tick; elapsed += tuning.Tick {
			if _, advised := errors.AsType[OverloadedHereError](f.RefuseEarly(0, 1)); advised != (!peersShed && elapsed > tuning.OverloadHold) {
				t.Fatalf("peers shedding %v, after %v: advised %v", peersShed, elapsed, advised)
			}
			f.OnUsage(f.now, 1, Usage{Busy: peersShed})
			f.tick(tuning.Tick)
		}
	}
}

func TestAStalledPrecheckLetsTheSmallestTenantThroughFirst(t *testing.T) {
	f := newFixture(t)
	for range 1000 {
		f.submit(prepare(1, 0))
	}
	w := prepare(1, 0)
	w.Tenant = 1
	modest := f.submit(w)
	f.StartPrecheck(f.now)
	f.tick(tuning.PrecheckStall + 1)
	if modest.calls > 0 {
		t.Errorf("the modest tenant's write ended with %v", modest.err)
	}
}

func TestABatchAtTheEndOfADrainingQueueIsNotOverdue(t *testing.T) {
	const bytesPerTick, ticks = 20_000, 120
	f := newFixture(t)
	f.state.Membership = vsr.Membership{Members: vsr.FirstSlots(3)}
	for left := ticks; left > 0; left-- {
		f.OnUsage(f.now, 1, Usage{Holdings: []flow.Holding{{Tenant: 1, Bytes: left * bytesPerTick}}})
		f.state.AppendedBytes += bytesPerTick
		f.tick(tuning.Tick)
		if left == ticks {
			f.submit(prepare(1))
			f.forward()
		}
		if limits := f.Limits(f.now); limits.UnansweredBytes == 0 {
			t.Fatalf("with %d ticks' work ahead of the batch, the limits are %+v", left, limits)
		}
	}
}

func TestAWritesSurchargeCountsAgainstItsTenantsShare(t *testing.T) {
	f := newFixture(t)
	heavy := prepare(1)
	heavy.Tenant, heavy.Surcharge = 1, ledger.Surcharge{WorkBytes: 32 << 20, DiskBytes: 7}
	f.submit(heavy)
	m := f.forward()
	if m.Surcharge != heavy.Surcharge {
		t.Errorf("the primary is told of the surcharge %+v", m.Surcharge)
	}
	f.tick(time.Millisecond)
	f.expect(f.submit(heavy), errOverShare)
	if other := f.submit(prepare(1)); other.calls > 0 {
		t.Errorf("another tenant's write ended with %v", other.err)
	}
	f.OnResult(f.now, &f.state, Result{Attempt: m.Attempt, Receipts: receiptsAt(1)})
	if got, want := f.UnansweredBytes(), len(prepare(1).Ops); got != want {
		t.Errorf("%d bytes count as unanswered, want %d", got, want)
	}
}
