package front

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A read is a call that reads accounts, operations or holds by their ids.
type read struct {
	call
	done   func(replica.Answer, error)
	answer replica.Answer
	only   ledger.ID // the payload of most reads
}

var reads = sync.Pool{New: func() any { return new(read) }} // like [writes]

// Read implements [api.Upstream]. A query has accounts or operations, but not both.
func (f *Front) Read(caller *api.Caller, seen *pb.Seen, q replica.Query, done func(replica.Answer, error)) {
	c, now := reads.Get().(*read), f.now()
	c.done = done
	ids, class := q.Operations, &f.lookups
	switch {
	case len(q.Accounts) > 0:
		c.Verb, ids, class = pb.Verb_VERB_BALANCES, q.Accounts, &f.balances
	case q.Holds:
		c.Verb = pb.Verb_VERB_HOLDS
	default:
		c.Verb = pb.Verb_VERB_LOOKUPS
	}
	// The checksum is of the ids themselves, which the port checks again once it has the answer.
	c.Payload = slices.Grow(c.only[:0], len(ids)*len(ledger.ID{}))
	for i := range ids {
		c.Checksum = c.Checksum.Extend(ids[i][:])
		c.Payload = append(c.Payload, ids[i][:]...)
	}
	c.Count, c.Since, c.Seen, c.Space = len(ids), q.Since, seen, q.Space
	c.prepare(f, caller, c, now, q.Timeout, 0)
	if q.SinceCheck.Syndrome(c.Since) != 0 {
		c.end(corruptRequest)
		return
	}
	c.start(class, c.Items(), now)
}

func (c *read) accept(a *streamcodec.RelayedAnswer) bool {
	list := streamcodec.Unpack(a.Body)
	nextRecord := func() *ledger.Record {
		if r := new(ledger.Record); list.Record(r) {
			return r
		}
		return nil
	}
	if c.Verb == pb.Verb_VERB_BALANCES {
		accounts := make([]ledger.Account, c.Count)
		c.answer = replica.Answer{Accounts: make([]*ledger.Account, c.Count), AccountsAt: a.Position}
		for i := range accounts {
			if list.Account(&accounts[i]) {
				c.answer.Accounts[i] = &accounts[i]
			}
		}
	} else {
		c.answer = replica.Answer{OperationsAt: a.Position}
		for range c.Count {
			c.answer.Operations = append(c.answer.Operations, nextRecord())
			if c.Verb == pb.Verb_VERB_HOLDS {
				c.answer.Endings = append(c.answer.Endings, nextRecord())
			}
		}
	}
	c.answer.SealAll()
	return a.Kind == streamcodec.ResultRead && list.Finish() == nil
}

func (c *read) end(f *pb.Failure) {
	if f != nil {
		c.done(replica.Answer{}, api.ErrorOf(f))
	} else {
		c.done(c.answer, nil)
	}
	*c = read{call: call{answered: c.answered}}
	reads.Put(c)
}

// Page implements [api.Upstream].
func (f *Front) Page(ctx context.Context, caller *api.Caller, request api.PageRequest) (*pb.StreamResponse, error) {
	if refusal := f.unready(f.now()); refusal != nil {
		return nil, api.ErrorOf(refusal)
	}
	call := &streamcodec.RelayedCall{Caller: caller.Caller, Verb: request.GetVerb(), Count: int(request.Limit), Small: request.Small}
	call.Payload, _ = proto.Marshal(request.StreamRequest)             // it has no text
	if size := len(call.Payload); size > streamcodec.MaxPayloadBytes { // the port has bounded every other kind of call
		return nil, api.ErrorOf(failure(pb.Reason_REASON_INVALID, "the request has %d bytes, and no request for a page has over %d: check its page token", size, streamcodec.MaxPayloadBytes))
	}
	call.Checksum = ledger.ChecksumOf(call.Payload)
	response, ended := new(pb.StreamResponse), make(chan *pb.Failure, 1)
	ctx, withdraw := context.WithCancel(ctx)
	defer withdraw()
	f.pages.CallWhile(ctx, call, func(a *streamcodec.RelayedAnswer, err error) {
		if err != nil {
			ended <- failureOf(err)
			return
		}
		f.observe(a)
		refusal := failureIn(a, call)
		if refusal == nil && (proto.Unmarshal(a.Body, response) != nil || !a.Answers(call.Checksum)) {
			refusal = corruptAnswer
		}
		ended <- refusal
	})
	for {
		var refusal *pb.Failure
		select {
		case refusal = <-ended:
			if refusal == nil {
				return response, nil
			}
		case <-time.After(policyLifetime / 4): // a page from the archive may take a minute, but not if the cluster is out of reach
			refusal = f.unready(f.now())
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		if refusal != nil {
			return nil, api.ErrorOf(ofRead(refusal))
		}
	}
}
