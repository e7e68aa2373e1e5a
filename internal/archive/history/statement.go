package history

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
)

// maxUnlisted bounds the retained records and legs that one statement may scan, to about two seconds of work.
const maxUnlisted = 64 << 20

var (
	// ErrUnlisted says that a replica lacks too many posting lists, as it does for a while after a rebuild, an upgrade or a long overload.
	ErrUnlisted = errors.New("this replica has not yet made the posting lists for that range, or has no disk space for them: ask another replica, or try again later")

	errUnbalanced = errors.New("the statement's lines do not add up to its closing balance: begin the statement again at another replica")
)

// A Balance is an account's money at one position, in minor units.
type Balance struct {
	Balance, Held int64
	Open          bool // the account had been opened
}

func balanceOf(sums postings.Sums) Balance {
	return Balance{sums[balanceSum], sums[heldSum], sums[openedSum] != 0}
}

// A Line is an applied record that names an account.
type Line struct {
	ledger.Record
	Change, HeldChange int64
	Balance, Held      int64 // after the record
}

// An Anchor is the result of a linearizable read of an account. A second replica has confirmed every record up to it.
type Anchor struct {
	Account *ledger.Account // nil if it does not exist
	At      ledger.Position
	Viewer  ledger.Party // that has made the read; the lines show only its legs
}

// A Cursor is what the pages of a statement share, and where the next page begins. It is the same at every replica.
type Cursor struct {
	From, Through    ledger.Position
	Opening, Closing Balance // before From, and after Through
	AtEnd            bool    // Through was the end of the log when the statement began
	// NewestFirst makes the statement an account's activity. From is then Through+1, and the pages so far have covered Next through Through.
	NewestFirst bool

	Next    ledger.Position
	Running Balance // before Next
}

// Finished reports whether the statement has no further page.
func (c *Cursor) Finished() bool {
	if c.NewestFirst {
		return c.Next == 1 || !c.Running.Open
	}
	return c.Next > c.Through
}

// PageLimits bound a page. Each line counts as lineBytes, plus its record's fields of variable length.
type PageLimits struct{ Lines, Bytes int }

const (
	lineBytes = 64
	stepLines = 512 // so many records of the largest size take 10 MB
)

// A Statement makes one page of an account's statement, in steps of some milliseconds. Each step may have another [View].
//
// The opening balance is found backwards: it is the anchor's balance, less all changes since. So a statement
// needs history from its start to the present, and nothing from before its start.
type Statement struct {
	Cursor
	Lines []Line

	anchor        Anchor
	from, through Point
	onlyBalance   bool
	goneBefore    ledger.Position // the default start is no earlier
	limits        PageLimits      // of a first page
	room          PageLimits      // what is left of the page
	phase         phase
	advanced      bool // this page of activity has covered some positions

	unsummed      ledger.Position // the first position that the next two fields lack
	within, after postings.Sums   // the changes through Cursor.Through, and from there to the anchor
	scanned       int             // retained records and legs that had no list, before unsummed

	checksums statementChecksums
}

type phase uint8

const (
	locating phase = iota
	summing
	listing
)

// NewStatement begins the first page. Both points are included. By default, the statement
// begins at the oldest position that the replicas retain, and ends with the anchor. One that ends before that
// position begins where the archive does.
func NewStatement(anchor Anchor, from, through Point, limits PageLimits) *Statement {
	return (&Statement{anchor: anchor, from: from, through: through, limits: limits, room: limits}).sealed()
}

// ResumeStatement begins a later page.
func ResumeStatement(anchor Anchor, cursor Cursor, limits PageLimits) *Statement {
	return (&Statement{Cursor: cursor, anchor: anchor, from: AtPosition(cursor.From), room: limits, phase: listing}).sealed()
}

// NewPastBalance begins a statement with no lines, whose closing balance is the one at a point.
func NewPastBalance(anchor Anchor, at Point) *Statement {
	return (&Statement{anchor: anchor, through: at, onlyBalance: true}).sealed()
}

// step is [Statement.Step] without the checksums.
func (s *Statement) step(v *View) (done bool, err error) {
	a := accountReader{View: v}
	if s.anchor.Account != nil {
		a.account = v.Retained.Directory().Find(s.anchor.Account.ID)
	}
	switch {
	case v.Retained.Last() < s.anchor.At || s.anchor.Account != nil && a.account == 0:
		return false, storage.ErrDamaged // a repair has taken the state back
	case s.Through > s.anchor.At:
		return false, beyondEnd(s.Through, s.anchor.At)
	}
	switch s.phase {
	case locating:
		err = s.locate(v)
	case summing:
		err = s.sum(a)
	case listing:
		if s.NewestFirst {
			err = s.listBackward(a)
		} else {
			err = s.list(a)
		}
	}
	if expired, ok := errors.AsType[*storage.ExpiredError](err); ok && s.mayStartAt(expired.Oldest) {
		s.phase, s.goneBefore = locating, expired.Oldest
		s.Lines, s.checksums.lines, s.room = nil, 0, s.limits // no caller has seen them
		return false, nil
	}
	done = err == nil && s.phase == listing && (s.Finished() || s.full())
	if done && s.Finished() && !s.balanced() {
		err = errUnbalanced
	}
	return done, v.endStep(err)
}

// Finish is [Statement.Verify], and then gives the memory of the lines to another page.
func (s *Statement) Finish() error {
	err := s.Verify()
	if len(s.Lines) >= stepLines {
		spareLines.Put(new(s.Lines[:0]))
	}
	s.Lines = nil
	return err
}

// MayEnd reports whether the page may be returned before it is done. It may then have no lines.
func (s *Statement) MayEnd() bool { return s.phase == listing && !s.Finished() }

func (s *Statement) full() bool { return s.room.Lines <= 0 || s.room.Bytes <= 0 }

// mayStartAt reports whether a statement that has found history gone before a position can begin again from there.
func (s *Statement) mayStartAt(p ledger.Position) bool {
	free := s.from.kind == unset && !s.onlyBalance
	return free && s.goneBefore < p && p <= s.latestDefaultStart()
}

// latestDefaultStart lets the default start make a statement empty only if the end is the default too.
func (s *Statement) latestDefaultStart() ledger.Position {
	if s.through.kind == unset {
		return s.Through + 1
	}
	return s.Through
}

// locate turns the two points into positions.
func (s *Statement) locate(v *View) (err error) {
	through, err := v.last(s.through, s.anchor.At)
	if err != nil {
		return err
	}
	s.Through = through
	oldest := v.Retained.Oldest()
	switch {
	case s.onlyBalance:
		s.From = s.Through + 1
	case s.from.kind == unset && oldest <= s.latestDefaultStart():
		s.From = oldest
	case s.from.kind == unset:
		s.From = max(s.goneBefore, 1)
	default:
		if s.From, err = v.first(s.from, s.anchor.At); err != nil {
			return err
		}
	}
	timesReversed := s.from.kind == byTime && s.through.kind == byTime && s.from.time > s.through.time
	if s.From > s.Through+1 || timesReversed {
		return RangeError("the statement would end before it begins: exchange its two ends")
	}
	if s.From < oldest {
		if _, err := v.archivedSpan(s.From); err != nil {
			return err
		}
	}
	if v.Lists.Unlisted(postings.Range{First: max(s.From, oldest), Last: s.anchor.At}) > maxUnlisted {
		return ErrUnlisted
	}
	s.AtEnd, s.Next = s.Through == s.anchor.At, s.From
	s.phase, s.unsummed, s.within, s.after = summing, s.From, postings.Sums{}, postings.Sums{}
	s.scanned = 0
	return nil
}

// sum adds up the next changes between the statement's start and the anchor. After the last, it sets the balances.
func (s *Statement) sum(a accountReader) error {
	if err := s.sumPieces(a); err != nil {
		return err
	}
	if s.unsummed > s.anchor.At {
		var present postings.Sums
		if account := s.anchor.Account; account != nil {
			present = postings.Sums{balanceSum: account.Balance, heldSum: account.Held, openedSum: 1}
		}
		closing := present.Minus(s.after)
		s.Opening, s.Closing = balanceOf(closing.Minus(s.within)), balanceOf(closing)
		s.phase, s.Running = listing, s.Opening
	}
	return nil
}

// sumPieces does a step's work of sum. It returns [ErrUnlisted] once the scans have met too many legs, which only a scan can count.
func (s *Statement) sumPieces(a accountReader) error {
	var pieces []piece
	var sums []postings.Sums
	var unread []int // indexes of pieces
	scanned := s.scanned
	for next, work := s.unsummed, 0; next <= s.anchor.At && work < stepWork; {
		rest := postings.Range{First: next, Last: s.anchor.At}
		if next <= s.Through {
			rest.Last = s.Through
		}
		p, err := a.firstPiece(rest)
		if err != nil {
			return err
		}
		if p.list != nil {
			p.list.WillRead(accountKey(a.account), p.Last)
		}
		var sum postings.Sums
		if p.list != nil || a.archived(p.First) {
			unread, work = append(unread, len(pieces)), work+p.work()
		} else {
			var count int
			p.Last, count, err = a.scanForAStep(p.Range, func(_ *ledger.StoredRecord, change postings.Sums) { sum = sum.Plus(change) })
			if err != nil {
				return err
			}
			scanned, work = scanned+count, work+1+count/scannedPerWork
		}
		pieces, sums, next = append(pieces, p), append(sums, sum), p.Last+1
	}
	if scanned > maxUnlisted {
		return ErrUnlisted
	}
	err := a.each(len(unread), func(n int) (err error) {
		i := unread[n]
		sums[i], err = a.sum(pieces[i])
		return a.checked(pieces[i], err)
	})
	if err != nil {
		return err
	}
	for i, p := range pieces {
		s.unsummed = p.Last + 1
		if p.Last <= s.Through {
			s.within = s.within.Plus(sums[i])
		} else {
			s.after = s.after.Plus(sums[i])
		}
	}
	s.scanned = scanned
	return nil
}

// A record in memory takes 300 bytes, so new memory for each step and page would be a third of a long statement's time.
var (
	spareRecords = sync.Pool{New: func() any { return new([stepLines]ledger.StoredRecord) }}
	spareLines   = sync.Pool{New: func() any { return new([]Line) }} // of the pages that have taken several steps
)

// list adds the next lines to the page.
func (s *Statement) list(a accountReader) error {
	lines, lists := stepLines, stepWork
	if a.archived(s.Next) {
		lines, lists = lines/4, lists/8 // each line or list may take four requests
	}
	spare := spareRecords.Get().(*[stepLines]ledger.StoredRecord)
	defer spareRecords.Put(spare)
	a.spare = spare[:]
	found, next, err := a.find(postings.Range{First: s.Next, Last: s.Through}, min(s.room.Lines, lines), lists)
	if err != nil {
		return err
	}
	added, err := s.addLines(a, found)
	if err != nil {
		return err
	}
	s.Next = next
	if added < len(found.records) {
		s.Next, s.room.Bytes = found.records[added].Position, 0
	}
	return nil
}

// addLines adds as many records as the page has room for, and at least one if there is one. It returns how many.
func (s *Statement) addLines(a accountReader, found accountRecords) (added int, _ error) {
	count, err := a.Retained.ExpandInPlace(found.records, s.room.Bytes)
	if err != nil {
		return 0, err
	}
	if s.Lines == nil && count == stepLines {
		s.Lines = *spareLines.Get().(*[]Line)
	}
	s.Lines = slices.Grow(s.Lines, count)
	for i := range count {
		record := &found.records[i].Record
		if viewer := s.anchor.Viewer; viewer != 0 && !a.Retained.Directory().SightOf(viewer).With(s.anchor.Account.ID).Redact(record) {
			if found.changes[i] != (postings.Sums{}) {
				return 0, storage.ErrDamaged // a party sees every change of its account
			}
			continue // an assignment to another party, or another's test of the account
		}
		if err := s.addLine(record, found.changes[i]); err != nil {
			return 0, err
		}
	}
	return count, nil
}

func (s *Statement) addLine(r *ledger.Record, sums postings.Sums) error {
	change := balanceOf(sums)
	b, running := s.past(change)
	wraps := (b.Balance > b.Balance-change.Balance) != (change.Balance > 0)
	if wraps && !r.NetFits(s.anchor.Account.ID) { // only before cluster version 6
		return RangeError(fmt.Sprintf("the record at position %d changes the balance by more than 64 bits can show: ask for the statements on either side of it", r.Position))
	}
	s.Running = running
	s.Lines = s.Lines[:len(s.Lines)+1] // addLines has made room
	line := &s.Lines[len(s.Lines)-1]
	line.Record, line.Change, line.HeldChange, line.Balance, line.Held = *r, change.Balance, change.Held, b.Balance, b.Held
	s.checksums.lines += line.digest()
	s.room.Lines--
	s.room.Bytes -= lineBytes + r.VariableBytes()
	return nil
}
