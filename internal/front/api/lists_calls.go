package api

import (
	"cmp"
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// This file serves the lists of lists.go as single calls, on the batch stream, and at a front.

func (s ledgerService) ListAccounts(ctx context.Context, r *connect.Request[pb.ListAccountsRequest]) (*connect.Response[pb.ListAccountsResponse], error) {
	return showList(ctx, s.Server, parseListAccounts, r.Msg, func(page *listPage) *pb.ListAccountsResponse {
		accounts := showEach(page.accounts, func(a **ledger.Account) *pb.Account { return showAccount(*a) })
		return &pb.ListAccountsResponse{Accounts: accounts, Position: uint64(page.position), NextPage: page.next}
	})
}

func (s ledgerService) ListHolds(ctx context.Context, r *connect.Request[pb.ListHoldsRequest]) (*connect.Response[pb.ListHoldsResponse], error) {
	return showList(ctx, s.Server, parseListHolds, r.Msg, func(page *listPage) *pb.ListHoldsResponse {
		holds := showEach(page.holds, func(r **ledger.Record) *pb.Record { return showRecord(*r) })
		return &pb.ListHoldsResponse{Holds: holds, Position: uint64(page.position), NextPage: page.next}
	})
}

func showList[Request, Response any](
	ctx context.Context, s *Server, parse func(*Request) (*listQuery, *pb.Failure), request *Request, show func(*listPage) *Response,
) (*connect.Response[Response], error) {
	query, f := parse(request)
	if f != nil {
		return nil, rpcError(f)
	}
	memory := callerOf(ctx).memory
	page, err := s.source.readList(ctx, memory, nil, query)
	if err != nil {
		return nil, rpcError(readFailure(err))
	}
	cost := len(page.accounts) * operationCost
	for _, hold := range page.holds {
		cost += costOfPage([]ledger.Record{*hold})
	}
	if !memory.Take(cost) {
		return nil, errEvicted
	}
	response := show(page)
	if err := page.verify(); err != nil {
		return nil, rpcError(readFailure(err))
	}
	return respond(response, nil)
}

func unpackListQuery(request *pb.StreamRequest) (*listQuery, *pb.Failure) {
	accounts, holds := new(pb.ListAccountsRequest), new(pb.ListHoldsRequest)
	switch verb := request.GetVerb(); {
	case verb == pb.Verb_VERB_LIST_ACCOUNTS && proto.Unmarshal(request.GetPayload(), accounts) == nil:
		return parseListAccounts(accounts)
	case verb == pb.Verb_VERB_LIST_HOLDS && proto.Unmarshal(request.GetPayload(), holds) == nil:
		return parseListHolds(holds)
	}
	return nil, failf(pb.Reason_REASON_INVALID, "%v takes the request of its single call", request.GetVerb())
}

func (s *session) readList(r reply) *pb.Failure {
	return sendPage(s, r, unpackListQuery, func(r *reply, query *listQuery) int {
		page, err := s.server.source.readList(s.server.closed, s.memory, r.request.GetSeen(), query)
		if err != nil {
			r.err = err
			return 0
		}
		r.packed, err = page.pack(r.request.GetUnderstands())
		r.err = cmp.Or(err, page.verify())
		return cap(r.packed)
	})
}

func (p *listPage) pack(understands uint32) ([]byte, error) {
	list := streamcodec.Packer{Understands: max(understands, streamcodec.AdjustVersion)}
	err := list.Message(&pb.ListPage{Position: uint64(p.position), NextPage: p.next})
	for _, account := range p.accounts {
		list.Account(account)
	}
	for _, hold := range p.holds {
		list.Record(hold)
	}
	return list.Bytes, err
}

func (r remote) readList(ctx context.Context, memory *reservation, seen *pb.Seen, q *listQuery) (*listPage, error) {
	request, page := &pb.StreamRequest{Verb: q.verb, Payload: q.packed, Understands: streamcodec.NewestVersion}, new(listPage)
	err := r.fetch(ctx, memory, seen, PageRequest{request, 0, true}, false, func(response *pb.StreamResponse, list *streamcodec.Unpacker) int {
		header := new(pb.ListPage)
		list.Message(header)
		page.position, page.next = ledger.Position(header.GetPosition()), header.GetNextPage()
		for account := new(ledger.Account); q.verb == pb.Verb_VERB_LIST_ACCOUNTS && list.More() && list.Account(account); account = new(ledger.Account) {
			page.accounts = append(page.accounts, account)
		}
		for hold := new(ledger.Record); list.More() && list.Record(hold); hold = new(ledger.Record) {
			page.holds = append(page.holds, hold)
		}
		page.verify = func() error { // the page must still give the bytes that the replica sent
			again, err := page.pack(request.GetUnderstands())
			if err == nil && uint32(ledger.Checksum(request.GetChecksum()).Extend(again)) != response.GetChecksum() {
				return errCorruptResult
			}
			return err
		}
		return len(page.accounts)/accountsPerRecord + len(page.holds)
	})
	if err != nil {
		return nil, err
	}
	return page, nil
}
