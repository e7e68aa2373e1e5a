package api

import (
	"cmp"
	"context"
	"math"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// This file has the unary RPCs that applications call at a high rate. They take a callback, so
// that a call needs no goroutine while it waits. The RPC library reaches them through
// [awaitMethod], and a small gRPC call through the [shortcut].

// A method starts a unary RPC, and never blocks. It calls done once, on another goroutine, which
// may block.
type method[Request, Response any] func(call unaryCall, request *Request, done func(*Response, *pb.Failure))

// A unaryCall is what a [method] needs besides its request.
type unaryCall struct {
	server    *Server
	tenant    *tenant
	arrivedAt time.Time
	timeout   time.Duration // how long the caller will wait; zero if it has not said
	socket    *clientConn
	run       func(answer func()) // runs the job that answers the call, on another goroutine; it never blocks
}

func (c unaryCall) openAccount(r *pb.OpenAccountRequest, done func(*pb.OpenAccountResponse, *pb.Failure)) {
	c.commitOne(r, openAccountOperation(r), func(receipt *pb.Receipt, f *pb.Failure) { done(&pb.OpenAccountResponse{Receipt: receipt}, f) })
}

func (c unaryCall) transfer(r *pb.TransferRequest, done func(*pb.TransferResponse, *pb.Failure)) {
	c.commitOne(r, transferOperation(r), func(receipt *pb.Receipt, f *pb.Failure) { done(&pb.TransferResponse{Receipt: receipt}, f) })
}

func (c unaryCall) submit(r *pb.SubmitRequest, done func(*pb.SubmitResponse, *pb.Failure)) {
	c.commit(r, r.GetOperations(), r.After, acceptanceOf(r.GetAcceptsExpired(), r.GetUnderstands()), func(receipts []ledger.Receipt, f *pb.Failure) {
		shown := make([]*pb.Receipt, len(receipts))
		for i, receipt := range receipts {
			shown[i] = showReceipt(receipt)
		}
		done(&pb.SubmitResponse{Receipts: shown}, f)
	})
}

// commitOne commits a single operation. Unlike a batch, it reports an id conflict as a failure.
func (c unaryCall) commitOne(request proto.Message, operation *pb.Operation, done func(*pb.Receipt, *pb.Failure)) {
	c.commit(request, []*pb.Operation{operation}, nil, acceptance{}, func(receipts []ledger.Receipt, f *pb.Failure) {
		if f := failureOfOne(receipts, f); f != nil {
			done(nil, f)
		} else {
			done(showReceipt(receipts[0]), nil)
		}
	})
}

// failureOfOne returns the failure of a single operation, given that of its batch.
func failureOfOne(receipts []ledger.Receipt, ofBatch *pb.Failure) *pb.Failure {
	if ofBatch != nil || receipts[0].Outcome != ledger.IDConflict {
		return ofBatch
	}
	return failf(pb.Reason_REASON_ID_CONFLICT, "the id was already used with another body, at position %d, and nothing has moved: choose a new id", receipts[0].Position)
}

// commit commits a request's operations as a batch. after is as in SubmitRequest.
func (c unaryCall) commit(request proto.Message, operations []*pb.Operation, after *uint64, accepts acceptance, done func([]ledger.Receipt, *pb.Failure)) {
	ops, err := encodeOps(operations)
	if err != nil {
		c.run(func() { done(nil, failf(pb.Reason_REASON_INVALID, "%v", err)) })
		return
	}
	least, most := rangeOfAfter(operations, after)
	w, seen := c.newWrite(ops, len(operations), least, most)
	f := checkDecoding(request, withAfter(w.Checksum, least, most))
	if f == nil {
		_, f = c.server.checkOps(&w)
	}
	if f != nil {
		c.run(func() { done(nil, f) })
		return
	}
	since := w.Since
	c.server.submit(c.tenant, c.socket, seen, w, func(receipts []ledger.Receipt, err error) {
		c.tenant.earnRefusals(len(receipts))
		c.answerPaced(err, func() {
			done(receipts, commitFailure(since, accepts, receipts, err))
		})
	})
}

// newWrite returns the write of some operations, and what its caller has seen. least and most are from [rangeOfAfter].
func (c unaryCall) newWrite(ops []byte, count int, least, most uint64) (w replica.Write, seen *pb.Seen) {
	w = replica.Write{Ops: ops, Checksum: ledger.ChecksumOf(ops), Count: count, Tenant: c.tenant.id, Timeout: c.timeout}
	w.Writer = writerOf(c.socket.holder)
	if least <= most {
		w.SetSince(sinceAfter(least))
		seen = &pb.Seen{Position: most}
	}
	return w, seen
}

// commitFailure is [resultFailure] for receipts that are about to be shown.
func commitFailure(since ledger.Position, accepts acceptance, receipts []ledger.Receipt, err error) *pb.Failure {
	return resultFailure(since, accepts, receipts, cmp.Or(err, checkReceipts(receipts)))
}

// rangeOfAfter returns the least and the greatest of the values of "after" that are set, in a batch and in its operations.
// If none is set, the least is above the greatest. One operation's value proves nothing about
// another's id, so beside such values an operation that has none counts as zero.
func rangeOfAfter(operations []*pb.Operation, ofBatch *uint64) (least, most uint64) {
	least = math.MaxUint64
	include := func(after *uint64) bool {
		if after != nil {
			least, most = min(least, *after), max(most, *after)
		}
		return after != nil
	}
	allHaveOne := true
	for _, operation := range operations {
		var own *uint64
		if transfer := operation.GetTransfer(); transfer != nil {
			own = transfer.After
		} else if opening := operation.GetOpenAccount(); opening != nil {
			own = opening.After
		}
		allHaveOne = include(own) && allHaveOne
	}
	if !include(ofBatch) && !allHaveOne && least <= most {
		least = 0
	}
	return least, most
}

func (c unaryCall) getBalance(r *pb.GetBalanceRequest, done func(*pb.GetBalanceResponse, *pb.Failure)) {
	query := replica.Query{Accounts: make([]ledger.ID, 1)}
	read(c, r, query, &query.Accounts[0], "id", r.GetId(), done, func(answer replica.Answer) (*pb.GetBalanceResponse, *pb.Failure) {
		return &pb.GetBalanceResponse{Account: showAccount(answer.Accounts[0]), Position: uint64(answer.AccountsAt)}, nil
	})
}

func (c unaryCall) lookup(r *pb.LookupRequest, done func(*pb.LookupResponse, *pb.Failure)) {
	query := replica.Query{Operations: make([]ledger.ID, 1)}.WithSince(lookupSince(r.After))
	var f *pb.Failure
	query.Space, f = spaceOf(c.tenant.party, r.Party, false)
	if f != nil {
		c.run(func() { done(nil, f) })
		return
	}
	show := func(records []*ledger.Record, at ledger.Position, err error) {
		if f := cmp.Or(readFailure(err), c.server.lookupFailure(records, acceptance{}, true), checkUnderstood(r.GetUnderstands(), records...)); f != nil {
			done(nil, f)
		} else {
			done(&pb.LookupResponse{Record: showRecord(records[0]), Position: uint64(at)}, nil)
		}
	}
	complete := func(answer *replica.Answer, f *pb.Failure) {
		switch {
		case f != nil:
			done(nil, f)
		case c.server.archiveMayKnowMore(answer.Operations):
			go func() {
				ctx, cancel := context.WithDeadline(c.server.closed, c.arrivedAt.Add(cmp.Or(c.timeout, archiveLookupTime)))
				defer cancel()
				records, err := c.server.completeLookup(ctx, c.tenant, r.GetUnderstands(), r.After, answer)
				c.run(func() { show(records, answer.OperationsAt, err) })
			}()
		default:
			show(answer.Operations, answer.OperationsAt, nil)
		}
	}
	read(c, r, query, &query.Operations[0], "id", r.GetId(), complete, func(answer replica.Answer) (*replica.Answer, *pb.Failure) { return &answer, nil })
}

func (c unaryCall) getHold(r *pb.GetHoldRequest, done func(*pb.GetHoldResponse, *pb.Failure)) {
	query := replica.Query{Operations: make([]ledger.ID, 1), Holds: true}
	var f *pb.Failure
	query.Space, f = spaceOf(c.tenant.party, partyOfRef(r.GetHold()), true)
	if f != nil {
		c.run(func() { done(nil, f) })
		return
	}
	show := func(found foundHold, f *pb.Failure) {
		if f != nil {
			done(nil, f)
		} else {
			done(&pb.GetHoldResponse{Hold: showRecord(found.hold), End: showRecord(found.end), Position: uint64(found.at)}, nil)
		}
	}
	complete := func(answer *replica.Answer, f *pb.Failure) {
		switch {
		case f != nil:
			done(nil, f)
		case c.server.archiveMayKnowHold(c.tenant, answer.Operations):
			go func() {
				ctx, cancel := context.WithDeadline(c.server.closed, c.arrivedAt.Add(cmp.Or(c.timeout, archiveLookupTime)))
				defer cancel()
				found, err := c.server.findHold(ctx, c.tenant, ledger.ScopedID{ID: query.Operations[0], Party: query.Space}, r.GetUnderstands())
				c.run(func() { show(found, readFailure(err)) })
			}()
		default:
			show(foundHold{ifHold(answer.Operations[0]), answer.Endings[0], answer.OperationsAt}, checkHoldAnswerUnderstood(r.GetUnderstands(), answer))
		}
	}
	read(c, r, query, &query.Operations[0], "hold.id", r.GetHold().GetId(), complete, func(answer replica.Answer) (*replica.Answer, *pb.Failure) { return &answer, nil })
}

// ifHold returns the result of a look-up if that record made a hold, and otherwise nil.
func ifHold(r *ledger.Record) *ledger.Record {
	if r == nil || r.Outcome != ledger.Applied || !r.Op.IsHold() {
		return nil
	}
	return r
}

// read parses a field's text into id, which is part of the query, and then runs the query.
func read[Response any](
	c unaryCall, request proto.Message, query replica.Query, id *ledger.ID, field, text string,
	done func(*Response, *pb.Failure), show func(replica.Answer) (*Response, *pb.Failure),
) {
	if err := parseID(id, field, text); err != nil {
		c.run(func() { done(nil, failf(pb.Reason_REASON_INVALID, "%v", err)) })
		return
	}
	asked := *id
	if f := checkDecoding(request, ledger.ChecksumOf(id[:])); f != nil {
		c.run(func() { done(nil, f) })
		return
	}
	c.query(&query, func(answer *replica.Answer, f *pb.Failure) {
		if f != nil {
			done(nil, f)
		} else if *id != asked || !answer.Intact() {
			done(nil, readFailure(errCorruptResult))
		} else {
			done(show(*answer))
		}
	})
}

// query is the [method] that every read is made of.
func (c unaryCall) query(q *replica.Query, done func(*replica.Answer, *pb.Failure)) {
	q.Tenant, q.Timeout = c.tenant.id, c.timeout
	c.server.read(c.tenant, nil, *q, func(answer replica.Answer, err error) {
		c.answerPaced(err, func() { done(&answer, readFailure(err)) })
	})
}

// awaitMethod runs a method for the RPC library, and waits until it is done or ctx ends.
func awaitMethod[Request, Response any](ctx context.Context, s *Server, m method[Request, Response], r *connect.Request[Request]) (*connect.Response[Response], error) {
	var response *Response
	var failure *pb.Failure
	answers := make(chan func(), 1)
	call := unaryCall{s, callerOf(ctx).memory.tenant, time.Now(), callerOf(ctx).timeout(ctx), callerOf(ctx).socket, func(answer func()) { answers <- answer }}
	done := false
	m(call, r.Msg, func(r *Response, f *pb.Failure) { response, failure, done = r, f, true })
	for !done {
		select {
		case answer := <-answers:
			answer()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if failure != nil {
		return nil, rpcError(failure)
	}
	return connect.NewResponse(response), nil
}
