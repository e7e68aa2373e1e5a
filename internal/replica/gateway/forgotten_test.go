package gateway

import (
	"bytes"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// submitRetries submits three transfers with no bound. This replica's history has the first and the last.
func (f *fixture) submitRetries() (PreparedWrite, *outcome) {
	w := prepare(3, 0, 2)
	o := f.submit(w)
	f.StartPrecheck(f.now)
	f.lookups[0](receiptsAt(90, 77))
	return w, o
}

// answerRemembering plays a primary that has forgotten the ids before a position.
func (f *fixture) answerRemembering(from ledger.Position, m Forward) {
	if m.Since != 0 && m.Since < from {
		f.answer(m, Stale)
		return
	}
	f.answer(m, Committed, []ledger.Position{201, 202, 203, 204}[:m.Count]...)
}

func TestOldRetriesStayOutOfTheLogWhileTheirIDsAreRemembered(t *testing.T) {
	f := newFixture(t)
	_, o := f.submitRetries()
	f.answerRemembering(77, f.forward())
	f.expect(o, nil, 90, 201, 77)
}

// The id may have run again since, in a part of the log that this replica has not executed.
func TestAReceiptThatTheClusterHasForgottenAnswersNoRetry(t *testing.T) {
	f := newFixture(t)
	w, o := f.submitRetries()
	neighbour := f.submit(prepare(1))
	f.answerRemembering(78, f.forward())
	if o.calls+neighbour.calls != 0 {
		t.Fatalf("the clients were told %+v and %+v", *o, *neighbour)
	}
	again := f.forward()
	if !bytes.HasPrefix(again.Body, w.Ops) {
		t.Errorf("the second batch lacks a part of the request: %x", again.Body)
	}
	f.answerRemembering(78, again)
	f.expect(o, nil, 201, 202, 203)
	f.expect(neighbour, nil, 204)
	if !f.Idle() || f.shares.LocalBytes() != 0 {
		t.Errorf("%d bytes are unanswered", f.shares.LocalBytes())
	}
}

// The later attempt may run anew, once the cluster has forgotten the id. The client must then learn of that payment.
func TestOnlyTheLatestAttemptAnswersAWriteWithNoBoundIfIDsAreForgotten(t *testing.T) {
	for forgets, want := range map[bool]ledger.Position{false: 77, true: 201} {
		f := newFixture(t)
		f.forgets = forgets
		o := f.submit(prepare(1))
		first := f.forward()
		f.changeView()
		second := f.forward()
		f.answer(first, Committed, 77)
		f.answer(second, Committed, 201)
		f.expect(o, nil, want)
	}
}

// Since does not protect an id that ran before it, so the later attempt may run that id anew.
func TestAnEarlierAttemptsReceiptFromBeforeSinceAnswersNoWrite(t *testing.T) {
	f, w := newFixture(t), prepare(1)
	w.SetSince(78)
	o := f.submit(w)
	first := f.forward()
	f.changeView()
	second := f.forward()
	f.answer(first, Committed, 77)
	f.answer(second, Committed, 201)
	f.expect(o, nil, 201)
}

// The setting commits between the two attempts, and this replica has yet to execute it.
func TestAnEarlierAttemptHidesNoPaymentJustAfterRetainIDsIsSet(t *testing.T) {
	f := newFixture(t)
	o := f.submit(prepare(1))
	first := f.forward()
	f.changeView()
	second := f.forward()
	f.OnResult(f.now, &f.state, Result{Attempt: first.Attempt, Verdict: Committed, Receipts: []ledger.Receipt{{Position: 77, Duplicate: true}}})
	f.forgets = true
	if second.Since != 0 && second.Since <= 77 {
		return // the primary would refuse that attempt
	}
	f.answer(second, Committed, 201)
	f.expect(o, nil, 201)
}
