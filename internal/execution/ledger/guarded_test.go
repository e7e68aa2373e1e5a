package ledger

import (
	"math"
	"testing"
)

func TestAGuardedTransactionGetsTheFirstDeclineThatApplies(t *testing.T) {
	failing := Guard{Conditions: []Condition{{Account: numbered(2), Value: BalanceValue, AtLeast: Bound{true, 1}}}}
	overflowing := func(credit int) Guard {
		return Guard{Sweep: Sweep{Debit: numbered(1), Credit: numbered(credit), Keep: math.MinInt64}}
	}
	for _, c := range []struct {
		op                 *Op
		inVersion7, wanted Outcome
	}{
		{valid(NewGuarded(ID{9}, TransactionTerms{Expires: 1}, failing)), HoldExpired, ConditionFailed},
		{guarded(overflowing(2), leg(6, 2, 1)), Overflow, UnknownDebitAccount},
		{guarded(overflowing(5)), Overflow, CurrencyMismatch},
		{guarded(overflowing(2), leg(3, 2, 1)), Overflow, Overflow},
	} {
		for ordered, want := range map[bool]Outcome{false: c.inVersion7, true: c.wanted} {
			s := newScene(t)
			s.expect(opening(5, Currency{'U', 'S', 'D'}, 0), Applied)
			s.context.Time, s.context.OrdersGuardedDeclines = 2, ordered
			s.expect(c.op, want)
			r, _ := s.lastRecord(c.op)
			r.Time = s.context.Time
			if err := s.Reexecute(r); err != nil {
				t.Error(err)
			}
		}
	}
}
