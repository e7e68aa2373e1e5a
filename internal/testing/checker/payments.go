package checker

import (
	"cmp"
	"crypto/sha256"
	"hash"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
	"github.com/ledgerlog/ledgerlog/internal/testing/books"
)

// keptCuts is how many cuts the schema says that replicas keep.
const keptCuts = 4

// A paymentModel replays a script with payments in package books, which knows every rule. That takes about
// a microsecond a record, so a script with only transfers has the quicker [model].
type paymentModel struct {
	*checker
	books   *books.Books
	payment recording.Payment
	op      recording.Op
	encoded []byte

	holdReads []recording.Call // that the replay has not reached, by position
	cuts      []madeCut
	digest    hash.Hash // of the next cut, so far
}

// A madeCut is what every read of a cut must give.
type madeCut struct {
	position uint64
	digest   [32]byte
	sum      recording.Sum
}

func (c *checker) newPaymentModel() *paymentModel {
	m := &paymentModel{checker: c, books: books.New(), digest: sha256.New(), holdReads: c.paymentReads(recording.GetHold)}
	m.books.Partial = c.meta.Shared || c.meta.Before > 0
	m.digest.Write(make([]byte, sha256.Size))
	slices.SortFunc(m.holdReads, func(a, b recording.Call) int { return cmp.Compare(a.ReadAt, b.ReadAt) })
	c.applied = map[string]int64{}
	return m
}

func (c *checker) paymentReads(kind recording.CallKind) (calls []recording.Call) {
	for _, w := range c.workers {
		calls = append(calls, w.paymentReads...)
	}
	return slices.DeleteFunc(calls, func(call recording.Call) bool { return call.Kind != kind })
}

func (m *paymentModel) prefetch([]step) {}

func (m *paymentModel) holding(n uint64) recording.Holding {
	if a, exists := m.books.Account(m.script.ID(n)); exists {
		return m.script.Holding(n, recording.Account(a))
	}
	return recording.Holding{}
}

var kinds = [...]struct {
	name string
	books.Kind
}{
	recording.Opening: {"openings", books.Opening}, recording.Transfer: {"transfers", books.Transfer},
	recording.Transaction: {"transactions", books.Transaction}, recording.Amend: {"amendments", books.Amend}, recording.MakeCut: {"cuts", books.Cut},
	recording.Hold: {"holds", books.Transaction}, recording.Post: {"posts", books.Resolve}, recording.Void: {"voids", books.Resolve},
	recording.Adjust: {"adjustments", books.Adjust}, recording.Expiry: {"expiries", books.Expiry}, recording.HoldEnd: {"hold_ends", books.HoldEnd},
}

func (m *paymentModel) enter(position uint64, s step) error {
	m.checkHoldsBefore(position)
	r := m.record(position, s.held)
	terms := books.Terms{Admin: m.script.Shape.Pace.Admin, Version: m.meta.ClusterVersion}
	terms.TimeStoodStill = r.Kind == books.Cut && m.timeStoodStill(&r)
	if r.Outcome == books.UnknownHold {
		if end := m.books.Hold(r.Hold).End; m.mayHaveExpired(end, moment{position, r.Time, m.firstSeen(position)}) {
			terms.Oldest = end + 1
		}
	} else if r.Outcome == 0 { // preloaded, and never read
		r.Result = m.books.Results(&r, terms)[0]
	}
	n := s.held.operation()
	if r.Kind == books.Guarded || m.script.Kind(n) > recording.Hold && m.script.IsAdjusted(recording.HoldOf(n)) {
		r.Details = m.books.DetailsOf(&r, terms) // no witness could know them
	}
	if r.Outcome == books.Applied && position > m.meta.Preloaded {
		m.applied[kinds[m.script.Kind(n)].name]++
		if r.Kind == books.Guarded {
			m.applied["guarded"]++
		}
	}
	err := m.books.Enter(&r, terms)
	if r.Kind == books.Cut && r.Outcome == books.Applied {
		m.addCut(&r)
	} else if len(m.cuts) > 0 {
		m.encoded = r.Append(m.encoded[:0])
		m.digest.Write(m.encoded)
	}
	return err
}

// timeStoodStill reports whether the log's time has lost half a second since the previous cut. The pause between cuts
// also ends after a whole second of the log's age, and the other half allows for a late sighting of the previous cut.
// A late sighting of the new cut looks the same, so some clock must also have been changed.
func (m *paymentModel) timeStoodStill(cut *books.Record) bool {
	seen := m.firstSeen(cut.Position)
	if len(m.cuts) == 0 || !m.clockChangedBy(seen) {
		return false
	}
	previous := m.cuts[len(m.cuts)-1].position
	elapsed := seen - m.firstSeen(previous)
	return time.Duration(elapsed-(cut.Time-m.timestamp(previous))) > time.Second/2
}

// clockChangedBy reports whether any replica's clock had been set or stepped by a moment.
func (c *checker) clockChangedBy(moment int64) bool {
	return slices.ContainsFunc(slices.Concat(c.journal.Events, c.journal.ClockSteps), func(e recording.Event) bool {
		return (e.Kind == recording.ClockSet || e.Kind == recording.ClockStepped) && e.Time <= moment
	})
}

// record derives a position's whole record from the script. Each witness has compared what it read with the same script.
func (m *paymentModel) record(position uint64, held cell) books.Record {
	n, kind := held.operation(), m.script.Kind(held.operation())
	r := books.Record{Position: position, Time: m.timestamp(position), Result: books.Result{Outcome: books.Outcome(held.outcome())}}
	if kind < recording.Expiry {
		r.Writer = m.script.Shape.Pace.Writer
	}
	if op := &m.op; kind <= recording.Transfer {
		m.script.Operation(n, held.body(), op)
		r.Op = books.Op{Kind: kinds[kind].Kind, ID: op.ID, Memo: string(op.Memo), Currency: op.Currency}
		if op.Opens {
			r.Overdraft = new(op.Overdraft)
		} else {
			r.Legs = []books.Leg{{Debit: op.Debit, Credit: op.Credit, Amount: op.Amount}}
		}
		return r
	}
	p := &m.payment
	if kind > recording.Hold && kind != recording.HoldEnd && r.Outcome == books.Applied {
		m.script.Payment(recording.HoldOf(n), recording.Original, p)
		r.HoldLegs = bookLegs(p.Legs)
	}
	m.script.Payment(n, held.body(), p)
	r.Op = books.Op{Kind: kinds[kind].Kind, ID: p.ID, Memo: string(p.Memo), Legs: bookLegs(p.Legs), Expires: p.Expires, Hold: p.Hold, Post: kind == recording.Post}
	named := p.Legs
	if a := p.Adjustment; kind == recording.Adjust {
		named, r.Finish, r.Until = m.script.Legs(n), a.Finish, a.Expires
		if a.Reserve|a.Capture != 0 {
			r.Changes = []books.Change{{Leg: a.Leg, Reserve: a.Reserve, Capture: a.Capture}}
		}
	}
	if g := p.Guard; g != (recording.Guard{}) {
		r.Kind, r.Conditions = books.Guarded, []books.Condition{{Account: g.Account, Value: books.UnheldValue, AtLeast: new(int64)}}
		if g.SweepTo != (recording.ID{}) {
			r.Sweep = &books.Sweep{Debit: g.Account, Credit: g.SweepTo, AtMost: &g.SweepAtMost}
		}
	}
	if party := int(m.declined.load(position)) - 1; party >= 2*len(named) {
		r.DeclinedAccount = p.ID // which is no account
	} else if party >= 0 {
		r.DeclinedAccount = [...]recording.ID{named[party/2].Debit, named[party/2].Credit}[party%2]
	}
	if a := p.Amendment; kind == recording.Amend {
		r.Account, r.Overdraft, r.DebitsBlocked, r.CreditsBlocked, r.Close = a.Account, new(a.Overdraft), new(a.DebitsBlocked), new(a.CreditsBlocked), a.Close
		if a.IfUnamended {
			r.IfVersion = new(uint64)
		}
	}
	return r
}

func bookLegs(legs []recording.Leg) (converted []books.Leg) {
	for _, leg := range legs {
		converted = append(converted, books.Leg(leg))
	}
	return converted
}

// claimDeclined reports whether a claim names the same declined party as the others for its position. A kept receipt names none.
func (c *checker) claimDeclined(r recording.Record) bool {
	if r.Declined == 0 {
		return !c.script.HasPayments() || c.declined.load(r.Position) == 0 || r.Position < c.oldest.Load()
	}
	word := c.declined.at(r.Position)
	return word.CompareAndSwap(0, uint64(r.Declined)) || word.Load() == uint64(r.Declined)
}

// recordAt returns what a witness records of a position.
func (c *checker) recordAt(position uint64) recording.Record {
	held := cell(c.cells.load(position))
	return recording.Record{Position: position, Time: c.timestamp(position), Operation: held.operation(), Body: held.body(), Outcome: held.outcome()}
}

func (m *paymentModel) addCut(r *books.Record) {
	contents, previous := m.books.Contents(), madeCut{}
	if len(m.cuts) > 0 {
		previous = m.cuts[len(m.cuts)-1]
	}
	made := madeCut{position: r.Position, digest: contents.Digest(m.digest, r.Position, r.ID)}
	made.sum = made.sum.Cut(previous.position, previous.digest).Cut(made.position, made.digest)
	for i := range contents.Holds {
		made.sum = made.sum.Hold(m.recordAt(contents.Holds[i].Position))
	}
	for _, a := range contents.Accounts {
		made.sum = made.sum.Account(recording.Account(a))
	}
	m.cuts = append(m.cuts, made)
	m.digest.Reset()
	m.digest.Write(made.digest[:])
}

// checkHoldsBefore checks the reads of holds that were answered before a position. Only an ended hold may lack a record.
func (m *paymentModel) checkHoldsBefore(position uint64) {
	for ; len(m.holdReads) > 0 && m.holdReads[0].ReadAt < position; m.holdReads = m.holdReads[1:] {
		m.workers[0].checked[holdsMatch]++
		call := &m.holdReads[0]
		want, now := m.books.Hold(m.script.ID(call.Subject)), m.momentOf(call.Done, call.ReadAt)
		if want.End != 0 && call.Position == 0 && m.mayHaveExpired(want.Hold, now) {
			want.Hold = 0
			if call.End == 0 && m.mayHaveExpired(want.End, now) {
				want.End = 0
			}
		}
		var sum recording.Sum
		for _, at := range [...]uint64{want.Hold, want.End} {
			if at != 0 {
				sum = sum.Hold(m.recordAt(at))
			}
		}
		if sum != call.Sum {
			m.fail(holdsMatch, "as of position %d, the hold of %s was read with records at %d and %d, which are not the log's at %d and %d",
				call.ReadAt, m.name(call.Subject), call.Position, call.End, want.Hold, want.End)
		}
	}
}

// finish checks the reads of cuts. A witness reads only a cut that it has seen in the log.
func (m *paymentModel) finish() {
	m.checkHoldsBefore(forever)
	if m.books.Partial { // a cut has other clients' accounts
		return
	}
	for _, call := range m.paymentReads(recording.ReadCut) {
		m.workers[0].checked[cutsMatch]++
		n := slices.IndexFunc(m.cuts, func(c madeCut) bool { return c.position == m.somePosition(call.Subject) })
		switch {
		case call.Found && (n < 0 || call.Sum != m.cuts[n].sum):
			m.fail(cutsMatch, "the cut of %s, read at %s, differs from the replay in its position, digests, holds or accounts", m.name(call.Subject), m.formatTime(call.Done))
		case !call.Found && n >= 0 && n+keptCuts >= len(m.cuts):
			m.fail(cutsMatch, "the cut of %s was not found at %s, and is among the latest %d", m.name(call.Subject), m.formatTime(call.Done), keptCuts)
		}
	}
}
