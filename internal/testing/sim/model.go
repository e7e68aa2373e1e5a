package sim

import (
	"cmp"
	"crypto/sha256"
	"hash"
	"slices"
	"sort"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/books"
)

// A model is the history of the ledger, as package books has judged it. It shares no logic with the real ledger.
// It keeps every version of everything, so it can give the right answer as of any position.
type model struct {
	books      *books.Books
	records    []ledger.Record // position p is at p-1
	uses       map[ledger.ID][]ledger.Position
	accounts   map[ledger.ID][]version
	opened     []ledger.ID                  // in order
	holds      map[ledger.ID][]books.Ending // an id that is forgotten may make a second hold
	remainders map[ledger.ID][]remainderVersion
	cuts       []cut
	digest     hash.Hash // of the next cut, so far

	lastAssigned ledger.Position
}

// A version is an account from a position on.
type version struct {
	since ledger.Position
	books.Account
}

// A cut is what ReadCut must give.
type cut struct {
	id       ledger.ID
	position ledger.Position
	digest   [32]byte
	lasts    bool // only an admin's cut evicts it
	books.Contents
}

func newModel() *model {
	m := &model{books: books.New(), uses: map[ledger.ID][]ledger.Position{}, accounts: map[ledger.ID][]version{}, holds: map[ledger.ID][]books.Ending{}}
	m.remainders = map[ledger.ID][]remainderVersion{}
	m.beginDigest([32]byte{})
	return m
}

func (m *model) beginDigest(previous [32]byte) {
	m.digest = sha256.New()
	m.digest.Write(previous[:])
}

func (m *model) position() ledger.Position { return ledger.Position(len(m.records)) }

// lookup returns the operation with this id among the positions [oldest, at].
func (m *model) lookup(id ledger.ID, oldest, at ledger.Position) *ledger.Record {
	uses := m.uses[id]
	i := sort.Search(len(uses), func(i int) bool { return uses[i] > at })
	if i == 0 || uses[i-1] < oldest {
		return nil
	}
	return &m.records[uses[i-1]-1]
}

// account returns an account as it was at a position. The zero value stands for one that did not exist.
func (m *model) account(id ledger.ID, at ledger.Position) books.Account {
	versions := m.accounts[id]
	i := sort.Search(len(versions), func(i int) bool { return versions[i].since > at })
	if i == 0 {
		return books.Account{}
	}
	return versions[i-1].Account
}

// hold returns the latest hold with an id, and the record that ended that hold, as of a position. Either may be nil.
func (m *model) hold(id ledger.ID, at ledger.Position) (hold, end *ledger.Record) {
	for _, h := range slices.Backward(m.holds[id]) {
		if h.End != 0 && h.End <= uint64(at) {
			end = &m.records[h.End-1]
		}
		if h.Hold <= uint64(at) {
			return &m.records[h.Hold-1], end
		}
	}
	return nil, nil
}

// openHold returns nil unless a hold with the id is open at a position.
func (m *model) openHold(id ledger.ID, at ledger.Position) *ledger.Record {
	if hold, end := m.hold(id, at); end == nil {
		return hold
	}
	return nil
}

// enter gives a record the next position, and has the books judge its outcome. The model supplies its details, and a hold's end.
func (m *model) enter(r ledger.Record, terms books.Terms) {
	r.Position, terms.Admin = m.position()+1, r.Writer.Admin
	applied, hold := r.Outcome == ledger.Applied, keyOf(r.Op.Scoped())
	if r.Op.Kind.NamesHold() {
		hold = keyOf(r.Op.Hold())
	}
	entered := booked(&r)
	entered.Details = m.books.DetailsOf(&entered, terms)
	setDetails(&r, entered.Details)
	if err := m.books.Enter(&entered, terms); err != nil {
		violate(order, "%v, for %x", err, entered.Legs)
	}
	m.records = append(m.records, r)
	if !r.Op.Kind.EndsHold() {
		m.uses[entered.Key()] = append(m.uses[entered.Key()], r.Position)
	}
	m.addToDigest(&entered, terms)
	if !applied {
		return
	}
	m.addVersions(&entered)
	ends := (r.Op.Kind.NamesHold() || r.Op.Kind == ledger.Expiry) && m.books.Hold(hold).End == uint64(r.Position)
	if entered.Expires != 0 || r.Op.Kind == ledger.Adjust {
		m.remainders[hold] = append(m.remainders[hold], remainderVersion{r.Position, cmp.Or(ledgerRemainder(m.books.Remainder(hold)), r.Remainder)})
	}
	switch {
	case r.Op.Kind == ledger.OpenAccount:
		m.opened = append(m.opened, r.Op.ID)
	case r.Op.Kind == ledger.Assign:
		m.lastAssigned = r.Position
	case entered.Expires != 0:
		m.holds[hold] = append(m.holds[hold], m.books.Hold(hold))
	case ends:
		m.holds[hold][len(m.holds[hold])-1] = m.books.Hold(hold)
	}
	if ends && r.Op.Kind.NamesHold() {
		m.enter(ledger.Record{Time: r.Time, Outcome: ledger.Applied, Op: ledger.Op{Kind: ledger.HoldEnd, ID: r.Op.Hold().ID, Party: r.Op.Hold().Party}}, terms)
	}
}

func (m *model) addVersions(r *books.Record) {
	for _, id := range append(r.Named(), r.Account) {
		if a, exists := m.books.Account(id); exists && a != m.account(id, m.position()) {
			m.accounts[id] = append(m.accounts[id], version{m.position(), a})
		}
	}
}

func (m *model) addToDigest(r *books.Record, terms books.Terms) {
	if r.Kind == books.Cut && r.Outcome == books.Applied {
		c := cut{id: r.ID, position: m.position(), lasts: terms.Admin && terms.Version >= 7, Contents: m.books.Contents()}
		c.digest = c.Digest(m.digest, r.Position, r.ID)
		m.cuts = append(m.cuts, c)
		m.beginDigest(c.digest)
	} else if len(m.cuts) > 0 {
		m.digest.Write(r.Append(nil))
	}
}

var bookKinds = [...]books.Kind{
	ledger.OpenAccount: books.Opening, ledger.Transfer: books.Transfer, ledger.Transaction: books.Transaction, ledger.Resolve: books.Resolve,
	ledger.Amend: books.Amend, ledger.Cut: books.Cut, ledger.Expiry: books.Expiry, ledger.HoldEnd: books.HoldEnd,
	ledger.Adjust: books.Adjust, ledger.Guarded: books.Guarded, ledger.Assign: books.Assign,
}

// booked converts a record to the books' types.
func booked(r *ledger.Record) books.Record {
	op := books.Op{Kind: bookKinds[r.Op.Kind], ID: r.Op.ID, Party: books.Party(r.Op.Party), Memo: string(r.Op.Memo)}
	switch r.Op.Kind {
	case ledger.OpenAccount:
		op.Currency, op.Overdraft = r.Op.Currency, new(r.Op.Overdraft)
	case ledger.Transfer:
		op.Legs = []books.Leg{{Debit: r.Op.Debit, Credit: r.Op.Credit, Amount: r.Op.Amount}}
	case ledger.Transaction, ledger.Guarded:
		t := r.Op.Transaction()
		op.Legs, op.Expires, op.Reference, op.RefersTo = bookLegs(t.Legs), t.Expires, t.Reference, t.RefersTo
		if r.Op.Kind == ledger.Guarded {
			bookGuard(&op, r.Op.Guard())
		}
	case ledger.Adjust:
		bookAdjust(&op, r.Op.Adjust())
	case ledger.Resolve:
		t := r.Op.Resolve()
		op.Hold, op.HoldParty, op.Post = t.Hold, (*books.Party)(t.HoldParty), t.Action == ledger.Post
	case ledger.Amend:
		t := r.Op.Amend()
		op.Account, op.IfVersion, op.Overdraft = t.Account, t.IfVersion, t.Overdraft
		op.DebitsBlocked, op.CreditsBlocked, op.Close = t.DebitsBlocked, t.CreditsBlocked, t.Close
	case ledger.Assign:
		t := r.Op.Assign()
		op.Account, op.AssignedTo = t.Account, books.Party(t.Party)
	case ledger.Cut, ledger.Expiry, ledger.HoldEnd:
	}
	result := books.Result{Outcome: books.Outcome(r.Outcome), DeclinedAccount: r.DeclinedAccount}
	details := books.Details{HoldLegs: bookLegs(r.HoldLegs), HoldReference: r.HoldReference, Remainder: bookRemainder(r.Remainder), Swept: r.Swept}
	return books.Record{Op: op, Position: uint64(r.Position), Time: r.Time, Writer: r.Writer.Name, Result: result, Details: details}
}

func bookLegs(legs []ledger.Leg) (converted []books.Leg) {
	for _, leg := range legs {
		converted = append(converted, books.Leg{Debit: leg.Debit, Credit: leg.Credit, Amount: leg.Amount})
	}
	return converted
}

// bookAccount converts nil to the zero value.
func bookAccount(a *ledger.Account) books.Account {
	if a == nil {
		return books.Account{}
	}
	return books.Account{
		ID: a.ID, Currency: a.Currency, Overdraft: a.Overdraft, Balance: a.Balance, Held: a.Held,
		Version: a.Version, DebitsBlocked: a.DebitsBlocked, CreditsBlocked: a.CreditsBlocked, Closed: a.Closed, Party: books.Party(a.Party),
	}
}

func sameOp(a, b ledger.Op) bool { return sameRecord(&ledger.Record{Op: a}, &ledger.Record{Op: b}) }

func sameRecord(a, b *ledger.Record) bool {
	if a == nil || b == nil {
		return a == b
	}
	var first, second [256]byte
	return a.DeclinedAccount == b.DeclinedAccount && slices.Equal(a.HoldLegs, b.HoldLegs) &&
		a.HoldReference == b.HoldReference && bookRemainder(a.Remainder).Equal(bookRemainder(b.Remainder)) &&
		slices.Equal(new(booked(a)).Append(first[:0]), new(booked(b)).Append(second[:0]))
}

// keptCuts returns the cuts that the schema says replicas keep.
func (m *model) keptCuts() (kept []cut) {
	lasting := slices.DeleteFunc(slices.Clone(m.cuts), func(c cut) bool { return !c.lasts })
	return slices.Concat(lasting[max(len(lasting)-keptCuts, 0):], m.cuts[max(len(m.cuts)-keptCuts, 0):])
}
