package blackbox

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/ledgerlog/ledgerlog/client"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// notePage records a page, and returns the position to ask for next.
func (l *load) notePage(page Page) uint64 {
	page.Done = l.now()
	l.note(func(r *Record) { r.Pages = append(r.Pages, page) })
	if len(page.Entries) > 0 {
		return page.Entries[len(page.Entries)-1].Position + 1
	}
	return max(page.From, page.Oldest)
}

// noteStockPage is notePage for the response or the error of a stock client.
func (l *load) noteStockPage(page Page, records []*pb.Record, err error) uint64 {
	for _, record := range records {
		page.Entries = append(page.Entries, entryFromProto(record))
	}
	if failure := failureOf(err); failure.GetReason() == pb.Reason_REASON_EXPIRED {
		page.Oldest = failure.GetOldest()
	}
	return l.notePage(page)
}

// tailWithGo follows the log with the Go client.
func (l *load) tailWithGo(ctx context.Context, via goAPI) {
	for next := uint64(1); ctx.Err() == nil; sleep(ctx, 50*time.Millisecond) {
		err := via.Tail(ctx, next, func(records []client.Record) error {
			page := Page{Via: via.String(), From: next}
			for _, record := range records {
				page.Entries = append(page.Entries, entryFromGo(record))
			}
			next = l.notePage(page)
			return nil
		})
		if expired, ok := errors.AsType[*client.ExpiredError](err); ok {
			next = l.notePage(Page{Via: via.String(), From: next, Oldest: expired.Oldest})
		}
	}
}

// tailWithStock follows the log with stock clients, and resumes at another replica twice a second.
func (l *load) tailWithStock(ctx context.Context, c *caller) {
	for next := uint64(1); ctx.Err() == nil; sleep(ctx, 10*time.Millisecond) {
		via := pick(c, pick(c, l.stock))
		turn, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
		if stream, err := via.Tail(turn, connect.NewRequest(&pb.TailRequest{From: next})); err == nil {
			for stream.Receive() {
				next = l.noteStockPage(Page{Via: via.name, From: next}, stream.Msg().GetRecords(), nil)
			}
			next = l.noteStockPage(Page{Via: via.name, From: next}, nil, stream.Err())
			_ = stream.Close()
		}
		cancel()
	}
}

// pollWithStock follows the log with ReadLog, at any replica.
func (l *load) pollWithStock(ctx context.Context, c *caller) {
	for next := uint64(1); ctx.Err() == nil; sleep(ctx, 10*time.Millisecond) {
		via, sent := pick(c, pick(c, l.stock)), l.now()
		turn, cancel := context.WithTimeout(ctx, 1500*time.Millisecond)
		response, err := unary(turn, via.ReadLog, &pb.ReadLogRequest{From: next})
		cancel()
		next = l.noteStockPage(Page{Via: via.name, From: next, Current: err == nil, Sent: sent}, response.GetRecords(), err)
	}
}

// readFinalBalances reads each of the fixed accounts from one replica, and returns the position of the last read.
func (l *load) readFinalBalances(ctx context.Context, slot int) (position uint64, _ error) {
	for n := 0; n < accountCount; {
		call := l.readBalance(l.stock[slot][0], accountName(n))
		switch {
		case call.Ending == Answered:
			n, position = n+1, call.ReadAt
		case ctx.Err() != nil:
			return 0, fmt.Errorf("replica %d gave no final balances: %s", slot, call.Error)
		default:
			sleep(ctx, 100*time.Millisecond)
		}
	}
	return position, nil
}

// readFinalState reads one replica's balances, and then all of its log up to where the balances were read.
func (l *load) readFinalState(ctx context.Context, slot int) error {
	via, final := l.stock[slot][0], FinalLog{Slot: slot, Began: l.now()}
	end, err := l.readFinalBalances(ctx, slot)
	if err != nil {
		return err
	}
	var next uint64
	for next <= end {
		response, err := unary(ctx, via.ReadLog, &pb.ReadLogRequest{From: next})
		next = l.noteStockPage(Page{Via: via.name, Final: true, From: next}, response.GetRecords(), err)
		if ctx.Err() != nil {
			return fmt.Errorf("replica %d gave its log only up to position %d of %d: %w", slot, next, end, err)
		}
		if err != nil {
			sleep(ctx, 100*time.Millisecond)
		}
	}
	final.Last = next - 1
	l.note(func(r *Record) { r.FinalLogs = append(r.FinalLogs, final) })
	return nil
}
