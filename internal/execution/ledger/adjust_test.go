package ledger

import (
	"math"
	"strings"
	"testing"
)

var cardHold = ID{7}

func adjusting(t AdjustTerms) *Op {
	t.Hold = cardHold
	return valid(NewAdjust(ID{8}, t))
}

func changing(changes ...Change) *Op { return adjusting(AdjustTerms{Changes: changes}) }

func guarded(g Guard, legs ...Leg) *Op {
	return valid(NewGuarded(ID{9}, TransactionTerms{Legs: legs}, g))
}

// A scene is three accounts without overdrafts, of which the first has 100, and a bank.
type scene struct {
	*testing.T
	*Accounts
	context Context
}

func newScene(t *testing.T) *scene {
	s := &scene{t, NewAccounts(), *Unbounded()}
	for n, overdraft := range []int64{0, 0, 0, Unlimited} {
		s.expect(opening(n+1, euro, overdraft), Applied)
	}
	s.expect(transfer(4, 1, 100), Applied)
	return s
}

// expect executes an operation, and then checks the first account's balance and held money, if those are given.
func (s *scene) expect(op *Op, want Outcome, money ...int64) {
	s.Helper()
	before := s.Hash()
	s.context.Position++
	if got := s.Execute(op, new(Resolved), &s.context); got != want || got != Applied && s.Hash() != before || s.Audit() != nil {
		s.Fatalf("the %v is %v, want %v; the audit gives %v", op.Kind, got, want, s.Audit())
	}
	if a := s.Get(numbered(1)); len(money) > 0 && (a.Balance != money[0] || a.Held != money[1]) {
		s.Fatalf("the %v leaves %d with %d held, want %v", op.Kind, a.Balance, a.Held, money)
	}
}

func (s *scene) amend(t AmendTerms) { s.expect(valid(NewAmend(ID{6}, t)), Applied) }

func TestAHoldIsIncreasedAndCapturedInParts(t *testing.T) {
	s := newScene(t)
	s.expect(hold(cardHold, 50, leg(1, 2, 60), leg(1, 3, 10)), Applied, 100, 70)
	s.expect(changing(Change{0, 31, 0}), InsufficientFunds, 100, 70)
	s.expect(changing(Change{0, 40, 0}, Change{1, -10, 0}), Applied, 100, 100)
	s.amend(AmendTerms{Account: numbered(3), Close: true})
	s.expect(changing(Change{1, 1, 0}, Change{0, -1, 0}), AccountClosed)
	s.amend(AmendTerms{Account: numbered(1), DebitsBlocked: new(true)})
	s.expect(changing(Change{0, 0, 30}), Applied, 70, 70)
	s.expect(changing(Change{0, 0, 71}), ExceedsHold)
	s.expect(changing(Change{0, -71, 0}), ExceedsHold)
	s.expect(changing(Change{2, 0, 0}), ExceedsHold)
	s.expect(changing(Change{0, math.MaxInt64, 0}), Overflow)
	s.expect(adjusting(AdjustTerms{Expires: 90}), DebitsBlocked)
	s.expect(resolve(cardHold, Post), Applied, 0, 0)
}

func TestADeadlineMovesOnlyLater(t *testing.T) {
	s := newScene(t)
	s.expect(hold(cardHold, 50, leg(1, 2, 60)), Applied)
	s.expect(adjusting(AdjustTerms{Expires: 90}), Applied)
	s.expect(adjusting(AdjustTerms{Expires: 70}), Applied)
	s.context.Time = 89
	s.expect(&Op{Kind: Expiry, ID: cardHold}, UnknownHold)
	s.expect(changing(Change{0, 0, 10}), Applied, 90, 50)
	s.context.Time = 90
	s.expect(adjusting(AdjustTerms{Expires: 200}), HoldExpired)
	s.expect(&Op{Kind: Expiry, ID: cardHold}, Applied, 90, 0)
}

func TestAnAdjustedHoldEndsAsPostedOnlyIfAnythingWasCaptured(t *testing.T) {
	for want, first := range map[Outcome]Change{HoldPosted: {0, 0, 5}, HoldVoided: {0, -5, 0}} {
		for _, last := range []*Op{adjusting(AdjustTerms{Finish: true}), changing(Change{0, -55, 0})} {
			s := newScene(t)
			s.expect(hold(cardHold, 50, leg(1, 2, 60)), Applied)
			s.expect(changing(first), Applied)
			s.expect(last, Applied, 100-first.Capture, 0)
			if s.decision.Ending != want || s.OpenHolds() != 0 {
				t.Errorf("the hold ends as %v, want %v", s.decision.Ending, want)
			}
		}
	}
}

func TestAHoldWhoseLegsCancelIsNotAdjustable(t *testing.T) {
	for _, legs := range [][]Leg{{leg(1, 2, 60), leg(2, 3, 1)}, {}} {
		s := newScene(t)
		s.expect(hold(cardHold, 50, legs...), Applied)
		s.expect(adjusting(AdjustTerms{Finish: true}), HoldNotAdjustable)
	}
}

func TestTheLargestAdjustmentFitsItsBounds(t *testing.T) {
	const amount = 1 << 54
	s, legs, terms := newScene(t), []Leg{}, AdjustTerms{Expires: math.MaxInt64, Memo: make([]byte, MaxMemoBytes)}
	for i := range MaxLegs {
		legs, terms.Changes = append(legs, leg(4, 2, amount)), append(terms.Changes, Change{i, amount / 2, amount / 2})
	}
	s.expect(hold(cardHold, 50, legs...), Applied)
	op := adjusting(terms)
	s.expect(op, Applied)
	block := new(RecordEncoder).Append(nil, op, &Verdict{Outcome: Applied, Details: s.decision.AppendDetails(nil)})
	records, _, ok := DecodeRecords(nil, block, 1, 0, 1)
	if !ok || len(block) > MaxRecordBytes || !records[0].Expand(s.Directory()) || len(records[0].Moved()) != MaxLegs {
		t.Errorf("a record of %d bytes does not come back whole", len(block))
	}
}

func TestConditionsTestTheAccountsBeforeTheTransaction(t *testing.T) {
	s := newScene(t)
	s.expect(hold(cardHold, 50, leg(1, 2, 30)), Applied)
	exactly := func(account int, v Value, n int64) Guard {
		return Guard{Conditions: []Condition{{numbered(account), v, Bound{true, n}, Bound{true, n}}}}
	}
	s.expect(guarded(exactly(1, BalanceValue, 90), leg(1, 2, 10)), ConditionFailed)
	s.expect(guarded(exactly(1, UnheldValue, 100), leg(1, 2, 10)), ConditionFailed)
	s.expect(guarded(exactly(1, VersionValue, 1), leg(1, 2, 10)), ConditionFailed)
	s.expect(guarded(exactly(5, BalanceValue, 0), leg(1, 2, 10)), UnknownAccount)
	s.expect(guarded(exactly(1, BalanceValue, 100), leg(1, 2, 10)), Applied, 90, 30)
	s.expect(guarded(exactly(1, UnheldValue, 60), leg(1, 2, 10)), Applied, 80, 30)
}

func TestASweepMovesWhatIsNeitherHeldNorKept(t *testing.T) {
	s := newScene(t)
	s.expect(hold(cardHold, 50, leg(1, 2, 30)), Applied)
	sweeping := func(keep int64, atMost Bound, legs ...Leg) *Op {
		return guarded(Guard{Sweep: Sweep{numbered(1), numbered(3), keep, atMost}}, legs...)
	}
	s.expect(sweeping(0, Bound{true, 5}), Applied, 95, 30)
	s.expect(sweeping(20, Bound{}, leg(1, 2, 10), leg(4, 1, 3)), Applied, 50, 30)
	s.expect(sweeping(21, Bound{}), Applied, 50, 30)
	s.expect(sweeping(-1, Bound{}), InsufficientFunds)
	s.expect(sweeping(math.MinInt64, Bound{}), Overflow)
	s.expect(guarded(Guard{Sweep: Sweep{Debit: numbered(1), Credit: numbered(5)}}), UnknownCreditAccount)
	s.expect(sweeping(0, Bound{}), Applied, 30, 30)
}

func TestAdjustmentsAndGuardsNameWhatIsWrong(t *testing.T) {
	id, one := ID{1}, Bound{true, 1}
	adjust := func(t AdjustTerms) error {
		_, err := NewAdjust(id, t)
		return err
	}
	guard := func(t TransactionTerms, s Sweep, conditions ...Condition) error {
		_, err := NewGuarded(id, t, Guard{conditions, s})
		return err
	}
	for want, err := range map[string]error{
		"hold is missing":      adjust(AdjustTerms{Finish: true}),
		"id of its own":        adjust(AdjustTerms{Hold: id, Finish: true}),
		"does nothing":         adjust(AdjustTerms{Hold: cardHold}),
		"takes no deadline":    adjust(AdjustTerms{Hold: cardHold, Finish: true, Expires: 1}),
		"has a leg 256":        adjust(AdjustTerms{Hold: cardHold, Changes: []Change{{Leg: MaxLegs}}}),
		"1: leg 0 is changed":  adjust(AdjustTerms{Hold: cardHold, Changes: make([]Change, 2)}),
		"capture -1":           adjust(AdjustTerms{Hold: cardHold, Changes: []Change{{Capture: -1}}}),
		"17 conditions":        guard(TransactionTerms{}, Sweep{}, make([]Condition, MaxConditions+1)...),
		"0: the account is":    guard(TransactionTerms{}, Sweep{}, Condition{}),
		"the value must be":    guard(TransactionTerms{}, Sweep{}, Condition{Account: id, AtLeast: one}),
		"give a lower bound":   guard(TransactionTerms{}, Sweep{}, Condition{Account: id, Value: BalanceValue}),
		"at least 1 and at":    guard(TransactionTerms{}, Sweep{}, Condition{id, BalanceValue, one, Bound{Set: true}}),
		"sweep's debit or":     guard(TransactionTerms{}, Sweep{Debit: id}),
		"hold takes no sweep":  guard(TransactionTerms{Expires: 1}, Sweep{Debit: id, Credit: cardHold}),
		"limit -1 is negative": guard(TransactionTerms{}, Sweep{id, cardHold, 0, Bound{true, -1}}),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestScansOfHoldsDoNotPileUpBehindALongSnapshot(t *testing.T) {
	s := newScene(t)
	s.expect(valid(NewTransaction(cardHold, TransactionTerms{Legs: []Leg{{numbered(1), numbered(2), 100}}, Expires: math.MaxInt64})), Applied)
	long := s.Snapshot()
	holds, balances := string(long.AppendHolds(nil, 0, 1)), string(long.AppendBalances(nil, 0, 4))
	for range 50 {
		scan := s.SnapshotOfHolds()
		s.expect(changing(Change{Capture: 1}), Applied)
		if found := scan.ScanHolds(1, 1, math.MaxInt64, 5); len(found) != 1 || len(s.snapshots) > 2 {
			t.Fatalf("found %v, with %d snapshots", found, len(s.snapshots))
		}
		scan.Release()
	}
	if string(long.AppendHolds(nil, 0, 1)) != holds || string(long.AppendBalances(nil, 0, 4)) != balances {
		t.Error("the long snapshot has changed")
	}
	long.Release()
	s.reclaim()
	if free := len(s.holds.cells.free); free < 50 {
		t.Errorf("only %d cells of 50 replaced rows are free", free)
	}
}
