package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// This file has the unary RPCs that read many ids at one position.

func (s ledgerService) BatchGetBalance(ctx context.Context, r *connect.Request[pb.BatchGetBalanceRequest]) (*connect.Response[pb.BatchGetBalanceResponse], error) {
	answer, err := s.readBatch(ctx, r.Msg, r.Msg.GetIds(), func(ids []ledger.ID) replica.Query { return replica.Query{Accounts: ids} })
	if err != nil {
		return nil, err
	}
	response := &pb.BatchGetBalanceResponse{Position: uint64(answer.AccountsAt)}
	for _, account := range answer.Accounts {
		response.Results = append(response.Results, &pb.BalanceResult{Account: showAccount(account)})
	}
	return respond(response, checkAnswer(answer))
}

func (s ledgerService) BatchLookup(ctx context.Context, r *connect.Request[pb.BatchLookupRequest]) (*connect.Response[pb.BatchLookupResponse], error) {
	space, f := spaceOf(callerOf(ctx).memory.tenant.party, r.Msg.Party, false)
	if f != nil {
		return nil, rpcError(f)
	}
	answer, err := s.readBatch(ctx, r.Msg, r.Msg.GetIds(), func(ids []ledger.ID) replica.Query {
		return replica.Query{Operations: ids, Space: space}.WithSince(lookupSince(r.Msg.After))
	})
	if err != nil {
		return nil, err
	}
	records, err := s.completeLookup(ctx, callerOf(ctx).memory.tenant, r.Msg.GetUnderstands(), r.Msg.After, answer)
	if err != nil {
		return nil, rpcError(readFailure(err))
	}
	accepts := acceptanceOf(r.Msg.GetAcceptsExpired(), r.Msg.GetUnderstands())
	if f := cmp.Or(s.lookupFailure(records, accepts, true), checkUnderstood(r.Msg.GetUnderstands(), records...)); f != nil {
		return nil, rpcError(f)
	}
	if err := callerOf(ctx).awaitEncoder(ctx, records); err != nil {
		return nil, err
	}
	response := &pb.BatchLookupResponse{Position: uint64(answer.OperationsAt)}
	if err := setList(response, records, appendLookupResult); err != nil {
		return nil, rpcError(readFailure(err))
	}
	return respond(response, checkAnswer(answer))
}

// appendLookupResult appends a LookupResult. Only one record at a time exists as messages, which take several times the memory of their encoding.
func appendLookupResult(b []byte, record **ledger.Record) (_ []byte, err error) {
	if *record == nil {
		return b, nil
	}
	b, start := beginField(b, 1)
	if b, err = appendRecord(b, *record); err != nil {
		return nil, err
	}
	return endField(b, start), nil
}

// For each byte of a look-up's records, about so many bytes encode the response as protobuf, and then as JSON. The largest
// look-up has 39 MB of records, and so is charged 235 MB of the quota's 268 MB.
const encodedGrowth, jsonGrowth = 2, 3

// awaitEncoder charges a call for its records and for its response.
//
// The legs of transactions can make those a hundred times as many as a request may have ids. Eviction cannot
// stop an encoding, and so frees neither its memory nor its processor. A tenant's wide responses therefore take
// turns. Each is charged in full before it waits, and is refused if it would take its own tenant over the quota.
func (c *caller) awaitEncoder(ctx context.Context, records []*ledger.Record) error {
	messages, held := 0, bytesOfRecords(records)
	for _, record := range records {
		if record != nil {
			messages += messagesIn([]ledger.Record{*record})
		}
	}
	working := (1 + encodedGrowth) * held
	if messages <= streamcodec.MaxIDs {
		if !c.memory.Take(working) {
			return errEvicted
		}
		return nil
	}
	if !c.memory.takeIfTenantFits(working + jsonGrowth*held) {
		return rpcError(failf(pb.Reason_REASON_OVERLOADED, "this certificate's large look-ups hold too much memory: try again shortly, or ask for fewer ids"))
	}
	turn := c.memory.tenant.encoder.of(messages, 1)
	if err := turn.Acquire(ctx, 1); err != nil {
		return rpcError(readFailure(err))
	}
	c.response.prepaid = jsonGrowth * held
	c.encoded = func() {
		c.memory.Give(working + c.response.prepaid)
		c.response.prepaid = 0
		turn.Release(1)
	}
	return nil
}

// readBatch parses ids, and waits for the answer to the query for them.
func (s *Server) readBatch(ctx context.Context, request proto.Message, texts []string, queryFor func([]ledger.ID) replica.Query) (*replica.Answer, error) {
	ids, err := parseIDs(texts)
	if err != nil {
		return nil, invalid(err)
	}
	if !callerOf(ctx).memory.Take(len(ids) * operationCost) {
		return nil, errEvicted
	}
	query := queryFor(slices.Clone(ids))
	if f := checkDecoding(request, checksumOfIDs(ids)); f != nil {
		return nil, rpcError(f)
	}
	response, err := awaitMethod(ctx, s, unaryCall.query, connect.NewRequest(&query))
	if err != nil {
		return nil, err
	}
	if !slices.Equal(ids, slices.Concat(query.Accounts, query.Operations)) {
		return nil, rpcError(readFailure(errCorruptResult))
	}
	return response.Msg, nil
}

func parseIDs(texts []string) ([]ledger.ID, error) {
	if len(texts) == 0 || len(texts) > streamcodec.MaxIDs {
		return nil, fmt.Errorf("ids: a read takes 1 to %d ids, not %d", streamcodec.MaxIDs, len(texts))
	}
	ids := make([]ledger.ID, len(texts))
	for i, text := range texts {
		var err error
		if ids[i], err = streamcodec.ParseID(text); err != nil {
			return nil, fmt.Errorf("ids[%d]: %w", i, err)
		}
	}
	return ids, nil
}

// checkAnswer returns an RPC error if an answer has changed since it was read.
func checkAnswer(answer *replica.Answer) error {
	if !answer.Intact() {
		return rpcError(readFailure(errCorruptResult))
	}
	return nil
}
