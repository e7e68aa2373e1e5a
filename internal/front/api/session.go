package api

import (
	"bytes"
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A session's flow control, in bytes. Each request has a cost: roughly the most memory that it
// can need between being read and being answered.
const (
	sessionBytes = 32 << 20                      // the most that a session's unanswered requests may cost together
	requestCost  = 512                           // for any request
	accountCost  = 128                           // for each account that is read
	recordCost   = 256 + ledger.MaxTransferBytes // for each operation that is looked up
	pageCost     = 4 * packedPageBytes           // for a page of the log
	// waitingCost is charged to the quota while the session's window is full. The reader then
	// holds one more request, and HTTP/2 buffers further data behind it.
	waitingCost = maxMessageBytes + 1<<20
)

// lightReplyBytes of replies take about as long to pack as [reactor.LightBytes] of requests take to read.
const lightReplyBytes = 8 << 10

// maxTimeoutMicros keeps a request's timeout from overflowing. It is over an hour.
const maxTimeoutMicros = 1 << 32

// A session is one client's batch stream: pipelined requests, answered in any order, under a
// flow-control window of sessionBytes.
//
// One goroutine at a time reads requests and passes them to the backend. Results arrive on the
// backend's goroutines, which must never wait for a client, so they are only appended to the outbox. While
// the outbox is not empty, a job on the connection's thread, or on the server's pool, sends
// everything in the outbox at once. An idle session on an upgraded connection has no goroutine.
//
// If a client stops reading, its window fills and the session stops reading requests. This
// backpressure affects no other client. The [quota] bounds the memory of all sessions together.
type session struct {
	server *Server
	stream messageStream
	role   pki.Role
	writer ledger.Writer
	memory *reservation
	ended  atomic.Bool // finish has returned

	leaving atomic.Bool // the client has been asked to use another server

	readsFronts atomic.Bool     // a ping has said that the client can
	readsForks  atomic.Bool     // likewise
	toldFronts  *frontDirectory // see [session.frontsToTell]

	pages   pageOptions
	relayed *relayState // nil unless a front has connected to a replica

	verifier streamcodec.Verifier
	writeJob func() // the method write, bound once to save an allocation

	partialJob func(replica.Ticket, []ledger.Receipt) // likewise postPartial; nil until it is needed

	mu             sync.Mutex
	settled        sync.Cond // signalled when held falls, the writer leaves, or the session dies
	outbox         []reply   // replies that wait for the writer
	spare          []reply   // an empty slice to reuse as the next outbox
	held           int       // the cost of all unanswered requests, in bytes
	writing        bool      // a writer is running, or about to
	announced      bool      // the outbox holds an announcement of the replica's health
	dead           bool      // the stream must not be used any more
	stalledSeconds int       // calls of countStalledSecond since the writer last made progress
}

// newSession starts a session. The caller must call serveNext until that returns false, and then finish.
func (s *Server) newSession(stream messageStream, role pki.Role, holder *pki.Holder, memory *reservation) *session {
	session := s.unlistedSession(stream, role, memory)
	session.writer = writerOf(holder)
	if role == pki.RoleFront && s.backend != nil {
		session.relayed = &relayState{front: holder.Identity}
	}
	if !s.register(session) {
		session.abort()
	}
	return session
}

// unlistedSession returns a session that gets no announcements, and that the server does not wait for.
func (s *Server) unlistedSession(stream messageStream, role pki.Role, memory *reservation) *session {
	session := &session{server: s, stream: stream, role: role, memory: memory, pages: pageOptions{format: packedPages}}
	session.settled.L = &session.mu
	session.writeJob = session.write
	return session
}

// serveNext reads a request and starts it. It returns false when there will be no more.
func (s *session) serveNext() bool {
	request := new(pb.StreamRequest) // an idle session must not keep any of the request's memory
	failure, ok := s.stream.receive(request)
	refusal := checkBatchFieldsKnown(request) // before acceptFields drops them
	switch {
	case ok && !s.acceptFields(request):
		s.post(reply{failure: corruptRequest()}) // with no tag, since a corrupt tag may be another request's
		return false
	case ok:
		s.handle(request, refusal)
	case failure != nil:
		s.post(reply{failure: failure})
	}
	return ok
}

// handle starts one request, unless there is a refusal. It answers pings and invalid requests itself.
func (s *session) handle(request *pb.StreamRequest, refusal *pb.Failure) {
	r := reply{tag: request.GetTag(), verb: request.GetVerb(), cost: requestCost, request: request}
	timeout := timeoutOfRequest(request)
	r.failure = cmp.Or(s.check(request), s.memory.tenant.checkParty(request), refusal, checkPayload(request))
	r.checksum, r.acceptsExpired, r.understands = ledger.Checksum(request.GetChecksum()), request.GetAcceptsExpired(), max(request.GetUnderstands(), s.pages.understands)
	if r.failure == nil {
		switch r.verb {
		case pb.Verb_VERB_PING:
			if request.GetUnderstands() >= streamcodec.FrontsVersion {
				s.readsFronts.Store(true)
			}
			if request.GetUnderstands() >= streamcodec.ForksVersion {
				s.readsForks.Store(true)
			}
		case pb.Verb_VERB_SUBMIT:
			r.failure = s.submit(request, timeout)
		case pb.Verb_VERB_PROBE:
			s.probe(request)
		case pb.Verb_VERB_BALANCES, pb.Verb_VERB_LOOKUPS:
			r.failure = s.read(r, request, timeout)
		case pb.Verb_VERB_HOLDS:
			r.understands = max(r.understands, streamcodec.PaymentsVersion)
			r.failure = s.read(r, request, timeout)
		case pb.Verb_VERB_READ_LOG:
			r.failure = s.readLog(r)
		case pb.Verb_VERB_READ_CUT:
			r.understands = max(r.understands, streamcodec.PaymentsVersion)
			r.failure = s.readCut(r)
		case pb.Verb_VERB_STATEMENT:
			r.failure = s.readStatement(r, unpackStatementQuery)
		case pb.Verb_VERB_ACTIVITY:
			r.understands = atLeastAdjustments(r.understands)
			r.failure = s.readStatement(r, unpackActivityQuery)
		case pb.Verb_VERB_LIST_ACCOUNTS, pb.Verb_VERB_LIST_HOLDS:
			r.failure = s.readList(r)
		case pb.Verb_VERB_PAST_BALANCE:
			r.failure = s.readPastBalance(r)
		case pb.Verb_VERB_ARCHIVE_LOOKUPS:
			r.failure = s.lookUpInArchive(r, timeout)
		case pb.Verb_VERB_ARCHIVE_HOLD:
			r.failure = s.readHoldInArchive(r, timeout)
		case pb.Verb_VERB_RELAY:
			r.failure = s.relay(r, timeout)
		default:
			r.failure = failf(pb.Reason_REASON_INVALID, "this release does not know verb %d", r.verb)
		}
	}
	if r.failure == nil && r.verb != pb.Verb_VERB_PING {
		return
	}
	r.failure, r.request = s.failureOf(&r), nil // the reply is not charged for the request's memory
	if s.charge(r.cost) {
		s.post(r)
	}
}

func timeoutOfRequest(request *pb.StreamRequest) time.Duration {
	return time.Duration(min(request.GetTimeoutMicros(), maxTimeoutMicros)) * time.Microsecond
}

// check validates a request's size, the caller's role, and the id of the log.
func (s *session) check(request *pb.StreamRequest) *pb.Failure {
	ours, theirs := s.server.health.Load().GetLogId(), request.GetLogId()
	writes := request.GetVerb() == pb.Verb_VERB_SUBMIT || request.GetVerb() == pb.Verb_VERB_PROBE && s.relayed == nil // a front may probe
	switch {
	case len(request.GetPayload()) > streamcodec.MaxPayloadBytes && request.GetVerb() != pb.Verb_VERB_RELAY:
		return failf(pb.Reason_REASON_INVALID, "the payload is over %d bytes: send smaller batches", streamcodec.MaxPayloadBytes)
	case len(request.GetAccount()) > idBytes:
		return invalidFilter()
	case writes && !s.role.Allows(pki.RoleWrite):
		return roleFailure(pki.RoleWrite, s.role)
	case request.GetVerb() == pb.Verb_VERB_PING, len(theirs) == 0, bytes.Equal(ours, theirs):
		return nil
	case len(ours) == 0:
		return writeFailure(replica.ErrNotReady)
	}
	return failf(pb.Reason_REASON_WRONG_LOG, "this replica holds log %x, not %.16x", ours, theirs)
}

// charge adds a request's cost to both the window and the quota. It returns false if the session
// has died.
func (s *session) charge(cost int) bool { return s.awaitWindow(cost) && s.take(cost) }

// awaitWindow waits until cost fits in the window, and adds it. It returns false if the session
// has died.
func (s *session) awaitWindow(cost int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held+cost > sessionBytes {
		s.mu.Unlock() // take may evict connections, and the backend must not wait for that
		s.stream.willWait()
		s.take(waitingCost)
		defer s.memory.Give(waitingCost)
		s.mu.Lock()
	}
	for s.held+cost > sessionBytes && !s.dead {
		s.settled.Wait()
	}
	s.held += cost
	return !s.dead
}

// take charges cost to the quota. If the session is evicted, take aborts it and returns false.
func (s *session) take(cost int) bool {
	taken := s.memory.Take(cost)
	if !taken {
		s.abort()
	}
	return taken
}

// post queues a reply for the writer. It never blocks.
func (s *session) post(r reply) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.postLocked(r)
}

func (s *session) postLocked(r reply) {
	if s.dead {
		return
	}
	s.outbox = append(s.outbox, r)
	switch {
	case s.writing:
	case r.payloadBytes() > lightReplyBytes:
		s.server.pool.Go(s.writeJob)
	default:
		s.stream.startWriter(s.writeJob)
	}
	s.writing = true
}

// announce queues a message with the replica's health, unless one is queued already. The message
// carries the health at the time when it is sent.
func (s *session) announce() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.announced {
		s.announced = true
		s.postLocked(reply{verb: pb.Verb_VERB_PING})
	}
}

// write sends replies until the outbox is empty.
func (s *session) write() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for bytes := 0; len(s.outbox) > 0 && !s.dead; {
		replies := s.outbox
		for i := 0; i < len(replies) && bytes <= lightReplyBytes; i++ {
			bytes += envelopeBytes + replies[i].payloadBytes()
			if bytes > lightReplyBytes {
				s.stream.willWait()
			}
		}
		s.outbox, s.spare = s.spare, nil
		s.announced = false
		s.mu.Unlock()
		cost, err := s.send(replies)
		clear(replies)
		s.mu.Lock()
		s.held -= cost
		s.stalledSeconds = 0
		if cap(replies) <= 256 {
			s.spare = replies[:0]
		}
		if err != nil {
			s.abortLocked()
		}
		s.settled.Broadcast()
	}
	s.writing = false
	s.settled.Broadcast()
}

var responses = sync.Pool{New: func() any { return new(pb.StreamResponse) }}

// send encodes and writes replies, releases their charge to the quota, and returns their total
// cost in the window.
func (s *session) send(replies []reply) (cost int, err error) {
	response, scratch := responses.Get().(*pb.StreamResponse), streamcodec.NewBuffer(0)
	taken := 0
	defer func() {
		s.memory.Give(taken)
		response.Payload = nil
		responses.Put(response)
		scratch.Release()
	}()
	for i, borrowed := 0, 0; i < len(replies); i++ {
		s.encode(response, scratch, &replies[i])
		if more := cap(scratch.Bytes) - borrowed; more > 0 {
			s.memory.Take(more)
			taken += more
			borrowed += more
		}
		if err := s.stream.send(response, i == len(replies)-1); err != nil {
			return 0, err
		}
		cost += replies[i].cost
		taken += replies[i].cost - replies[i].unused
	}
	return cost, nil
}

// finish ends the session. It first waits until every request has been answered, because the
// client may have closed only its sending side.
func (s *session) finish() {
	defer s.server.unregister(s)
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.writing || s.held > 0 && !s.dead {
		s.settled.Wait()
	}
	s.dead = true
	s.ended.Store(true)
}

// abort disconnects the client, and drops its replies.
func (s *session) abort() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.abortLocked()
}

func (s *session) abortLocked() {
	if !s.dead {
		s.dead = true
		s.outbox = nil
		s.stream.abort()
		s.settled.Broadcast()
	}
}

func (s *session) idle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held == 0 && !s.writing
}

// countStalledSecond must be called once a second. It returns for how many whole seconds the
// writer has made no progress.
func (s *session) countStalledSecond() (seconds int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.writing {
		return 0
	}
	s.stalledSeconds++
	return s.stalledSeconds - 1
}
