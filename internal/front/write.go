package front

import (
	"cmp"
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/delegation"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A write is a call that commits operations.
type write struct {
	call
	done     func([]ledger.Receipt, error)
	receipts []ledger.Receipt
	retries  []*write // that wait for this attempt; guarded by the merger's lock
}

// writes has the memory of writes that have ended. It is still in the processor's cache, as new memory is not.
var writes = sync.Pool{New: func() any { return new(write) }}

// RefuseEarly implements [api.State].
func (f *Front) RefuseEarly(tenant flow.Tenant, count int) error {
	if refusal := f.writes.refuseEarly(tenant, count, f.now()); refusal != nil {
		return api.ErrorOf(refusal)
	}
	return nil
}

// Submit implements [api.Upstream].
func (f *Front) Submit(caller *api.Caller, from api.Connection, w replica.Write, done func([]ledger.Receipt, error)) {
	now := f.now()
	refusal := f.unready(now)
	role := pki.Role(caller.Role)
	switch subject := delegation.Subject(caller.Name, role.Party()); { // replicas check the same
	case role != pki.RoleWrite && role.Party() == 0:
		refusal = api.NotThroughFront(role)
	case from.Revoked(): // after the lease, which a poll may have renewed since the port read this write
		refusal = revokedCaller
	case refusal == nil && !f.credentials.Delegations().Allows(f.name, subject):
		refusal = api.NotDelegated(f.name, cmp.Or(subject, caller.Name))
	}
	c := writes.Get().(*write)
	c.done = done
	c.Verb, c.Payload, c.Checksum, c.Count, c.Since, c.Unproven = pb.Verb_VERB_SUBMIT, w.Ops, w.Checksum, w.Count, w.Since, w.Unproven
	if w.SinceCheck.Syndrome(c.Since) != 0 {
		refusal = corruptRequest
	}
	if refusal != nil {
		f.writes.countRefused(w.Count)
		done(nil, api.ErrorOf(refusal))
		return
	}
	c.prepare(f, caller, c, now, w.Timeout, lateness)
	c.begin(now)
}

var (
	corruptRequest = failure(pb.Reason_REASON_NOT_READY, "the request was corrupted in this front's memory: try another front, and tell an operator")
	revokedCaller  = failure(pb.Reason_REASON_DENIED, "this certificate has been revoked or has expired")
)

// begin starts the write, unless an earlier attempt of the same write will answer it.
func (c *write) begin(now time.Duration) {
	switch receipts, joined := c.front.merger.join(c); {
	case receipts != nil:
		c.done(asDuplicates(receipts), nil)
	case !joined:
		c.start(&c.front.writes, len(c.Payload)+writeOverhead, now)
	}
}

func (c *write) accept(a *streamcodec.RelayedAnswer) bool {
	c.receipts = make([]ledger.Receipt, c.Count)
	list, complete := streamcodec.Unpack(a.Body), a.Kind == streamcodec.ResultReceipts
	for i := range c.receipts {
		r := &c.receipts[i]
		*r = list.Receipt()
		r.Duplicate = r.Duplicate && (a.Ran == nil || !a.Ran(i))
		r.Seal()
		complete = complete && r.Outcome != 0
	}
	return complete && list.Finish() == nil
}

func (c *write) end(f *pb.Failure) {
	var err error
	if f != nil {
		c.receipts, err = nil, api.ErrorOf(f)
	} else if c.Count > 0 && c.receipts[c.Count-1].Intact() {
		c.front.reach(c.receipts[c.Count-1].Position) // so that the caller's next "after" needs no check
	}
	now := c.front.now()
	for _, retry := range c.front.merger.end(c, now) {
		switch {
		case f == nil:
			retry.done(asDuplicates(c.receipts), nil)
		case now < retry.deadline:
			retry.begin(now)
		default:
			retry.done(nil, err)
		}
	}
	c.done(c.receipts, err)
	*c = write{call: call{answered: c.answered}}
	writes.Put(c)
}
