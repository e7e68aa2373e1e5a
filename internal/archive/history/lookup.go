package history

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
)

// The archive's lists also index UUIDv7 ids, by their dates. The key is a span of 64 ms, and has a posting at the
// start of each group of records with an id of that span. Most ids are used at once, so a group has only a few such keys.
const (
	dateKeys     = 1 << 44 // added to each key, to keep it apart from those of accounts
	dateShift    = 6
	groupRecords = 1024
	groupsInStep = 32
	partsInStep  = 256 // each of another segment, and so up to four requests
)

func dateKey(id ledger.ID) postings.Key {
	return dateKeys + postings.Key(statemachine.DateOf(id).UnixMilli()>>dateShift)
}

// WithIDs is the source of the archive's lists.
type WithIDs struct{ *View }

// Collect implements [postings.Source].
func (v WithIDs) Collect(c *postings.Collector, r postings.Range) error {
	dates := []dateAdder{{group: r.First, posted: map[postings.Key]bool{}}, {group: r.First, posted: map[postings.Key]bool{}}}
	return v.collect(&postingAdder{to: c, dates: dates}, r)
}

// A dateAdder turns consecutive records into the postings of their ids' dates.
type dateAdder struct {
	group  ledger.Position // the first of the present group
	posted map[postings.Key]bool
	latest postings.Key // of the group's last dated id
}

func (a *dateAdder) add(c *postings.Collector, first ledger.Position, records []ledger.SkimmedRecord) {
	for i := range records {
		if at := first + ledger.Position(i); at == a.group+groupRecords {
			a.group, a.latest = at, 0
			clear(a.posted)
		}
		if id := records[i].ID; statemachine.Dated(id) && dateKey(id) != a.latest {
			a.latest = dateKey(id)
			if !a.posted[a.latest] {
				c.Add(a.latest, a.group, postings.Sums{})
			}
			a.posted[a.latest] = true
		}
	}
}

// A Lookup completes the answer to a look-up from the archive, in steps like those of a [Statement].
//
// A kept receipt becomes its whole record. An id that has expired or is in doubt becomes its record too, or nil if the id never ran, which
// the archive proves if it has all history since shortly before the id's date. That proof relies on kept receipts for the ids of fast
// clocks, so it fails if the log has forgotten any id since the caller's "after". Any other answer stays as it is.
type Lookup struct {
	Records []*ledger.Record
	// Since is the first position at which the ids can have run, if the caller knows it. Set it before the first step.
	Since ledger.Position

	at       ledger.Position           // of the answer
	receipts []int                     // the indexes of the kept receipts that are left to complete
	sought   map[ledger.ScopedID][]int // the indexes of each expired id that has not been found
	// The search has covered every position before next whose record is later than coveredAfter. next is zero until the search begins.
	next         ledger.Position
	coveredAfter time.Time
	// endingAfter, unless it is zero, is the position of the one hold that is sought. The search is then for that hold's ending.
	endingAfter ledger.Position
}

// MayComplete reports whether the archive may know more than a look-up has found. The archive indexes only UUIDv7 ids.
func MayComplete(r *ledger.Record) bool {
	return r != nil && r.Expired() && (!r.Outcome.Unknown() || statemachine.Dated(r.Op.ID))
}

// NewLookup takes the records that a look-up has found as of a position. It does not change them, and adds no later record.
func NewLookup(records []*ledger.Record, at ledger.Position) *Lookup {
	l := &Lookup{Records: slices.Clone(records), at: at, sought: map[ledger.ScopedID][]int{}}
	for i, r := range records {
		switch {
		case !MayComplete(r):
		case r.Outcome.Unknown():
			l.sought[r.Op.Scoped()] = append(l.sought[r.Op.Scoped()], i)
		default:
			l.receipts = append(l.receipts, i)
		}
	}
	return l
}

// Step does some of the work, and reports whether all is done.
func (l *Lookup) Step(v *View) (done bool, err error) {
	switch {
	case len(l.receipts)+len(l.sought) == 0:
		return true, nil
	case v.Archive == nil:
		return false, &storage.ExpiredError{Oldest: v.Retained.Oldest()}
	case len(l.receipts) > 0:
		err = l.completeReceipts(v)
	case l.next == 0:
		err = l.begin(v)
	case l.next < v.Retained.Oldest():
		err = l.search(v)
	default:
		l.conclude(v)
		return true, nil
	}
	for gap := new(storage.ExpiredError); errors.As(err, &gap); {
		err = l.beginAt(v, gap.Oldest)
	}
	return false, v.endStep(err)
}

func (l *Lookup) completeReceipts(v *View) error {
	batch := l.receipts[:min(len(l.receipts), stepWork)]
	err := v.each(len(batch), func(i int) error {
		receipt := &l.Records[batch[i]]
		records, _, err := v.Records(ledger.Selection{}, (*receipt).Position, 0)
		if _, gone := errors.AsType[*storage.ExpiredError](err); gone {
			return nil
		}
		if err == nil && records[0].Op.Scoped() == (*receipt).Op.Scoped() {
			*receipt = &records[0]
		}
		return err
	})
	if err == nil {
		l.receipts = l.receipts[len(batch):]
	}
	return err
}

// begin starts the search just before the first segment that could have any of the ids.
func (l *Lookup) begin(v *View) error {
	earliest := int64(math.MaxInt64)
	for id := range l.sought {
		earliest = min(earliest, statemachine.ClosedAfter(id.ID).UnixNano())
	}
	segment, found, err := v.Archive.SegmentAfter(earliest)
	if err != nil {
		return v.fromArchive(err)
	}
	if !found || segment.First > v.Retained.Oldest() {
		segment.First = v.Retained.Oldest()
	}
	return l.beginAt(v, max(segment.First-1, 1))
}

// beginAt makes the search go on from a position, and gives up its claim to have covered anything before.
func (l *Lookup) beginAt(v *View, p ledger.Position) error {
	after := time.Unix(0, v.Retained.Time())
	if p == 1 {
		after = time.Time{}
	} else if p <= v.Retained.Last() {
		records, err := v.recordsAt(p)
		if err != nil {
			return err
		}
		after = time.Unix(0, records[0].Time)
	}
	l.next, l.coveredAfter = p, after
	return nil
}

func (l *Lookup) conclude(v *View) {
	if v.Retained.Forgotten().AnySince(l.Since) {
		return
	}
	for id, indexes := range l.sought {
		if v.Retained.Closes(id.ID) && !l.coveredAfter.After(statemachine.ClosedAfter(id.ID)) {
			for _, i := range indexes {
				l.Records[i] = nil
			}
		}
	}
}

// search covers the next piece of the archive, or its first part.
func (l *Lookup) search(v *View) error {
	p, err := v.firstPiece(postings.Range{First: l.next, Last: v.Retained.Oldest() - 1})
	if err != nil {
		return err
	}
	for id := range l.sought {
		if !statemachine.Dated(id.ID) { // only the ending of a hold is sought by such an id, and no list has it
			p.list, p.Last = nil, min(p.Last, p.First+groupsInStep*groupRecords)
		}
	}
	ranges := []postings.Range{p.Range}
	if p.list != nil {
		if ranges, err = l.groupsIn(&p); err != nil {
			return v.checked(p, err)
		}
		if ranges, err = v.partsOf(ranges, &p); err != nil {
			return err
		}
	}
	found := make([][]ledger.StoredRecord, len(ranges))
	err = v.each(len(ranges), func(i int) error {
		return v.scan(ranges[i], func(records []ledger.StoredRecord) {
			for j := range records {
				if r := &records[j]; l.sought[r.Op.Scoped()] != nil && r.Op.Kind.EndsHold() == (l.endingAfter != 0) && l.endingAfter < r.Position && r.Position <= l.at {
					r.Detach()
					found[i] = append(found[i], *r)
				}
			}
		})
	})
	records, expandErr := v.Retained.Expand(slices.Concat(found...), math.MaxInt)
	if err := cmp.Or(err, expandErr); err != nil {
		return err
	}
	for i := range records {
		for _, index := range l.sought[records[i].Op.Scoped()] {
			l.Records[index] = &records[i]
		}
		delete(l.sought, records[i].Op.Scoped())
	}
	l.next = p.Last + 1
	return nil
}

// partsOf cuts some groups of a piece by their segments. It shortens the piece if the parts are too many for one step.
func (v *View) partsOf(groups []postings.Range, p *piece) (parts []postings.Range, _ error) {
	for _, rest := range groups {
		for rest.First <= rest.Last {
			more, err := v.bySegment(rest, partsInStep-len(parts))
			if more == nil && parts != nil { // the next step meets any error, after these parts have been searched
				p.Last = rest.First - 1
				return parts, nil
			} else if err != nil {
				return nil, err
			}
			parts, rest.First = append(parts, more...), more[len(more)-1].Last+1
		}
	}
	return parts, nil
}

// groupsIn returns the parts of a listed piece that may have the ids. It shortens the piece if those are too many for one step.
func (l *Lookup) groupsIn(p *piece) (groups []postings.Range, _ error) {
	keys := map[postings.Key]bool{}
	for id := range l.sought {
		keys[dateKey(id.ID)] = true
	}
	var starts []ledger.Position
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		rows, err := p.list.Rows(key, p.First, groupsInStep+1)
		if err != nil {
			return nil, err
		}
		for i := range rows {
			starts = append(starts, rows[i].Positions()...)
		}
	}
	slices.Sort(starts)
	next := p.First
	for _, start := range starts {
		group := postings.Range{First: max(start, next), Last: min(start+groupRecords-1, p.Last)}
		if group.First > group.Last {
			continue
		}
		groups, next = append(groups, group), group.Last+1
		if len(groups) == groupsInStep {
			p.Last = group.Last
		}
	}
	return groups, nil
}
