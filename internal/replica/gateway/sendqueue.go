package gateway

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

// A sendQueue holds the admitted writes of one tenant whose send window is full.
//
// The burst allowance admits more than the cluster is known to commit in time. Beyond the gateway all
// tenants share first-in, first-out queues, so a burst that went there at once would make every tenant late.
// Here it delays only its own tenant. See [flow.Admission.Window].
type sendQueue struct {
	tenant   flow.Tenant
	requests []request // oldest first; never empty between calls of the gateway
}

func (g *Gateway) sendQueueOf(t flow.Tenant) *sendQueue {
	if i := slices.IndexFunc(g.sendQueues, func(q *sendQueue) bool { return q.tenant == t }); i >= 0 {
		return g.sendQueues[i]
	}
	return nil
}

func (g *Gateway) windowIsOpen(t flow.Tenant) bool { return g.batched.Held(t) <= g.shares.Window(t) }

// enqueueWrite adds a write to a batch, or to its tenant's send queue.
func (g *Gateway) enqueueWrite(req request) {
	q := g.sendQueueOf(req.tenant)
	switch {
	case q != nil:
	case g.windowIsOpen(req.tenant):
		g.enqueue(vsr.KindOperations, req)
		return
	default:
		g.host.Probe("write waits for its tenant's send window")
		q = &sendQueue{tenant: req.tenant}
		g.sendQueues = append(g.sendQueues, q)
	}
	q.requests = append(q.requests, req)
	g.shares.Add(req.tenant, req.weight())
}

// queueWait returns how long the oldest write in a tenant's send queue has waited since the last pause.
func (g *Gateway) queueWait(now time.Duration, t flow.Tenant) time.Duration {
	if q := g.sendQueueOf(t); q != nil {
		return now - max(q.requests[0].arrivedAt, g.resumedAt)
	}
	return 0
}

// latencyAfterQueue estimates how long a write takes once it leaves a send queue. A full window is
// ahead of that write, but the time for a window is known only while the cluster is saturated.
func (g *Gateway) latencyAfterQueue(now time.Duration) time.Duration {
	if g.admission.Saturated(now) {
		return g.admission.TimeToCommit(g.admission.Window())
	}
	return g.expectedLatency(now)
}

// releaseQueued moves writes from the send queues to batches, as far as the windows allow. It
// refuses those that would be answered after their deadlines. During a pause those stay queued, since the pause may end at any moment.
func (g *Gateway) releaseQueued(now time.Duration) {
	var late []request
	answeredAt := now + g.latencyAfterQueue(now)
	g.sendQueues = slices.DeleteFunc(g.sendQueues, func(q *sendQueue) bool {
		for len(q.requests) > 0 && g.windowIsOpen(q.tenant) {
			req := q.requests[0]
			if req.deadline <= answeredAt && g.paused(now) {
				break
			}
			q.requests[0], q.requests = request{}, q.requests[1:]
			g.shares.Add(req.tenant, -req.weight())
			req.queuedFor = now - req.arrivedAt
			if req.deadline > answeredAt {
				g.enqueue(vsr.KindOperations, req)
			} else {
				late = append(late, req)
			}
		}
		return len(q.requests) == 0
	})
	for _, req := range late {
		g.refuse(now, req, ErrDeadline)
	}
}

// refuseQueued refuses the writes in the send queues that match.
func (g *Gateway) refuseQueued(now time.Duration, refusal error, matches func(*request) bool) {
	var refused []request
	g.sendQueues = slices.DeleteFunc(g.sendQueues, func(q *sendQueue) bool {
		q.requests = slices.DeleteFunc(q.requests, func(req request) bool {
			if !matches(&req) {
				return false
			}
			g.shares.Add(req.tenant, -req.weight())
			refused = append(refused, req)
			return true
		})
		return len(q.requests) == 0
	})
	for _, req := range refused {
		g.CountRefused(now, req.count, refusal)
		req.done(nil, refusal)
	}
}

// tickSendQueues refuses the queued writes that can no longer be answered in time.
func (g *Gateway) tickSendQueues(now time.Duration, primaryLost bool) {
	if primaryLost {
		g.refuseQueued(now, ErrNotReady, func(*request) bool { return true })
	}
	g.refuseQueued(now, ErrDeadline, func(req *request) bool { return req.deadline <= now })
}
