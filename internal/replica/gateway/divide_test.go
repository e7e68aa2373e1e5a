package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// submitCalls submits calls of 1, 2 and 1 transfers, of which the third transfer may be an old retry.
// It returns the outcome, and the positions in each partial answer.
func (f *fixture) submitCalls() (*outcome, *[][]ledger.Position) {
	w, partials := prepare(4, 2), new([][]ledger.Position)
	w.Calls = ledger.Calls{}.With(1, 1).With(1, 2).With(1, 1)
	w.Partial = func(_ Ticket, receipts []ledger.Receipt) {
		var positions []ledger.Position
		for _, r := range receipts {
			positions = append(positions, r.Position)
		}
		*partials = append(*partials, positions)
	}
	o := f.submit(w)
	f.StartPrecheck(f.now)
	return o, partials
}

func (f *fixture) expectPartials(got *[][]ledger.Position, want ...[]ledger.Position) {
	f.t.Helper()
	if !slices.EqualFunc(*got, want, slices.Equal) {
		f.t.Errorf("the partial answers were %v, want %v", *got, want)
	}
}

func TestOtherCallsDoNotWaitForALookup(t *testing.T) {
	f := newFixture(t)
	o, partials := f.submitCalls()
	f.answer(f.forward(), Committed, 101, 102)
	f.expectPartials(partials, []ledger.Position{101, 0, 0, 102})

	f.lookups[0](receiptsAt(50))
	f.answer(f.forward(), Committed, 103)
	f.expect(o, nil, 101, 103, 50, 102)
	f.expectPartials(partials, []ledger.Position{101, 0, 0, 102})
}

func TestAFailureOfOnePartHidesNoReceiptOfTheOther(t *testing.T) {
	for _, failure := range []Verdict{Overloaded, NoSpace} {
		f := newFixture(t)
		o, partials := f.submitCalls()
		fast := f.forward()
		f.lookups[0](receiptsAt(0))
		f.answer(f.forward(), Committed, 101, 102)
		f.answer(fast, failure)
		f.expectPartials(partials, []ledger.Position{0, 101, 102, 0})
		f.expect(o, refusals[failure])
	}
}

func TestAWriteIsUnknownIfEitherPartIs(t *testing.T) {
	f := newFixture(t)
	o, partials := f.submitCalls()
	f.answer(f.forward(), Overloaded)
	f.lookups[0](receiptsAt(0))
	f.forward()
	f.FailAll()
	f.expect(o, ErrUnknown)
	f.expectPartials(partials)
}

func TestTheFastPartProvesThatAnOldRetryIsRemembered(t *testing.T) {
	submit := func(recordedAt ledger.Position) (*fixture, *outcome, Forward) {
		f, w := newFixture(t), prepare(2, 1)
		w.Calls, w.Partial = ledger.Calls{}.With(2, 1), func(Ticket, []ledger.Receipt) {}
		o := f.submit(w)
		f.StartPrecheck(f.now)
		fast := f.forward()
		f.lookups[0](receiptsAt(recordedAt))
		return f, o, fast
	}
	f, o, fast := submit(50)
	f.answer(fast, Committed, 101)
	if fast.Since != 10 {
		t.Errorf("the fast part's bound is %d", fast.Since)
	}
	f.expect(o, nil, 101, 50)

	f, o, fast = submit(5) // before that bound
	f.answer(fast, Committed, 101)
	if proof := f.forward(); o.calls > 0 || proof.Since != 5 {
		t.Errorf("with a receipt from before the bound, the client was told %+v, and the primary %+v", *o, proof)
	}

	f, o, fast = submit(50)
	f.answer(fast, Stale)
	f.answer(f.forward(), Committed, 101)
	if proof := f.forward(); o.calls > 0 || proof.Since != 50 {
		t.Errorf("after a stale bound, the client was told %+v, and the primary %+v", *o, proof)
	}

	f, o, _ = submit(50)
	f.FailAll()
	f.expect(o, ErrUnknown)
}

func TestARequestThatIsSlowEverywhereWaitsForItsNote(t *testing.T) {
	for _, arrives := range []bool{true, false} {
		f, w := newFixture(t), prepare(3, 0, 2)
		w.PossibleDuplicates[1].SlowEverywhere = true
		o := f.submit(w)
		f.StartPrecheck(f.now)
		f.lookups[0](receiptsAt(50, 0))
		if want := (ledger.Claim{Place: 1, ID: ledger.ScopedID{ID: ledger.ID{1, 2}}}); !slices.Equal(f.claims, []ledger.Claim{want}) || len(f.batches) > 0 {
			t.Fatalf("the claims are %+v, and there are %d batches", f.claims, len(f.batches))
		}
		if arrives {
			f.vouched[0](ledger.EncodeNote(ledger.Note{Through: 90, Claims: f.claims}, ledger.Note{Through: 90, Claims: f.claims}))
		} else {
			f.now += 2 * tuning.PrecheckStall
			f.Tick(f.now, &f.state, Route{})
		}
		m := f.forward()
		var plan ledger.Plan
		if err := plan.Parse(m.Body); err != nil || m.Checksum.Syndrome(m.Body) != 0 || len(plan.Notes()) == 1 != arrives {
			t.Errorf("the batch has the notes %+v: %v", plan.Notes(), err)
		}
		f.answer(m, Committed, 101, 102)
		f.expect(o, nil, 50, 101, 102)
	}
}

func TestAMostlyNewRequestWaitsForNoRunningJob(t *testing.T) {
	f := newFixture(t)
	f.submit(oldRetries(0, 2*lookupsPerJob))
	f.StartPrecheck(f.now)
	f.now += 5 * slowJob
	o := f.submit(prepare(newOpsPerLookup, 0))
	f.StartPrecheck(f.now)
	f.lookups[1](receiptsAt(0))
	f.answer(f.forward(), Committed, 1, 2, 3, 4, 5, 6, 7, 8)
	f.expect(o, nil, 1, 2, 3, 4, 5, 6, 7, 8)
}

func TestAFalsePositiveGetsANoteOnlyOnASlowDisk(t *testing.T) {
	for took, want := range map[time.Duration]int{noteAfter / 10: 0, noteAfter: 1} {
		f := newFixture(t)
		f.submit(prepare(1, 0))
		f.StartPrecheck(f.now)
		f.now += took
		f.lookups[0](receiptsAt(0))
		if len(f.vouched) != want {
			t.Errorf("after a look-up of %v, %d notes were asked for", took, len(f.vouched))
		}
	}
}

func TestAFullPrecheckRefusesAFloodsWriteWholeAndAtOnce(t *testing.T) {
	for _, saturated := range []bool{false, true} {
		f := newFixture(t)
		for class := range f.precheck.quotas {
			f.precheck.quotas[class].Add(0, maxLookups)
		}
		if saturated {
			f.admission.StillSaturated(f.now)
		}
		o, partials := f.submitCalls()
		if saturated {
			f.expectPartials(partials)
		} else {
			f.answer(f.forward(), Committed, 101, 102)
			f.expectPartials(partials, []ledger.Position{101, 0, 0, 102})
		}
		f.expect(o, errPrecheckFull)
	}
}
