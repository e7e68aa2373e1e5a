package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// A [Guarded] is a transaction with conditions, which test the accounts just before it, and perhaps a sweep, which is a last leg whose amount
// execution computes. Its terms begin as a transaction's do, so it shares that kind's short form, rules and holds.
//
//	terms:     a transaction's terms before the memo, len(conditions), conditions, sweep, uvarint(len(memo)), memo
//	condition: account, value + 4 if at least + 8 if at most, [varint(at least)], [varint(at most)]
//	sweep:     0, or else 1 + 8 if at most, debit, credit, varint(keep), [varint(at most)]
//
// The details of an applied record with a sweep are uvarint(amount).

const (
	// MaxConditions bounds the conditions of a [Guarded].
	MaxConditions = 16
	// MaxGuardBytes bounds what conditions and a sweep add to a transaction.
	MaxGuardBytes = 1 + MaxConditions*(idBytes+1+2*binary.MaxVarintLen64) + 1 + 2*idBytes + 2*binary.MaxVarintLen64

	sweepFlag, valueMask, atLeastFlag, atMostFlag = 1, 3, 4, 8
)

// A Value is what a [Condition] tests of an account.
type Value uint8

// The values. Their numbers are stored on disk.
const (
	BalanceValue Value = iota + 1
	UnheldValue        // the balance less what is held
	VersionValue
)

func (v Value) String() string {
	if v < BalanceValue || v > VersionValue {
		return fmt.Sprintf("value-%d", uint8(v))
	}
	return [...]string{"balance", "unheld", "version"}[v-BalanceValue]
}

// A Bound is an optional limit, which is inclusive.
type Bound struct {
	Set   bool
	Limit int64
}

// BoundOf returns the bound that is not set for nil.
func BoundOf(limit *int64) Bound {
	if limit == nil {
		return Bound{}
	}
	return Bound{true, *limit}
}

// Pointer is the inverse of [BoundOf].
func (b Bound) Pointer() *int64 {
	if !b.Set {
		return nil
	}
	return new(b.Limit)
}

func (b Bound) or(unset int64) int64 {
	if !b.Set {
		return unset
	}
	return b.Limit
}

func (b Bound) append(to []byte) []byte {
	if !b.Set {
		return to
	}
	return binary.AppendVarint(to, b.Limit)
}

func cutBound(b []byte, set bool) (bound Bound, rest []byte) {
	if !set {
		return bound, b
	}
	limit, rest, _ := varint(b)
	return Bound{true, limit}, rest
}

// A Condition requires a value of an account to lie within some bounds.
type Condition struct {
	Account         ID
	Value           Value
	AtLeast, AtMost Bound
}

// A Sweep moves the debit account's balance, after the legs, less what is held and less Keep. It moves at least zero.
type Sweep struct {
	Debit, Credit ID // zero if there is no sweep
	Keep          int64
	AtMost        Bound
}

// Exists reports whether there is a sweep.
func (s *Sweep) Exists() bool { return *s != Sweep{} }

// A Guard is what a [Guarded] has besides a transaction's terms.
type Guard struct {
	Conditions []Condition
	Sweep      Sweep
}

// NewGuarded returns a valid operation, or an error that names the leg, condition or field at fault. Those count from 0.
func NewGuarded(id ID, t TransactionTerms, g Guard) (Op, error) {
	op, err := NewTransaction(id, t)
	if err := cmp.Or(err, g.validate(len(t.Legs), t.Expires != 0)); err != nil {
		return Op{}, err
	}
	op.Kind, op.terms = Guarded, g.append(op.terms)
	return op, nil
}

// AppendGuarded is [NewGuarded] and then [Op.Append], without the copy between them.
func AppendGuarded(b []byte, id ID, t *TransactionTerms, g *Guard) ([]byte, error) {
	op := Op{ID: id, Memo: t.Memo}
	if err := cmp.Or(t.validate(), g.validate(len(t.Legs), t.Expires != 0), op.validateID(), op.validateMemo()); err != nil {
		return nil, err
	}
	return op.appendMemo(g.append(t.appendAfterLegs(AppendLegs(appendID(append(b, byte(Guarded)), &id), t.Legs)))), nil
}

func (g *Guard) append(b []byte) []byte {
	b = append(b, byte(len(g.Conditions)))
	for _, c := range g.Conditions {
		b = append(appendID(b, &c.Account), byte(c.Value)|flagIf(c.AtLeast.Set, atLeastFlag)|flagIf(c.AtMost.Set, atMostFlag))
		b = c.AtMost.append(c.AtLeast.append(b))
	}
	s := &g.Sweep
	if !s.Exists() {
		return append(b, 0)
	}
	b = appendID(appendID(append(b, sweepFlag|flagIf(s.AtMost.Set, atMostFlag)), &s.Debit), &s.Credit)
	return s.AtMost.append(binary.AppendVarint(b, s.Keep))
}

// ErrSweepLacksAccount reports a sweep without one of its accounts.
var ErrSweepLacksAccount = errors.New("the sweep's debit or credit account is missing or all zeros")

func (g *Guard) validate(legs int, hold bool) error {
	if len(g.Conditions) > MaxConditions {
		return fmt.Errorf("the transaction has %d conditions: it may have at most %d", len(g.Conditions), MaxConditions)
	}
	for i := range g.Conditions {
		if err := g.Conditions[i].validate(); err != nil {
			return fmt.Errorf("condition %d: %w", i, err)
		}
	}
	switch s := &g.Sweep; {
	case !s.Exists():
	case s.Debit == ID{} || s.Credit == ID{}:
		return ErrSweepLacksAccount
	case hold:
		return errors.New("a hold takes no sweep: give the amount to reserve in a leg")
	case legs == MaxLegs:
		return fmt.Errorf("a sweep counts as a leg, so it may follow at most %d others", MaxLegs-1)
	case s.AtMost.Limit < 0:
		return fmt.Errorf("the sweep's limit %d is negative: to move money the other way, swap debit and credit", s.AtMost.Limit)
	}
	return nil
}

func (c *Condition) validate() error {
	switch {
	case c.Account == ID{}:
		return errors.New("the account is missing or all zeros")
	case c.Value < BalanceValue || c.Value > VersionValue:
		return errors.New("the value must be the balance, the unheld balance or the version")
	case !c.AtLeast.Set && !c.AtMost.Set:
		return errors.New("give a lower bound, an upper bound or both")
	case c.AtLeast.or(math.MinInt64) > c.AtMost.or(math.MaxInt64):
		return fmt.Errorf("no value is at least %d and at most %d", c.AtLeast.Limit, c.AtMost.Limit)
	}
	return nil
}

// Guard returns the conditions and the sweep of a valid [Guarded]. [Op.Transaction] returns the rest.
func (op *Op) Guard() Guard { return op.guardIn(nil) }

// guardIn is [Op.Guard], and appends the conditions to a buffer.
func (op *Op) guardIn(conditions []Condition) Guard {
	_, rest, _ := uvarint(op.afterLegs())
	_, rest, _ = shortBytes(rest, MaxReferenceBytes)
	_, rest, _ = optionalID(rest)
	g, _ := cutGuard(rest, conditions)
	return g
}

// sweep returns the sweep of a valid [Guarded].
func (op *Op) sweep() Sweep { return op.guardIn(make([]Condition, 0, MaxConditions)).Sweep }

// cutGuard returns no rest if the guard is malformed.
func cutGuard(b []byte, conditions []Condition) (g Guard, rest []byte) {
	if len(b) == 0 || b[0] > MaxConditions {
		return g, nil
	}
	rest = b[1:]
	for range b[0] {
		if len(rest) <= idBytes || rest[idBytes] > valueMask|atLeastFlag|atMostFlag {
			return g, nil
		}
		c, flags := Condition{Account: ID(rest), Value: Value(rest[idBytes] & valueMask)}, rest[idBytes]
		c.AtLeast, rest = cutBound(rest[idBytes+1:], flags&atLeastFlag != 0)
		c.AtMost, rest = cutBound(rest, flags&atMostFlag != 0)
		conditions = append(conditions, c)
	}
	g.Conditions = conditions
	switch {
	case len(rest) > 0 && rest[0] == 0:
		return g, rest[1:]
	case len(rest) <= 1+2*idBytes || rest[0]&^atMostFlag != sweepFlag || ID(rest[1:]) == ID{}:
		return g, nil
	}
	s, limited := &g.Sweep, rest[0]&atMostFlag != 0
	s.Debit, s.Credit = ID(rest[1:]), ID(rest[1+idBytes:])
	s.Keep, rest, _ = varint(rest[1+2*idBytes:])
	s.AtMost, rest = cutBound(rest, limited)
	return g, rest
}

// skipGuard checks the guard of a transaction. It returns no rest if the guard is not valid.
func skipGuard(b []byte, legs int, hold bool) (rest []byte) {
	g, rest := cutGuard(b, make([]Condition, 0, MaxConditions))
	if g.validate(legs, hold) != nil {
		return nil
	}
	return rest
}

func (a *Accounts) testConditions(d *Decision, op *Op, c *Context) Outcome {
	g := op.guardIn(make([]Condition, 0, MaxConditions))
	for i := range g.Conditions {
		if outcome := a.test(&g.Conditions[i], c); outcome != Applied {
			d.DeclinedAccount = g.Conditions[i].Account
			return outcome
		}
	}
	return Applied
}

// decideSweep adds any sweep to the decision's legs. The rules of a transaction then apply to all those legs.
func (a *Accounts) decideSweep(d *Decision, op *Op, c *Context) Outcome {
	s := op.sweep()
	if !s.Exists() {
		return Applied
	}
	leg, fits := shortLeg{Parties: Parties{a.find(&s.Debit), a.find(&s.Credit)}}, true
	if !a.mayDebit(leg.Debit, c) {
		d.DeclinedAccount = s.Debit
		return NotOwner
	}
	if leg.Known() {
		leg.amount, fits = a.amountToSweep(&s, leg.Debit, d.legs)
	}
	d.legs, d.details = append(d.legs, leg), binary.AppendUvarint(d.details, uint64(leg.amount))
	if fits {
		return Applied
	}
	if c.OrdersGuardedDeclines {
		if outcome, declined := a.checkAccounts(d, op, c); outcome != Applied {
			d.DeclinedAccount = declined
			return outcome
		}
	}
	d.DeclinedAccount = s.Debit
	return Overflow
}

func (a *Accounts) test(c *Condition, context *Context) Outcome {
	o := a.find(&c.Account)
	if !a.mayDebit(o, context) {
		return NotOwner
	} else if o == 0 {
		return UnknownAccount
	}
	var value int64
	switch s := a.standingOf(o); c.Value {
	case BalanceValue:
		value = a.Balance(o)
	case UnheldValue:
		value = a.Balance(o) - s.held
	case VersionValue:
		value = int64(s.version)
	}
	if value < c.AtLeast.or(math.MinInt64) || value > c.AtMost.or(math.MaxInt64) {
		return ConditionFailed
	}
	return Applied
}

func (a *Accounts) amountToSweep(s *Sweep, debit Ordinal, legs []shortLeg) (amount int64, fits bool) {
	free := wide(a.Balance(debit)).minus(wide(a.standingOf(debit).held)).minus(wide(s.Keep))
	for _, leg := range legs {
		if leg.Debit == debit {
			free = free.minus(wide(leg.amount))
		}
		if leg.Credit == debit {
			free = free.plus(wide(leg.amount))
		}
	}
	switch {
	case free.negative():
		return 0, true
	case !free.fitsInt64():
		return s.AtMost.Limit, s.AtMost.Set
	}
	return min(int64(free.low), s.AtMost.or(math.MaxInt64)), true
}

func (r *StoredRecord) decodeSwept() bool {
	amount, rest, ok := uvarint(r.details)
	r.Swept = int64(amount)
	return ok && len(rest) == 0 && r.Swept >= 0 && new(r.Op.sweep()).Exists()
}

func (op *Op) describeGuard() string {
	g := op.Guard()
	return fmt.Sprintf(" conditions=%q sweep=%q", fmt.Sprint(g.Conditions), fmt.Sprint(g.Sweep))
}
