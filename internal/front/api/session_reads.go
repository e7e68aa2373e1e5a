package api

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// This file has the batch stream's verbs that read. Each takes the beginning of its reply, and either
// returns a failure or posts that reply later.

const idBytes = len(ledger.ID{})

// read reads accounts, operations or holds by their ids.
func (s *session) read(r reply, request *pb.StreamRequest, timeout time.Duration) *pb.Failure {
	payload, most := request.GetPayload(), streamcodec.MaxIDs
	if r.verb == pb.Verb_VERB_HOLDS {
		most = streamcodec.MaxHoldIDs
	}
	ids, f := unpackIDs(payload, most)
	if f != nil {
		return f
	}
	space, f := spaceOf(s.memory.tenant.party, request.Party, r.verb == pb.Verb_VERB_HOLDS)
	if f != nil {
		return f
	}
	r.ids = ids
	each, after := recordCost, request.After
	if r.verb == pb.Verb_VERB_BALANCES {
		each, after = accountCost, nil
	}
	r.cost += len(ids) * each
	if !s.charge(r.cost) {
		return nil
	}
	done := s.replyToRead(r, timeout)
	if after == nil && request.GetSeen() == nil { // as nearly always; this saves the closure below
		s.startRead(request, ids, space, timeout, done)
		return nil
	}
	s.afterSeen(request.GetSeen(), after, timeout, len(payload), func(left time.Duration, err error) {
		if err != nil {
			done(replica.Answer{}, err)
			return
		}
		s.startRead(request, ids, space, left, done)
	})
	return nil
}

func (s *session) startRead(request *pb.StreamRequest, ids []ledger.ID, space ledger.Party, left time.Duration, done func(replica.Answer, error)) {
	query := replica.Query{Accounts: ids}
	if verb := request.GetVerb(); verb != pb.Verb_VERB_BALANCES {
		query = replica.Query{Operations: ids, Space: space, Holds: verb == pb.Verb_VERB_HOLDS}.WithSince(lookupSince(request.After))
	}
	query.Tenant, query.Timeout = s.memory.tenant.id, left
	s.server.source.startRead(s.memory.tenant, query, done)
}

func unpackIDs(payload []byte, most int) ([]ledger.ID, *pb.Failure) {
	count := len(payload) / idBytes
	if count == 0 || count > most || len(payload)%idBytes != 0 {
		return nil, failf(pb.Reason_REASON_INVALID, "a read takes 1 to %d ids of %d bytes, not %d bytes", most, idBytes, len(payload))
	}
	ids := make([]ledger.ID, count)
	for i := range ids {
		ids[i] = ledger.ID(payload[i*idBytes:])
	}
	return ids, nil
}

// replyToRead returns the callback that posts a read's result.
func (s *session) replyToRead(begun reply, timeout time.Duration) func(replica.Answer, error) {
	return (&pendingRead{session: s, reply: begun, arrivedAt: time.Now(), timeout: timeout}).finish
}

// A pendingRead holds a reply and its answer in one object.
type pendingRead struct {
	session   *session
	reply     reply
	answer    replica.Answer
	arrivedAt time.Time
	timeout   time.Duration
}

func (p *pendingRead) finish(answer replica.Answer, err error) {
	p.answer, p.reply.answer, p.reply.err = answer, &p.answer, err
	// The request was charged for transfers, and a transaction may be ten times as large.
	if excess := bytesOfRecords(answer.Operations) + bytesOfRecords(answer.Endings) - p.reply.cost; excess > 0 {
		go p.session.postLarger(p.reply, excess) // the backend must not wait for the quota
		return
	}
	p.session.postPaced(p.reply, p.arrivedAt, p.timeout)
}

// postLarger posts a reply that holds more bytes than its request was charged for.
func (s *session) postLarger(r reply, excess int) {
	r.unused = -excess
	if s.take(excess) {
		s.post(r)
	}
}

func bytesOfRecords(records []*ledger.Record) (bytes int) {
	for _, r := range records {
		if r != nil {
			bytes += recordCost - ledger.MaxTransferBytes + r.VariableBytes()
		}
	}
	return bytes
}

func (s *session) readLog(r reply) *pb.Failure {
	return sendPage(s, r, s.unpackPageQuery, func(r *reply, query *pageQuery) int {
		r.logPage, r.err = s.server.source.readPage(s.server.closed, s.memory, query)
		r.pageDigest = r.digest
		return costOfPage(r.records)
	})
}

func (s *session) unpackPageQuery(request *pb.StreamRequest) (*pageQuery, *pb.Failure) {
	from, n := binary.Uvarint(request.GetPayload())
	if n <= 0 || n != len(request.GetPayload()) {
		return nil, failf(pb.Reason_REASON_INVALID, "reading the log takes one position, as a varint")
	}
	query := &pageQuery{
		from: ledger.Position(from), format: s.pages.format, limit: s.pages.limit, follow: request.GetFollow(), seen: request.GetSeen(),
		understands: request.GetUnderstands(), timeout: timeoutOfRequest(request), ownership: ledger.Ownership(request.GetOwnership()),
	}
	return query, unpackFilter(&query.selection.Account, request.GetAccount())
}

func (s *session) readCut(r reply) *pb.Failure {
	return sendPage(s, r, s.unpackCutQuery, func(r *reply, query *cutQuery) int {
		r.cut, r.err = s.server.source.readCut(s.server.closed, s.memory, query)
		if r.err == nil {
			r.records = r.cut.OpenHolds
			r.pageDigest = digestOfPage(r.records) + digestOfAccounts(r.cut)
		}
		return costOfCut(r.cut)
	})
}

func (s *session) unpackCutQuery(request *pb.StreamRequest) (*cutQuery, *pb.Failure) {
	payload := request.GetPayload()
	if len(payload) < idBytes {
		return nil, failf(pb.Reason_REASON_INVALID, "reading a cut takes its id, and then the page")
	}
	query := &cutQuery{id: ledger.ID(payload), token: payload[idBytes:], format: s.pages.format, seen: request.GetSeen()}
	if f := unpackFilter(&query.account, request.GetAccount()); f != nil {
		return nil, f
	}
	if _, _, ok := query.parseToken(); !ok {
		return nil, errWrongToken.Failure
	}
	return query, nil
}

// unpackFilter is [parseFilter] for the batch stream.
func unpackFilter(account *ledger.ID, packed []byte) *pb.Failure {
	copy(account[:], packed)
	if len(packed) > 0 && (len(packed) != idBytes || *account == ledger.ID{}) {
		return invalidFilter()
	}
	return nil
}

func invalidFilter() *pb.Failure {
	return failf(pb.Reason_REASON_INVALID, "the account must be an id of %d bytes, not all zeros", idBytes)
}

// sendPage parses the request, runs fill on a goroutine of its own, and posts the reply. fill returns the page's cost.
// A query may wait for seconds, so afterwards it must still equal what the request gives.
//
// The page takes its place in the window now, but is charged to the quota only once it has
// been read. Most readers wait at the end of the log, and hold no memory meanwhile.
func sendPage[Query any](s *session, r reply, parse func(*pb.StreamRequest) (Query, *pb.Failure), fill func(*reply, Query) int) *pb.Failure {
	query, f := parse(r.request)
	if f == nil && s.awaitWindow(pageCost) {
		go func() {
			used, begun := requestCost+len(r.request.GetPayload()), r
			if err := contain(s.server.options.Logger, func() { used += fill(&r, query) }); err != nil {
				r = begun
				r.err = err
			}
			used = min(used, pageCost)
			r.pageSum = r.sumOfPage()
			if again, _ := parse(r.request); !reflect.DeepEqual(query, again) {
				r.err = errCorruptResult
			}
			if s.take(used) {
				r.cost, r.unused = pageCost, pageCost-used
				s.post(r)
			}
		}()
	}
	return f
}

// describePage sets the fields of a response that go with a page of the log or of a cut. For any other reply it clears them.
func (r *reply) describePage(out *pb.StreamResponse) {
	out.Next, out.AtEnd, out.Ownership, out.Cut = uint64(r.next), r.atEnd, uint64(r.ownership), nil
	if page := r.cut; page != nil {
		out.Cut = &pb.CutPage{
			Position: uint64(page.Position), Digest: bytes.Clone(page.Digest[:]), HoldCount: uint32(len(page.OpenHolds)), NextPage: nextToken(page),
			PreviousPosition: uint64(page.PreviousPosition), PreviousDigest: bytes.Clone(page.PreviousDigest[:]),
		}
	}
}
