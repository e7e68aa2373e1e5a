package history

import (
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// checkActivity compares all the pages of a random account's activity with a plain scan. History begins at oldest.
func (f *fixture) checkActivity(view func() *View, oldest ledger.Position) {
	account := pick(f, f.accounts...)
	through, _, last := f.anyPoint(f.anyPosition())
	if f.IntN(2) == 0 || last < oldest {
		through, last = Point{}, f.machine.Last()
	}
	want, balances := f.plainScan(account)
	want = slices.DeleteFunc(want, func(l Line) bool { return l.Position > last })
	reachesOpening := len(want) == 0 || want[0].Position >= oldest
	want = slices.DeleteFunc(want, func(l Line) bool { return l.Position < oldest })
	slices.Reverse(want)

	limits := PageLimits{Lines: pick(f, 3, 50, 1000), Bytes: pick(f, 700, 1<<20)}
	page, got := NewActivity(f.anchor(account), through, limits), []Line(nil)
	err := finish(page.Step, view)
	for ; err == nil; err = finish(page.Step, view) {
		got = append(got, page.Lines...)
		if from, opening := page.Start(); page.Through != last || page.Closing != balances[last] || opening != balances[from-1] || len(page.Lines) > limits.Lines {
			f.Fatalf("a page of activity through %d has %d lines and %+v", last, len(page.Lines), page.Cursor)
		}
		if page.Finished() {
			break
		}
		cursor, ok := ParseToken(page.Token(testLog, account), testLog, account)
		if !ok || cursor != page.Cursor {
			f.Fatalf("the token of %+v gives %+v", page.Cursor, cursor)
		}
		page = ResumeStatement(f.anchor(account), cursor, limits)
	}
	gone, refused := errors.AsType[*storage.ExpiredError](err)
	if reachesOpening && err != nil || !reachesOpening && (!refused || gone.Oldest != oldest) || !slices.EqualFunc(got, want, sameLine) {
		f.Fatalf("the activity through %d has %d lines and ends with %v, want %d lines from %d on", last, len(got), err, len(want), oldest)
	}
}
