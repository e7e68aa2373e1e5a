package sim

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/testing/books"
)

// This file has what parties send and read. The model and the clients know each operation and hold by its [books.Key].

func keyOf(id ledger.ScopedID) ledger.ID { return books.Key(id.ID, books.Party(id.Party)) }

// hasParties reports whether clients may now act as parties. They wait for the upgrade.
func (w *world) hasParties() bool {
	return w.plan.parties > 0 && w.oracle.committed.Roster.Version >= newKindsFrom && w.founded() && len(w.clients.accounts) >= 3
}

// anyParty draws a party, or none. One number needs three bytes.
func (w *world) anyParty() ledger.Party {
	if !w.hasParties() || !w.chance(w.plan.parties) {
		return 0
	}
	return pick[ledger.Party](w.rand, 1, 1, 65535)
}

func opensToParties(kind ledger.Kind) bool {
	return kind == ledger.Transfer || kind.HasLegs() || kind.NamesHold()
}

// anyBatch draws the operations of one writer. A retry of another writer's operation becomes this writer's own, with the same id and body.
func (w *world) anyBatch(count int) (ops []*operation) {
	c := &w.clients
	c.party = w.anyParty()
	for len(ops) < count {
		if o := w.anyOperation(); c.party == 0 || opensToParties(o.Kind) {
			ops = append(ops, c.as(c.party, o))
		}
	}
	c.party = 0
	return ops
}

// as returns an operation as a party would send it.
func (c *clients) as(party ledger.Party, o *operation) *operation {
	if o.Party == party {
		return o
	}
	op := o.Op
	op.Party = party
	return c.operation(op)
}

// ofOneWriter returns a batch unchanged if its operations have one party, and otherwise as no party's.
func (c *clients) ofOneWriter(ops []*operation) []*operation {
	if !slices.ContainsFunc(ops, func(o *operation) bool { return o.Party != ops[0].Party }) {
		return ops
	}
	ops = slices.Clone(ops)
	for i, o := range ops {
		ops[i] = c.as(0, o)
	}
	return ops
}

// usedID returns an id that has been sent before. Or it returns the id that, in the present party's space, has the same key in the index as that one.
func (w *world) usedID() ledger.ID {
	used := pick(w.rand, w.clients.sent...)
	if w.hasParties() && w.chance(0.5) {
		return ledger.ScopedID{ID: used.Scoped().Key(), Party: w.clients.party}.Key()
	}
	return used.ID
}

// anyPayer favours the accounts of the present party, and otherwise returns an account that has been drawn.
func (w *world) anyPayer(drawn ledger.ID) ledger.ID {
	party, reference := books.Party(w.clients.party), w.oracle.reference
	if party == 0 {
		return drawn
	}
	own := slices.DeleteFunc(slices.Clone(reference.opened[:min(len(reference.opened), 8)]), func(id ledger.ID) bool { return reference.books.Owner(id) != party })
	if len(own) == 0 || w.chance(0.1) {
		return drawn
	}
	return pick(w.rand, own...)
}

func (w *world) newAssignment(id ledger.ID, memo []byte) (ledger.Op, error) {
	return ledger.NewAssign(id, ledger.AssignTerms{Account: w.busyAccount(), Party: pick[ledger.Party](w.rand, 0, 1, 1, 1, 65535), Memo: memo})
}

// nameHold returns how the present party names a hold.
func (w *world) nameHold(hold ledger.ScopedID) (ledger.ID, *ledger.Party) {
	if hold.Party == w.clients.party && (!w.hasParties() || w.chance(0.7)) {
		return hold.ID, nil
	}
	return hold.ID, &hold.Party
}

// idsIn returns those of some ids that lie in one space.
func idsIn(space ledger.Party, all []ledger.ScopedID) (ids []ledger.ID) {
	for _, id := range all {
		if id.Party == space {
			ids = append(ids, id.ID)
		}
	}
	return ids
}

// spaces lists the spaces of ids that the plan uses.
func (w *world) spaces() []ledger.Party {
	if w.plan.parties == 0 {
		return []ledger.Party{0}
	}
	return []ledger.Party{0, 1, 65535}
}

// checkSight checks a party's read of another's hold, unless an account has changed hands since.
func (w *world) checkSight(p *process, query *replica.Query, id ledger.ScopedID, got, gotEnd *ledger.Record, at ledger.Position) {
	reference, viewer := w.oracle.reference, books.Party(query.Viewer)
	if reference.lastAssigned > at {
		return
	}
	for _, r := range []*ledger.Record{got, gotEnd} {
		if r == nil || r.Op.Party == query.Viewer {
			continue
		}
		shown := booked(r)
		legs := slices.Concat(shown.Legs, shown.HoldLegs)
		if shown.Remainder != nil {
			legs = append(legs, shown.Remainder.Legs...)
		}
		// The ending of a hold in which the party's legs were spent has no legs, and must then have no memo either.
		hold, end := reference.hold(keyOf(id), at)
		allSpent := hold != nil && end != nil && books.VisibleLegs(booked(end).HoldLegs, viewer, reference.books.Owner) == nil
		bareEnding := r == gotEnd && len(shown.Memo) == 0 && allSpent && books.VisibleLegs(booked(hold).Legs, viewer, reference.books.Owner) != nil
		if len(legs) == 0 && !bareEnding || len(books.VisibleLegs(legs, viewer, reference.books.Owner)) < len(legs) || shown.Writer != "" || shown.Conditions != nil || shown.Sweep != nil {
			violate(soundness, "%v shows party %d the record %+v", p, viewer, shown)
		}
	}
	if hold := reference.openHold(keyOf(id), at); hold != nil {
		want := books.VisibleLegs(booked(hold).Legs, viewer, reference.books.Owner)
		if (got == nil) != (want == nil) || got != nil && !slices.Equal(booked(got).Legs, want) {
			violate(order, "%v shows party %d hold %v as %+v, and its legs there are %x", p, viewer, id, got, want)
		}
		w.probes["sim: party reads another's hold"]++
	}
}

// withWriter gives the ending of a party's hold the name of its writer again, which that party is not told if the writer is another.
func withWriter(end *ledger.Record, m *model, viewer ledger.Party) *ledger.Record {
	if end == nil || viewer == 0 || end.Op.Party == viewer || end.Writer.Name != "" {
		return end
	}
	named := *end
	named.Writer = m.records[end.Position-1].Writer
	return &named
}
