package history

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
)

// anyPoint returns a point near a position, and the first and last positions that the point includes.
func (f *fixture) anyPoint(near ledger.Position) (_ Point, first, last ledger.Position) {
	if f.IntN(2) == 0 {
		return AtPosition(near), near, near
	}
	time := f.records[near-1].Time + pick[int64](f, -1, 0, 1)
	before := sort.Search(len(f.records), func(i int) bool { return f.records[i].Time >= time })
	through := sort.Search(len(f.records), func(i int) bool { return f.records[i].Time > time })
	return AtTime(time), ledger.Position(before + 1), ledger.Position(through)
}

func (f *fixture) anyPosition() ledger.Position {
	return ledger.Position(len(f.records) - f.IntN(min(len(f.records), pick(f, 200, 1<<30))))
}

// finish runs a read as package api does: a step gets the archive only once it has failed without.
func finish(step func(*View) (bool, error), view func() *View) error {
	for {
		v := view()
		done, err := step(&View{Retained: v.Retained, Lists: v.Lists})
		if _, expired := errors.AsType[*storage.ExpiredError](err); expired && v.Archive != nil {
			done, err = step(v)
		}
		if done || err != nil {
			return err
		}
	}
}

func sameLine(a, b Line) bool {
	return a.Digest() == b.Digest() && [...]int64{a.Change, a.HeldChange, a.Balance, a.Held} == [...]int64{b.Change, b.HeldChange, b.Balance, b.Held}
}

// refusedAsGone checks that a read from a point fails if and only if history is gone there.
func (f *fixture) refusedAsGone(err error, point Point, first, oldest ledger.Position) bool {
	f.Helper()
	expired, refused := errors.AsType[*storage.ExpiredError](err)
	pruned := 1 < oldest && oldest < f.machine.State().Oldest // nothing has the time of the last pruned record
	unknowable := first == oldest && pruned && point.kind == byTime && point.time < f.records[oldest-1].Time
	if refused != (first < oldest || unknowable) || refused && expired.Oldest != oldest || !refused && err != nil {
		f.Fatalf("a read from %+v, which is position %d, gave %v, and history begins at %d", point, first, err, oldest)
	}
	return refused
}

// checkStatement compares a random statement and a random past balance with a plain scan. History begins at oldest.
func (f *fixture) checkStatement(view func() *View, oldest ledger.Position) {
	account, a, b := pick(f, f.accounts...), f.anyPosition(), f.anyPosition()
	from, first, _ := f.anyPoint(min(a, b))
	through, _, last := f.anyPoint(max(a, b))
	lines, balances := f.plainScan(account)

	past := NewPastBalance(f.anchor(account), through)
	justAfter := Point{through.kind, through.position + 1, through.time + 1}
	if !f.refusedAsGone(finish(past.Step, view), justAfter, last+1, oldest) && (past.Through != last || past.Closing != balances[last]) {
		f.Fatalf("the balance at %+v is %+v at %d, want %+v at %d", through, past.Closing, past.Through, balances[last], last)
	}

	if f.IntN(4) == 0 {
		through, last = Point{}, f.machine.Last()
	}
	if f.IntN(3) == 0 {
		from, first = Point{}, f.machine.State().Oldest
		if last < first && through != (Point{}) {
			first = oldest
		}
	}
	limits := PageLimits{Lines: pick(f, 3, 50, 1000), Bytes: pick(f, 700, 1<<20)}
	page := NewStatement(f.anchor(account), from, through, limits)
	err := finish(page.Step, view)
	reversed := first > last+1 || from.kind == byTime && through.kind == byTime && from.time > through.time
	if reversed && err == nil {
		f.Fatalf("a statement from %+v through %+v was not refused", from, through)
	} else if reversed || last < oldest && err != nil || f.refusedAsGone(err, from, first, oldest) {
		return
	}
	got := page.Lines
	for !page.Finished() {
		cursor, ok := ParseToken(page.Token(testLog, account), testLog, account)
		if !ok || len(page.Lines) > limits.Lines {
			f.Fatalf("the page before %+v has %d lines, or a token that does not parse", page.Cursor, len(page.Lines))
		}
		page = ResumeStatement(f.anchor(account), cursor, limits)
		f.must(finish(page.Step, view))
		got = append(got, page.Lines...)
	}
	want := Cursor{first, last, balances[first-1], balances[last], last == f.machine.Last(), false, last + 1, balances[last]}
	lines = slices.DeleteFunc(lines, func(l Line) bool { return l.Position < first || l.Position > last })
	if page.Cursor != want || !slices.EqualFunc(got, lines, sameLine) {
		f.Fatalf("got %+v with %d lines, want %+v with %d", page.Cursor, len(got), want, len(lines))
	}
}

func TestStatementsAgreeWithAPlainScan(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, seed, int64(seed%2*30_000))
			for round := range 100 {
				f.grow()
				f.list(pick(f, 0, 5, 100))
				switch f.IntN(25) {
				case 0:
					f.disk.Corrupt(f.Rand, func(name string) bool { return strings.HasPrefix(name, "postings/") })
				case 1:
					f.lists = postings.NewIndex(f.disk, f.lists.Geometry(), nil)
				}
				for range 3 {
					f.checkStatement(f.view, f.machine.State().Oldest)
				}
				f.checkActivity(f.view, f.machine.State().Oldest)
				if round%25 == 24 {
					f.checkHolds()
				}
			}
		})
	}
}

// A shiftedSource makes lists that pass their checksums, and give each posting to the next account.
type shiftedSource struct{ *View }

func (s shiftedSource) Collect(c *postings.Collector, r postings.Range) (err error) {
	c.Decode(r, func() {
		err = s.scan(r, accountReader{View: s.View, account: 1}.matching(func(r *ledger.StoredRecord, sums postings.Sums) { c.Add(2, r.Position, sums) }))
	})
	return err
}

func TestAListThatContradictsItsRecordsGivesNoStatement(t *testing.T) {
	f := newFixture(t, 1, 0)
	for range 30 {
		f.grow()
	}
	for range 1000 {
		_, err := f.lists.Step(shiftedSource{f.view()}, postings.Limits{Wanted: postings.Range{First: 1, Last: f.machine.Last()}, RoomBytes: 1 << 30, Build: true})
		f.must(err)
	}
	statement := func() error {
		anchor := f.anchor(f.machine.Past().Directory().ID(2))
		return finish(NewStatement(anchor, Point{}, Point{}, PageLimits{1 << 20, 1 << 30}).Step, f.view)
	}
	if err := statement(); !errors.Is(err, errUnbalanced) {
		t.Errorf("with wrong lists, the statement ended with %v", err)
	}
	if f.lists.Unlisted(postings.Range{First: 1, Last: f.machine.Last()}) < f.machine.Last()/2 {
		t.Error("the wrong lists are still in use")
	}
}

func TestQuestionsBeyondTheLogAreRefused(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.grow()
	anchor, limits := f.anchor(f.accounts[0]), PageLimits{10, 1000}
	for i, s := range []*Statement{
		NewPastBalance(anchor, AtPosition(anchor.At+1)),
		NewStatement(anchor, AtPosition(anchor.At+2), Point{}, limits),
		NewStatement(anchor, Point{}, AtPosition(anchor.At+1), limits),
		ResumeStatement(anchor, Cursor{From: 1, Next: 1, Through: anchor.At + 1}, limits),
	} {
		if _, refused := errors.AsType[RangeError](finish(s.Step, f.view)); !refused {
			t.Errorf("question %d was not refused", i)
		}
	}
}

func TestATokenFitsOnlyItsOwnStatement(t *testing.T) {
	token := Cursor{From: 1, Next: 2, Through: 3}.Token(testLog, ledger.ID{1})
	_, otherAccount := ParseToken(token, testLog, ledger.ID{2})
	_, otherLog := ParseToken(token, [16]byte{2}, ledger.ID{1})
	_, cutShort := ParseToken(token[:len(token)-1], testLog, ledger.ID{1})
	if otherAccount || otherLog || cutShort {
		t.Errorf("accepted for another account: %t, in another log: %t, cut short: %t", otherAccount, otherLog, cutShort)
	}
}

func TestATokenWhoseNextPageIsOutsideItsRangeIsRefused(t *testing.T) {
	open := Balance{Open: true}
	for cursor, want := range map[Cursor]bool{
		{From: 2, Through: 3, Next: 2}:                                   true,
		{From: 2, Through: 3, Next: 1}:                                   false,
		{From: 0, Through: 3, Next: 1}:                                   false,
		{From: 4, Through: 3, Next: 4, NewestFirst: true, Running: open}: true,
		{From: 4, Through: 3, Next: 5, NewestFirst: true, Running: open}: false,
		{From: 9, Through: 3, Next: 5, NewestFirst: true, Running: open}: false,
	} {
		if _, ok := ParseToken(cursor.Token(testLog, ledger.ID{1}), testLog, ledger.ID{1}); ok != want {
			t.Errorf("%+v was accepted: %t", cursor, ok)
		}
	}
}
