// Package books is the reference model of the ledger's rules, against which the simulator, the lab's checker and the
// outside checker replay a log. It is written from the schema and docs/payments.md, and imports only the standard library.
//
// [Books.Enter] judges each record. Where an operation has several reasons to be declined, and the documents don't
// say which comes first, any of them is accepted. Deduplication is the caller's to check.
package books

import (
	"container/heap"
	"fmt"
	"slices"
	"time"
)

// Books are the accounts and the holds after some prefix of a log. Money moves only along legs, and an
// operation's legs move together. So a ledger that agrees with the books conserves money, and shows no part of a transaction.
type Books struct {
	// Partial says that the ledger has accounts or holds whose records the books are not given.
	Partial bool

	accounts  map[ID]*account
	opened    []*account   // in order
	open      map[ID]*hold // by [Key], as are the other maps of holds
	queue     deadlines    // the open holds
	ended     map[ID]Ending
	endedLegs map[ID][]Leg  // that remained
	holdsOf   map[Party]int // how many are open

	unmarked     *Record     // an applied Resolve or Adjust whose HoldEnd must come next
	overdueSince int64       // the time of the first record that was written while an expiry was due, or zero
	outOfTurn    map[ID]bool // the holds that have expired out of turn, and that no Resolve has named yet
	outOfTurnAt  int64       // the time of those expiries
	cutTime      int64       // of the latest cut
	cutRows      int         // its accounts and holds
	cutsAtOnce   int         // the cuts that were made at cutTime

	extraLegs     int // of the open holds, besides the first of each
	mostExtraLegs int // since the latest cut
}

type account struct {
	Account
	incoming sum // what posting every open hold that pays the account would add
	holds    int // the open holds that name the account

	holdsInDoubt int // those that do so only by spent legs, under an unknown version
}

// An Ending says how a hold ended.
type Ending struct {
	Hold, End uint64  // the positions of the hold, and of the record that ended it
	Outcome   Outcome // that a later Resolve gets
}

// Unknown is a limit that may have any value.
const Unknown = -1

// Terms are what a record's outcome depends on, besides the records before it.
type Terms struct {
	Admin                 bool   // the writer has the admin role
	MaxAccounts, MaxHolds int    // zero is no limit
	Oldest                uint64 // records before this position may have expired
	Version               int    // of the cluster; zero allows the results of any version
	TimeStoodStill        bool   // much more real time than the log's time has passed since the previous cut
}

// Cluster version 6 bounds net changes and the cuts of one entry, counts legs toward the pause between cuts, and lets a resolve hasten an expiry.
func (t Terms) isFromVersion6() bool    { return t.Version >= 6 }
func (t Terms) mayBeFromVersion6() bool { return t.Version == 0 || t.isFromVersion6() }

// Cluster version 8 keeps a hold's spent legs, and takes no right for a deadline that extends nothing.
func (t Terms) mayBeFromVersion8() bool { return t.Version == 0 || t.Version >= 8 }

// New returns the books of an empty ledger.
func New() *Books {
	return &Books{
		accounts: map[ID]*account{}, open: map[ID]*hold{}, ended: map[ID]Ending{}, outOfTurn: map[ID]bool{},
		endedLegs: map[ID][]Leg{}, holdsOf: map[Party]int{},
	}
}

// Enter judges the log's next record, and makes its changes. After an error the books are as if the record had been declined.
func (b *Books) Enter(r *Record, terms Terms) error {
	if err := b.checkTurn(r, terms); err != nil {
		return fmt.Errorf("record %d: %w", r.Position, err)
	}
	if allowed := b.Results(r, terms); !slices.Contains(allowed, r.Result) {
		return fmt.Errorf("record %d, of kind %c, has %v, and the rules allow only %v", r.Position, r.Kind, r.Result, allowed)
	}
	want := b.DetailsOf(r, terms)
	if terms.Version == 0 && r.HoldReference == "" {
		want.HoldReference = ""
	}
	if !slices.Equal(r.HoldLegs, want.HoldLegs) {
		return fmt.Errorf("record %d has the hold's legs as %x, and they are %x", r.Position, r.HoldLegs, want.HoldLegs)
	} else if r.HoldReference != want.HoldReference || r.Swept != want.Swept || !r.Remainder.Equal(want.Remainder) {
		return fmt.Errorf("record %d has the reference %q, the swept amount %d and the remainder %v, and they are %q, %d and %v",
			r.Position, r.HoldReference, r.Swept, r.Remainder, want.HoldReference, want.Swept, want.Remainder)
	}
	switch h := b.holdOf(r); {
	case h != nil && r.Kind == Adjust:
		b.adjust(h, r, terms)
	case h != nil:
		b.end(h, r)
	case r.Outcome == Applied:
		b.apply(r)
	}
	return nil
}

// holdOf returns the open hold that an applied record changes or ends, or nil.
func (b *Books) holdOf(r *Record) *hold {
	switch {
	case r.Outcome != Applied:
	case r.Kind == Resolve || r.Kind == Adjust:
		return b.open[r.HoldKey()]
	case r.Kind == Expiry:
		return b.open[r.Key()]
	}
	return nil
}

// DetailsOf returns the details that the log's next record must have, given its outcome.
func (b *Books) DetailsOf(r *Record, terms Terms) (d Details) {
	h := b.holdOf(r)
	if h == nil && r.Outcome == Applied {
		d.Swept, _ = b.swept(&r.Op)
	} else if h != nil {
		d.HoldLegs = h.reserved()
		if terms.Version == 0 || terms.Version >= 7 {
			d.HoldReference = h.Reference
		}
		if r.Kind == Adjust && !slices.ContainsFunc(r.Changes, func(c Change) bool { return c.Leg >= len(h.Legs) }) {
			d.HoldLegs, d.Remainder = h.listing(r, terms)
		}
	}
	return d
}

// expiryLimit is how long the log may go on with other records while an expiry is due.
const expiryLimit = 5 * time.Second

// checkTurn checks that the cluster writes its own records when they are due, and only then.
func (b *Books) checkTurn(r *Record, terms Terms) error {
	resolve := b.unmarked
	b.unmarked = nil
	if (resolve != nil) != (r.Kind == HoldEnd) || resolve != nil && (r.Key() != resolve.HoldKey() || r.Position != resolve.Position+1) {
		return fmt.Errorf("the record of kind %c for %x breaks the rule that a hold's end directly follows each applied resolve", r.Kind, r.ID)
	}
	due := len(b.queue) > 0 && b.queue[0].deadline() <= r.Time
	if len(b.outOfTurn) > 0 && r.Time != b.outOfTurnAt {
		defer clear(b.outOfTurn)
		return fmt.Errorf("%d holds have expired ahead of others that were due, and no resolve of that entry names them", len(b.outOfTurn))
	}
	if r.Kind == Resolve || r.Kind == Adjust {
		delete(b.outOfTurn, r.HoldKey())
	}
	h := b.open[r.Key()]
	dueBehindAnother := h != nil && h.deadline() <= r.Time && b.queue[0] != h
	switch {
	case r.Kind == Expiry && dueBehindAnother && terms.mayBeFromVersion6():
		b.outOfTurn[r.Key()], b.outOfTurnAt = true, r.Time
	case r.Kind == Expiry && (!due || b.queue[0].Key() != r.Key()):
		return fmt.Errorf("hold %x expires, but is not the first open hold whose time has passed", r.ID)
	case r.Kind == Expiry || !due:
		b.overdueSince = 0
	case b.overdueSince == 0:
		b.overdueSince = r.Time
	case r.Time-b.overdueSince > int64(expiryLimit):
		b.overdueSince = 0
		return fmt.Errorf("the log has gone on for over %v without the expiry of hold %x", expiryLimit, b.queue[0].ID)
	}
	return nil
}

func (b *Books) apply(r *Record) {
	switch {
	case r.Kind == Opening:
		a := &account{Account: Account{ID: r.ID, Currency: r.Currency, Overdraft: *r.Overdraft}}
		b.accounts[r.ID], b.opened = a, append(b.opened, a)
	case r.Kind == Amend:
		a := b.accounts[r.Account]
		a.Version++
		a.Closed = r.Close
		set(&a.Overdraft, r.Overdraft)
		set(&a.DebitsBlocked, r.DebitsBlocked)
		set(&a.CreditsBlocked, r.CreditsBlocked)
	case r.Kind == Assign:
		b.accounts[r.Account].Party = r.AssignedTo
	case r.Kind == Cut:
		if r.Time != b.cutTime {
			b.cutsAtOnce = 0
		}
		b.cutsAtOnce++
		b.cutTime, b.cutRows = r.Time, len(b.opened)+len(b.open)
		b.mostExtraLegs = b.extraLegs
	case r.Expires != 0:
		b.open[r.Key()] = &hold{Record: *r, changedAt: r.Position}
		heap.Push(&b.queue, b.open[r.Key()])
		b.reserve(b.open[r.Key()], 1)
		b.holdsOf[r.Party]++
	default:
		b.move(r.WithSweep(r.Swept))
	}
}

func set[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

// move may wrap a balance around between two legs. The last leg leaves the balance right, since the result fits.
func (b *Books) move(legs []Leg) {
	for _, leg := range legs {
		b.accounts[leg.Debit].Balance -= leg.Amount
		b.accounts[leg.Credit].Balance += leg.Amount
	}
}

// reserve makes a hold's reservations, or with a sign of -1 releases them.
// A spent leg keeps its accounts from closing, unless the hold was first adjusted before cluster version 8.
func (b *Books) reserve(h *hold, sign int) {
	legs := h.reserved()
	if h.adjustedIn.mayBeFromVersion8() {
		legs = h.remaining().Legs
	}
	b.extraLegs += sign * max(len(legs)-1, 0)
	b.mostExtraLegs = max(b.mostExtraLegs, b.extraLegs)
	for _, c := range b.netChanges(legs) {
		if c.net == (sum{}) && h.Remainder != nil && h.adjustedIn.Version == 0 {
			c.holdsInDoubt += sign
		} else {
			c.holds += sign
		}
		if c.net.negative() {
			c.Held -= int64(sign) * int64(c.net.low)
		} else if sign > 0 {
			c.incoming = c.incoming.plus(c.net)
		} else {
			c.incoming = c.incoming.minus(c.net)
		}
	}
}

func (b *Books) end(h *hold, by *Record) {
	delete(b.open, h.Key())
	heap.Remove(&b.queue, h.place)
	b.reserve(h, -1)
	ending := Ending{h.Position, by.Position, HoldExpired}
	if by.Kind != Expiry {
		ending.Outcome, b.unmarked = HoldVoided, new(*by)
	}
	if by.Post {
		ending.Outcome = HoldPosted
		b.move(h.reserved())
	} else if by.Kind == Adjust && by.Remainder.Captured {
		ending.Outcome = HoldPosted
	}
	b.ended[h.Key()], b.endedLegs[h.Key()] = ending, h.reserved()
	b.holdsOf[h.Party]--
}

// Account returns an account, if it exists.
func (b *Books) Account(id ID) (Account, bool) {
	if a := b.accounts[id]; a != nil {
		return a.Account, true
	}
	return Account{}, false
}

// Hold returns the positions of a hold and of its end, given its [Key]. Each is zero if there is no such record.
func (b *Books) Hold(id ID) Ending {
	if h := b.open[id]; h != nil {
		return Ending{Hold: h.Position}
	}
	return b.ended[id]
}

// Remainder returns what adjustments have left of an open hold, or nil.
func (b *Books) Remainder(id ID) *Remainder {
	if h := b.open[id]; h != nil {
		return h.Remainder
	}
	return nil
}

// NextToExpire returns the id of the open hold that is first to expire, or zero if none is open.
func (b *Books) NextToExpire() (ID, Party) {
	if len(b.queue) == 0 {
		return ID{}, 0
	}
	return b.queue[0].ID, b.queue[0].Party
}

// Contents returns what a cut would now have, in its order.
func (b *Books) Contents() (c Contents) {
	for _, h := range slices.SortedFunc(slices.Values(b.queue), byDeadline) {
		c.Holds = append(c.Holds, h.Record)
	}
	c.Accounts = make([]Account, len(b.opened))
	for i, a := range b.opened {
		c.Accounts[i] = a.Account
	}
	return c
}
