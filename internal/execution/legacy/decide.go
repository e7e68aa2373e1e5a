package legacy

import (
	"encoding/binary"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// An Execution is all that the execution of one entry depends on, besides its group.
type Execution struct {
	State
	Rules    *Rules
	Accounts *ledger.Accounts
	// Context has the entry's time and limits, the position of its first record, and the endings that [Stages.Deduplicate] asked for.
	Context   ledger.Context
	BodyBytes int
	Sealed    bool // receipts get check words, since they will wait in memory for a peer
}

// results are the records that an entry makes, in the order of their positions.
type results struct {
	fresh   []freshRecord
	endings []ledger.Op // of the records that end holds, which no client has sent
	details []byte      // of all the records, joined; see [ledger.Verdict]
}

// A freshRecord says where to find the parts of one record.
type freshRecord struct {
	op         int32 // the index of a group's operation, or the complement of an index in endings
	detailsEnd int32
}

func (r *results) add(op int) {
	r.fresh = append(r.fresh, freshRecord{int32(op), int32(len(r.details))})
}

// addEnding lists the record that ends a hold. The id index will have that record only after the group,
// so the group's later operations learn of the ending from the context.
func (r *results) addEnding(op ledger.Op, ending ledger.Outcome, c *ledger.Context) {
	r.add(^len(r.endings))
	r.endings = append(r.endings, op)
	c.Endings[op.Scoped()] = ending
}

// Execute executes the group's n-th entry, which is one of operations. It returns how many bytes count toward
// the next checkpoint besides the entry's own: mostly the legs of holds that have ended, which no entry shows.
func (g *Stages) Execute(n int, x *Execution) (extraBytes int) {
	g.fresh, g.endings, g.details = g.fresh[:0], g.endings[:0], g.details[:0]
	x.Context.BoundsNets = x.Rules.BoundsNets
	g.expireHolds(x)
	if x.Rules.ExpiresResolvedHolds {
		g.expireResolvedHolds(n, x)
	}
	for i, to := g.span(n); i < to; i++ {
		if i%ledger.WarmStride == 0 {
			x.Accounts.Warm(&g.lookahead, i)
		}
		g.decide(i, x)
	}
	g.appendRecords(x)
	if !x.Rules.CountsLegs {
		return 0
	}
	return len(g.details)
}

// minExpiryBytes is about how many bytes of expiries any entry may write. An entry may also write as many as it has itself.
const minExpiryBytes = 16 << 10

// expireHolds begins an entry with the expiries that are due at its time.
func (g *Stages) expireHolds(x *Execution) {
	for len(g.endings)*ledger.MinRecordBytes+len(g.details) < minExpiryBytes+x.BodyBytes {
		op, due := x.Accounts.DueExpiry(x.Context.Time)
		if !due || !g.expireHold(op, x) {
			return
		}
	}
}

// expireResolvedHolds follows expireHolds with the overdue holds that an entry's new resolves name, however many other expiries are waiting.
func (g *Stages) expireResolvedHolds(n int, x *Execution) {
	for i, to := g.span(n); i < to; i++ {
		if g.ops[i].Kind != ledger.Resolve || !g.willRun(i) {
			continue
		}
		if hold := g.ops[i].Hold(); x.Accounts.IsOverdue(hold, x.Context.Time) {
			g.expireHold(ledger.Op{Kind: ledger.Expiry, ID: hold.ID}, x)
		}
	}
}

// expireHold executes an expiry that is due. It reports false if memory is corrupt.
func (g *Stages) expireHold(op ledger.Op, x *Execution) bool {
	x.Accounts.Decide(&g.decision, &op, nil, &x.Context)
	if g.decision.Outcome != ledger.Applied {
		x.ReportLostHold()
		return false
	}
	x.Accounts.Apply(&g.decision)
	g.details = g.decision.AppendDetails(g.details)
	g.addEnding(op, ledger.HoldExpired, &x.Context)
	x.Context.Position++
	return true
}

// decide gives operation i its receipt. If the operation is new, decide changes the accounts and lists the record.
func (g *Stages) decide(i int, x *Execution) {
	op, receipt, first, c, d := &g.ops[i], &g.receipts[i], int(g.firstCopy[i]), &x.Context, &g.decision
	switch {
	case receipt.Outcome != 0: // the id was found in history, or is refused
	case first != i: // the id came earlier in this group
		*receipt = g.receipts[first].ForUsedID(g.expanded(i).Equal(g.expanded(first)))
	default:
		g.resolved[i] = g.known.Resolve(op, g.named[i])
		c.Writer = x.Accounts.Enroll(g.writers[i], c.Position)
		g.writers[i] = c.Writer
		x.Accounts.Decide(d, op, &g.resolved[i], c)
		x.Accounts.Apply(d)
		if digest, ok := x.Accounts.BalanceDigest(d); ok {
			x.AddToHash(digest)
		}
		receipt.Position, receipt.Time, receipt.Outcome, receipt.DeclinedAccount = c.Position, c.Time, d.Outcome, d.DeclinedAccount
		g.followUp(i, x)
		c.Position++
	}
	if x.Sealed && x.Rules.HashesRecords {
		receipt.Seal() // before the running hash, so that no moment is uncovered
	}
	x.hashReceipt(receipt)
}

// followUp lists the record of operation i, which has just been decided, and does what its kind needs beyond the ledger.
func (g *Stages) followUp(i int, x *Execution) {
	g.details = g.decision.AppendDetails(g.details)
	g.add(i)
	switch op := &g.ops[i]; {
	case g.decision.Outcome != ledger.Applied:
	case op.Kind == ledger.Resolve:
		x.Context.Position++
		g.addEnding(ledger.Op{Kind: ledger.HoldEnd, ID: op.Resolve().Hold}, op.Ending(), &x.Context)
	case op.Kind == ledger.Cut:
		x.MakeCut(op.ID, &x.Context)
	}
}

func (x *Execution) hashReceipt(r *ledger.Receipt) {
	x.AddToHash(uint64(r.Position)<<8 | uint64(r.Outcome))
	if x.Rules.HashesRecords {
		word := uint64(r.Time)
		if r.Duplicate {
			word = ^word
		}
		x.AddToHash(word)
	}
	if r.Outcome != ledger.Applied && r.DeclinedAccount != (ledger.ID{}) {
		x.AddToHash(binary.LittleEndian.Uint64(r.DeclinedAccount[:8]))
		x.AddToHash(binary.LittleEndian.Uint64(r.DeclinedAccount[8:]))
	}
}

// appendRecords adds the entry's new records to history. It reads no account.
func (g *Stages) appendRecords(x *Execution) {
	v, detailsStart := &g.verdict, int32(0)
	*v = ledger.Verdict{Time: x.Context.Time}
	for _, fresh := range g.fresh {
		var op *ledger.Op
		if i := fresh.op; i >= 0 {
			op, v.Outcome, v.Parties, v.Writer = &g.ops[i], g.receipts[i].Outcome, g.resolved[i].Parties, g.writers[i]
		} else {
			op, v.Outcome, v.Writer = &g.endings[^i], ledger.Applied, ledger.WriterRef{}
		}
		v.Details, detailsStart = g.details[detailsStart:fresh.detailsEnd], fresh.detailsEnd
		record := x.AppendRecord(op, v)
		if x.Rules.HashesRecords {
			x.AddToHash(record)
		}
	}
}
