package api

import (
	"cmp"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/ledgerlog/ledgerlog/internal/execution/delegation"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// This file is a replica's end of VERB_RELAY. Each call in a front's batch runs as it would have if its caller had
// connected here: with that caller's fair share, and with a result of its own. The replica trusts the front for the
// caller's name, within what the log allows that front, and for nothing else.

const (
	relayedCallCost = 512       // bytes of memory, for each call
	policyCost      = 128 << 10 // for the longest list of revocations and table of fronts
	// maxRelayedCallers bounds a session's cache of callers.
	maxRelayedCallers = 1 << 15
)

// A relayState is what a front's session keeps between batches. Only the session's reader uses it.
type relayState struct {
	front   pki.Identity
	names   map[string]string
	callers map[streamcodec.Caller]*relayedCaller
}

// A relayedCaller is a caller that a front has named.
type relayedCaller struct {
	Caller
	role       pki.Role
	party      ledger.Party
	tenantName string
}

func (r *relayState) intern(name []byte) string {
	if known, ok := r.names[string(name)]; ok {
		return known
	}
	text := string(name)
	r.names[text] = text
	return text
}

// callerOf derives the tenant that the caller's own connection would have.
func (r *relayState) callerOf(named streamcodec.Caller) *relayedCaller {
	c := r.callers[named]
	if c == nil {
		id := pki.Identity{Cluster: r.front.Cluster, Role: pki.Role(named.Role), Name: named.Name}
		c = &relayedCaller{Caller{named, flow.TenantOf(id.String())}, id.Role, ledger.Party(id.Role.Party()), id.String()}
		r.callers[named] = c
	}
	return c
}

// A relayedBatch is a front's request, until its last call has ended.
//
// The batch is answered in parts, so that a slow call holds up no other. Once a call has succeeded, each call that
// ends makes sure that a reply is in the session's outbox. The writer gives that reply whatever has ended by then.
// Most batches end within one turn of the replica's loop, and so get one response.
type relayedBatch struct {
	session *session
	calls   []relayedCall
	reply   reply
	bytes   atomic.Int64 // about the size of the results so far

	mu        sync.Mutex
	open      int  // calls that have not ended
	succeeded bool // some call has
	posted    bool // a reply is in the outbox
	excess    int  // bytes that were charged to the quota beyond the reply's cost
}

// A relayedCall is one call of a batch, and its result.
type relayedCall struct {
	streamcodec.RelayedCall
	caller *relayedCaller
	ids    []ledger.ID
	ended  bool // guarded by the batch's lock
	sent   bool // a response has had the result; only the writer uses this
	shown  bool // the response that is being encoded has the result; likewise

	failure  *pb.Failure
	receipts []ledger.Receipt
	answer   *replica.Answer
	body     []byte // a result that is encoded already
	// A record at or after any that the page shows, or the one that the caller has rightly claimed to have seen.
	recordPosition ledger.Position
	recordTime     int64
}

// relay starts the calls of a front's batch.
func (s *session) relay(r reply, timeout time.Duration) *pb.Failure {
	if s.relayed == nil {
		return failf(pb.Reason_REASON_DENIED, "only a replica takes relayed calls, and only from a certificate with the front role")
	}
	request := r.request
	batch, f := s.unpackBatch(request.GetPayload())
	if f != nil {
		return f
	}
	r.request, r.relayed, r.cost = nil, batch, requestCost+2*len(request.GetPayload())
	for i := range batch.calls {
		r.cost += batch.calls[i].cost()
	}
	if r.cost > sessionBytes {
		return failf(pb.Reason_REASON_INVALID, "the relayed batch is too large")
	}
	batch.reply = r
	if !s.charge(r.cost) {
		return nil
	}
	s.afterSeen(request.GetSeen(), nil, timeout, len(request.GetPayload()), func(left time.Duration, err error) {
		if err == nil && !fieldsIntact(request) {
			err = errCorruptRequest
		}
		if err != nil {
			s.post(reply{tag: r.tag, verb: r.verb, cost: r.cost, failure: writeFailure(err)})
			return
		}
		batch.open = len(batch.calls)
		for i := range batch.calls {
			c := &batch.calls[i]
			if c.Timeout == 0 || left != 0 && left < c.Timeout {
				c.Timeout = left
			}
			batch.start(c)
		}
		s.server.backend.Flush()
	})
	return nil
}

func (s *session) unpackBatch(list []byte) (*relayedBatch, *pb.Failure) {
	const usualCallBytes = 64
	state, batch := s.relayed, &relayedBatch{session: s, calls: make([]relayedCall, 0, min(len(list)/usualCallBytes+1, 256))}
	if len(state.names) == 0 || len(state.names)+len(state.callers) > maxRelayedCallers {
		state.names, state.callers = map[string]string{}, map[streamcodec.Caller]*relayedCaller{}
	}
	written, read := 0, 0
	for len(list) > 0 {
		var c relayedCall
		rest, intact, err := c.Decode(list, state.intern)
		if err != nil {
			return nil, failf(pb.Reason_REASON_INVALID, "a relayed call is malformed: upgrade the replicas before the fronts")
		}
		if c.Verb == pb.Verb_VERB_SUBMIT {
			written += c.Items()
		} else {
			read += max(c.Items(), 1)
		}
		if written > streamcodec.MaxOps || read > streamcodec.MaxIDs {
			return nil, failf(pb.Reason_REASON_INVALID, "a relayed batch takes up to %d operations and %d ids", streamcodec.MaxOps, streamcodec.MaxIDs)
		}
		if !intact {
			c.failure = corruptRequest()
		}
		c.caller = state.callerOf(c.Caller)
		batch.calls, list = append(batch.calls, c), rest
	}
	if len(batch.calls) == 0 {
		return nil, failf(pb.Reason_REASON_INVALID, "the relayed batch is empty")
	}
	return batch, nil
}

func (c *relayedCall) cost() int {
	switch c.Verb {
	case pb.Verb_VERB_BALANCES:
		return relayedCallCost + c.Count*accountCost
	case pb.Verb_VERB_LOOKUPS, pb.Verb_VERB_HOLDS:
		return relayedCallCost + c.Count*recordCost
	case pb.Verb_VERB_PING:
		return policyCost
	default:
		return relayedCallCost
	}
}

// start begins a call, and sees to it that end is called once.
func (b *relayedBatch) start(c *relayedCall) {
	f := c.failure
	switch {
	case f != nil:
	case len(c.Payload) > streamcodec.MaxPayloadBytes || !utf8.ValidString(c.Caller.Name): // no reader could show such a writer
		f = failf(pb.Reason_REASON_INVALID, "a relayed call takes up to %d bytes, and a caller's name in UTF-8", streamcodec.MaxPayloadBytes)
	case !c.caller.role.Allows(pki.RoleRead) && (c.caller.party == 0 || c.Verb == pb.Verb_VERB_PING):
		f = roleFailure(pki.RoleRead, c.caller.role)
	case c.Verb == pb.Verb_VERB_SUBMIT:
		f = b.write(c)
	case c.Verb == pb.Verb_VERB_BALANCES, c.Verb == pb.Verb_VERB_LOOKUPS, c.Verb == pb.Verb_VERB_HOLDS:
		f = b.read(c)
	case c.Verb == pb.Verb_VERB_PING:
		go func() { b.end(c, b.readPolicy(c)) }()
	default:
		go func() { b.end(c, b.readPage(c)) }()
	}
	if f != nil {
		b.end(c, f)
	}
}

// speakFor returns the writer of a relayed write, or a failure if this front may not write for that caller.
func (s *session) speakFor(caller *relayedCaller) (ledger.Writer, *pb.Failure) {
	front, subject := s.relayed.front.Name, delegation.Subject(caller.Name, uint16(caller.party))
	switch {
	case caller.role != pki.RoleWrite && caller.party == 0:
		return ledger.Writer{}, NotThroughFront(caller.role)
	case !s.server.options.Credentials.Delegations().Allows(front, subject):
		return ledger.Writer{}, NotDelegated(front, cmp.Or(subject, caller.Name))
	}
	return ledger.Writer{Name: caller.Name, Front: front, Party: caller.party}, nil
}

// NotThroughFront is the refusal of a write, through a front, by a certificate that has neither the write role nor a party's.
func NotThroughFront(held pki.Role) *pb.Failure {
	return failf(pb.Reason_REASON_DENIED, "a front takes writes only from parties and from certificates with the write role, and yours has the %s role: connect to a replica", held)
}

// NotDelegated is the refusal of a write through a front that may not speak for its writer.
func NotDelegated(front, writer string) *pb.Failure {
	f := failf(pb.Reason_REASON_DENIED, "%s may not write for %q: use another front or a replica, or have an operator run `ledgerlog fronts allow`", front, writer)
	f.TryAnother = true
	return f
}

func (b *relayedBatch) write(c *relayedCall) (f *pb.Failure) {
	s := b.session
	w := replica.Write{Ops: c.Payload, Checksum: c.Checksum, Unproven: c.Unproven, Tenant: c.caller.Tenant, Timeout: c.Timeout}
	w.SetSince(c.Since)
	w.Writer, f = s.speakFor(c.caller)
	if f != nil {
		return f
	}
	w.Count, f = s.server.checkOps(&w)
	if f != nil {
		return f
	}
	if w.Count != c.Count {
		return failf(pb.Reason_REASON_INVALID, "the relayed write has %d operations, not %d", w.Count, c.Count)
	}
	s.server.quota.traffic.of(c.caller.Name).Operations.Add(int64(w.Count))
	b.afterSeen(c, func(left time.Duration) {
		w.Timeout, w.More = left, true
		s.server.backend.Submit(w, func(receipts []ledger.Receipt, err error) {
			c.receipts = receipts
			b.end(c, writeFailure(err))
		})
	})
	return nil
}

func (b *relayedBatch) read(c *relayedCall) (f *pb.Failure) {
	c.ids, f = unpackIDs(c.Payload, c.Count)
	if f != nil {
		return f
	}
	b.session.server.quota.traffic.of(c.caller.Name).Reads.Add(int64(len(c.ids)))
	query := replica.Query{Accounts: c.ids}
	if c.Verb != pb.Verb_VERB_BALANCES {
		query = replica.Query{Operations: c.ids, Holds: c.Verb == pb.Verb_VERB_HOLDS}.WithSince(c.Since)
		query.Space, f = spaceOf(c.caller.party, new(uint32(c.Space)), query.Holds)
	}
	if f != nil {
		return f
	}
	query.Viewer = c.caller.party
	b.afterSeen(c, func(left time.Duration) {
		query.Tenant, query.Timeout, query.More = c.caller.Tenant, left, true
		b.session.server.backend.Read(query, func(answer replica.Answer, err error) {
			if err == nil {
				c.answer = &answer
			}
			b.end(c, readFailure(err))
		})
	})
	return nil
}

// afterSeen calls start once the log is known to hold what the call's caller has seen, which includes its "after".
// Otherwise it ends the call.
func (b *relayedBatch) afterSeen(c *relayedCall, start func(left time.Duration)) {
	s, seen := b.session.server, c.Seen
	if c.Since > 1 && (seen != nil || !s.hasExecuted(uint64(c.Since-1))) {
		seen = seenThrough(seen, uint64(c.Since-1))
	}
	if s.plainlyHolds(seen) {
		start(c.Timeout)
		return
	}
	go func() {
		left, err := s.checkSeenWithin(c.Timeout, seen, &tenant{name: c.caller.tenantName, caller: c.caller.Caller}, len(c.Payload))
		if err != nil {
			b.end(c, writeFailure(err))
			return
		}
		// The front takes this record for evidence, so the time must not come from the caller, whom nothing checks once a record has expired.
		c.showRecordAt(s, ledger.Position(seen.GetRecordPosition()))
		start(left)
		s.backend.Flush()
	}()
}

// showRecordAt gives the front the time of a record, if that is retained. It may read the disk.
func (c *relayedCall) showRecordAt(s *Server, at ledger.Position) {
	if at == 0 {
		return
	}
	if written, err := s.backend.TimeAt(at); err == nil {
		c.recordPosition, c.recordTime = at, written
	}
}

// end records a call's failure, if any, and has the result sent. It never blocks.
func (b *relayedBatch) end(c *relayedCall, f *pb.Failure) {
	c.failure = f
	held := len(c.body)
	if c.answer != nil {
		held += bytesOfRecords(c.answer.Operations) + bytesOfRecords(c.answer.Endings)
	}
	excess := held - c.cost()
	if excess <= 0 {
		b.settle(c, 0)
		return
	}
	go func() { // the backend must not wait for the quota
		if b.session.take(excess) {
			b.settle(c, excess)
		}
	}()
}

func (b *relayedBatch) settle(c *relayedCall, excess int) {
	const resultBytes = 16
	results := b.results(c)
	b.bytes.Add(int64(resultBytes + results.payloadBytes()))
	b.mu.Lock()
	c.ended, b.succeeded = true, b.succeeded || c.failure == nil
	b.open--
	b.excess += excess
	post := !b.posted && (b.succeeded || b.open == 0)
	b.posted = b.posted || post
	b.mu.Unlock()
	if post {
		b.session.post(b.reply)
	}
}

// choose decides which results a reply shows, when the writer comes to it. Only the last reply frees the batch's memory.
func (b *relayedBatch) choose(r *reply) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.posted = false
	for i := range b.calls {
		c := &b.calls[i]
		c.shown, c.sent = c.ended && (b.open == 0 || !c.sent), c.ended
	}
	if b.open > 0 {
		r.cost = 0
		return
	}
	r.failure, r.unused = b.commonFailure(), -b.excess
}

// commonFailure returns a failure for the whole batch if no call has succeeded, and another replica might have served one.
// The front's client then fails over. Any other failure is one call's result, which does not disturb the others.
func (b *relayedBatch) commonFailure() (common *pb.Failure) {
	for i := range b.calls {
		switch f := b.calls[i].failure; {
		case f == nil:
			return nil
		case common.GetReason() == pb.Reason_REASON_OUTCOME_UNKNOWN:
		case isReplicasFault(f):
			common = f
		}
	}
	return common
}

// isReplicasFault is false of every overload, because the client would answer one tenant's overload by refusing all tenants.
func isReplicasFault(f *pb.Failure) bool {
	reason := f.GetReason()
	return reason == pb.Reason_REASON_OUTCOME_UNKNOWN || reason == pb.Reason_REASON_NOT_READY && !f.GetTimeInDoubt()
}

// readPolicy answers a front's poll. The read is linearizable, so a replica that is cut off cannot hide a revocation.
func (b *relayedBatch) readPolicy(c *relayedCall) *pb.Failure {
	s := b.session.server
	known, n := binary.Uvarint(c.Payload)
	if n <= 0 {
		return failf(pb.Reason_REASON_INVALID, "reading the policy takes a version, as a varint")
	}
	settings, err := s.backend.Settings(s.closed)
	if err != nil {
		return readFailure(err)
	}
	report := s.backend.Status()
	policy := streamcodec.Policy{Version: settings.Version, HasArchive: s.backend.HasArchive(), Oldest: report.Oldest}
	if old := report.Predecessor; old != nil {
		policy.Predecessor, policy.PredecessorPosition = old.LogID, old.Position
		policy.Forks = report.Forks
	}
	if known != settings.Version {
		policy.Delegations = settings.Fronts.Encoded()
		settings.Revoked.Each(func(name string, cutoff time.Time, exemptions string) {
			policy.Revoked = append(policy.Revoked, streamcodec.Revocation{Name: name, Cutoff: cutoff, Exemptions: exemptions})
		})
	}
	c.body = policy.Append(nil)
	return nil
}
