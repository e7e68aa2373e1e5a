package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

const (
	// pageWait is how long a reader waits for more, at the end of the log or from the archive.
	pageWait = time.Second
	// confirmWait is how long a reader waits for a second replica to compute the latest records.
	confirmWait = 2 * time.Second
	// readWait is how long a reader waits for its turn and for the disk, before it is sent elsewhere.
	readWait = 4 * time.Second
	// A read that has taken slowRead is waiting for the disk, and gives up its turn. At most
	// maxSlowReads may do so, since each may come to hold a page.
	slowRead     = 500 * time.Millisecond
	maxSlowReads = 16
	// maxScanned bounds the records that one filtered page covers, so that its turn lasts some tens of milliseconds.
	maxScanned = 128 << 10
)

var (
	errNoTurn      = replica.OverloadedHereError{Refusal: fmt.Errorf("%w: this replica cannot read the log in time: use another", replica.ErrOverloaded)}
	errNoPlace     = replica.OverloadedHereError{Refusal: fmt.Errorf("%w: %d callers are reading the log at this replica", replica.ErrOverloaded, maxLogReaders)}
	errUnconfirmed = fmt.Errorf("%w: no second replica has computed the latest records yet", replica.ErrNotReady)
)

// A pageQuery asks for one page of the log.
type pageQuery struct {
	from        ledger.Position // 0 for the oldest that is retained
	format      pageFormat
	limit       uint32 // the most records that the reader wants; 0 for a whole page
	selection   ledger.Selection
	understands uint32 // as in the request
	// ownership is that of a party's previous page, or zero.
	ownership ledger.Ownership
	// follow says that the reader never takes a page for the end of the log, so the page need not
	// reflect the latest writes.
	follow  bool
	seen    *pb.Seen      // nil unless the reader has said
	timeout time.Duration // of a reader whose context has no deadline; 0 for none
}

// spareTime returns how long to wait for more, at the end of the log or from the archive. It leaves half of the reader's time for the answer.
func (q *pageQuery) spareTime(ctx context.Context) time.Duration {
	left := q.timeout
	if deadline, ok := ctx.Deadline(); ok {
		left = time.Until(deadline)
	}
	if q.follow || left == 0 {
		return pageWait
	}
	return min(pageWait, left/2)
}

// A logPage is the records that a reader gets from a range of positions.
type logPage struct {
	records []ledger.Record
	digest  uint64          // of the records, when they were read
	next    ledger.Position // the first position after the range
	atEnd   bool            // the range reaches every write that was acknowledged before the read; false for a follower
	idle    bool            // the range is empty, because no record came within pageWait

	ownership ledger.Ownership // by which a party's page was filtered; zero for other readers
}

// asSeenBy returns a copy of the query, for a reader that may be a party.
func (q pageQuery) asSeenBy(party ledger.Party) *pageQuery {
	q.selection.Viewer = party
	return &q
}

// span is an upper bound on the positions that the page will cover.
func (q *pageQuery) span() ledger.Position {
	if !q.selection.All() {
		return maxScanned
	}
	whole := uint32(q.format.maxBytes / len(ledger.ID{}))
	return ledger.Position(min(cmp.Or(q.limit, whole), whole))
}

// beginPage admits a reader of the log or of a cut. The reader must use the context that is returned, and then call end.
func (s *Server) beginPage(ctx context.Context, memory *reservation, seen *pb.Seen) (_ context.Context, end func(), _ error) {
	if !memory.acquire(pageRead) {
		return nil, nil, errNoPlace
	}
	ctx, cancel := s.untilDraining(ctx)
	end = func() {
		cancel()
		memory.release(pageRead)
	}
	if err := s.source.checkSeen(ctx, seen, memory.tenant); err != nil {
		end()
		return nil, nil, err
	}
	return ctx, end, nil
}

// untilDraining returns a context that also ends when the server begins to drain.
func (s *Server) untilDraining(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(s.draining, func() { cancel(replica.ErrNotReady) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// readPage returns a page of the log. Unless the query only follows the log, the read is linearizable. A party's accounts always are.
// At the end of the log readPage waits for up to pageWait, and then returns no records and no error. Without
// a filter, it never returns an empty page for any other reason.
func (s *Server) readPage(ctx context.Context, memory *reservation, q *pageQuery) (logPage, error) {
	ctx, done, err := s.beginPage(ctx, memory, q.seen)
	if err != nil {
		return logPage{}, err
	}
	defer done()
	t := memory.tenant
	var end ledger.Position
	if !q.follow || t.party != 0 {
		if end, err = s.endOfLog(ctx, t); err != nil {
			return logPage{}, err
		}
	}
	if q.follow {
		end = 0
	}
	if t.party != 0 {
		return s.readFeedPage(ctx, t, q.asSeenBy(t.party), end)
	}
	return s.scanPage(ctx, t, q, end)
}

// scanPage is the rest of readPage. The page does not stop short of the position end for lack of records.
func (s *Server) scanPage(ctx context.Context, t *tenant, q *pageQuery, end ledger.Position) (logPage, error) {
	for next := max(q.from, 1); ; {
		last := min(end, next+q.span()-1)
		if found, err := s.awaitPage(ctx, next, last, end, q.spareTime(ctx)); !found {
			return logPage{next: next, atEnd: !q.follow, idle: true}, err
		}
		page, err := inTurn(ctx, s.pages, t, q.format, func() (logPage, int, error) {
			page, err := fillPage(q, next, last, s.scan)
			return page, q.format.worthOfRecords(page.records), err
		})
		if q.from != 0 && s.mayBeArchived(err) {
			page, err = s.readArchivedPage(ctx, t, q, next, last)
		}
		switch expired, ok := errors.AsType[*storage.ExpiredError](err); {
		case ok && q.from == 0 && expired.Oldest > next:
			next = expired.Oldest
			if !q.follow && next > end { // nothing is retained, and the reader has yet to learn where the log goes on
				return logPage{next: next, atEnd: true, idle: true}, nil
			}
		default:
			page.atEnd = !q.follow && page.next > end
			return page, err
		}
	}
}

// recordBytes is what the backend counts for a record, besides its fields of variable length.
const recordBytes = 64

// fillPage covers at least one position, and goes on until the page is full or reaches last. One read of
// the backend may stop sooner, at the end of a segment.
func fillPage(q *pageQuery, from, last ledger.Position, scan scanFunc) (logPage, error) {
	page := logPage{next: from}
	if !q.selection.All() {
		last = 0 // one scan is as much as a turn allows
	}
	for room := q.format.maxBytes; page.next == from || page.next <= last && room >= recordBytes+ledger.MaxMemoBytes; {
		records, next, err := scan(q.selection, page.next, room)
		if errors.Is(err, errEndOfPage) {
			break
		} else if err != nil || next == page.next {
			return logPage{}, cmp.Or(err, errUnconfirmed) // an install may take the confirmed position back
		}
		page.next = next
		for i := range records {
			f, have := checkUnderstood(q.understands, &records[i]), len(page.records)+i
			if f != nil && have == 0 {
				return logPage{}, failureError{f}
			}
			if f != nil || q.limit > 0 && have == int(q.limit) {
				records, page.next, room = records[:i], records[i].Position, 0
				break
			}
			room -= recordBytes + records[i].VariableBytes()
		}
		if page.records == nil {
			page.records = records
		} else {
			page.records = append(page.records, records...)
		}
	}
	page.digest = digestOfPage(page.records)
	return page, nil
}

// A scanFunc reads history once. It returns the selected records, and where to go on.
type scanFunc func(selection ledger.Selection, from ledger.Position, maxBytes int) (_ []ledger.Record, next ledger.Position, _ error)

// errEndOfPage is how a [scanFunc] ends a page that already covers a position.
var errEndOfPage = errors.New("the page ends here")

// scan is the [scanFunc] of retained history.
func (s *Server) scan(selection ledger.Selection, from ledger.Position, maxBytes int) (records []ledger.Record, next ledger.Position, err error) {
	if !selection.All() {
		return s.backend.RecordsOf(selection, from, maxScanned, maxBytes)
	}
	records, err = s.backend.Records(from, maxBytes)
	return records, from + ledger.Position(len(records)), err
}

// messagesIn counts records by their cost to encode, for which about two legs are worth a record.
func messagesIn(records []ledger.Record) int {
	legBytes := 0
	for i := range records {
		legBytes += records[i].VariableBytes() - len(records[i].Op.Memo) - len(records[i].Writer.Name) - len(records[i].Writer.Front)
	}
	return len(records) + legBytes/(2*ledger.MaxLegBytes)
}

// awaitPage waits until readers can see the records from first through last. If first is beyond the
// log's end, it waits a while for that record, and returns false and no error if none comes.
func (s *Server) awaitPage(ctx context.Context, first, last, end ledger.Position, idleWait time.Duration) (found bool, err error) {
	patience, timedOut := confirmWait, errUnconfirmed
	if first > end {
		last, patience, timedOut = first, idleWait, nil
	}
	wait, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err = s.backend.AwaitRecord(wait, last)
	if err != nil && errors.Is(err, wait.Err()) {
		return false, cmp.Or(context.Cause(ctx), timedOut)
	}
	return err == nil, err
}

// A pageFormat describes the pages of the log that one kind of reader gets.
type pageFormat struct {
	maxBytes   int
	recordTime time.Duration // roughly the processor time to encode and send one record
}

// A page of the batch stream is large, for readers that follow a million operations a second.
// A page of protobuf messages is smaller, because it grows tenfold when encoded and must fit
// in gRPC's usual limit of 4 MiB.
const packedPageBytes = 512 << 10

var (
	packedPages  = pageFormat{packedPageBytes, 250 * time.Nanosecond}
	messagePages = pageFormat{64 << 10, 3 * time.Microsecond}
)

// A pageScheduler bounds the processor time that readers of the log take, and divides that time
// among tenants by round robin. It also bounds the pages in memory that the quota does not yet know of.
//
// A reader needs one of a few turns to read a page. The turn lasts for the read, and for the time
// that the page should then take to encode. It can't last until the page has been sent, because
// the client decides when that is.
type pageScheduler struct {
	turns *semaphore.Weighted // first come, first served
	slow  *semaphore.Weighted // held by the reads that have given up their turns

	gateOf  func(*tenant) *semaphore.Weighted // see awaitTurn
	wait    time.Duration                     // for a turn and its read together
	errLate error                             // for a reader that has waited so long
}

// newPageScheduler gives readers about a quarter of the processors.
func newPageScheduler() *pageScheduler {
	return &pageScheduler{
		turns: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/4, 1))), slow: semaphore.NewWeighted(maxSlowReads),
		gateOf: func(t *tenant) *semaphore.Weighted { return t.nextReader }, wait: readWait, errLate: errNoTurn,
	}
}

// newArchiveScheduler has more turns, since its reads mostly wait for the bucket.
func newArchiveScheduler() *pageScheduler {
	return &pageScheduler{
		turns: semaphore.NewWeighted(int64(min(max(runtime.GOMAXPROCS(0)/2, 1), archiveTurns))), slow: semaphore.NewWeighted(archiveTurns),
		gateOf: func(t *tenant) *semaphore.Weighted { return t.nextArchiveReader }, wait: archiveWait, errLate: errSlowArchive,
	}
}

// inTurn waits for a turn, and then calls readPage, which also returns how many records the page is worth.
// inTurn gives up after the scheduler's wait, or when ctx ends.
func inTurn[Page any](ctx context.Context, p *pageScheduler, t *tenant, format pageFormat, readPage func() (Page, int, error)) (Page, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, p.wait, p.errLate)
	defer cancel()
	return takeTurn(ctx, p, t, format, readPage)
}

// takeTurn is inTurn that gives up only when ctx ends.
func takeTurn[Page any](ctx context.Context, p *pageScheduler, t *tenant, format pageFormat, readPage func() (Page, int, error)) (none Page, _ error) {
	err := awaitTurn(ctx, p.gateOf(t), p.turns)
	if err != nil {
		return none, context.Cause(ctx)
	}
	var page Page
	var records int
	done := make(chan struct{})
	go func() {
		defer close(done)
		if failure := contain(t.logger, func() { page, records, err = readPage() }); failure != nil {
			err = failure
		}
	}()
	go p.endTurn(done, func() time.Duration { return time.Duration(records) * format.recordTime })
	select {
	case <-done:
		return page, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}

// awaitTurn acquires one of the turns that all tenants share. Only the caller that holds its tenant's
// gate waits in the queue for those turns, so the tenants alternate.
func awaitTurn(ctx context.Context, gate, turns *semaphore.Weighted) error {
	if err := gate.Acquire(ctx, 1); err != nil {
		return err
	}
	defer gate.Release(1)
	return turns.Acquire(ctx, 1)
}

// endTurn releases a turn once its read is done and the time for encoding has passed, or once the
// read has proved slow.
func (p *pageScheduler) endTurn(done <-chan struct{}, encodingTime func() time.Duration) {
	select {
	case <-done:
	case <-time.After(slowRead):
		if p.slow.TryAcquire(1) {
			p.turns.Release(1)
			<-done
			p.slow.Release(1)
			return
		}
		<-done
	}
	time.Sleep(encodingTime())
	p.turns.Release(1)
}
