package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

const (
	// pageWait is how long a reader at the end of the log waits for more.
	pageWait = time.Second
	// confirmWait is how long a reader waits for a second replica to compute the latest records.
	confirmWait = 2 * time.Second
	// readWait is how long a reader waits for its turn and for the disk, before it is sent elsewhere.
	readWait = 4 * time.Second
	// A read that has taken slowRead is waiting for the disk, and gives up its turn. At most
	// maxSlowReads may do so, since each may come to hold a page.
	slowRead     = 500 * time.Millisecond
	maxSlowReads = 16
)

var (
	errNoTurn      = replica.OverloadedHereError{Refusal: fmt.Errorf("%w: this replica cannot read the log in time: use another", replica.ErrOverloaded)}
	errNoPlace     = replica.OverloadedHereError{Refusal: fmt.Errorf("%w: %d callers are reading the log at this replica", replica.ErrOverloaded, maxLogReaders)}
	errUnconfirmed = fmt.Errorf("%w: no second replica has computed the latest records yet", replica.ErrNotReady)
)

// A pageQuery asks for one page of the log.
type pageQuery struct {
	from   ledger.Position // 0 for the oldest that is retained
	format pageFormat
	limit  uint32 // the most records that the reader will use; 0 for a whole page
	// follow says that the reader never takes a page for the end of the log, so the page need not
	// reflect the latest writes.
	follow bool
	seen   *pb.Seen // nil unless the reader has said
}

// maxRecords is an upper bound on the records of the page that the reader will use.
func (q *pageQuery) maxRecords() ledger.Position {
	whole := uint32(q.format.maxBytes / len(ledger.ID{}))
	return ledger.Position(min(cmp.Or(q.limit, whole), whole))
}

// readPage returns a page of the log. Unless the query only follows the log, the read is linearizable.
// At the end of the log readPage waits for pageWait, and then returns no records and no error. It
// never returns an empty page for any other reason.
func (s *Server) readPage(ctx context.Context, memory *reservation, q pageQuery) ([]ledger.Record, error) {
	if !memory.acquire(pageRead) {
		return nil, errNoPlace
	}
	defer memory.release(pageRead)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.draining, func() { cancel(replica.ErrNotReady) })()

	err := s.checkSeen(ctx, q.seen, memory.tenant)
	var end ledger.Position // the page must not stop short of this for lack of records
	if err == nil && !q.follow {
		end, err = s.endOfLog(ctx, memory.tenant.id)
	}
	if err != nil {
		return nil, err
	}
	for next := max(q.from, 1); ; {
		last := min(end, next+q.maxRecords()-1)
		if found, err := s.awaitPage(ctx, next, last, end); !found {
			return nil, err
		}
		records, err := s.pages.read(ctx, memory.tenant, q.format, func() ([]ledger.Record, error) {
			return s.fillPage(next, last, q.format.maxBytes)
		})
		switch expired, ok := errors.AsType[*storage.ExpiredError](err); {
		case ok && q.from == 0 && expired.Oldest > next:
			next = expired.Oldest
		default:
			return records, err
		}
	}
}

// fillPage reads at least one record, and goes on until the page is full or reaches last. One call of
// [Backend.Records] may stop sooner, at the end of a segment.
func (s *Server) fillPage(from, last ledger.Position, maxBytes int) (page []ledger.Record, _ error) {
	const recordBytes = 64 // as the backend counts a record without its memo
	for len(page) == 0 || from <= last && maxBytes >= recordBytes+ledger.MaxMemoBytes {
		records, err := s.backend.Records(from, maxBytes)
		if len(records) == 0 {
			return nil, cmp.Or(err, errUnconfirmed) // an install may take the confirmed position back
		}
		for i := range records {
			maxBytes -= recordBytes + len(records[i].Op.Memo)
		}
		from += ledger.Position(len(records))
		if page == nil {
			page = records
		} else {
			page = append(page, records...)
		}
	}
	return page, nil
}

// awaitPage waits until readers can see the records from first through last. If first is beyond the
// log's end, it waits a while for that record, and returns false and no error if none comes.
func (s *Server) awaitPage(ctx context.Context, first, last, end ledger.Position) (found bool, err error) {
	patience, timedOut := confirmWait, errUnconfirmed
	if first > end {
		last, patience, timedOut = first, pageWait, nil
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
}

// newPageScheduler gives readers about a quarter of the processors.
func newPageScheduler() *pageScheduler {
	return &pageScheduler{turns: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/4, 1))), slow: semaphore.NewWeighted(maxSlowReads)}
}

// read waits for a turn, and then calls readPage. It gives up after readWait, or when ctx ends.
func (p *pageScheduler) read(ctx context.Context, t *tenant, format pageFormat, readPage func() ([]ledger.Record, error)) ([]ledger.Record, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, readWait, errNoTurn)
	defer cancel()
	err := awaitTurn(ctx, t.nextReader, p.turns)
	if err != nil {
		return nil, context.Cause(ctx)
	}
	var records []ledger.Record
	done := make(chan struct{})
	go func() {
		defer close(done)
		records, err = readPage()
	}()
	go p.endTurn(done, func() time.Duration { return time.Duration(len(records)) * format.recordTime })
	select {
	case <-done:
		return records, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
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
