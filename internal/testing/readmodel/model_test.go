package readmodel

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/ledgerlog/ledgerlog/internal/testing/books"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A model is a whole log in memory. It answers each read by a scan, and nothing in it ever expires.
type model struct {
	books    *books.Books
	log      []*entry            // by position, from 1
	byKey    map[books.ID]*entry // the operations that clients have sent, by [books.Key]
	accounts []string            // in the order of their opening
	holds    []*entry            // that were made, in order
	cuts     []*cut              // likewise
	endedBy  map[uint64]*entry   // the holds that have ended, by the positions of their endings
	digest   hash.Hash           // of the next cut, so far
}

// An entry is a record that the books have accepted.
type entry struct {
	*pb.Record
	booked *books.Record
	terms  books.Terms
	after  map[string]*pb.Account // every account, as the record has left it
}

// A cut is a cut that was made, with all its pages as one.
type cut struct {
	*entry
	contents *pb.ReadCutResponse
}

func newModel() *model {
	m := &model{books: books.New(), byKey: map[books.ID]*entry{}, endedBy: map[uint64]*entry{}, digest: sha256.New()}
	m.digest.Write(make([]byte, sha256.Size))
	return m
}

func (m *model) end() uint64 { return uint64(len(m.log)) }

// enter appends a record, unless that breaks a rule of the ledger.
func (m *model) enter(r *pb.Record, terms books.Terms) error {
	e := &entry{Record: r, booked: bookedRecord(r), terms: terms, after: map[string]*pb.Account{}}
	b, applied := e.booked, r.Outcome == pb.Outcome_OUTCOME_APPLIED
	if r.Position != m.end()+1 || m.end() > 0 && b.Time < m.log[m.end()-1].booked.Time {
		return fmt.Errorf("the record does not follow position %d", m.end())
	}
	if !e.isByCluster() {
		if first := m.byKey[b.Key()]; first != nil {
			return fmt.Errorf("the id has run before, at position %d", first.Position)
		}
		m.byKey[b.Key()] = e
	}
	if err := m.books.Enter(b, terms); err != nil {
		return err
	}
	if moved := movedBy(b); !slices.Equal(mapped(r.Moved.GetLegs(), bookedLeg), moved) {
		return fmt.Errorf("the record should have moved %v", mapped(moved, schemaLeg))
	}
	m.log = append(m.log, e)
	switch {
	case applied && b.Kind == books.Opening:
		m.accounts = append(m.accounts, textOf(b.ID))
	case applied && b.Expires != 0:
		m.holds = append(m.holds, e)
	case b.Kind == books.Expiry:
		m.endedBy[r.Position] = m.byKey[b.Key()]
	case m.books.Hold(b.HoldKey()).End == r.Position:
		m.endedBy[r.Position] = m.byKey[b.HoldKey()]
	}
	for _, id := range m.accounts {
		account, _ := m.books.Account(idOf(id))
		e.after[id] = schemaAccount(account)
	}
	if applied && b.Kind == books.Cut {
		m.makeCut(e)
	} else if len(m.cuts) > 0 {
		m.digest.Write(b.Append(nil))
	}
	return nil
}

func (e *entry) isByCluster() bool {
	return e.booked.Kind == books.Expiry || e.booked.Kind == books.HoldEnd
}

// movedBy returns what a record must have in its field `moved`.
func movedBy(b *books.Record) []books.Leg {
	switch {
	case b.Outcome != books.Applied || b.Kind != books.Guarded || b.Expires != 0:
		return b.Captures()
	case b.Swept == 0:
		return b.Legs
	}
	return b.WithSweep(b.Swept)
}

func (m *model) makeCut(e *entry) {
	contents := m.books.Contents()
	digest := contents.Digest(m.digest, e.Position, e.booked.ID)
	whole := &pb.ReadCutResponse{
		Position: e.Position, Digest: digest[:], PreviousDigest: make([]byte, sha256.Size), Accounts: mapped(contents.Accounts, schemaAccount),
		OpenHolds: mapped(contents.Holds, func(h books.Record) *pb.Record { return m.asOpenHold(m.log[h.Position-1]) }),
	}
	if n := len(m.cuts); n > 0 {
		whole.PreviousPosition, whole.PreviousDigest = m.cuts[n-1].Position, m.cuts[n-1].contents.Digest
	}
	m.cuts = append(m.cuts, &cut{e, whole})
	m.digest.Reset()
	m.digest.Write(digest[:])
}

// keeps reports whether a cut is among the latest four, or among the latest four of admins.
func (m *model) keeps(c *cut) bool {
	later := m.cuts[slices.Index(m.cuts, c)+1:]
	ofAdmins := filtered(later, func(c *cut) bool { return c.terms.Admin })
	return len(later) < 4 || c.terms.Admin && len(ofAdmins) < 4
}

// prefix returns the model of the log through a position.
func (m *model) prefix(through uint64) *model {
	shorter := newModel()
	for _, e := range m.log[:through] {
		if err := shorter.enter(e.Record, e.terms); err != nil {
			panic(err) // it was accepted before
		}
	}
	return shorter
}

// accountAt returns an account as it was after a position, or nil.
func (m *model) accountAt(id string, position uint64) *pb.Account {
	if position == 0 {
		return nil
	}
	return m.log[position-1].after[id]
}

// lastAt returns the position of the last record at or before a time, or zero.
func (m *model) lastAt(t time.Time) uint64 {
	return uint64(sort.Search(len(m.log), func(i int) bool { return m.log[i].booked.Time > t.UnixNano() }))
}

// span returns the first position at or after a point, and the last at or before it.
func (m *model) span(p *pb.Point) (first, last uint64) {
	switch kind := p.GetKind().(type) {
	case *pb.Point_Position:
		return kind.Position, kind.Position
	case *pb.Point_Time:
		return m.lastAt(kind.Time.AsTime().Add(-1)) + 1, m.lastAt(kind.Time.AsTime())
	case *pb.Point_Date:
		day, _ := time.Parse(time.DateOnly, kind.Date)
		return m.lastAt(day.Add(-1)) + 1, m.lastAt(day.AddDate(0, 0, 1).Add(-1))
	}
	return 1, m.end()
}

// ending returns the record that ended a hold, or nil while the hold is open.
func (m *model) ending(hold *entry) *entry {
	if end := m.books.Hold(hold.booked.Key()).End; end != 0 {
		return m.log[end-1]
	}
	return nil
}

func (m *model) openHolds() []*entry {
	return filtered(m.holds, func(h *entry) bool { return m.ending(h) == nil })
}

// asOpenHold returns a hold's record as a read of open holds has it now: with its remainder, if it has been adjusted.
func (m *model) asOpenHold(hold *entry) *pb.Record {
	r := proto.CloneOf(hold.Record)
	if left := m.books.Remainder(hold.booked.Key()); left != nil {
		r.Remainder = &pb.Remainder{Legs: mapped(left.Legs, schemaLeg), Expires: timestamppb.New(time.Unix(0, left.Expires)), Captured: left.Captured}
	}
	return r
}

func filtered[T any](list []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(list), func(each T) bool { return !keep(each) })
}

func transactionOf(op *pb.Operation) *pb.Transaction {
	if g := op.GetGuarded(); g != nil {
		return g.Transaction
	}
	return op.GetTransaction()
}

// legsOf returns the legs that an operation itself has. A sweep is a last leg with no amount.
func legsOf(op *pb.Operation) []*pb.Leg {
	if t := op.GetTransfer(); t != nil {
		return []*pb.Leg{{Debit: t.Debit, Credit: t.Credit, Amount: t.Amount}}
	}
	legs := slices.Clip(transactionOf(op).GetLegs())
	if s := op.GetGuarded().GetSweep(); s != nil {
		legs = append(legs, &pb.Leg{Debit: s.Debit, Credit: s.Credit})
	}
	return legs
}

func hasAmount(leg *pb.Leg) bool { return leg.Amount != 0 }

// touches reports whether a record opens, amends or assigns one of some accounts, or acts on a leg of one.
func touches(r *pb.Record, isWanted func(account string) bool) bool {
	op := r.Operation
	legs := slices.Concat(legsOf(op), r.HoldLegs, r.Moved.GetLegs(), filtered(r.Remainder.GetLegs(), hasAmount))
	return isWanted(op.GetOpenAccount().GetId()+op.GetAmend().GetAccount()+op.GetAssign().GetAccount()) ||
		slices.ContainsFunc(legs, func(leg *pb.Leg) bool { return isWanted(leg.Debit) || isWanted(leg.Credit) })
}

// versionOf returns the least `understands` that a record needs, by the table in docs/api.md.
func versionOf(r *pb.Record) uint32 {
	b := bookedRecord(r)
	switch {
	case r.Remainder.GetPartial():
		return 8
	case b.Kind == books.Adjust || b.Kind == books.Guarded || b.Kind == books.Assign || b.Party != 0 || b.HoldParty != nil:
		return 7
	case b.Kind == books.Opening || b.Kind == books.Transfer:
		return 0
	}
	return 5
}

// names is the rule of ReadLogRequest.account. For applied records, it is also that of StatementLine.
func names(r *pb.Record, account string) bool {
	return touches(r, func(id string) bool { return id == account }) || r.GetDeclinedAccount() == account ||
		slices.ContainsFunc(r.Operation.GetGuarded().GetConditions(), func(c *pb.Guarded_Condition) bool { return c.Account == account })
}
