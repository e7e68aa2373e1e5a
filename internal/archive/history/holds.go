package history

import (
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// A HoldSearch finds an account's open holds, newest first, in steps like those of a [Statement].
//
// Open holds are mostly recent, and the ledger counts how many name each account. So the search walks the account's
// activity until it has that many, or a page of them. A scan of all open holds finishes the search once the walk has cost as
// much as that scan would, or has left retained history. Only a linearizable read of the results shows which are still open.
type HoldSearch struct {
	Found []ledger.MadeHold
	More  bool // older holds may be open too

	account      ledger.ID
	before       ledger.Position // the holds were made before this position
	limit        int
	next         ledger.Position // the walk has covered the positions from here on
	holdsPerLine int             // as the constant, but in tests
	walked       int             // lines, or as much work
}

const (
	// holdsPerLine is how many open holds are scanned in the time that a line of activity takes to read.
	holdsPerLine = 1024
	// firstWalkLines is how many lines the walk's first step reads. Each later step reads as many as all before it.
	firstWalkLines = 32
)

// NewHoldSearch begins a search for up to limit holds that were made before a position. The log must have reached the position before that.
func NewHoldSearch(account ledger.ID, before ledger.Position, limit int) *HoldSearch {
	return &HoldSearch{account: account, before: before, limit: limit, next: before, holdsPerLine: holdsPerLine}
}

// Step does some of the work, and reports whether all is done.
func (s *HoldSearch) Step(v *View) (done bool, err error) {
	a := accountReader{View: v, account: v.Retained.Directory().Find(s.account)}
	if a.account == 0 || v.Retained.Last() < s.before-1 {
		return false, storage.ErrDamaged // a repair has taken the state back
	}
	var naming, all int
	s.Found, naming, all, err = v.Retained.KeepOpen(s.Found, a.account)
	switch {
	case err != nil:
	case len(s.Found) > s.limit || len(s.Found) == naming || s.next == 1:
		done = true
	case s.next <= v.Retained.Oldest() || (s.walked+firstWalkLines)*s.holdsPerLine >= all:
		s.Found, err = v.Retained.ScanHolds(a.account, s.before, s.limit+1)
		done = err == nil
	default:
		err = s.walk(a)
	}
	if done {
		s.More, s.Found = len(s.Found) > s.limit, s.Found[:min(len(s.Found), s.limit)]
	}
	return done, v.endStep(err)
}

func (s *HoldSearch) walk(a accountReader) error {
	lines := min(max(s.walked, firstWalkLines), stepLines)
	found, first, err := a.findBefore(s.next, lines)
	if _, gone := errors.AsType[*storage.ExpiredError](err); gone {
		return nil // the next step sees that in its view
	} else if err != nil {
		return err
	}
	for _, r := range slices.DeleteFunc(found.records, func(r ledger.StoredRecord) bool { return !r.Op.IsHold() }) {
		s.Found = append(s.Found, ledger.MadeHold{ScopedID: r.Op.Scoped(), Position: r.Position})
	}
	s.next, s.walked = first, s.walked+lines
	return nil
}
