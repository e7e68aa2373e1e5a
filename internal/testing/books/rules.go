package books

import (
	"math/bits"
	"slices"
	"time"
)

// maxCutsAtOnce is how many cuts one entry may make. Records show their entry only by its time.
const maxCutsAtOnce = 4

var applied = []Result{{Outcome: Applied}}

// reasons are the declines that an operation may get.
type reasons []Result

func (r *reasons) add(holds bool, outcome Outcome, account ID) {
	if holds {
		*r = append(*r, Result{outcome, account})
	}
}

// orApplied returns the results of an operation that must be declined if there is a reason, and may be declined with the others.
func (r reasons) orApplied(others reasons) []Result {
	if len(r) == 0 {
		r = applied
	}
	return append(slices.Clip(r), others...)
}

// Results returns the results that the rules allow for a record's operation.
func (b *Books) Results(r *Record, terms Terms) []Result {
	var must, may reasons
	limit := func(limit, count int, outcome Outcome) {
		must.add(limit > 0 && count >= limit, outcome, ID{})
		may.add(limit == Unknown, outcome, ID{})
	}
	switch r.Kind {
	case Opening:
		if b.accounts[r.ID] != nil {
			return []Result{{Outcome: AccountExists}}
		}
		limit(terms.MaxAccounts, len(b.opened), TooManyAccounts)
	case Transfer, Transaction, Guarded:
		must, may = b.declinePayment(&r.Op, terms)
		if r.Kind == Transfer && must != nil {
			return []Result{{Outcome: must[0].Outcome}}
		}
		if r.Expires != 0 {
			must.add(r.Time >= r.Expires, HoldExpired, ID{})
			limit(terms.MaxHolds, len(b.open), TooManyHolds)
			must.add(r.Party != 0 && terms.MaxHolds > 0 && len(b.open)+b.holdsOf[r.Party] >= terms.MaxHolds, TooManyHolds, ID{})
		}
	case Resolve, Adjust:
		ending, ended := b.ended[r.HoldKey()]
		ended = ended && b.knowsOf(&r.Op, b.endedLegs[r.HoldKey()])
		if h := b.open[r.HoldKey()]; h != nil {
			refused := b.declineStranger(h, &r.Op, terms.Version >= 8)
			if terms.Version == 0 && !slices.Contains(refused, r.Result) {
				refused = b.declineStranger(h, &r.Op, r.Kind == Adjust || refused != nil || r.Outcome == NotOwner)
			}
			if refused != nil {
				return refused
			}
			must.add(r.Time >= h.deadline(), HoldExpired, ID{})
			if must == nil && r.Kind == Adjust {
				must = b.declineAdjust(h, &r.Op, terms)
			}
		} else {
			must.add(ended, ending.Outcome, ID{})
			must.add(!ended || ending.End < terms.Oldest, UnknownHold, ID{})
		}
	case Assign:
		must.add(b.accounts[r.Account] == nil, UnknownAccount, ID{})
	case Amend:
		must = b.declineAmend(&r.Op)
		may.add(r.Close && b.accounts[r.Account] != nil && b.accounts[r.Account].holdsInDoubt > 0, AccountNotEmpty, ID{})
	case Cut: // the documents don't say whether the previous cut's rows count, or this one's
		rows, gap := len(b.opened)+len(b.open), int(time.Duration(r.Time-b.cutTime).Microseconds())
		endedByAge := terms.TimeStoodStill && terms.mayBeFromVersion6()
		must.add(gap < min(rows, b.cutRows)/1000*1000 && !endedByAge, TooManyCuts, ID{})
		may.add(gap < max(rows, b.cutRows) || b.Partial, TooManyCuts, ID{})
		if terms.mayBeFromVersion6() {
			entryIsFull := r.Time == b.cutTime && b.cutsAtOnce >= maxCutsAtOnce
			may.add(gap < max(rows, b.cutRows)+b.mostExtraLegs || entryIsFull, TooManyCuts, ID{})
		}
	case Expiry, HoldEnd:
	}
	return must.orApplied(may)
}

// declinePayment tests any conditions, then the legs with any sweep, and then the limits.
func (b *Books) declinePayment(op *Op, terms Terms) (must, may reasons) {
	if failed := b.declineConditions(op); failed != nil {
		return failed, nil
	}
	swept, fits := b.swept(op)
	legs := op.WithSweep(swept)
	must = b.declineForeignDebits(op)
	if must == nil {
		must = b.declineLegs(legs, terms)
	}
	if !fits && (op.Party == 0 || b.Owner(op.Sweep.Debit) == op.Party) {
		must.add(true, Overflow, op.Sweep.Debit)
	}
	if must != nil {
		return must, nil
	}
	if own := b.declinePartysPayers(op, legs); own != nil {
		return own, nil
	}
	return b.declineNetChanges(legs, op.Expires != 0, terms)
}

// declineLegs finds the first reason to decline the first leg that has any.
func (b *Books) declineLegs(legs []Leg, terms Terms) reasons {
	for _, leg := range legs {
		debit, credit := b.accounts[leg.Debit], b.accounts[leg.Credit]
		switch {
		case leg.Debit == leg.Credit:
			return reasons{{SameAccount, leg.Debit}}
		case debit == nil:
			return reasons{{UnknownDebitAccount, leg.Debit}}
		case credit == nil:
			return reasons{{UnknownCreditAccount, leg.Credit}}
		case debit.Currency != credit.Currency:
			return reasons{{CurrencyMismatch, leg.Debit}, {CurrencyMismatch, leg.Credit}}
		case debit.Closed:
			return reasons{{AccountClosed, leg.Debit}}
		case credit.Closed:
			return reasons{{AccountClosed, leg.Credit}}
		case debit.DebitsBlocked && !terms.Admin:
			return reasons{{DebitsBlocked, leg.Debit}}
		case credit.CreditsBlocked:
			return reasons{{CreditsBlocked, leg.Credit}}
		}
	}
	return nil
}

// declineNetChanges finds the first account whose balance would overflow, or else the first that lacks funds. A hold must also
// leave each account's `held` within 64 bits. No read shows what holds will pay to an account, so a ledger is free to bound that too.
func (b *Books) declineNetChanges(legs []Leg, reserves bool, terms Terms) (must, may reasons) {
	changes := b.netChanges(legs)
	if i := slices.IndexFunc(changes, change.overflows); i >= 0 {
		must = reasons{{Overflow, changes[i].ID}}
	} else if i := slices.IndexFunc(changes, change.lacksFunds); i >= 0 {
		must = reasons{{InsufficientFunds, changes[i].ID}}
	}
	for _, c := range changes {
		must.add(reserves && c.net.negative() && !sumOf(c.Held).minus(c.net).fits(), Overflow, c.ID)
		may.add(reserves && !c.net.negative() && !c.incoming.plus(c.net).fits(), Overflow, c.ID)
	}
	if i := slices.IndexFunc(changes, func(c change) bool { return !c.net.fits() }); i >= 0 && must == nil {
		must.add(terms.isFromVersion6(), Overflow, changes[i].ID)
		may.add(terms.mayBeFromVersion6(), Overflow, changes[i].ID)
	}
	return must, may
}

func (b *Books) declineAmend(op *Op) (r reasons) {
	a := b.accounts[op.Account]
	if a == nil {
		return reasons{{Outcome: UnknownAccount}}
	}
	r.add(a.Closed, AccountClosed, ID{})
	r.add(op.IfVersion != nil && *op.IfVersion != a.Version, VersionConflict, ID{})
	r.add(op.Close && (a.Balance != 0 || a.holds > 0), AccountNotEmpty, ID{})
	return r
}

// A change is what some legs together do to one account.
type change struct {
	*account
	net sum
}

// netChanges lists the accounts of some legs, in order of first appearance.
func (b *Books) netChanges(legs []Leg) []change {
	changes := make([]change, 0, 2)
	add := func(id ID, amount int64) {
		i := slices.IndexFunc(changes, func(c change) bool { return c.ID == id })
		if i < 0 {
			i, changes = len(changes), append(changes, change{account: b.accounts[id]})
		}
		changes[i].net = changes[i].net.plus(sumOf(amount))
	}
	for _, leg := range legs {
		add(leg.Debit, -leg.Amount)
		add(leg.Credit, leg.Amount)
	}
	return changes
}

// extreme returns the balance after the change, if every open hold that goes the same way is posted too.
func (c change) extreme() sum {
	if c.net.negative() {
		return sumOf(c.Balance).plus(c.net).minus(sumOf(c.Held))
	}
	return sumOf(c.Balance).plus(c.net).plus(c.incoming)
}

func (c change) overflows() bool { return !c.extreme().fits() }

func (c change) lacksFunds() bool {
	return c.net.negative() && c.Overdraft != Unlimited && c.extreme().plus(sumOf(c.Overdraft)).negative()
}

// A sum is a signed integer of 128 bits.
type sum struct{ high, low uint64 }

func sumOf(n int64) sum      { return sum{uint64(n >> 63), uint64(n)} }
func (s sum) negative() bool { return int64(s.high) < 0 }
func (s sum) fits() bool     { return s == sumOf(int64(s.low)) }

func (s sum) plus(t sum) sum {
	low, carry := bits.Add64(s.low, t.low, 0)
	return sum{s.high + t.high + carry, low}
}

func (s sum) minus(t sum) sum {
	low, borrow := bits.Sub64(s.low, t.low, 0)
	return sum{s.high - t.high - borrow, low}
}
