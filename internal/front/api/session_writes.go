package api

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// This file has the batch stream's verbs that write.

// submit validates a batch and commits it. The client's bytes are passed on without conversion,
// because they are already in the ledger's long encoding. The replica shortens them for the log.
func (s *session) submit(request *pb.StreamRequest, timeout time.Duration) *pb.Failure {
	w := replica.Write{Ops: request.GetPayload(), Checksum: ledger.Checksum(request.GetChecksum()), Writer: s.writer, Tenant: s.memory.tenant.id}
	count, f := s.server.checkOps(&w)
	if f != nil {
		return f
	}
	if count == 0 || count > streamcodec.MaxOps {
		return failf(pb.Reason_REASON_INVALID, "a batch takes 1 to %d operations, not %d", streamcodec.MaxOps, count)
	}
	w.Count = count
	// An earlier Go client sends one operation's "after" for its whole call, which may hold a forgotten retry that has none.
	w.Unproven = count > 1 && request.GetUnderstands() < streamcodec.DoubtVersion
	if f := s.acceptCalls(request, &w); f != nil {
		return f
	}
	if !s.charge(requestCost + len(w.Ops)) {
		return nil
	}
	arrivedAt := time.Now()
	if request.After == nil && request.GetSeen() == nil { // as nearly always; the closure below would move the write to the heap
		s.startWrite(request, w, arrivedAt, timeout, nil)
		return nil
	}
	held := w
	s.afterSeen(request.GetSeen(), request.After, timeout, len(w.Ops), func(left time.Duration, err error) {
		s.startWrite(request, held, arrivedAt, left, err)
	})
	return nil
}

// startWrite passes a write on with the time that it has left, unless there is a refusal.
func (s *session) startWrite(request *pb.StreamRequest, w replica.Write, arrivedAt time.Time, left time.Duration, refusal error) {
	w.Timeout = left
	w.SetSince(lookupSince(request.After))
	done := s.replyToWrite(request, &w, arrivedAt, timeoutOfRequest(request))
	if !fieldsIntact(request) { // the primary verifies the payload
		refusal = errCorruptRequest
	}
	if refusal != nil {
		done(nil, refusal)
		return
	}
	s.server.source.startWrite(s.memory.tenant, s.connection(), w, done)
}

// connection is nil for the session of a relayed page, which may not write.
func (s *session) connection() Connection {
	socket, _ := s.memory.socket.(Connection)
	return socket
}

// acceptCalls lets a write be answered in parts, if its request says how it divides into calls.
func (s *session) acceptCalls(request *pb.StreamRequest, w *replica.Write) *pb.Failure {
	calls, understands := ledger.Calls(request.GetCalls()), request.GetUnderstands()
	switch {
	case len(calls) == 0:
		return nil
	case !calls.Divide(w.Count):
		return failf(pb.Reason_REASON_INVALID, "calls must be runs that add up to the batch's %d operations", w.Count)
	case !acceptanceOf(request.GetAcceptsExpired(), understands).inDoubt:
		return failf(pb.Reason_REASON_INVALID, "calls needs accepts_expired, and understands of at least %d", streamcodec.DoubtVersion)
	}
	if s.partialJob == nil {
		s.partialJob = s.postPartial
	}
	w.Calls, w.Partial, w.Ticket = calls, s.partialJob, replica.Ticket{request.GetTag(), uint64(understands)<<32 | uint64(w.Checksum)}
	return nil
}

func (s *session) postPartial(t replica.Ticket, receipts []ledger.Receipt) {
	s.post(reply{tag: t[0], verb: pb.Verb_VERB_SUBMIT, checksum: ledger.Checksum(t[1]), receipts: receipts, acceptsExpired: true, understands: uint32(t[1] >> 32)})
}

// probe commits an empty write, by which a client tests that this replica can commit.
func (s *session) probe(request *pb.StreamRequest) {
	if s.charge(requestCost) {
		w := replica.Write{Tenant: s.memory.tenant.id}
		s.server.source.startWrite(s.memory.tenant, s.connection(), w, s.replyToWrite(request, &w, time.Now(), 0))
	}
}

// replyToWrite returns the callback that posts a write's result. The callback keeps neither the request nor the write.
func (s *session) replyToWrite(request *pb.StreamRequest, w *replica.Write, arrivedAt time.Time, timeout time.Duration) func([]ledger.Receipt, error) {
	tag, acceptsExpired, understands := request.GetTag(), request.GetAcceptsExpired(), request.GetUnderstands()
	cost, since, sum := requestCost+len(w.Ops), w.Since, w.Checksum
	return func(receipts []ledger.Receipt, err error) {
		r := reply{tag: tag, verb: pb.Verb_VERB_SUBMIT, cost: cost, checksum: sum, receipts: receipts, err: err, since: since, acceptsExpired: acceptsExpired, understands: understands}
		s.postPaced(r, arrivedAt, timeout)
	}
}
