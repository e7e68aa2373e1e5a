package randomlog

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// firstAccounts is how many accounts the first entry of operations opens. Nothing amends the first two, which have no limit.
const firstAccounts = 8

// clients is what the senders of operations remember.
type clients struct {
	first    *ledger.Accounts // the first accounts and their writer, whose ordinals are certain
	accounts []ledger.ID      // whose openings have been sent
	holds    []ledger.ID      // that have been sent
	sent     []ledger.Op
	newIDs   int // how many ids have been drawn
}

var (
	euro        = ledger.Currency{'E', 'U', 'R'}
	firstWriter = ledger.Writer{Name: "ann"}
)

// openFirstAccounts may add so many that cuts must pause, and that checkpoints store only changes.
func (g *generator) openFirstAccounts(many bool) {
	g.first = ledger.NewAccounts()
	var ops []ledger.Op
	for i := range firstAccounts {
		op := g.opening(g.newID())
		if i < 2 {
			op.Currency, op.Overdraft = euro, ledger.Unlimited
		}
		ops = append(ops, op)
	}
	g.add(vsr.KindOperations, g.request(firstWriter, ops))
	for i := range ops {
		g.first.Execute(&ops[i], new(ledger.Resolved), ledger.Unbounded())
	}
	if g.roster.Version >= paymentsVersion {
		g.first.Enroll(g.first.Directory().Sign(firstWriter, 0), 1)
	}
	if many {
		g.send(1500, func() ledger.Op { return ledger.Op{Kind: ledger.OpenAccount, ID: g.newID(), Currency: euro} })
	}
}

// request encodes operations as a gateway does, which may not know the ordinals yet.
func (g *generator) request(writer ledger.Writer, ops []ledger.Op) (body []byte) {
	for i := range ops {
		body = ops[i].Append(body)
	}
	g.sent = append(g.sent, ops...)
	known := g.first.Directory()
	var tag ledger.WriterRef
	if g.roster.Version >= paymentsVersion {
		tag = known.Sign(writer, oneOf[ledger.Position](g, 0, 1))
	}
	if g.oneIn(3) {
		known = known.Prefix(0)
	}
	return known.Shorten(body, tag)
}

func drawOps(count int, draw func() ledger.Op) (ops []ledger.Op) {
	for range count {
		ops = append(ops, draw())
	}
	return ops
}

// send adds an entry of one request.
func (g *generator) send(count int, draw func() ledger.Op) {
	g.add(vsr.KindOperations, g.request(firstWriter, drawOps(count, draw)))
}

// drawRequests adds an entry of a few requests, or of none.
func (g *generator) drawRequests() {
	var body []byte
	for range oneOf(g, 1, 1, 2, 3, 0) {
		writer := oneOf(g, firstWriter, firstWriter, ledger.Writer{}, ledger.Writer{Name: "ann", Admin: true}, ledger.Writer{Name: fmt.Sprint("bank-", g.rng.IntN(20))})
		body = append(body, g.request(writer, drawOps(oneOf(g, 1, 3, 8), g.operation))...)
	}
	g.add(vsr.KindOperations, body)
}

// drawBurst adds the entries for a rule that only many operations together can reach.
func (g *generator) drawBurst() {
	switch n := g.rng.IntN(10); {
	case n < 1: // checkpoints fall within the shortest grace
		for range 8 {
			g.send(2, g.operation)
			g.wait(400 * time.Millisecond)
			g.add(vsr.KindCheckpoint, nil)
		}
	case n < 6 || g.roster.Version < paymentsVersion: // enough ids to close their second
		g.send(80, func() ledger.Op {
			return ledger.Op{Kind: ledger.Transfer, ID: g.datedID(0), Debit: g.accounts[0], Credit: g.accounts[1], Amount: 1}
		})
	case n < 9: // more cuts than are kept, and then a cut while the time stands still
		g.send(oneOf(g, 1, 6), g.cut)
		g.age += oneOf(g, 0, 500*time.Millisecond, 2*time.Second)
		g.send(1, g.cut)
	default: // more holds fall due than one entry expires
		legs := make([]ledger.Leg, 60)
		for i := range legs {
			legs[i] = ledger.Leg{Debit: g.accounts[0], Credit: g.accounts[1], Amount: 1 << 40}
		}
		g.send(60, func() ledger.Op { return g.hold(g.newID(), ledger.TransactionTerms{Legs: legs}, time.Second) })
		g.send(1, g.cut)
		g.wait(2 * time.Millisecond)
		g.send(1, g.cut)
		g.wait(time.Second)
		g.send(4, func() ledger.Op { return g.resolve(g.newID()) })
	}
}

func (g *generator) randomID() (id ledger.ID) {
	g.newIDs++
	binary.BigEndian.PutUint64(id[:], g.rng.Uint64()&^0xf000|0x4000)
	binary.BigEndian.PutUint64(id[8:], g.rng.Uint64()>>2|1<<63)
	return id
}

// datedID returns a UUIDv7 from a clock that is some time ahead of the log's.
func (g *generator) datedID(lead time.Duration) ledger.ID {
	id := g.randomID()
	binary.BigEndian.PutUint64(id[:], uint64(time.Unix(0, g.now).Add(lead).UnixMilli())<<16|0x7000|uint64(id[7]))
	return id
}

func (g *generator) newID() ledger.ID {
	if g.oneIn(2) {
		return g.randomID()
	}
	return g.datedID(oneOf(g, 0, 0, 0, 0, -3*time.Second, 3*time.Second, -5*time.Minute, 5*time.Minute, -48*time.Hour, 48*time.Hour))
}

// earlier picks an element of a list. Each order of magnitude of the distance from the end is equally likely.
func earlier[T any](g *generator, list []T) T {
	return list[len(list)-1-g.rng.IntN(min(len(list), 1<<g.rng.IntN(13)))]
}

// operation draws a retry, a used id with another body, or a new operation.
func (g *generator) operation() ledger.Op {
	var id ledger.ID
	switch n := g.rng.IntN(20); {
	case n < 4:
		return earlier(g, g.sent)
	case n < 6:
		id = earlier(g, g.sent).ID
	default:
		id = g.newID()
	}
	switch n := g.rng.IntN(40); {
	case n < 5:
		return g.opening(id)
	case n < 14 || g.roster.Version < paymentsVersion:
		leg := g.leg()
		return ledger.Op{Kind: ledger.Transfer, ID: id, Debit: leg.Debit, Credit: leg.Credit, Amount: leg.Amount, Memo: g.memo()}
	case n < 19:
		return must(ledger.NewTransaction(id, g.transactionTerms()))
	case n < 28:
		return g.hold(id, g.transactionTerms(), oneOf(g, 0, time.Millisecond, 2*time.Second, time.Minute, time.Hour, 100*time.Hour))
	case n < 35:
		return g.resolve(id)
	case n < 39:
		return g.amend(id)
	}
	return ledger.Op{Kind: ledger.Cut, ID: id}
}

func (g *generator) cut() ledger.Op { return ledger.Op{Kind: ledger.Cut, ID: g.newID()} }

func (g *generator) memo() []byte { return oneOf(g, nil, nil, []byte("memo"), make([]byte, 200)) }

func (g *generator) overdraft() int64 {
	return oneOf[int64](g, ledger.Unlimited, ledger.Unlimited, 0, 20, math.MaxInt64)
}

func (g *generator) opening(id ledger.ID) ledger.Op {
	g.accounts = append(g.accounts, id)
	return ledger.Op{Kind: ledger.OpenAccount, ID: id, Currency: oneOf(g, euro, euro, euro, euro, euro, ledger.Currency{'U', 'S', 'D'}), Overdraft: g.overdraft()}
}

func (g *generator) account() ledger.ID {
	if g.oneIn(4) {
		return earlier(g, g.accounts)
	}
	return g.accounts[g.rng.IntN(firstAccounts)]
}

func (g *generator) leg() ledger.Leg {
	return ledger.Leg{Debit: g.account(), Credit: g.account(), Amount: oneOf[int64](g, 1, 1, 5, 10, 20, 300, 1<<62, math.MaxInt64)}
}

func (g *generator) transactionTerms() ledger.TransactionTerms {
	terms := ledger.TransactionTerms{Memo: g.memo(), Reference: oneOf(g, "", "é"), RefersTo: oneOf(g, ledger.ID{}, earlier(g, g.sent).ID)}
	for range oneOf(g, 1, 1, 1, 2, 3, 0) {
		terms.Legs = append(terms.Legs, g.leg())
	}
	if len(terms.Legs) > 0 && g.oneIn(5) { // the net may overflow, although the balances would not
		terms.Legs = []ledger.Leg{terms.Legs[0], terms.Legs[0]}
	}
	return terms
}

func (g *generator) hold(id ledger.ID, terms ledger.TransactionTerms, lifetime time.Duration) ledger.Op {
	g.holds, terms.Expires = append(g.holds, id), g.now+int64(lifetime)
	return must(ledger.NewTransaction(id, terms))
}

func (g *generator) resolve(id ledger.ID) ledger.Op {
	hold := earlier(g, g.sent).ID
	if len(g.holds) > 0 && !g.oneIn(10) {
		hold = earlier(g, g.holds)
	}
	if hold == id {
		id = g.newID()
	}
	return must(ledger.NewResolve(id, ledger.ResolveTerms{Hold: hold, Action: oneOf(g, ledger.Post, ledger.Void), Memo: g.memo()}))
}

func (g *generator) amend(id ledger.ID) ledger.Op {
	unblock := ledger.AmendTerms{DebitsBlocked: new(false), CreditsBlocked: new(false)}
	terms := oneOf(g, []ledger.AmendTerms{
		unblock, unblock, unblock, {Overdraft: new(g.overdraft())}, {DebitsBlocked: new(true)}, {CreditsBlocked: new(true)}, {Close: true},
	}...)
	terms.Account, terms.IfVersion, terms.Memo = earlier(g, g.accounts[2:]), oneOf(g, nil, nil, new(uint64(0)), new(uint64(1))), g.memo()
	return must(ledger.NewAmend(id, terms))
}
