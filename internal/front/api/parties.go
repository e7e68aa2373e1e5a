package api

import (
	"context"
	"errors"
	"fmt"
	"math"
	"unicode/utf8"

	"github.com/ledgerlog/ledgerlog/internal/archive/history"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// This file says what a [ledger.Party] may call. The default is to deny: a path or a verb belongs in these lists only once all
// that it returns has passed the party's [ledger.Sight]. A read finds its party in its [tenant], and never in its request.

var partyPaths = map[string]bool{
	rpc.LedgerServiceTransferProcedure:        true,
	rpc.LedgerServiceSubmitProcedure:          true,
	rpc.LedgerServiceGetBalanceProcedure:      true,
	rpc.LedgerServiceLookupProcedure:          true,
	rpc.LedgerServiceBatchGetBalanceProcedure: true,
	rpc.LedgerServiceBatchLookupProcedure:     true,
	rpc.LedgerServiceGetHoldProcedure:         true,
	rpc.LedgerServiceReadCutProcedure:         true,
	rpc.LedgerServiceReadLogProcedure:         true,
	rpc.LedgerServiceTailProcedure:            true,
	rpc.LedgerServiceStatementProcedure:       true,
	rpc.LedgerServiceActivityProcedure:        true,
	rpc.LedgerServiceListAccountsProcedure:    true,
	rpc.LedgerServiceListHoldsProcedure:       true,
	rpc.LedgerServiceStreamProcedure:          true,
	streamcodec.UpgradePath:                   true,
	reflectionV1:                              true,
	reflectionV1Alpha:                         true,
}

var partyVerbs = map[pb.Verb]bool{
	pb.Verb_VERB_PING:            true,
	pb.Verb_VERB_SUBMIT:          true,
	pb.Verb_VERB_PROBE:           true,
	pb.Verb_VERB_BALANCES:        true,
	pb.Verb_VERB_LOOKUPS:         true,
	pb.Verb_VERB_ARCHIVE_LOOKUPS: true,
	pb.Verb_VERB_ARCHIVE_HOLD:    true,
	pb.Verb_VERB_HOLDS:           true,
	pb.Verb_VERB_READ_LOG:        true,
	pb.Verb_VERB_READ_CUT:        true,
	pb.Verb_VERB_STATEMENT:       true,
	pb.Verb_VERB_ACTIVITY:        true,
	pb.Verb_VERB_LIST_ACCOUNTS:   true,
	pb.Verb_VERB_LIST_HOLDS:      true,
	pb.Verb_VERB_PAST_BALANCE:    true,
}

// roleAt returns the role with which a certificate calls a path. At the paths that are open to parties, a party counts as a writer.
func roleAt(path string, held pki.Role) pki.Role {
	if held.Party() != 0 && partyPaths[path] {
		return pki.RoleWrite
	}
	return held
}

// checkParty refuses a request of the batch stream that is closed to its caller's party, or that has a party in vain.
func (t *tenant) checkParty(request *pb.StreamRequest) *pb.Failure {
	switch verb := request.GetVerb(); {
	case t.party != 0 && !partyVerbs[verb]:
		return failf(pb.Reason_REASON_DENIED, "a party may not send %v", verb)
	case request.Party != nil && verb != pb.Verb_VERB_LOOKUPS && verb != pb.Verb_VERB_ARCHIVE_LOOKUPS && verb != pb.Verb_VERB_HOLDS && verb != pb.Verb_VERB_ARCHIVE_HOLD:
		return failf(pb.Reason_REASON_INVALID, "%v takes no party", verb)
	}
	return nil
}

// spaceOf returns the space of ids in which a caller's read searches, given the party that the request names, or nil.
// A party may read another's hold, but look up only its own ids: the answer about an expired id could not be redacted.
func spaceOf(caller ledger.Party, named *uint32, holds bool) (ledger.Party, *pb.Failure) {
	space, err := parseParty("party", named)
	switch {
	case err != nil:
		return 0, failf(pb.Reason_REASON_INVALID, "%v", err)
	case space == nil:
		return caller, nil
	case caller != 0 && *space != caller && !holds:
		return 0, failf(pb.Reason_REASON_DENIED, "a party may look up only its own ids: find what others have paid it in its statements")
	}
	return *space, nil
}

// parseParty reads an optional field.
func parseParty(field string, number *uint32) (*ledger.Party, error) {
	switch {
	case number == nil:
		return nil, nil
	case *number > math.MaxUint16:
		return nil, fmt.Errorf("%s: %d is over %d, the highest number of a party", field, *number, math.MaxUint16)
	}
	return new(ledger.Party(*number)), nil
}

// partyOfRef returns a field of a message that may be nil.
func partyOfRef(ref *pb.Ref) *uint32 {
	if ref == nil {
		return nil
	}
	return ref.Party
}

// showParty returns an optional field, which is absent for no party.
func showParty(party ledger.Party) *uint32 {
	if party == 0 {
		return nil
	}
	return new(uint32(party))
}

// showHoldRef returns the reference by which an operation names its hold.
func showHoldRef(hold ledger.ID, party *ledger.Party) *pb.Ref {
	ref := showRef(hold)
	if party != nil {
		ref.Party = new(uint32(*party))
	}
	return ref
}

func parseAssign(assign *pb.Assign) (ledger.Op, error) {
	var id ledger.ID
	terms := ledger.AssignTerms{Memo: memoOf(assign)}
	party, err := parseParty("party", assign.Party)
	if err == nil && party == nil {
		err = errors.New("party: give the party's number, or 0 to leave the account with no party")
	}
	if err := errors.Join(parseID(&id, "id", assign.GetId()), parseID(&terms.Account, "account", assign.GetAccount()), err); err != nil {
		return ledger.Op{}, err
	}
	terms.Party = *party
	return ledger.NewAssign(id, terms)
}

func showAssign(op *ledger.Op) *pb.Operation {
	terms := op.Assign()
	assign := &pb.Assign{Id: streamcodec.FormatID(op.ID), Account: streamcodec.FormatID(terms.Account), Party: new(uint32(terms.Party))}
	switch {
	case !utf8.Valid(op.Memo):
		assign.Note = &pb.Assign_MemoData{MemoData: op.Memo}
	case len(op.Memo) > 0:
		assign.Note = &pb.Assign_Memo{Memo: string(op.Memo)}
	}
	return &pb.Operation{Kind: &pb.Operation_Assign{Assign: assign}}
}

// lookUpScoped makes one look-up for each run of ids in one space. It returns the position of the last.
func (s *Server) lookUpScoped(ctx context.Context, t *tenant, ids []ledger.ScopedID) (records []*ledger.Record, at ledger.Position, _ error) {
	for len(ids) > 0 {
		query := replica.Query{Space: ids[0].Party}
		for ; len(ids) > 0 && ids[0].Party == query.Space; ids = ids[1:] {
			query.Operations = append(query.Operations, ids[0].ID)
		}
		answer, err := s.awaitRead(ctx, t, query)
		if err != nil {
			return nil, 0, err
		}
		records, at = append(records, answer.Operations...), answer.OperationsAt
	}
	return records, at, nil
}

// redact calls remove with what a tenant may see, unless the tenant sees everything.
func (s *Server) redact(ctx context.Context, t *tenant, remove func(ledger.Sight)) error {
	if t.party == 0 {
		return nil
	}
	return s.backend.ReadHistory(ctx, false, func(v *history.View) error { return v.Retained.See(t.party, remove) })
}
