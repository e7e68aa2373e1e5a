package randomlog

import (
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/delegation"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// This file draws what cluster version 7 added: parties, fronts, adjustments, guards, and "after" in entries.

const additionsVersion = 7

// parties is how many parties a log has, besides party 0.
const parties = 2

func (g *generator) hasAdditions() bool { return g.additions && g.roster.Version >= additionsVersion }

func (g *generator) party() ledger.Party { return ledger.Party(g.rng.IntN(parties + 1)) }

// drawAdditions adds an entry that needs version 7.
func (g *generator) drawAdditions() {
	switch n := g.rng.IntN(10); {
	case n < 1:
		g.sendAs(ledger.Writer{Name: "ann", Admin: true}, drawOps(3, g.assign))
	case n < 4:
		g.drawLifeOfAHold()
	default:
		g.sendAs(g.anyWriter(), drawOps(oneOf(g, 1, 3, 8), g.addedOperation))
	}
}

func (g *generator) anyWriter() ledger.Writer {
	party := g.party()
	return ledger.Writer{Name: fmt.Sprint("party-", party), Party: party, Front: oneOf(g, "", "", "front-1")}
}

// sendAs adds an entry of one request, whose caller may have given an "after".
func (g *generator) sendAs(writer ledger.Writer, ops []ledger.Op) {
	var body []byte
	if g.oneIn(2) {
		body = ledger.Afters{{Count: len(ops), Since: oneOf(g, 1, g.recentPosition(), 1<<40)}}.Encode()
	}
	g.add(vsr.KindOperations, append(body, g.request(writer, ops)...))
}

// drawLifeOfAHold places a hold that is likely to be applied, and has several writers adjust and resolve it.
func (g *generator) drawLifeOfAHold() {
	var terms ledger.TransactionTerms
	for range oneOf(g, 1, 2, 3, 40) {
		terms.Legs = append(terms.Legs, ledger.Leg{Debit: g.accounts[g.rng.IntN(2)], Credit: oneOf(g, g.accounts[0], g.accounts[1], g.account()), Amount: 10})
		if leg := &terms.Legs[len(terms.Legs)-1]; leg.Debit == leg.Credit {
			leg.Debit, leg.Credit = g.accounts[0], g.accounts[1]
		}
	}
	terms.Reference = oneOf(g, "", "order")
	lifetime := oneOf(g, time.Second, time.Hour)
	hold, expires := g.hold(g.datedID(0), terms, lifetime), g.now+int64(lifetime)
	g.sendAs(firstWriter, []ledger.Op{hold})
	for range oneOf(g, 1, 3, 6) {
		op := g.adjust(g.datedID(0), hold.ID, len(terms.Legs), expires)
		if g.oneIn(6) {
			op = must(ledger.NewResolve(op.ID, ledger.ResolveTerms{Hold: hold.ID, HoldParty: new(ledger.Party(0)), Action: oneOf(g, ledger.Post, ledger.Void)}))
		}
		g.sendAs(oneOf(g, firstWriter, g.anyWriter()), []ledger.Op{op})
	}
}

func (g *generator) addedOperation() ledger.Op {
	switch n := g.rng.IntN(10); {
	case n < 3:
		return g.guarded(g.newID())
	case n < 5 && len(g.holds) > 0:
		return g.adjust(g.newID(), earlier(g, g.holds), 3, g.now)
	case n < 6:
		return g.assign()
	}
	return g.operation()
}

func (g *generator) assign() ledger.Op {
	account := oneOf(g, g.accounts[g.rng.IntN(2)], g.account())
	return must(ledger.NewAssign(g.newID(), ledger.AssignTerms{Account: account, Party: g.party(), Memo: g.memo()}))
}

// adjust changes some of the first legs of a hold of party 0.
func (g *generator) adjust(id, hold ledger.ID, legs int, expires int64) ledger.Op {
	terms := ledger.AdjustTerms{Hold: hold, HoldParty: new(ledger.Party(0)), Finish: g.oneIn(8), Memo: g.memo()}
	for _, leg := range g.rng.Perm(legs)[:min(legs, oneOf(g, 1, 1, 2, legs))] {
		terms.Changes = append(terms.Changes, ledger.Change{Leg: leg, Reserve: oneOf[int64](g, 0, 0, 0, 5, -5, 1<<62), Capture: oneOf[int64](g, 0, 1, 10, 10)})
	}
	if !terms.Finish {
		terms.Expires = oneOf(g, 0, 0, expires, g.now, g.now+int64(2*time.Hour))
	}
	return must(ledger.NewAdjust(id, terms))
}

func (g *generator) guarded(id ledger.ID) ledger.Op {
	var guard ledger.Guard
	for range oneOf(g, 0, 1, 1, 3) {
		c := ledger.Condition{Account: g.account(), Value: ledger.BalanceValue + ledger.Value(g.rng.IntN(3))}
		*oneOf(g, &c.AtLeast, &c.AtMost) = ledger.BoundOf(new(oneOf[int64](g, -100, 0, 1, 100)))
		guard.Conditions = append(guard.Conditions, c)
	}
	if len(guard.Conditions) == 0 || g.oneIn(3) {
		guard.Sweep = ledger.Sweep{Debit: g.account(), Credit: g.account(), Keep: oneOf[int64](g, 0, 5, -5), AtMost: ledger.BoundOf(oneOf(g, nil, new(int64(7))))}
	}
	return must(ledger.NewGuarded(id, g.transactionTerms(), guard))
}

// editFronts grants a front, or removes one.
func (g *generator) editFronts(s *statemachine.Settings) {
	front := fmt.Sprint("front-", g.rng.IntN(3))
	if g.oneIn(3) {
		s.Fronts = s.Fronts.Without(front)
		return
	}
	s.Fronts = must(s.Fronts.With(delegation.Grant{Front: front, Site: "east", Writers: []string{oneOf(g, "ann", "*")}}))
}
