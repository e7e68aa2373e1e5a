package readmodel

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/testing/books"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A sight is the model as one party may read it, by docs/parties.md. Party zero stands for the other roles, which read everything.
type sight struct {
	*model
	party uint32
}

func (s sight) owns(account string) bool {
	return s.party == 0 || s.accountAt(account, s.end()).GetParty() == s.party
}

func (s sight) ownsLeg(leg *pb.Leg) bool { return s.owns(leg.Debit) || s.owns(leg.Credit) }

// account returns an account as it is now, or nil.
func (s sight) account(id string) *pb.Account {
	if !s.owns(id) {
		return nil
	}
	return s.accountAt(id, s.end())
}

// record returns what the party sees of a record, or nil.
func (s sight) record(r *pb.Record) *pb.Record {
	assign := r.Operation.GetAssign()
	switch {
	case s.party == 0 || r.GetParty() == s.party:
		return r
	case r.Outcome != pb.Outcome_OUTCOME_APPLIED, assign != nil && assign.GetParty() != s.party:
		return nil
	case s.madeTheHoldOf(r) || touches(r, s.owns):
		return s.redacted(r)
	}
	if s.endsOwnHold(r) && !lacksSpentLegs(s.log[r.Position-1]) {
		return s.bareEnding(r)
	}
	return nil
}

func (s sight) endsOwnHold(r *pb.Record) bool {
	hold := s.endedBy[r.Position]
	return hold != nil && touches(hold.Record, s.owns)
}

// needsItsHold reports whether the party sees the record at a position only by way of the record of the hold that it ends.
func (s sight) needsItsHold(position uint64) bool {
	r := s.log[position-1].Record
	return s.record(r) == nil && s.endsOwnHold(r)
}

// lacksSpentLegs reports whether an ending names only the legs that remained.
func lacksSpentLegs(ending *entry) bool {
	return ending.terms.Version < 8 && ending.booked.Kind != books.Adjust
}

// bareEnding returns what the party sees of a record that ends a hold in which the party's legs were spent.
func (s sight) bareEnding(whole *pb.Record) *pb.Record {
	r := s.redacted(whole)
	if resolve := r.Operation.GetResolve(); resolve != nil {
		resolve.Note = nil
	} else if adjust := r.Operation.GetAdjust(); adjust != nil {
		adjust.Note = nil
	}
	return r
}

// madeTheHoldOf reports whether another's resolve or adjustment names a hold of the party's.
func (s sight) madeTheHoldOf(r *pb.Record) bool {
	return cmp.Or(r.Operation.GetResolve().GetHold(), r.Operation.GetAdjust().GetHold()).GetParty() == s.party
}

// redacted returns another's record without its writer, and with only the legs that touch the party's accounts.
func (s sight) redacted(whole *pb.Record) *pb.Record {
	r := proto.CloneOf(whole)
	r.Writer, r.Front = "", nil
	if s.madeTheHoldOf(r) {
		return r
	}
	if t := transactionOf(r.Operation); t != nil { // conditions and a sweep's terms are absent, so a guarded transaction is a plain one
		if len(r.Moved.GetLegs()) > 0 {
			t.Legs = r.Moved.Legs
		}
		t.Legs, r.Moved, r.Operation.Kind = filtered(t.Legs, s.ownsLeg), nil, &pb.Operation_Transaction{Transaction: t}
	}
	r.HoldLegs = filtered(r.HoldLegs, s.ownsLeg)
	if r.Moved != nil {
		r.Moved.Legs = filtered(r.Moved.Legs, s.ownsLeg)
	}
	if left := r.Remainder; left != nil {
		left.Legs = filtered(left.Legs, s.ownsLeg)
		left.Partial = left.Partial || slices.ContainsFunc(whole.Remainder.Legs, hasAmount) && !slices.ContainsFunc(left.Legs, hasAmount)
	}
	if r.Operation.GetAdjust() != nil {
		s.redactChanges(r, whole.Remainder)
	}
	return r
}

// redactChanges keeps the changes of the party's legs. A partial remainder then has the leg of each change.
func (s sight) redactChanges(r *pb.Record, whole *pb.Remainder) {
	adjust := r.Operation.GetAdjust()
	changes, changedLegs := adjust.Changes, []*pb.Leg(nil)
	adjust.Changes = nil
	for i, change := range changes {
		if !whole.Partial {
			i = int(change.Leg)
		}
		change.Leg = uint32(len(filtered(whole.Legs[:i], s.ownsLeg))) // its index in the remainder as the party sees that
		if r.Remainder.Partial {
			change.Leg = uint32(len(changedLegs))
		}
		if s.ownsLeg(whole.Legs[i]) {
			adjust.Changes, changedLegs = append(adjust.Changes, change), append(changedLegs, whole.Legs[i])
		}
	}
	if r.Remainder.Partial {
		r.Remainder.Legs = changedLegs
	} else if len(changes) > 0 && len(adjust.Changes) == 0 {
		adjust.Changes = []*pb.Adjust_Change{{}}
	}
}

// records returns the log from a position, with an optional filter.
func (s sight) records(from uint64, account string) (shown []*pb.Record) {
	for _, e := range s.log[from-1:] {
		if account != "" && !names(e.Record, account) {
			continue
		}
		if r := s.record(e.Record); r != nil && (account == "" || s.owns(account) || names(r, account)) { // a filter reveals no hidden leg
			shown = append(shown, r)
		} else if account == "" && s.needsItsHold(e.Position) {
			shown = append(shown, s.bareEnding(e.Record))
		}
	}
	return shown
}

// lines returns those of an account's statement between two positions.
func (s sight) lines(account string, from, through uint64) (lines []*pb.StatementLine) {
	for _, r := range s.records(from, account) {
		if r.Position <= through && r.Outcome == pb.Outcome_OUTCOME_APPLIED {
			before, after := s.accountAt(account, r.Position-1), s.accountAt(account, r.Position)
			lines = append(lines, &pb.StatementLine{
				Record: r, Balance: after.Balance, Held: after.Held,
				Change: after.Balance - before.GetBalance(), HeldChange: after.Held - before.GetHeld(),
			})
		}
	}
	return lines
}

// hold returns the answer of GetHold for an operation, which need not be a hold.
func (s sight) hold(e *entry) *pb.GetHoldResponse {
	answer := &pb.GetHoldResponse{Position: s.end()}
	if !slices.Contains(s.holds, e) {
		return answer
	}
	end := s.ending(e)
	if end == nil {
		answer.Hold = s.record(s.asOpenHold(e))
		return answer
	}
	answer.Hold, answer.End = s.record(e.Record), s.record(end.Record)
	if answer.Hold != nil && answer.End == nil {
		answer.End = s.bareEnding(end.Record)
	}
	return answer
}

// holdsOf returns the open holds that an account pays or is paid by, newest first.
func (s sight) holdsOf(account string) (holds []*pb.Record) {
	for _, h := range slices.Backward(s.openHolds()) {
		open, legs := s.asOpenHold(h), legsOf(h.Operation)
		first := slices.IndexFunc(s.log, func(e *entry) bool { return e.Remainder != nil && e.booked.HoldKey() == h.booked.Key() })
		if first >= 0 && s.log[first].terms.Version < 8 { // as the changelog says, a spent leg counts only from that version on
			legs = filtered(open.Remainder.Legs, hasAmount)
		}
		if slices.ContainsFunc(legs, func(leg *pb.Leg) bool { return leg.Debit == account || leg.Credit == account }) {
			holds = append(holds, s.record(open))
		}
	}
	return holds
}

// cut returns all the pages of a cut as one.
func (s sight) cut(c *cut) *pb.ReadCutResponse {
	shown := proto.CloneOf(c.contents)
	shown.OpenHolds = filtered(mapped(shown.OpenHolds, s.record), func(r *pb.Record) bool { return r != nil })
	shown.Accounts = filtered(shown.Accounts, func(a *pb.Account) bool { return s.owns(a.Id) })
	for _, a := range shown.Accounts {
		if s.party != 0 && a.GetParty() != s.party {
			a.Party = nil
		}
	}
	return shown
}

// reassignedSince returns the accounts that have been assigned to or from the party after a position.
func (s sight) reassignedSince(position uint64) (accounts []string) {
	for _, e := range s.log[position:] {
		id := textOf(e.booked.Account)
		if e.booked.Kind != books.Assign || e.booked.Outcome != books.Applied || s.party == 0 {
			continue
		}
		if had, has := s.accountAt(id, e.Position-1).GetParty() == s.party, e.after[id].GetParty() == s.party; had != has {
			accounts = append(accounts, id)
		}
	}
	return accounts
}
