package api

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// These verbs of the batch stream work as those in session_reads.go do. They pack their own results.

func (s *session) readStatement(r reply, request *pb.StreamRequest) *pb.Failure {
	query, seen := new(pb.StatementRequest), request.GetSeen()
	if proto.Unmarshal(request.GetPayload(), query) != nil || query.GetLogId() != "" {
		return failf(pb.Reason_REASON_INVALID, "reading a statement takes a StatementRequest without a log_id, which belongs in the StreamRequest")
	}
	s.sendPage(r, func(r *reply) int {
		var page statementPage
		page, r.err = s.server.readStatement(s.server.closed, s.memory, seen, query)
		if r.err != nil {
			return 0
		}
		list := streamcodec.Packer{Understands: streamcodec.PaymentsVersion}
		r.err = list.Message(page.StatementResponse)
		for i := range page.lines {
			line := &page.lines[i]
			list.Record(&line.Record)
			list.Amounts(line.Change, line.HeldChange, line.Balance, line.Held)
		}
		r.packed = list.Bytes
		return cap(r.packed)
	})
	return nil
}

func (s *session) readPastBalance(r reply, request *pb.StreamRequest) *pb.Failure {
	query, seen := new(pb.GetBalanceRequest), request.GetSeen()
	if proto.Unmarshal(request.GetPayload(), query) != nil {
		return failf(pb.Reason_REASON_INVALID, "reading a past balance takes a GetBalanceRequest")
	}
	s.sendPage(r, func(r *reply) int {
		var response *pb.GetBalanceResponse
		response, r.err = s.server.readPastBalance(s.server.closed, s.memory, seen, query)
		if r.err == nil {
			var list streamcodec.Packer
			r.err = list.Message(response)
			r.packed = list.Bytes
		}
		return cap(r.packed)
	})
	return nil
}

func (s *session) lookUpInArchive(r reply, request *pb.StreamRequest, timeout time.Duration) *pb.Failure {
	ids, f := unpackIDs(request.GetPayload(), streamcodec.MaxIDs)
	if f != nil {
		return f
	}
	seen, t := request.GetSeen(), s.memory.tenant
	find := func(ctx context.Context, r *reply) ([]*ledger.Record, error) {
		ctx, end, err := s.server.beginPage(ctx, s.memory, seen)
		if err != nil {
			return nil, err
		}
		defer end()
		answer, err := s.server.awaitRead(ctx, replica.Query{Operations: ids, Tenant: t.id})
		if err != nil || !answer.Intact() {
			return nil, cmp.Or(err, errCorruptResult)
		}
		r.packedAt = answer.OperationsAt
		return s.server.completeLookup(ctx, t, streamcodec.PaymentsVersion, answer.Operations)
	}
	s.sendPage(r, func(r *reply) int {
		ctx, cancel := context.WithTimeout(s.server.closed, cmp.Or(timeout, archiveLookupTime))
		defer cancel()
		records, err := find(ctx, r)
		list := streamcodec.Packer{Understands: streamcodec.PaymentsVersion}
		for _, record := range records {
			list.Record(record)
		}
		r.packed, r.err = list.Bytes, err
		return cap(r.packed)
	})
	return nil
}
