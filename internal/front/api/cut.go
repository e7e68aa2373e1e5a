package api

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// cutPoll is how often a reader asks for a cut that is still being stored.
const cutPoll = 20 * time.Millisecond

// A cutQuery asks for one page of a cut.
type cutQuery struct {
	id     ledger.ID
	token  []byte // empty for the first page
	format pageFormat
	seen   *pb.Seen // nil unless the reader has said

	account ledger.ID // unless it is zero, the page has only this account
}

// A page's token is the start of the cut's digest, and then the page's offset as a uvarint. So a reader
// that changes replicas cannot join the pages of two cuts. A party's token ends with its ownership.
const tokenDigestBytes = 8

var errCutReassigned = failureError{failf(pb.Reason_REASON_REASSIGNED, "an assignment has changed this party's accounts since the first page: read the cut again from its start")}

var errWrongToken = failureError{failf(pb.Reason_REASON_INVALID, "page is not a next_page of this cut: leave it out to start again")}

func nextToken(page *ledger.CutPage) []byte {
	if page.Next == 0 {
		return nil
	}
	token := binary.AppendUvarint(bytes.Clone(page.Digest[:tokenDigestBytes]), page.Next)
	if page.Ownership != 0 {
		token = binary.AppendUvarint(token, uint64(page.Ownership))
	}
	return token
}

func (q *cutQuery) parseToken() (offset uint64, ownership ledger.Ownership, ok bool) {
	in := wire.NewReader(q.token[min(tokenDigestBytes, len(q.token)):])
	offset = in.Uvarint()
	if in.Len() > 0 {
		ownership = ledger.Ownership(in.Uvarint())
	}
	return offset, ownership, len(q.token) == 0 || offset > 0 && in.Finish() == nil && q.account == ledger.ID{}
}

// readCut returns a page of a cut. A cut never changes, so a later page needs a linearizable read only to
// show that the cut is missing, or to learn which accounts are a party's.
func (s *Server) readCut(ctx context.Context, memory *reservation, q *cutQuery) (*ledger.CutPage, error) {
	page, err := s.readWholeCut(ctx, memory, q)
	if err == nil && memory.tenant.party != 0 {
		err = s.redactCut(ctx, memory.tenant, q, page)
	}
	if err != nil {
		return nil, err
	}
	return page, nil
}

// redactCut filters a party's page by the accounts that filtered the first page, or fails.
func (s *Server) redactCut(ctx context.Context, t *tenant, q *cutQuery, page *ledger.CutPage) error {
	_, since, _ := q.parseToken()
	before, err := s.checkOwnership(ctx, t, since, q.account, page.Position)
	if err == nil {
		err = s.redact(ctx, t, func(sight ledger.Sight) { sight.RedactCut(page) })
	}
	if err == nil {
		page.Ownership, err = s.checkOwnership(ctx, t, before, q.account, page.Position)
	}
	if isReassigned(err) {
		return errCutReassigned
	}
	return err
}

// readWholeCut is readCut before anything is hidden from a party.
func (s *Server) readWholeCut(ctx context.Context, memory *reservation, q *cutQuery) (*ledger.CutPage, error) {
	ctx, end, err := s.beginPage(ctx, memory, q.seen)
	if err != nil {
		return nil, err
	}
	defer end()
	if len(q.token) > 0 && memory.tenant.party == 0 {
		if page, err := s.awaitCut(ctx, memory.tenant, q); !errors.Is(err, statemachine.ErrNoCut) {
			return page, err
		}
	}
	answer, err := s.awaitRead(ctx, memory.tenant, replica.Query{Operations: []ledger.ID{q.id}})
	if err != nil {
		return nil, err
	}
	page, err := s.awaitCut(ctx, memory.tenant, q)
	if errors.Is(err, statemachine.ErrNoCut) {
		record := answer.Operations[0]
		if memory.tenant.party != 0 {
			record = &ledger.Record{Outcome: ledger.IDExpired} // the look-up has shown a party nothing
		}
		return nil, failureError{missingCut(q.id, record, err)}
	}
	if err == nil && q.account != (ledger.ID{}) {
		err = s.narrowToAccount(ctx, memory.tenant, q, page)
	}
	if err != nil {
		return nil, err
	}
	return page, nil
}

// narrowToAccount replaces the contents of a cut's page by the query's account. The cut is already known
// to exist, so an account that a linearizable read does not find is not in the cut.
func (s *Server) narrowToAccount(ctx context.Context, t *tenant, q *cutQuery, page *ledger.CutPage) error {
	page.OpenHolds, page.Accounts, page.Next = nil, nil, 0
	answer, err := s.awaitRead(ctx, t, replica.Query{Accounts: []ledger.ID{q.account}})
	if err != nil || answer.Accounts[0] == nil {
		return err
	}
	page.Accounts, err = inTurn(ctx, s.pages, t, q.format, func() ([]ledger.Account, int, error) {
		offset, err := s.backend.OffsetInCut(q.id, q.account)
		if err != nil {
			return nil, 0, err
		}
		one, err := s.backend.ReadCut(q.id, offset, 1)
		if err == nil && (one.Digest != page.Digest || len(one.Accounts) > 0 && one.Accounts[0].ID != q.account) {
			err = errCorruptResult
		}
		return one.Accounts, 0, err
	})
	return err
}

// awaitCut reads a page, and waits for up to readWait if the cut is still being stored.
func (s *Server) awaitCut(ctx context.Context, t *tenant, q *cutQuery) (*ledger.CutPage, error) {
	offset, _, ok := q.parseToken()
	if !ok {
		return nil, errWrongToken
	}
	from := offset
	if q.account != (ledger.ID{}) {
		from = math.MaxUint64 // only the header is wanted
	}
	for began := time.Now(); ; time.Sleep(cutPoll) {
		page, err := inTurn(ctx, s.pages, t, q.format, func() (*ledger.CutPage, int, error) {
			page, err := s.backend.ReadCut(q.id, from, q.format.maxBytes)
			return &page, len(page.Accounts)/accountsPerRecord + messagesIn(page.OpenHolds), err
		})
		switch {
		case errors.Is(err, statemachine.ErrCutPending) && time.Since(began) < readWait:
		case err != nil:
			return nil, err
		case offset > 0 && !bytes.HasPrefix(q.token, page.Digest[:tokenDigestBytes]):
			return nil, errWrongToken
		default:
			return page, nil
		}
	}
}

// accountsPerRecord is about how many accounts are encoded in the time of one record.
const accountsPerRecord = 3

// missingCut says why no cut is kept under an id, given the result of the id's look-up and the case of [statemachine.ErrNoCut].
func missingCut(id ledger.ID, record *ledger.Record, why error) *pb.Failure {
	name := streamcodec.FormatID(id)
	switch {
	case record == nil:
		return failf(pb.Reason_REASON_NOT_FOUND, "no cut has the id %s", name)
	case !record.Expired() && record.Op.Kind != ledger.Cut:
		return failf(pb.Reason_REASON_NOT_FOUND, "no cut has the id %s: that operation is of the kind %q", name, record.Op.Kind)
	case record.Outcome != ledger.Applied && !record.Outcome.Unknown():
		return failf(pb.Reason_REASON_NOT_FOUND, "no cut has the id %s: that operation was declined as %v", name, record.Outcome)
	case errors.Is(why, statemachine.ErrNeverCut):
		return failf(pb.Reason_REASON_NOT_FOUND, "no cut has the id %s", name)
	case errors.Is(why, statemachine.ErrCutGone) || !record.Expired():
		return failf(pb.Reason_REASON_EXPIRED, "cut %s is gone: replicas keep only the latest %d cuts, and as many that an admin made", name, statemachine.KeptCuts)
	}
	return failf(pb.Reason_REASON_EXPIRED,
		"%s is not among the latest %d cuts, and too much history has expired to tell whether it ever made one", name, statemachine.KeptCuts)
}

// costOfCut estimates the memory, in bytes, of a page and of the messages made from it.
func costOfCut(page *ledger.CutPage) int {
	if page == nil {
		return 0
	}
	return costOfPage(page.OpenHolds) + len(page.Accounts)*operationCost
}
