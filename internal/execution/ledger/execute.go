package ledger

import (
	"bytes"
	"fmt"
	"math"
	"math/bits"
)

// An operation is executed in two steps. [Accounts.Decide] asks the operation's kind for a
// [Decision], and changes nothing. [Accounts.Apply] knows no kind and no rule, and makes the changes.
// Execution, the replay of a bookmark and an offline verification all end in Apply. Only
// [Accounts.ExecuteTransfer] takes both steps without a Decision in between, by the same rules.

// A Context is all that a decision depends on, besides the operation and the accounts.
type Context struct {
	Position Position  // that the operation gets
	Time     int64     // of its entry, in Unix nanoseconds
	Writer   WriterRef // from [Accounts.Enroll]

	MaxAccounts, MaxHolds int64
	MayCut                bool
	BoundsNets            bool // a transaction may change no account by more than 64 bits can show
	RepeatsReferences     bool // the record that ends a hold has the hold's reference
	MarksLastingCuts      bool // see [Accounts.CutLasts]
	OrdersGuardedDeclines bool // a condition is tested before a hold's deadline, and a sweep overflows only after the accounts are checked
	Holds                 HoldRules
	// Endings has [Record.Ending] for each hold that is not open, and whose ending history retains.
	// It need have only the hold that a Resolve or an Adjust names.
	Endings map[ScopedID]Outcome
	// EndedLegs has the legs of each of those holds that a party names, unless the hold is that party's own.
	EndedLegs    map[ScopedID][]Leg
	endingsShown bool // history shows that the writer was told of the ending, so EndedLegs is not needed
}

// A Decision is an operation's outcome, and the effects that the operation has if the outcome is
// Applied. Decide reuses a Decision's memory, so keep one for many operations.
type Decision struct {
	Outcome         Outcome
	DeclinedAccount ID
	// Ending is what later attempts get, if an applied Resolve or Adjust has ended its hold. Otherwise it is zero.
	Ending Outcome

	opened     []attributes
	postings   []posting
	amended    amendment  // unless its account is zero
	assigned   assignment // unless its account is zero
	holdsAdded int64      // 1 if the operation opens the hold below, -1 if it ends the hold, and otherwise 0
	hold       openHold
	holdLegs   []byte    // of a hold that ends, in short form
	reference  []byte    // of that hold; see [openHold.reference]
	successor  *Decision // opens what an Adjust leaves of that hold, or is nil
	details    []byte    // of an Adjust or a sweep

	// These are working memory.
	row, remainingLegs []byte
	unspent            []shortLeg
	adjustment         *adjustment
	netting
}

// A posting is an operation's net change to one balance, as in double-entry bookkeeping. The postings of
// an applied operation name each account once, and sum to zero in each currency.
type posting struct {
	account Ordinal
	change  int64 // in minor units
}

func (d *Decision) reset() {
	d.Outcome, d.opened, d.postings = 0, d.opened[:0], d.postings[:0]
	d.DeclinedAccount, d.amended.account, d.assigned.account, d.holdsAdded = ID{}, 0, 0, 0
	d.Ending, d.successor, d.details = 0, nil, d.details[:0]
}

func (d *Decision) post(account Ordinal, change int64) {
	d.postings = append(d.postings, posting{account, change})
}

// AppendDetails appends what the decision's record stores besides the operation and its outcome.
func (d *Decision) AppendDetails(b []byte) []byte {
	switch {
	case d.DeclinedAccount != ID{}:
		return append(b, d.DeclinedAccount[:]...)
	case d.Outcome != Applied:
	case len(d.details) > 0:
		return append(b, d.details...)
	case d.holdsAdded < 0:
		return append(append(b, d.holdLegs...), d.reference...)
	}
	return b
}

// HoldLegs returns the legs of the hold that a decision has ended.
func (a *Accounts) HoldLegs(d *Decision) []Leg { return a.directory.expandLegs(d.holdLegs, Parties{}) }

// Apply makes a decision's changes, if its outcome is Applied. The accounts must not have changed since Decide.
func (a *Accounts) Apply(d *Decision) {
	if d.Outcome != Applied {
		return
	}
	for i := range d.opened {
		a.add(d.opened[i])
		table := a.directory.table
		table.insert(table.hash(&d.opened[i].id), Ordinal(a.directory.count), func(Ordinal) bool { return false })
	}
	for _, p := range d.postings {
		a.addToBalance(p.account, a.row(p.account), p.change)
	}
	if d.holdsAdded != 0 {
		a.changeHolds(d)
	}
	if d.amended.account != 0 {
		a.amend(d.amended)
	}
	if d.assigned.account != 0 {
		a.assign(d.assigned)
	}
}

// BalanceDigest combines the balances that a decision's postings name, for the running state hash.
// Any one wrong balance changes the digest. It reports false if there are no postings.
func (a *Accounts) BalanceDigest(d *Decision) (digest uint64, ok bool) {
	for i := range d.postings {
		digest ^= bits.RotateLeft64(uint64(a.Balance(d.postings[i].account)), 32*i)
	}
	return digest, len(d.postings) > 0
}

// Execute decides a new operation and applies its effects. Its arguments are those of Decide.
func (a *Accounts) Execute(op *Op, resolved *Resolved, c *Context) Outcome {
	a.Decide(&a.decision, op, resolved, c)
	a.Apply(&a.decision)
	return a.decision.Outcome
}

// Redo applies the effects that a block of up to [Stride] records has. It trusts the recorded outcomes.
// It stops and reports false if an effect is impossible.
func (a *Accounts) Redo(records []StoredRecord) bool {
	a.lookahead.Reset()
	for i := range records {
		a.List(&a.lookahead, &records[i].Op, records[i].Parties)
	}
	a.FindHolds(&a.lookahead, nil)
	for i := range records {
		if i%WarmStride == 0 {
			a.Warm(&a.lookahead, i)
		}
		r := &records[i]
		a.Enroll(r.writer, r.Position)
		if r.Outcome != Applied {
			continue
		}
		a.recall(&a.decision, r)
		if a.decision.Outcome != Applied {
			return false
		}
		a.Apply(&a.decision)
	}
	return true
}

// Unbounded returns a context that sets no limit.
func Unbounded() *Context {
	return &Context{Position: 1, MaxAccounts: math.MaxInt64, MaxHolds: math.MaxInt64, MayCut: true}
}

// context returns the context in which a record was made, as far as history shows it. History does not say what
// the limits were at the time, or which endings were retained. So those are taken to be what the outcome implies.
func (r *StoredRecord) context() Context {
	c := *Unbounded()
	c.Position, c.Time, c.Writer = r.Position, r.Time, r.writer
	c.RepeatsReferences = r.Op.Kind == Adjust || r.HoldReference != ""
	c.MarksLastingCuts = r.Op.Kind == Cut && r.Lasts()
	c.OrdersGuardedDeclines = r.Outcome != HoldExpired && r.Outcome != Overflow // the earlier order gives only those in place of others
	if r.Op.Kind.NamesHold() {
		c.Holds = r.holdRules()
	}
	c.Holds.NamesSpentLegs = r.spentLegs() != nil
	switch r.Outcome {
	case TooManyAccounts, TooManyHolds, TooManyCuts:
		c.MaxAccounts, c.MaxHolds, c.MayCut = 0, 0, false
	case Overflow:
		c.BoundsNets = true
	case HoldPosted, HoldVoided, HoldExpired:
		if r.Op.Kind.NamesHold() {
			c.Endings, c.endingsShown = map[ScopedID]Outcome{r.Op.Hold(): r.Outcome}, true
		}
	default:
	}
	return c
}

// holdRules returns the rules that a record shows. Where it shows none, they are those under which its outcome is the likelier.
func (r *StoredRecord) holdRules() HoldRules {
	rules := HoldRules{KeepsSpentLegs: r.Outcome == NotOwner, IgnoresEarlierDeadlines: r.Outcome != NotOwner}
	if r.Op.Kind == Adjust && r.Outcome == Applied {
		s, _ := cutHoldState(r.details)
		rules.KeepsSpentLegs, rules.ListsChangedLegs = s.keepsSpentLegs, s.partial
	}
	return rules
}

// Reexecute executes an expanded record's operation again under all the rules. It returns an error
// if the result is not what the record says.
func (a *Accounts) Reexecute(r *StoredRecord) error {
	a.Enroll(r.writer, r.Position)
	if outcome := a.Execute(&r.Op, new(Resolved), new(r.context())); outcome != r.Outcome {
		return fmt.Errorf("position %d is recorded as %v, but executing it gives %v", r.Position, r.Outcome, outcome)
	}
	if !bytes.Equal(a.decision.AppendDetails(nil), r.details) {
		return fmt.Errorf("executing position %d gives another declined account, another swept amount, or other legs or another reference of its hold", r.Position)
	}
	return nil
}
