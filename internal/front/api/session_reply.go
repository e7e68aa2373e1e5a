package api

import (
	"cmp"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A reply is a response that has not been encoded yet. The writer encodes it, so that the
// backend's goroutines spend no time on that.
type reply struct {
	tag      uint64
	verb     pb.Verb
	cost     int // bytes of the window that are freed when the reply has been sent
	unused   int // the part of cost that was not charged to the reservation; negative if more was charged
	receipts []ledger.Receipt
	answer   *replica.Answer
	relayed  *relayedBatch
	logPage
	cut      *ledger.CutPage // its open holds are also the records
	packed   []byte          // results that are packed already
	packedAt ledger.Position // at which those were read, if they are look-ups
	err      error           // from the backend
	failure  *pb.Failure     // from the session

	request    *pb.StreamRequest // only a read keeps it until the reply is sent
	checksum   ledger.Checksum   // of the request's payload
	ids        []ledger.ID       // that answer was read for
	pageDigest uint64            // of records
	pageSum    uint64            // see [reply.sumOfPage]; zero unless the reply is a page

	since          ledger.Position // see [replica.Write]
	acceptsExpired bool            // as in the request
	understands    uint32          // as in the request
	toFront        bool            // which must learn that a hold's record has expired, in order to ask the archive
}

// payloadBytes estimates the size of the reply's packed payload. If the estimate is too low, the
// buffer grows.
func (r *reply) payloadBytes() int {
	const receiptBytes, accountBytes, recordBytes = 8, 40, 72
	bytes := len(r.packed) + len(r.receipts)*receiptBytes
	for i := range r.records {
		bytes += recordBytes + r.records[i].VariableBytes()
	}
	if r.relayed != nil {
		bytes += int(r.relayed.bytes.Load())
	}
	if r.cut != nil {
		bytes += len(r.cut.Accounts) * accountBytes
	}
	if r.answer != nil {
		bytes += len(r.answer.Accounts)*accountBytes + len(r.answer.Operations)*recordBytes
	}
	return bytes
}

// failureOf returns the failure that a reply must carry, or nil.
func (s *session) failureOf(r *reply) *pb.Failure {
	switch {
	case r.failure.GetReason() != pb.Reason_REASON_NOT_READY && r.request != nil && !requestIntact(r.request):
		return corruptRequest()
	case r.failure != nil:
		return r.failure
	case r.verb == pb.Verb_VERB_SUBMIT:
		return resultFailure(r.since, acceptanceOf(r.acceptsExpired, r.understands), r.receipts, r.err)
	case r.err != nil:
		return readFailure(r.err)
	case r.verb == pb.Verb_VERB_LOOKUPS:
		f := s.server.lookupFailure(r.answer.Operations, acceptanceOf(r.acceptsExpired, r.understands), r.acceptsExpired)
		return cmp.Or(f, checkUnderstood(r.understands, r.answer.Operations...))
	case r.verb == pb.Verb_VERB_HOLDS:
		return checkHoldAnswerUnderstood(r.understands, r.answer)
	case r.verb == pb.Verb_VERB_READ_CUT:
		return checkHoldsUnderstood(r.understands, r.records)
	}
	return nil
}

// encode turns a reply into the response out. The response's payload points into scratch.
func (s *session) encode(out *pb.StreamResponse, scratch *streamcodec.Buffer, r *reply) {
	if r.relayed != nil {
		r.relayed.choose(r)
	}
	scratch.Bytes = scratch.Bytes[:0]
	scratch.Grow(r.payloadBytes())
	out.Tag, out.Failure, out.Health = r.tag, doubtOnStream(s.failureOf(r), r.verb, r.understands), nil
	// A client takes any write that it sends next to lie beyond this position, so one replica's count will not do.
	out.Position = uint64(s.server.state.ConfirmedPosition())
	out.Checksum, out.LogTime = 0, 0
	r.describePage(out)
	out.Redacted = s.memory.tenant.party != 0 && (r.verb == pb.Verb_VERB_READ_LOG || r.verb == pb.Verb_VERB_READ_CUT)
	out.Archived = r.verb == pb.Verb_VERB_LOOKUPS && r.answer != nil && s.server.archiveMayKnowMore(r.answer.Operations) ||
		r.verb == pb.Verb_VERB_HOLDS && r.answer != nil && s.server.archiveMayKnowHold(s.memory.tenant, r.answer.Operations)
	switch {
	case out.Failure != nil:
	case r.verb == pb.Verb_VERB_PING:
		out.Health = s.shownHealth(s.server.health.Load())
	default:
		r.encodeResults(out, scratch)
		if r.verb != pb.Verb_VERB_SUBMIT {
			out.LogTime = s.server.writtenBy(out.GetPosition())
		}
	}
	if reason := out.GetFailure().GetReason(); reason == pb.Reason_REASON_NOT_READY || reason == pb.Reason_REASON_WRONG_LOG {
		out.Health = s.shownHealth(s.server.refreshHealth()) // so that the client knows whether to wait or to move
	}
	out.Payload, out.FieldsChecksum = scratch.Bytes, streamcodec.ResponseChecksum(out)
}

// encodeResults packs the results into scratch. The checksum comes from one packing, the payload from another,
// and the results are verified after both. So a bit that flips at any moment fails a check, here or in the client.
func (r *reply) encodeResults(out *pb.StreamResponse, scratch *streamcodec.Buffer) {
	if r.verb == pb.Verb_VERB_BALANCES {
		out.Position = uint64(r.answer.AccountsAt)
	} else if r.answer != nil {
		out.Position = uint64(r.answer.OperationsAt)
	} else if r.verb == pb.Verb_VERB_ARCHIVE_LOOKUPS || r.verb == pb.Verb_VERB_ARCHIVE_HOLD {
		out.Position = uint64(r.packedAt)
	} else if r.relayed != nil {
		out.Position = max(out.GetPosition(), uint64(r.relayed.position()))
	}
	scratch.Bytes = r.pack(scratch.Bytes)
	out.Checksum = uint32(r.checksum.Extend(scratch.Bytes))
	scratch.Bytes = r.pack(scratch.Bytes[:0])
	if !r.intact() {
		out.Failure, out.Checksum, scratch.Bytes = readFailure(errCorruptResult), 0, scratch.Bytes[:0]
		if r.verb == pb.Verb_VERB_SUBMIT || r.relayed != nil {
			out.Failure = writeFailure(errCorruptResult)
		}
	}
}

// pack appends the reply's results to b, as a packed list.
func (r *reply) pack(b []byte) []byte {
	if r.relayed != nil {
		return r.relayed.pack(b)
	}
	list := streamcodec.Packer{Bytes: append(b, r.packed...), Understands: r.understands}
	for _, receipt := range r.receipts {
		list.Receipt(receipt)
	}
	for i := range r.records {
		list.Record(&r.records[i])
	}
	if r.answer != nil {
		for _, account := range r.answer.Accounts {
			list.Account(account)
		}
		for i, record := range r.answer.Operations {
			if r.verb == pb.Verb_VERB_HOLDS {
				if !r.toFront || record != nil && !record.Expired() {
					record = ifHold(record)
				}
				list.Record(record)
				record = r.answer.Endings[i]
			}
			list.Record(record)
		}
	}
	if r.cut != nil {
		for i := range r.cut.Accounts {
			list.Account(&r.cut.Accounts[i])
		}
	}
	return list.Bytes
}
