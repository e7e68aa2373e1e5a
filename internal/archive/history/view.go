// Package history answers questions about the past: an account's statement, its balance at an earlier
// position or time, and reads of records that only the archive still has. Execution depends on none of it.
//
// One rule covers every question: a range of positions that has a posting list is answered from that list, and
// any other range is scanned. So an answer never depends on which lists exist, and only its speed does.
//
// Start with [View], and then read [Statement]. source.go says what the lists hold.
package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/ledgerlog/ledgerlog/internal/archive/history/archived"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// A View is a snapshot of history and its posting lists. A read of a position that the view lacks fails with [*storage.ExpiredError].
type View struct {
	Retained statemachine.Past
	Lists    *postings.Index
	Archive  Archive // has the positions before those retained; nil for a view that must not wait for a bucket

	unlisted postings.Range // the end of a range of level 0, from a position for which the archive has had no list
}

// An Archive is history in a bucket. Its methods may be called concurrently.
type Archive interface {
	// Span returns the positions of the segment that has a position. If the bucket answers that it has none, the
	// error is a [*storage.ExpiredError] with the next position that is archived, or else the largest position.
	Span(ledger.Position) (postings.Range, error)
	// Read reads from that segment, and may fail as Span does.
	segment.Reader
	// SegmentAfter returns the first segment with a record that is later than a time, if there is one.
	SegmentAfter(time int64) (_ postings.Range, found bool, _ error)
	// PrunedBefore reports whether a position is the last of a pruning, and its record was earlier than a time.
	PrunedBefore(p ledger.Position, time int64) (bool, error)
	// List returns a list that has a position, or nil, and Reject stops a damaged list from being returned.
	List(ledger.Position) (*postings.List, error)
	Reject(*postings.List) error
	// Parallel runs some pieces of work that wait for the bucket.
	Parallel(pieces int, do func(piece int))
	// Confirm runs a step, and fails unless all that the step has read through its argument is of the log that has some hashes.
	Confirm(hashes *checkpoint.Index, step func(archived.Reader)) error
}

// Read runs one step of a read. Neither the step's result nor its error counts until the archive has confirmed it.
func (v *View) Read(step func(*View) error) error {
	if v.Archive == nil {
		return step(v)
	}
	var err error
	hashes := v.Retained.Hashes()
	checked := View{Retained: v.Retained.RetainingFrom(hashes.End()), Lists: v.Lists}
	refusal := v.Archive.Confirm(hashes, func(a archived.Reader) {
		checked.Archive = a
		err = step(&checked)
	})
	return cmp.Or(checked.fromArchive(refusal), err)
}

// archived reports whether a position must be read from the archive.
func (v *View) archived(p ledger.Position) bool { return v.Archive != nil && p < v.Retained.Oldest() }

// archivedSpan returns the segment with a position that is no longer retained.
func (v *View) archivedSpan(p ledger.Position) (postings.Range, error) {
	if v.Archive == nil {
		return postings.Range{}, &storage.ExpiredError{Oldest: v.Retained.Oldest()}
	}
	span, err := v.Archive.Span(p)
	return span, v.fromArchive(err)
}

// bySegment cuts the start of an archived range into at most some parts, each within one segment. A segment takes
// three requests in a row, and a quiet log has one for each record, so a read must take such parts side by side.
// If an error follows the first part, bySegment stops there, and leaves that error to the next call.
func (v *View) bySegment(r postings.Range, limit int) (parts []postings.Range, _ error) {
	for r.First <= r.Last && len(parts) < limit {
		span, err := v.archivedSpan(r.First)
		if err != nil && parts == nil {
			return nil, err
		} else if err != nil {
			break
		}
		parts, r.First = append(parts, postings.Range{First: r.First, Last: min(r.Last, span.Last)}), span.Last+1
	}
	return parts, nil
}

// fromArchive completes an error of the archive.
func (v *View) fromArchive(err error) error {
	if gone, ok := errors.AsType[*storage.ExpiredError](err); ok {
		return &storage.ExpiredError{Oldest: min(gone.Oldest, v.Retained.Oldest())}
	} else if err != nil {
		return fmt.Errorf("read the archive: %w", err)
	}
	return nil
}

// ErrMoved says that records have expired since a view with an archive was taken. A later view finds them in that archive.
var ErrMoved = errors.New("those records have just moved to the archive: try again")

// UnlessMoved is given the error of a read of retained history. If the view has an archive, it turns an expiry into [ErrMoved].
func (v *View) UnlessMoved(err error) error {
	if _, expired := errors.AsType[*storage.ExpiredError](err); expired && v.Archive != nil {
		return ErrMoved
	}
	return err
}

// A visitor is given records that are not expanded, and that are valid only during the call.
type visitor func([]ledger.StoredRecord)

func (visit visitor) decoder() segment.Decoder {
	var records []ledger.StoredRecord
	return func(b segment.Block) (rest []byte, ok bool) {
		records, rest, ok = ledger.DecodeRecords(records[:0], b.Data, b.First, b.Skip, b.Count)
		if ok {
			visit(records)
		}
		return rest, ok
	}
}

// scan visits every record of a range, in order.
func (v *View) scan(r postings.Range, visit visitor) (err error) {
	decode := visitor(func(records []ledger.StoredRecord) {
		r.First += ledger.Position(len(records))
		visit(records)
	}).decoder()
	for r.First <= r.Last && err == nil {
		err = v.read(r.First, int(r.Width()), false, decode)
	}
	return err
}

// read reads at least one record, and at most a few hundred kilobytes of one segment. A read in the background bypasses the page cache.
func (v *View) read(from ledger.Position, limit int, background bool, decode segment.Decoder) error {
	if !v.archived(from) {
		return v.UnlessMoved(v.Retained.Scan(from, limit, background, decode))
	}
	return v.fromArchive(v.Archive.Read(from, limit, storage.ScanBytes, decode))
}

// recordsAt returns the records at some positions, which must be in order. The records are not expanded.
func (v *View) recordsAt(positions ...ledger.Position) ([]ledger.StoredRecord, error) {
	return v.readRecordsAt(make([]ledger.StoredRecord, len(positions)), positions)
}

// readRecordsAt is [View.recordsAt], given a list with an element for each position.
func (v *View) readRecordsAt(records []ledger.StoredRecord, positions []ledger.Position) ([]ledger.StoredRecord, error) {
	for i := range records {
		records[i].Position, records[i].Outcome = 0, 0 // so that no earlier record passes for one that a read has missed
	}
	keepFrom := func(i int) visitor {
		return func(read []ledger.StoredRecord) {
			for j := range read {
				if read[j].Position == positions[i] {
					records[i] = read[j]
					records[i].Detach()
					i++
				}
			}
		}
	}
	old := sort.Search(len(positions), func(i int) bool { return !v.archived(positions[i]) })
	runs, err := v.runsOf(positions[:old])
	if err != nil {
		return nil, err
	}
	runs = append(runs, old)
	err = v.each(len(runs)-1, func(i int) error {
		return v.scan(postings.Range{First: positions[runs[i]], Last: positions[runs[i+1]-1]}, keepFrom(runs[i]))
	})
	if err != nil {
		return nil, err
	}
	for from := old; from < len(positions) && err == nil; {
		start, end := nextDenseRun(positions, from)
		err = v.UnlessMoved(v.Retained.ReadEach(positions[from:start], keepFrom(from).decoder()))
		if err == nil && start < end {
			err = v.scan(postings.Range{First: positions[start], Last: positions[end-1]}, keepFrom(start))
		}
		from = end
	}
	return records, err
}

// nextDenseRun returns the bounds of the first run of positions from an index on that one scan reads sooner than a
// read of each. Both bounds are the list's length if there is none.
func nextDenseRun(positions []ledger.Position, from int) (start, end int) {
	const maxGap, minRun = segment.BlockRecords, 16 // a read of one record takes as long as decoding its whole block
	for start = from; start < len(positions); start = end {
		for end = start + 1; end < len(positions) && positions[end]-positions[end-1] <= maxGap; {
			end++
		}
		if end-start >= minRun {
			return start, end
		}
	}
	return len(positions), len(positions)
}

// runsOf groups some archived positions into runs that one read each should fetch, and returns the index at which each run begins.
func (v *View) runsOf(positions []ledger.Position) ([]int, error) {
	const nearRecords = 256 // fetching so many of one segment takes far less time than another request
	var near []int          // the index of each position that is not near the one before
	for i := range positions {
		if i == 0 || positions[i]-positions[i-1] > nearRecords {
			near = append(near, i)
		}
	}
	runs := make([][]int, len(near))
	near = append(near, len(positions))
	err := v.each(len(runs), func(group int) (err error) {
		var span postings.Range
		for i := near[group]; i < near[group+1] && err == nil; i++ {
			if i == near[group] || positions[i] > span.Last {
				runs[group] = append(runs[group], i)
				span, err = v.archivedSpan(positions[i])
			}
		}
		return err
	})
	return slices.Concat(runs...), err
}

// each runs independent pieces of work, concurrently if they may wait for the bucket. It returns the first piece's error.
func (v *View) each(pieces int, do func(piece int) error) error {
	if v.Archive != nil {
		errs := make([]error, pieces)
		v.Archive.Parallel(pieces, func(i int) { errs[i] = do(i) })
		do = func(i int) error { return errs[i] }
	}
	for i := range pieces {
		if err := do(i); err != nil {
			return err
		}
	}
	return nil
}

// A piece is a range that one list answers for, or that is short enough to scan.
type piece struct {
	postings.Range
	list *postings.List // nil if the range must be scanned
}

// The work of one step is counted in searches of a list, which take 0.02 ms, or 0.3 ms if the pages are not cached.
const (
	stepWork       = 64
	scannedPerWork = 8192
)

func (p *piece) work() int {
	if p.list == nil {
		return 1 + int(p.Width()/scannedPerWork)
	}
	return 1
}

// firstPiece returns the first piece of a range that is not empty. It allows one caller at a time.
func (v *View) firstPiece(r postings.Range) (p piece, err error) {
	whole := v.Lists.Geometry().Around(r.First, 0)
	if !v.archived(r.First) {
		p.list = v.Lists.Covering(r.First)
	} else if r.First < v.unlisted.First || r.First > v.unlisted.Last {
		if p.list, err = v.Archive.List(r.First); p.list != nil {
			p.list = v.ifStampMatches(p.list)
		}
		err = v.fromArchive(err)
	}
	if p.list != nil {
		whole = p.list.Range
	} else if v.archived(r.First) && err == nil {
		v.unlisted = postings.Range{First: r.First, Last: whole.Last}
		var span postings.Range
		span, err = v.archivedSpan(r.First)
		whole.Last = min(whole.Last, span.Last) // so that the small segments of a quiet log are scanned side by side
	}
	p.First, p.Last = r.First, min(r.Last, whole.Last)
	return p, err
}

// ifStampMatches returns an archived list that counts as damaged unless it was made from this history, and not from another branch's.
// The first search compares the stamp, so that the lists of one step are checked side by side.
func (v *View) ifStampMatches(list *postings.List) *postings.List {
	var matches atomic.Bool
	return &postings.List{Descriptor: list.Descriptor, Fetch: list.Fetch, Admit: func() error {
		if !matches.Load() {
			if stamp, err := v.Stamp(list.Last); err != nil || stamp != list.Stamp {
				return cmp.Or(err, postings.ErrDamaged)
			}
			matches.Store(true)
		}
		return nil
	}}
}

// checked gives up a piece's list if an error says that the list is damaged. It returns that error.
func (v *View) checked(p piece, err error) error {
	switch {
	case !errors.Is(err, postings.ErrDamaged):
	case v.archived(p.First):
		return cmp.Or(v.fromArchive(v.Archive.Reject(p.list)), err)
	default:
		v.Lists.Reject(p.list)
	}
	return err
}

// endStep returns the error of a step of work. It drops the errors that the next step, with a new view, will not meet.
func (v *View) endStep(err error) error {
	if err != nil && !errors.Is(err, postings.ErrDamaged) && !errors.Is(err, ErrMoved) {
		return err
	}
	return v.Retained.Check()
}
