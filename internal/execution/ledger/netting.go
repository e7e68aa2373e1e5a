package ledger

import "math/bits"

// The rules of a [Transaction] are multilateral netting. Accounts and blocks are checked leg by leg. Limits
// then apply to each account's net change, so a circle of debts settles in any order of its legs.

// A net is the sum of a transaction's legs for one account.
type net struct {
	account Ordinal
	change  int128 // in minor units
	held    int64  // of the account's balance so far; [Accounts.checkNets] sets it
}

func (a *Accounts) decideTransaction(d *Decision, op *Op, resolved *Resolved, c *Context) Outcome {
	overdue := op.IsHold() && c.Time >= op.expires()
	if op.Kind == Guarded && (!overdue || c.OrdersGuardedDeclines) {
		if outcome := a.testConditions(d, op, c); outcome != Applied {
			return outcome
		}
	}
	if overdue {
		return HoldExpired
	}
	var logged []byte
	switch {
	case resolved != nil && resolved.legs != nil:
		d.legs, logged = append(d.legs[:0], resolved.legs...), resolved.Logged
	case op.shortLegs:
		d.legs = decodeShortLegs(d.legs[:0], op.terms, MaxLegs)
	default:
		d.legs = a.directory.findLegs(d.legs[:0], []Op{*op})
	}
	a.warmLongTransaction(d.legs)
	if op.Kind == Guarded {
		if outcome := a.decideSweep(d, op, c); outcome != Applied {
			return outcome
		}
	}
	if outcome, declined := a.checkLegs(d, op, c); outcome != Applied {
		d.DeclinedAccount = declined
		return outcome
	}
	if !op.IsHold() {
		d.postNets()
	} else if outcome := a.decideHold(d, op, logged, c); outcome != Applied {
		return outcome
	}
	// This check comes last, so that every other decline is the same with it as without.
	for i := 0; c.BoundsNets && i < len(d.nets); i++ {
		if n := &d.nets[i]; !n.change.fitsInt64() {
			d.DeclinedAccount = a.directory.ID(n.account)
			return Overflow
		}
	}
	return Applied
}

// checkLegs sets a decision's nets from its legs. If the accounts don't allow them, it returns the first account that fails.
func (a *Accounts) checkLegs(d *Decision, op *Op, c *Context) (Outcome, ID) {
	if outcome, declined := a.checkAccounts(d, op, c); outcome != Applied {
		return outcome, declined
	}
	d.sumLegs()
	outcome, o := a.checkNetsFor(c, d.nets)
	if outcome != Applied {
		return outcome, a.directory.ID(o)
	}
	return Applied, ID{}
}

// checkAccounts makes the checks of a decision's legs that do not depend on their amounts.
func (a *Accounts) checkAccounts(d *Decision, op *Op, c *Context) (Outcome, ID) {
	if c.Writer.party != 0 {
		if account, found := a.foreignDebit(d, op, c); found {
			return NotOwner, account
		}
	}
	for i := range d.legs {
		leg := &d.legs[i]
		if !a.has(leg.Parties) {
			return missingAccount(op, i, leg.Parties)
		}
		if outcome, o := a.checkParties(leg.Parties, c); outcome != Applied {
			return outcome, a.directory.ID(o)
		}
	}
	return Applied, ID{}
}

// missingAccount returns the outcome of a leg that does not have two accounts.
func missingAccount(op *Op, i int, found Parties) (Outcome, ID) {
	var leg Leg
	switch {
	case i == op.legCount():
		s := op.sweep()
		leg = Leg{Debit: s.Debit, Credit: s.Credit}
	case op.shortLegs:
		return UnknownDebitAccount, ID{} // only a damaged record names an ordinal that does not exist
	default:
		leg = op.Transaction().Legs[i]
	}
	switch {
	case leg.Debit == leg.Credit:
		return SameAccount, leg.Debit
	case found.Debit == 0:
		return UnknownDebitAccount, leg.Debit
	default:
		return UnknownCreditAccount, leg.Credit
	}
}

// checkParties checks that money may move between two accounts that exist.
func (a *Accounts) checkParties(p Parties, c *Context) (Outcome, Ordinal) {
	switch {
	case p.Debit == p.Credit:
		return SameAccount, p.Debit
	case !sameCurrency(a.row(p.Debit), a.row(p.Credit)):
		_, _ = a.checkedRow(p.Debit), a.checkedRow(p.Credit) // otherwise checkNets verifies the rows
		return CurrencyMismatch, p.Credit
	case a.amendments.length == 0:
		return Applied, 0
	}
	debit, credit := a.standingOf(p.Debit).bars, a.standingOf(p.Credit).bars
	switch {
	case debit&closed != 0:
		return AccountClosed, p.Debit
	case credit&closed != 0:
		return AccountClosed, p.Credit
	case debit&debitsBlocked != 0 && !a.directory.writer(c.Writer).Admin:
		return DebitsBlocked, p.Debit
	case credit&creditsBlocked != 0:
		return CreditsBlocked, p.Credit
	}
	return Applied, 0
}

// checkNets returns the first account that would overflow, or else the first that lacks the funds.
//
// A balance must fit in 64 bits whichever of the open holds are posted. That is why posting can't fail.
func (a *Accounts) checkNets(nets []net) (outcome Outcome, declined Ordinal) {
	outcome = Applied
	for i := range nets {
		n := &nets[i]
		r := a.checkedRow(n.account)
		after, s := wide(r.balance).plus(n.change), a.standingAt(n.account, r)
		lowest, highest := after.minus(wide(s.held)), after.plus(int128{low: s.incoming})
		if !lowest.fitsInt64() || !highest.fitsInt64() {
			return Overflow, n.account
		}
		n.held = s.held
		if a.lacksFunds(n.account, r, s, int64(lowest.low)) && n.change.negative() && outcome == Applied {
			outcome, declined = InsufficientFunds, n.account
		}
	}
	return outcome, declined
}

// lacksFunds reports whether a balance would be past the overdraft that is in force for an account.
func (a *Accounts) lacksFunds(o Ordinal, r *accountRow, s *standing, balance int64) bool {
	if s.version != 0 {
		return passes(balance, s.overdraft)
	}
	return a.overdrawn(o, r, balance)
}

// passes reports whether a balance is further below zero than an overdraft allows.
func passes(balance, overdraft int64) bool { return overdraft != Unlimited && balance < -overdraft }

// postNets moves the money. Without [Context.BoundsNets] a net need not fit in 64 bits, but the balance that it leaves does, so the sum may wrap.
func (d *Decision) postNets() {
	for i := range d.nets {
		d.post(d.nets[i].account, int64(d.nets[i].change.low))
	}
}

// A netting is the working memory that turns legs into nets.
type netting struct {
	legs  []shortLeg
	nets  []net // in the order in which the legs first name their accounts
	table [8 * MaxLegs]uint16
}

// fewLegs is the most legs whose nets are found faster without a hash table.
const fewLegs = 4

// sumLegs sets the nets.
func (n *netting) sumLegs() {
	if len(n.legs) > fewLegs {
		n.sumManyLegs()
		return
	}
	nets := n.nets[:0]
	for _, leg := range n.legs {
		nets = addToNet(addToNet(nets, leg.Debit, -leg.amount), leg.Credit, leg.amount)
	}
	n.nets = nets
}

func addToNet(nets []net, o Ordinal, amount int64) []net {
	for i := range nets {
		if nets[i].account == o {
			nets[i].change = nets[i].change.plus(wide(amount))
			return nets
		}
	}
	return append(nets, net{account: o, change: wide(amount)})
}

// sumManyLegs has a table with open addressing, which holds a net's index plus one.
func (n *netting) sumManyLegs() {
	sizeBits := 3 + bits.Len(uint(max(len(n.legs), 1)-1))
	table := n.table[:1<<sizeBits]
	clear(table)
	nets := n.nets[:0]
	add := func(o Ordinal, amount int64) {
		at := int(uint32(o) * 0x9e3779b1 >> (32 - sizeBits))
		for ; table[at] != 0; at = (at + 1) & (len(table) - 1) {
			if found := &nets[table[at]-1]; found.account == o {
				found.change = found.change.plus(wide(amount))
				return
			}
		}
		nets = append(nets, net{account: o, change: wide(amount)})
		table[at] = uint16(len(nets))
	}
	for _, leg := range n.legs {
		add(leg.Debit, -leg.amount)
		add(leg.Credit, leg.amount)
	}
	n.nets = nets
}
