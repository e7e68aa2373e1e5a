package gateway

import (
	"bytes"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// submitRetries submits three transfers with no bound. This replica's history has the first and the last.
func (f *fixture) submitRetries() (PreparedWrite, *outcome) {
	f.keepsIDs = true
	f.RenewHorizon()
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
