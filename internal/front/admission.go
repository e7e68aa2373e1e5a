package front

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/front/clientflow"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// What each class may have on its way. That is about as much as a replica reads ahead from one stream.
const (
	maxWriteBytes   = 32 << 20
	leastWriteBytes = 64 << 10
	writeOverhead   = 128 // bytes that a write counts for, besides its operations
	maxBalanceIDs   = 1 << 16
	maxLookupIDs    = 1 << 14
	// maxPendingItems keeps the client's own bound, which is not fair, out of the way.
	maxPendingItems = 1 << 22
)

const (
	// ampleTimeout is a timeout that only an overloaded cluster can't meet. A call with less is hurried.
	ampleTimeout = 900 * time.Millisecond
	// As in CoDel, a queue stands on the way to the cluster if every answer for queueInterval has taken over queueTarget.
	// The replicas' own queues are shorter, and the backlog of a pause drains sooner.
	queueTarget   = 500 * time.Millisecond
	queueInterval = 500 * time.Millisecond
	// A wait of shortestPause without any success is a pause, and explains refusals for drainPauses times as long.
	shortestPause = 100 * time.Millisecond
	drainPauses   = 9
)

var (
	overLimit = failure(pb.Reason_REASON_OVERLOADED, "the cluster is overloaded, and takes no more calls of this certificate for the moment; back off and try again")
	overShare = failure(pb.Reason_REASON_OVERLOADED, "this certificate has its fair share of the calls that wait at this front; back off and try again")
)

// An admission is the admission control of one class of calls: writes, balances or look-ups.
//
// Replicas decide each tenant's share of the cluster, and refuse that tenant's calls alone. The front then limits the
// tenant's concurrency by AIMD, so that further refusals cross no link.
// The way to the cluster is shared max-min fairly, under a limit that keeps its queue to about queueTarget.
type admission struct {
	most, least int // the bounds of the limit, in units

	limitedUntil atomic.Int64 // no tenant's limit is in force after this instant

	mu          sync.Mutex
	held        flow.FairQuota[flow.Tenant] // units that await an answer
	queueLimit  clientflow.ConcurrencyLimit // in units
	queueUnits  int                         // at which queueLimit was last set
	tenants     map[flow.Tenant]*tenant
	retries     clientflow.RetryBudget
	lateSince   time.Duration // since when every answer has taken over queueTarget, or zero
	succeededAt time.Duration
	drainedBy   time.Duration // when the last pause ceases to explain refusals
	forgotAt    time.Duration
	counts      ClassStats
}

// A tenant is one certificate's use of one class.
type tenant struct {
	items        int // that await an answer
	limit        clientflow.ConcurrencyLimit
	hurriedLimit clientflow.HurriedLimit
	usedAt       time.Duration
}

// A ticket is one call's place in its class.
type ticket struct {
	class        *admission
	tenant       *tenant
	tenantID     flow.Tenant
	items, units int
	began        time.Duration
	timeout      time.Duration
}

// An outcome is how one attempt has ended.
type outcome struct {
	failure     *pb.Failure
	fromReplica bool // the failure is this call's own result. Otherwise the client has tried all that it could.
	inDoubt     bool
	hasTime     bool // for another attempt
	attempts    int
	latency     time.Duration
}

// ClassStats count the items of one class, which are operations or ids.
type ClassStats struct {
	Answered, Unknown int64
	Refused           int64 // by replicas, or because the front was not ready
	OverLimit         int64 // refused here, since replicas were refusing the tenant
	OverShare         int64 // refused here, since the way to the cluster was full
	Resent            int64
	Waiting           int              // units that await an answer
	LimitedTenants    int              // that replicas have lately refused
	Latency           status.Histogram // from arrival to answer
}

func (a *admission) init(most, least int) {
	a.most, a.least, a.tenants, a.retries = most, least, map[flow.Tenant]*tenant{}, clientflow.NewRetryBudget()
}

// admit gives a ticket its place, or returns a refusal.
func (a *admission) admit(k *ticket, now time.Duration) *pb.Failure {
	a.mu.Lock()
	defer a.mu.Unlock()
	t := a.tenants[k.tenantID]
	if t == nil {
		t = new(tenant)
		a.tenants[k.tenantID] = t
	}
	t.usedAt = now
	limit := a.most
	if !a.queueLimit.Allows(a.most, now) {
		limit = a.queueUnits
	}
	switch items := t.items + k.items; {
	case t.items > 0 && (!t.limit.Allows(items, now) || !t.hurriedLimit.Admits(items, k.timeout, now)):
		a.counts.OverLimit += int64(k.items)
		return overLimit
	case !a.held.Admits(k.tenantID, limit):
		a.counts.OverShare += int64(k.items)
		return overShare
	}
	k.class, k.tenant = a, t
	t.items += k.items
	a.held.Add(k.tenantID, k.units)
	return nil
}

// refuseEarly counts and returns the refusal that any call of a tenant would get, or returns nil.
func (a *admission) refuseEarly(id flow.Tenant, items int, now time.Duration) *pb.Failure {
	if int64(now) >= a.limitedUntil.Load() {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if t := a.tenants[id]; t == nil || t.items == 0 || t.limit.Allows(t.items+1, now) {
		return nil
	}
	a.counts.OverLimit += int64(items)
	return overLimit
}

// settle learns from an attempt, and reports whether to make another. If not, the ticket gives up its place.
func (a *admission) settle(k *ticket, o *outcome, now time.Duration) (again bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	t := k.tenant
	if wait := min(o.latency, now-a.succeededAt); wait >= shortestPause {
		a.drainedBy = max(a.drainedBy, now+drainPauses*min(wait, time.Second))
	}
	if o.failure != nil && o.fromReplica && o.hasTime && a.shouldResend(k, o, now) {
		a.counts.Resent += int64(k.items)
		return true
	}
	t.items -= k.items
	a.held.Add(k.tenantID, -k.units)
	switch {
	case o.failure == nil:
		a.succeeded(k, o, now)
	case o.inDoubt:
		a.counts.Unknown += int64(k.items)
	default:
		a.counts.Refused += int64(k.items)
	}
	if o.fromReplica && o.failure.GetReason() == pb.Reason_REASON_OVERLOADED {
		a.limitTenant(k, now)
	}
	return false
}

// shouldResend decides on a failure that a replica has given one call.
func (a *admission) shouldResend(k *ticket, o *outcome, now time.Duration) bool {
	switch f := o.failure; f.GetReason() {
	case pb.Reason_REASON_OUTCOME_UNKNOWN:
		return true
	case pb.Reason_REASON_NOT_READY:
		return o.inDoubt || !f.GetTimeInDoubt()
	case pb.Reason_REASON_NO_SPACE:
		return o.inDoubt // only a receipt can settle a doubt
	case pb.Reason_REASON_OVERLOADED:
		overloaded := k.tenant.limit.Overloaded(now) || k.tenant.hurriedLimit.Covers(k.timeout) && k.tenant.hurriedLimit.Overloaded(now)
		if o.inDoubt || f.GetPartlyDone() || !overloaded && now < a.drainedBy {
			return true
		}
		return !overloaded && now-k.began < queueTarget && a.retries.SpendOnRefused(k.items, o.attempts)
	default:
		return false
	}
}

func (a *admission) succeeded(k *ticket, o *outcome, now time.Duration) {
	t := k.tenant
	a.succeededAt = now
	a.counts.Answered += int64(k.items)
	a.counts.Latency.Observe(now-k.began, k.items)
	a.retries.Earn(k.items)
	t.limit.Increase(k.items)
	t.hurriedLimit.Increase(k.items)
	switch {
	case o.latency <= queueTarget:
		a.lateSince = 0
	case a.lateSince == 0:
		a.lateSince = now
	case now-a.lateSince > queueInterval: // by Little's law, this many units make a queue of queueTarget
		a.queueUnits = max(int(float64(a.held.Total())*float64(queueTarget)/float64(o.latency)), a.least)
		a.queueLimit.Decrease(a.queueUnits, now)
	}
}

func (a *admission) limitTenant(k *ticket, now time.Duration) {
	t := k.tenant
	if k.timeout < ampleTimeout {
		t.hurriedLimit.ApplyTo(k.timeout).Decrease(t.items, now)
	} else {
		t.limit.Decrease(t.items, now)
		a.limitedUntil.Store(int64(t.limit.FullUntil(t.items)))
	}
}

func (a *admission) countRefused(items int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.counts.Refused += int64(items)
}

// forgetIdle must be called regularly. It drops the tenants of which nothing needs to be remembered.
func (a *admission) forgetIdle(now time.Duration) {
	const idleTime = 10 * time.Second
	a.mu.Lock()
	defer a.mu.Unlock()
	if now-a.forgotAt < idleTime {
		return
	}
	a.forgotAt = now
	for id, t := range a.tenants {
		if t.items == 0 && now-t.usedAt > idleTime {
			delete(a.tenants, id)
		}
	}
}

func (a *admission) stats(now time.Duration) ClassStats {
	a.mu.Lock()
	defer a.mu.Unlock()
	stats := a.counts
	stats.Waiting = a.held.Total()
	for _, t := range a.tenants {
		if t.limit.Overloaded(now) || t.hurriedLimit.Overloaded(now) {
			stats.LimitedTenants++
		}
	}
	return stats
}
