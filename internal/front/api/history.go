package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/archive/history"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// Reads of the archive have a [pageScheduler] of their own, so a slow bucket delays no read of retained history.
const (
	archiveTurns = 8
	archiveWait  = 8 * time.Second // for a turn, and then for each answer of the bucket
	// archiveLookupTime bounds a look-up in the archive whose caller has set no deadline.
	archiveLookupTime = time.Minute
)

var errSlowArchive = fmt.Errorf("%w: the archive has not answered in time", replica.ErrNotReady)

// A historyStep is a bounded part of a read of history. It reports whether the read is done, and how many records it has added.
type historyStep func(*history.View) (done bool, records int, _ error)

// inSteps runs a read of history to its end. Each step waits for a turn of its own, so a long read delays no other.
// A step that meets expired history is run again with the archive, if there is one.
// After an error, a step may still be running, so the caller must not touch what the steps change.
func (s *Server) inSteps(ctx context.Context, t *tenant, format pageFormat, step historyStep) error {
	for {
		done, err := s.takeStep(ctx, t, format, false, step)
		if s.mayBeArchived(err) {
			done, err = s.takeStep(ctx, t, format, true, step)
		}
		if _, ok := errors.AsType[history.RangeError](err); ok {
			return invalidRead(err)
		}
		if done || err != nil {
			return err
		}
	}
}

func (s *Server) mayBeArchived(err error) bool {
	_, expired := errors.AsType[*storage.ExpiredError](err)
	return expired && s.backend.HasArchive()
}

func (s *Server) takeStep(ctx context.Context, t *tenant, format pageFormat, withArchive bool, step historyStep) (done bool, _ error) {
	queue := s.pages
	if withArchive {
		queue = s.archivePages
	}
	ctx, cancel := queue.withIdleTimeout(ctx) // ends the requests of a step that has been given up
	defer cancel()
	return takeTurn(ctx, queue, t, format, func() (done bool, records int, err error) {
		err = s.backend.ReadHistory(ctx, withArchive, func(v *history.View) (err error) {
			done, records, err = step(v)
			return err
		})
		return done, records, err
	})
}

// withIdleTimeout returns a context that ends after the scheduler's wait. A read's chain of requests
// grows with the archive, so each answer of the bucket begins that wait again.
func (p *pageScheduler) withIdleTimeout(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	idle := time.AfterFunc(p.wait, func() { cancel(p.errLate) })
	return bucket.OnAnswer(ctx, func() { idle.Reset(p.wait) }), func() {
		idle.Stop()
		cancel(nil)
	}
}

// readArchivedPage is [fillPage] from a position that is no longer retained. To fill a page from small segments could take
// longer than its reader waits, however often that reader tried. So only the first read of the archive must succeed.
// The page ends where a later one fails or runs out of time, and the next page meets any error that lasts, such as a gap.
func (s *Server) readArchivedPage(ctx context.Context, t *tenant, q *pageQuery, from, last ledger.Position) (logPage, error) {
	ctx, cancel := s.archivePages.withIdleTimeout(ctx) // ends the requests of a page that has been given up
	defer cancel()
	filling, stop := context.WithTimeout(ctx, q.spareTime(ctx))
	defer stop()
	return takeTurn(ctx, s.archivePages, t, q.format, func() (logPage, int, error) {
		page, err := fillPage(q, from, last, func(selection ledger.Selection, at ledger.Position, maxBytes int) ([]ledger.Record, ledger.Position, error) {
			if at == from {
				return s.scanWithArchive(ctx, selection, at, maxBytes)
			}
			records, next, err := s.scanWithArchive(filling, selection, at, maxBytes)
			if err != nil && !errors.Is(err, history.ErrMoved) {
				err = errEndOfPage
			}
			return records, next, err
		})
		return page, q.format.worthOfRecords(page.records), err
	})
}

// scanWithArchive is like [Server.scan], for a position that may be archived.
func (s *Server) scanWithArchive(ctx context.Context, selection ledger.Selection, from ledger.Position, maxBytes int) (records []ledger.Record, next ledger.Position, _ error) {
	err := s.backend.ReadHistory(ctx, true, func(v *history.View) (err error) {
		if from >= v.Retained.Oldest() {
			records, next, err = s.scan(selection, from, maxBytes)
			return v.UnlessMoved(err)
		}
		records, next, err = v.Records(selection, from, maxBytes)
		return err
	})
	return records, next, err
}

// archiveMayKnowMore reports whether the result of a look-up lacks what an archive may have, and there is an archive.
func (s *Server) archiveMayKnowMore(records []*ledger.Record) bool {
	return slices.ContainsFunc(records, history.MayComplete) && s.state.HasArchive()
}

// completeLookup returns the result of a look-up with what the archive adds. See [history.Lookup].
// It fails in an outage even if it has a kept receipt, since that answer would say that no archive has the record.
func (s *Server) completeLookup(ctx context.Context, t *tenant, understands uint32, after *uint64, answer *replica.Answer) ([]*ledger.Record, error) {
	records := answer.Operations
	if !s.archiveMayKnowMore(records) {
		return records, nil
	}
	completed, err := s.source.searchArchive(ctx, t, after, answer)
	if err != nil {
		return nil, err
	}
	for i, r := range completed {
		if checkUnderstood(understands, r) != nil && records[i].Expired() { // such a reader still gets the receipt
			completed[i] = &ledger.Record{Position: r.Position, Time: r.Time, Outcome: r.Outcome, Op: ledger.Op{ID: r.Op.ID, Party: r.Op.Party}}
		}
	}
	return completed, nil
}

func (s *Server) searchArchive(ctx context.Context, t *tenant, after *uint64, answer *replica.Answer) ([]*ledger.Record, error) {
	lookup := history.NewLookup(answer.Operations, answer.OperationsAt)
	lookup.Since = lookupSince(after)
	if err := s.stepThroughArchive(ctx, t, lookup.Step); err != nil {
		return nil, err
	}
	return lookup.Records, nil
}

// stepThroughArchive takes the steps of a search until it is done.
func (s *Server) stepThroughArchive(ctx context.Context, t *tenant, step func(*history.View) (done bool, _ error)) (err error) {
	for done := false; !done && err == nil; {
		done, err = s.takeStep(ctx, t, messagePages, true, func(v *history.View) (bool, int, error) {
			done, err := step(v)
			return done, 0, err
		})
	}
	return err
}
