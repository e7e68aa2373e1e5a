package api

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/archive/history"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// These verbs of the batch stream work as those in session_reads.go do. They pack their own results.

func unpackStatementQuery(request *pb.StreamRequest) (*statementQuery, *pb.Failure) {
	message := new(pb.StatementRequest)
	if proto.Unmarshal(request.GetPayload(), message) != nil || message.GetLogId() != "" {
		return nil, failf(pb.Reason_REASON_INVALID, "reading a statement takes a StatementRequest without a log_id, which belongs in the StreamRequest")
	}
	return parseStatement(message)
}

func (s *session) readStatement(r reply, unpack func(*pb.StreamRequest) (*statementQuery, *pb.Failure)) *pb.Failure {
	return sendPage(s, r, unpack, func(r *reply, query *statementQuery) int {
		var page statementPage
		page, r.err = s.server.source.readStatement(s.server.closed, s.memory, r.request.GetSeen(), query, s.pages.format)
		if r.err != nil {
			return 0
		}
		if f := checkLinesUnderstood(r.understands, page.lines); f != nil {
			r.err = failureError{f}
			return 0
		}
		r.packed, r.err = packStatement(page.StatementResponse, page.lines, r.understands)
		r.err = cmp.Or(r.err, page.finish())
		return cap(r.packed)
	})
}

func packStatement(summary *pb.StatementResponse, lines []history.Line, understands uint32) ([]byte, error) {
	const usualLineBytes = 96
	list := streamcodec.Packer{Bytes: make([]byte, 0, len(lines)*usualLineBytes), Understands: max(understands, streamcodec.PaymentsVersion)}
	err := list.Message(summary)
	for i := range lines {
		line := &lines[i]
		list.Record(&line.Record)
		list.Amounts(line.Change, line.HeldChange, line.Balance, line.Held)
	}
	return list.Bytes, err
}

func unpackPastBalanceQuery(request *pb.StreamRequest) (*statementQuery, *pb.Failure) {
	message := new(pb.GetBalanceRequest)
	if proto.Unmarshal(request.GetPayload(), message) != nil {
		return nil, failf(pb.Reason_REASON_INVALID, "reading a past balance takes a GetBalanceRequest")
	}
	return parsePastBalance(message)
}

func (s *session) readPastBalance(r reply) *pb.Failure {
	return sendPage(s, r, unpackPastBalanceQuery, func(r *reply, query *statementQuery) int {
		var response *pb.GetBalanceResponse
		response, r.err = s.server.source.readPastBalance(s.server.closed, s.memory, r.request.GetSeen(), query)
		if r.err == nil {
			var list streamcodec.Packer
			r.err = list.Message(response)
			r.packed = list.Bytes
		}
		return cap(r.packed)
	})
}

func (s *session) lookUpInArchive(r reply, timeout time.Duration) *pb.Failure {
	parse := func(request *pb.StreamRequest) ([]ledger.ID, *pb.Failure) {
		return unpackIDs(request.GetPayload(), streamcodec.MaxIDs)
	}
	t := s.memory.tenant
	find := func(ctx context.Context, r *reply, ids []ledger.ID) ([]*ledger.Record, error) {
		ctx, end, err := s.server.beginPage(ctx, s.memory, seenWith(r.request.GetSeen(), r.request.After))
		if err != nil {
			return nil, err
		}
		defer end()
		space, f := spaceOf(t.party, r.request.Party, false)
		if f != nil {
			return nil, failureError{f}
		}
		answer, err := s.server.awaitRead(ctx, t, replica.Query{Operations: ids, Space: space}.WithSince(lookupSince(r.request.After)))
		if err != nil {
			return nil, err
		}
		r.packedAt = answer.OperationsAt
		records, err := s.server.completeLookup(ctx, t, atLeastPayments(r.understands), r.request.After, &answer)
		unknown := s.server.lookupFailure(records, acceptanceOf(true, r.request.GetUnderstands()), true)
		if f := cmp.Or(unknown, checkUnderstood(atLeastPayments(r.understands), records...)); f != nil {
			return nil, failureError{f}
		}
		return records, err
	}
	return sendPage(s, r, parse, func(r *reply, ids []ledger.ID) int {
		ctx, cancel := context.WithTimeout(s.server.closed, cmp.Or(timeout, archiveLookupTime))
		defer cancel()
		records, err := find(ctx, r, ids)
		list := streamcodec.Packer{Understands: max(r.understands, streamcodec.PaymentsVersion)}
		for _, record := range records {
			list.Record(record)
		}
		r.packed, r.err = list.Bytes, err
		return cap(r.packed)
	})
}
