package api

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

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
}

// newPageScheduler gives readers about a quarter of the processors.
func newPageScheduler() *pageScheduler {
	return &pageScheduler{turns: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/4, 1)))}
}

// read waits for a turn, or until ctx ends, and then calls readPage.
func (p *pageScheduler) read(ctx context.Context, t *tenant, format pageFormat, readPage func() ([]ledger.Record, error)) ([]ledger.Record, error) {
	// Only one reader of each tenant waits for a turn, so the tenants alternate.
	if err := t.nextReader.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	err := p.turns.Acquire(ctx, 1)
	t.nextReader.Release(1)
	if err != nil {
		return nil, err
	}
	records, err := readPage()
	time.AfterFunc(time.Duration(len(records))*format.recordTime, func() { p.turns.Release(1) })
	return records, err
}
