package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/history"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// This file keeps a party's feed, which is a series of pages of the log, to one set of accounts. A party sees the whole past of the
// accounts that it owns now, so an assignment changes pages that the feed has passed. The feed then ends, and says how to go on.
// Journal: journal/what-a-party-sees.md.

// maxReassigned bounds the accounts in one failure, which must fit in gRPC's usual 8 KiB of trailers.
const maxReassigned = 64

var (
	errForeignOwnership = failureError{failf(pb.Reason_REASON_REASSIGNED,
		"the ownership is not one that this party has had in this log: discard what the feed has shown, and read again from the start without it")}
	errReassigning = fmt.Errorf("%w: this party's accounts are being assigned faster than a page can be read", replica.ErrOverloaded)
)

// readFeedPage is [Server.scanPage] for a party. The page is filtered by the accounts that the party owned at one moment, after the call began.
// The caller must have made a linearizable read.
func (s *Server) readFeedPage(ctx context.Context, t *tenant, q *pageQuery, end ledger.Position) (logPage, error) {
	for began := time.Now(); time.Since(began) < readWait; {
		before, err := s.checkOwnership(ctx, t, q.ownership, q.selection.Account, q.from)
		if err != nil {
			return logPage{}, err
		}
		page, err := s.scanPage(ctx, t, q, end)
		if err != nil {
			return logPage{}, err
		}
		page.ownership, err = s.checkOwnership(ctx, t, before, q.selection.Account, page.next)
		if !isReassigned(err) {
			return page, err
		}
	}
	return logPage{}, errReassigning
}

// checkOwnership returns the party's present version. It fails if, since an earlier version, the party has gained or lost an account
// that may have a record before the position next. A feed with a filter depends only on that account, if the party owns it.
func (s *Server) checkOwnership(ctx context.Context, t *tenant, since ledger.Ownership, filter ledger.ID, next ledger.Position) (ledger.Ownership, error) {
	var present ledger.Ownership
	var oldest ledger.ID // of the accounts that have changed hands
	resume := &pb.Reassigned{Next: uint64(next)}
	err := s.backend.ReadHistory(ctx, false, func(v *history.View) error {
		directory := v.Retained.Directory()
		version, changes, known := directory.Reassignments(t.party, since)
		if err := v.Retained.Check(); err != nil {
			return err
		} else if !known {
			return errForeignOwnership
		}
		present = version
		// An account that the directory lacks was opened after every record that has been read.
		filtered, onlyFiltered := directory.Find(filter), directory.SightOf(t.party).Owns(filter)
		changes = slices.DeleteFunc(slices.Clone(changes), func(c ledger.Reassignment) bool {
			return !directory.Holds(ledger.Parties{Debit: c.Account}) || onlyFiltered && c.Account != filtered
		})
		if len(changes) > 0 {
			oldest = directory.ID(slices.MinFunc(changes, func(x, y ledger.Reassignment) int { return cmp.Compare(x.Account, y.Account) }).Account)
		}
		for _, c := range changes[:min(len(changes), maxReassigned)] {
			if name := streamcodec.FormatID(directory.ID(c.Account)); !slices.Contains(resume.Accounts, name) {
				resume.Accounts = append(resume.Accounts, name)
			}
			resume.Ownership = uint64(c.Ownership)
		}
		return v.Retained.Check()
	})
	if err != nil || oldest == (ledger.ID{}) || next <= 1 {
		return present, err
	}
	// Accounts get their ordinals in the order of their openings, so one look-up decides for all. A hidden opening counts as old.
	answer, err := s.awaitRead(ctx, t, replica.Query{Operations: []ledger.ID{oldest}})
	if err != nil {
		return 0, err
	}
	if opening := answer.Operations[0]; opening != nil && opening.Op.Kind == ledger.OpenAccount && opening.Position >= next {
		return present, nil
	}
	return 0, reassignedError(resume)
}

func isReassigned(err error) bool {
	f, ok := errors.AsType[failureError](err)
	return ok && f.GetReason() == pb.Reason_REASON_REASSIGNED
}

func reassignedError(resume *pb.Reassigned) error {
	accounts := resume.GetAccounts()[0]
	if others := len(resume.GetAccounts()) - 1; others > 0 {
		accounts += fmt.Sprintf(" and %d more", others)
	}
	f := failf(pb.Reason_REASON_REASSIGNED, "an assignment has changed this party's accounts (%s): discard what the feed has shown of those, "+
		"read the statement through position %d of each that the party owns now, and resume from position %d with the ownership %d",
		accounts, resume.GetNext()-1, resume.GetNext(), resume.GetOwnership())
	f.Reassigned = resume
	return failureError{f}
}
