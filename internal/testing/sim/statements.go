package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/ledgerlog/ledgerlog/internal/archive/history"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/testing/books"
)

// drawStatements makes a third of the seeds read statements and past balances, from posting lists that are
// narrow enough to be merged in a short run. It has a random stream of its own, like [plan.drawThresholds].
func (p *plan) drawStatements(seed uint64) {
	if r := rand.New(rand.NewPCG(seed, 0x73746174656d6e74)); r.IntN(3) == 0 {
		p.statements = pick(r, 0.03, 0.15)
		p.replica.Store.Thresholds.Lists = postings.Geometry{LeafWidth: pick[ledger.Position](r, 4, 16, 50), FanOut: pick(r, 2, 3, 4)}
	}
}

// A statementRead is a client's statement, or its past balance. Its pages may come from different replicas.
type statementRead struct {
	account       ledger.ID
	from, through history.Point
	onlyBalance   bool
	// wantFrom and wantThrough give the positions of the two points, in a log that ends at a position. wantFrom is nil for the default.
	wantFrom, wantThrough func(end ledger.Position) ledger.Position

	cursor history.Cursor // after the latest page; zero before the first
	ended  bool           // the read has its last page, or a final refusal
}

// anyPoint draws a position or a time. The function gives the first position of a range that begins there, or the last of one that ends there.
func (w *world) anyPoint(near ledger.Position, ends bool) (history.Point, func(end ledger.Position) ledger.Position) {
	if w.chance(0.5) {
		return history.AtPosition(near), func(ledger.Position) ledger.Position { return near }
	}
	time := w.oracle.reference.records[near-1].Time
	if ends {
		time += w.rand.Int64N(2)
		return history.AtTime(time), func(end ledger.Position) ledger.Position { return w.oracle.reference.lastBefore(time+1, end) }
	}
	time -= w.rand.Int64N(2)
	return history.AtTime(time), func(end ledger.Position) ledger.Position { return w.oracle.reference.lastBefore(time, end) + 1 }
}

// lastBefore returns the last position through end whose record is earlier than a time.
func (m *model) lastBefore(time int64, end ledger.Position) ledger.Position {
	return ledger.Position(sort.Search(int(end), func(i int) bool { return m.records[i].Time >= time }))
}

func (m *model) balance(id ledger.ID, at ledger.Position) history.Balance {
	a := m.account(id, at)
	return history.Balance{Balance: a.Balance, Held: a.Held, Open: a != books.Account{}}
}

// anyPosition favours the positions that are retained. The log must not be empty.
func (w *world) anyPosition() ledger.Position {
	last := w.oracle.reference.position()
	first := min(pick(w.rand, 1, w.oracle.reference.oldest()), last)
	return first + ledger.Position(w.rand.Uint64N(uint64(last-first+1)))
}

// readPast sometimes begins a read of the past.
func (w *world) readPast(p *process) {
	if w.plan.statements == 0 || len(w.oracle.reference.opened) == 0 || !w.chance(w.plan.statements) {
		return
	}
	if w.plan.bucket != nil {
		w.readOldRecords(p)
		w.lookUpInArchive(p)
		if len(w.clients.holds) > 0 {
			w.readHoldInArchive(p)
		}
	}
	if w.plan.adjustments > 0 {
		w.readActivityPage(p, w.busyAccount(), history.Cursor{})
		w.listHolds(p, w.busyAccount())
	}
	s, a, b := w.wholeStatement(), w.anyPosition(), w.anyPosition()
	if w.chance(0.7) {
		s.from, s.wantFrom = w.anyPoint(min(a, b), false)
	}
	if w.chance(0.6) {
		s.through, s.wantThrough = w.anyPoint(max(a, b), true)
		s.onlyBalance = w.chance(0.4)
	}
	w.readStatementPage(p, s)
}

func (w *world) wholeStatement() *statementRead {
	return &statementRead{account: w.busyAccount(), wantThrough: func(end ledger.Position) ledger.Position { return end }}
}

// readStatementPage does as package api does: a linearizable read, which is checked like any other, and then the steps.
func (w *world) readStatementPage(p *process, s *statementRead) {
	w.readThen(p, replica.Query{Accounts: []ledger.ID{s.account}}, func(a *replica.Answer) {
		anchor, limits := history.Anchor{Account: a.Accounts[0], At: a.AccountsAt}, history.PageLimits{Lines: pick(w.rand, 5, 40, 1000), Bytes: pick(w.rand, 2000, 1<<20)}
		page := history.NewStatement(anchor, s.from, s.through, limits)
		if s.onlyBalance {
			page = history.NewPastBalance(anchor, s.through)
		} else if s.cursor.Next != 0 {
			page = history.ResumeStatement(anchor, s.cursor, limits)
		}
		w.inSteps(p, page.Step, func(err error) {
			if expired, ok := errors.AsType[*storage.ExpiredError](err); ok {
				w.checkGone(p, s.firstNeeded(anchor.At, page), expired)
				s.ended = true
				return
			}
			w.checkStatementPage(p, s, page, anchor.At)
			s.cursor, s.ended = page.Cursor, page.Finished()
			if next := pick(w.rand, p, pick(w.rand, w.machines...).process); next != nil && !s.ended {
				w.readStatementPage(next, s)
			}
		})
	})
}

// firstNeeded returns the earliest position that a page may have had to read. A time needs the record before its own.
func (s *statementRead) firstNeeded(end ledger.Position, page *history.Statement) ledger.Position {
	switch {
	case s.cursor.Next != 0:
		return s.cursor.Next
	case s.onlyBalance || s.wantFrom == nil && len(page.Lines) == 0:
		return s.wantThrough(end)
	case s.wantFrom == nil:
		return page.Next
	}
	return s.wantFrom(end) - 1
}

// checkGone checks the refusal of a read that needed a position.
func (w *world) checkGone(p *process, needed ledger.Position, expired *storage.ExpiredError) {
	w.probes["sim: past is gone"]++
	if oldest := w.oracle.reference.oldest(); needed >= expired.Oldest || expired.Oldest > oldest && !p.disk.memoryEverCorrupted {
		violate(durability, "%v refuses a read from position %d as gone before %d, and %d on are retained", p, needed, expired.Oldest, oldest)
	}
}

func (w *world) checkStatementPage(p *process, s *statementRead, page *history.Statement, end ledger.Position) {
	m, want := w.oracle.reference, s.cursor
	if want.Next == 0 {
		want.From, want.Through = page.From, s.wantThrough(end)
		if s.onlyBalance {
			want.From = want.Through + 1
		} else if s.wantFrom != nil {
			want.From = s.wantFrom(end)
		} else if !p.disk.memoryEverCorrupted {
			want.From = min(want.From, m.oldest())
		}
		want.Opening, want.Closing, want.AtEnd, want.Next = m.balance(s.account, want.From-1), m.balance(s.account, want.Through), want.Through == end, want.From
	}
	lines := page.Lines
	for ; want.Next < page.Next && !want.Finished(); want.Next++ {
		if m.isLine(s.account, want.Next) {
			lines = w.checkLine(p, s.account, want.Next, lines)
		}
	}
	want.Running = m.balance(s.account, want.Next-1)
	if page.Cursor != want || len(lines) > 0 {
		violate(order, "%v's statement of %v has %+v and %d lines too many, want %+v", p, s.account, page.Cursor, len(lines), want)
	}
	if s.onlyBalance {
		w.probes["sim: past balance is read"]++
	}
}

func (m *model) isLine(account ledger.ID, at ledger.Position) bool {
	r := &m.records[at-1]
	return r.Outcome == ledger.Applied && slices.Contains(new(booked(r)).Named(), books.ID(account))
}

// checkLine checks that some lines begin with that of a position, and returns the others.
func (w *world) checkLine(p *process, account ledger.ID, at ledger.Position, lines []history.Line) []history.Line {
	m := w.oracle.reference
	r, before, after := &m.records[at-1], m.balance(account, at-1), m.balance(account, at)
	amounts := [...]int64{after.Balance - before.Balance, after.Held - before.Held, after.Balance, after.Held}
	if len(lines) == 0 || !sameRecord(&lines[0].Record, r) || amounts != [...]int64{lines[0].Change, lines[0].HeldChange, lines[0].Balance, lines[0].Held} {
		violate(order, "%v's statement of %v lacks position %d with the amounts %v, and goes on with %+v", p, account, at, amounts, lines[:min(len(lines), 1)])
	}
	w.probes["sim: statement has a line of the kind "+r.Op.Kind.String()]++
	return lines[1:]
}

// requireStatements checks that every replica of a healed cluster lists its history, and serves a statement from those lists.
func (w *world) requireStatements() {
	if w.plan.statements == 0 || len(w.oracle.reference.opened) == 0 {
		return
	}
	w.require("every replica has posting lists for its history", w.every(func(p *process) bool {
		state, lists := p.replica.Store().State(), p.replica.History().Lists()
		return lists.Unlisted(postings.Range{First: state.Oldest, Last: state.Position}) < 2*lists.Geometry().LeafWidth
	}))
	for slot := range w.everyone().each {
		var attempts []*statementRead
		retryAt := w.now
		w.require("every replica serves a statement", func() bool {
			if p := w.machines[slot].process; p != nil && w.now >= retryAt {
				attempts, retryAt = append(attempts, w.wholeStatement()), w.now+4*election
				w.readStatementPage(p, attempts[len(attempts)-1])
			}
			return slices.ContainsFunc(attempts, func(s *statementRead) bool { return s.ended && s.cursor.Next != 0 })
		})
	}
}
