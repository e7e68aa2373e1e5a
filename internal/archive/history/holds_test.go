package history

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
)

// checkHolds compares all the pages of a random account's open holds with the records. The search either scans at once, or walks first.
func (f *fixture) checkHolds() {
	account := pick(f, f.accounts...)
	var got, want []ledger.MadeHold
	for _, r := range slices.Backward(f.records) {
		isEnd := func(later ledger.Record) bool { return later.Op.Kind.EndsHold() && later.Op.ID == r.Op.ID }
		if r.Outcome == ledger.Applied && r.Op.IsHold() && r.Names(account) && !slices.ContainsFunc(f.records[r.Position:], isEnd) {
			want = append(want, ledger.MadeHold{ScopedID: r.Op.Scoped(), Position: r.Position})
		}
	}
	limit, before := pick(f, 1, 5, 100), f.machine.Last()+1
	for more := f.anchor(account).Account != nil; more; {
		search := NewHoldSearch(account, before, limit)
		search.holdsPerLine = pick(f, 0, 1, holdsPerLine)
		f.must(finish(search.Step, f.view))
		got, more = append(got, search.Found...), search.More
		if more {
			before = got[len(got)-1].Position
		}
	}
	if !slices.Equal(got, want) {
		f.Fatalf("in pages of %d, the open holds of %v are %v, want %v", limit, account, got, want)
	}
}
