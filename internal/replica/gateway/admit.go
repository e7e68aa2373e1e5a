package gateway

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

// earlyRefusals lets other goroutines refuse writes without the loop, and before decoding them.
type earlyRefusals struct {
	full    atomic.Pointer[[]flow.Tenant] // the tenants that have their share, in ascending order
	scratch []flow.Tenant                 // for the loop to compute the next such list
	alone   atomic.Bool                   // this gateway keeps refusing, and most others are not busy

	overShare, backlog atomic.Int64 // operations refused since the last tick
}

// RefuseEarly returns a refusal if a tenant had its whole share at the end of the last step. It then
// counts this many operations as refused. It may be called from any goroutine.
func (g *Gateway) RefuseEarly(tenant flow.Tenant, count int) error {
	if _, full := slices.BinarySearch(*g.early.full.Load(), tenant); !full {
		return nil
	}
	g.early.overShare.Add(int64(count))
	return g.advise(errOverShare)
}

// CountBacklogRefusal counts operations that were refused with [ErrBacklog]. It may be called from any goroutine.
func (g *Gateway) CountBacklogRefusal(count int) { g.early.backlog.Add(int64(count)) }

// PublishLimits brings [Gateway.RefuseEarly] up to date. It must be called at the end of each step.
// A replica that is not ready must say so, and therefore refuses nothing early.
func (g *Gateway) PublishLimits(ready bool) {
	e := &g.early
	e.scratch = e.scratch[:0]
	if ready {
		e.scratch = g.shares.AppendFull(e.scratch)
	}
	if !slices.Equal(e.scratch, *e.full.Load()) {
		e.full.Store(new(slices.Clone(e.scratch)))
	}
}

// advise marks a refusal for overload, if the caller would do better at another replica.
func (g *Gateway) advise(refusal error) error {
	if g.early.alone.Load() {
		return OverloadedHereError{refusal}
	}
	return refusal
}

// admit is admission control. It returns the refusal for a request that is over its
// tenant's share, or that would be answered after its deadline.
func (g *Gateway) admit(now time.Duration, req *request) error {
	if !g.shares.Admits(req.tenant, req.weight(), 1) {
		return errOverShare
	}
	timeLeft := req.deadline - now
	if timeLeft <= g.expectedWait(now, req.tenant) {
		return ErrDeadline
	}
	// Callers whose deadlines are near the usual latency would fill the queue until all of them
	// were late. They get a smaller limit, and so make a shorter queue.
	if fraction := g.admission.FractionFor(now, timeLeft); fraction < 1 && !g.shares.Admits(req.tenant, req.weight(), fraction) {
		g.admission.StillSaturated(now)
		return ErrDeadline
	}
	return nil
}

// expectedWait estimates how long a tenant's next write would take, with its time in the send queue.
func (g *Gateway) expectedWait(now time.Duration, t flow.Tenant) time.Duration {
	queued, latency := g.queueWait(now, t), g.expectedLatency(now)
	if g.paused(now) {
		return max(queued, latency) // both measure the same pause
	}
	return queued + latency
}

// paused reports whether the oldest batch is waiting in a pause.
func (g *Gateway) paused(now time.Duration) bool {
	return len(g.batches) > 0 && g.batches[0].inFlight && g.pausedSince(now, g.batches[0].SentAt)
}

// pausedSince reports whether a batch that was sent at a given time is waiting in a pause, in which no batch commits.
// A queue delays the next write as it did the last, but a pause that is over delays nothing.
func (g *Gateway) pausedSince(now, sentAt time.Duration) bool {
	return now-max(sentAt, g.committedAt) >= g.tuning.BatchOverdue
}

// expectedLatency estimates how long a write would take now, by Little's law. That law needs the
// cluster's capacity, which an idle cluster does not show. So the estimate is never more
// than some batch has actually waited since the last pause.
func (g *Gateway) expectedLatency(now time.Duration) time.Duration {
	if len(g.batches) == 0 || !g.batches[0].inFlight {
		return 0
	}
	return min(now-max(g.batches[0].SentAt, g.resumedAt), g.admission.TimeToCommit(g.shares.ClusterBytes()))
}

// refuse ends a request that has not been sent.
func (g *Gateway) refuse(now time.Duration, req request, refusal error) {
	g.CountRefused(now, req.count, refusal)
	req.done(nil, g.advise(refusal))
}

// CountRefused counts operations that were refused, here or before they reached the gateway.
func (g *Gateway) CountRefused(now time.Duration, count int, refusal error) {
	// A deadline may be too near on any cluster, so it shows no overload.
	if errors.Is(refusal, ErrOverloaded) && !errors.Is(refusal, ErrDeadline) {
		g.shedUntil = now + g.tuning.OverloadHold
	}
	g.countRefused(count, refusal)
}

func (g *Gateway) countRefused(count int, refusal error) {
	c := &g.counters
	reason := &c.RefusedBy.NotReady
	switch {
	case errors.Is(refusal, errOverShare):
		reason = &c.RefusedBy.FairShare
	case errors.Is(refusal, ErrDeadline):
		reason = &c.RefusedBy.Deadline
	case errors.Is(refusal, errPrecheckFull):
		reason = &c.RefusedBy.OldRetries
	case errors.Is(refusal, errPrimaryFull):
		reason = &c.RefusedBy.PrimaryQueue
	case errors.Is(refusal, ErrBacklog):
		reason = &c.RefusedBy.Backlog
	case errors.Is(refusal, ErrStale):
		reason = &c.RefusedBy.Stale
	case errors.Is(refusal, ErrNoSpace):
		reason = &c.RefusedForSpace
	}
	*reason += int64(count)
	c.Refused += int64(count)
}

// tickShares counts the early refusals, divides the limit anew, and reports to the other gateways.
func (g *Gateway) tickShares(now time.Duration, replicas int) {
	if count := g.early.overShare.Swap(0); count > 0 {
		g.CountRefused(now, int(count), errOverShare)
	}
	if count := g.early.backlog.Swap(0); count > 0 {
		g.CountRefused(now, int(count), ErrBacklog)
	}
	g.shares.Tick(now, g.admission.Limit())
	g.shares.SetWindow(g.admission.Window())

	// In a cluster-wide overload, the gateways begin and cease to refuse at slightly different times.
	shedding := g.RecentlyShed(now)
	if !shedding || !g.shares.MostPeersHaveRoom(replicas) {
		g.notAloneAt = now
	}
	g.early.alone.Store(now-g.notAloneAt > g.tuning.OverloadHold)

	if now-g.reportedAt >= g.tuning.UsagePeriod {
		g.reportedAt = now
		m := Usage{Busy: shedding || g.admission.Saturated(now), Holdings: g.shares.TakeHoldings(), Writers: g.writers.take(now)}
		if m.Busy || len(m.Holdings)+len(m.Writers) > 0 {
			g.host.Report(m)
		}
	}
}

// OnUsage takes in the report of another replica's gateway.
func (g *Gateway) OnUsage(now time.Duration, from vsr.Slot, m Usage) {
	g.shares.Observe(now, int(from), flow.Usage(m))
	g.writers.observe(now, from, m.Writers)
}

// charge counts a batch against its tenants' shares, or ceases to.
func (g *Gateway) charge(b *batch, charged bool) {
	if b.charged == charged {
		return
	}
	b.charged = charged
	for i := range b.requests {
		req := &b.requests[i]
		bytes := req.weight()
		if !charged {
			bytes = -bytes
		}
		g.shares.Add(req.tenant, bytes)
		g.batched.Add(req.tenant, bytes)
	}
}

// Limits returns the present limits, and how much of each is in use.
func (g *Gateway) Limits(now time.Duration) status.Admission {
	return status.Admission{
		LimitBytes: g.admission.Limit(), ShareBytes: g.shares.Level(), BurstBytes: g.admission.Burst(),
		UnansweredBytes: g.shares.LocalBytes(), ExpectedLatency: g.expectedLatency(now),
		OldRetries: g.precheck.totalLookups(), MaxOldRetries: g.precheck.limit(g.tuning.PrecheckWait),
	}
}
