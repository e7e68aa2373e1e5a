package gateway

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

const (
	// maxLookups bounds the look-ups that the requests of one class may have queued.
	maxLookups = 4 << 10
	// lookupsPerJob keeps a job short on any disk that works.
	lookupsPerJob = 128
	// A request is mostly new if at most one in newOpsPerLookup of its operations needs a look-up.
	newOpsPerLookup = 8
	// fewLookups is the most look-ups of a small request, which may be new transfers only.
	fewLookups = 8
	// While this disk is stalled, stalledLookupsPerTick go to the log unchecked, on average, and
	// the rest wait or are refused. If a retry storm caused the stall, all of them would stall every other disk.
	stalledLookupsPerTick = 4
)

// The precheck is early deduplication: it keeps old retries out of the log. An old retry is a retry
// whose first record is only on disk.
//
// In the log, an old retry makes every replica read its disk while all later commits wait. Here it
// makes one replica read, and only calls that also need a look-up wait behind it (see [division]). An operation that
// must go to the log, and would make every replica read, first gets a [ledger.Note]. All this is only
// an optimisation, since execution would find the same by itself.
//
// This replica's history may be out of date, and the cluster may have forgotten an id that it holds. So the
// pre-check relies only on receipts from the request's [Write.Since] on, and the rest of the request goes
// to the primary even if it is empty. The request is answered only once that rest has committed,
// which shows that all those ids were still remembered. If the request has no such bound, the oldest
// receipt that was found sets one. Should that prove stale, the whole request goes to the log instead.
//
// Tenants take turns at the disk, and each tenant's requests are served by [lookupClass].
type precheck struct {
	queue  []*checkedRequest                          // oldest first
	quotas [lookupClasses]flow.FairQuota[flow.Tenant] // of the look-ups in the queue
	cache  lookupCache

	jobs     uint64            // main jobs that have been started
	running  []*precheckJob    // oldest first
	mainJob  *precheckJob      // the running job that serves every class, or nil
	lastTook time.Duration     // how long the last main job ran
	slowAt   time.Duration     // when the last job ended that took noteAfter; zero if none has
	arrivals []*checkedRequest // mostly new, with few look-ups, and queued since the last job began

	bypassPaidUntil time.Duration // the time up to which the allowance for a stalled disk is spent
}

// A lookupClass is a request's priority among its tenant's requests. Each class has its own quota.
// So new transfers, some of which always look like old retries, are neither refused for a storm of
// their own tenant's old retries, nor kept waiting behind it.
//
// Requests that are mostly new always go first. The other classes take turns to go next, so
// that a storm in one starves no other.
type lookupClass int

const (
	mostlyNew lookupClass = iota
	fewRetries
	manyRetries
	// These also hold an operation that is certainly no old retry.
	fewRetriesAndNew
	manyRetriesAndNew
	lookupClasses
)

// classOrders are the orders of service in successive jobs. Small and large requests lead in alternate jobs.
var classOrders = [...][lookupClasses]lookupClass{
	{mostlyNew, fewRetriesAndNew, fewRetries, manyRetriesAndNew, manyRetries},
	{mostlyNew, manyRetriesAndNew, manyRetries, fewRetriesAndNew, fewRetries},
	{mostlyNew, fewRetries, fewRetriesAndNew, manyRetries, manyRetriesAndNew},
	{mostlyNew, manyRetries, manyRetriesAndNew, fewRetries, fewRetriesAndNew},
}

func classify(lookups, count int) lookupClass {
	switch {
	case lookups*newOpsPerLookup <= count:
		return mostlyNew
	case lookups < count && lookups <= fewLookups:
		return fewRetriesAndNew
	case lookups < count:
		return manyRetriesAndNew
	case lookups <= fewLookups:
		return fewRetries
	}
	return manyRetries
}

// A lookup is the search for one operation that may be an old retry.
type lookup struct {
	*statemachine.PossibleDuplicate
	request *checkedRequest
}

// A checkedRequest is a request in the pre-check.
type checkedRequest struct {
	request
	receipts  []ledger.Receipt // one for each operation; zero unless it was found in history
	class     lookupClass
	lookups   int                              // that it needed when it arrived
	unstarted []statemachine.PossibleDuplicate // the look-ups that no job has taken yet
	inJobs    int                              // the look-ups that running jobs have
	claims    []ledger.Claim                   // for the operations that would make every replica read its disk
	vouchedAt time.Duration                    // when a note was asked for; zero before
	note      []byte                           // see [ledger.Note]
	cached    bool                             // it has put a receipt in the cache that its next attempt can use
	division  *division                        // of which it is the slow part; nil if the write is one call
	left      bool                             // it has left the queue, so a running job must not touch it
}

// explain turns a refusal for lateness into [ErrPartlyDone], if another attempt would get further.
func (q *checkedRequest) explain(refusal error) error {
	if q.cached && errors.Is(refusal, ErrDeadline) {
		return ErrPartlyDone
	}
	return refusal
}

// isLarge reports whether the request needs more than one job, so that its receipts are cached.
func (q *checkedRequest) isLarge() bool { return q.lookups > lookupsPerJob }

// newBytes estimates the bytes of the operations that need no look-up. Only those count against the
// tenant's share of writes meanwhile, so old retries take no room from new transfers.
func (q *checkedRequest) newBytes() int { return q.weight() * (q.count - q.lookups) / q.count }

// limit returns how many look-ups may be queued: those that the disk gets through in maxWait.
// A storm of old retries then delays only other old retries, and not for long.
func (p *precheck) limit(maxWait time.Duration) int {
	jobs := 1 + maxWait/max(p.lastTook, time.Microsecond)
	return min(int(jobs)*lookupsPerJob, maxLookups)
}

// queuedLookups returns the look-ups of a tenant's requests in the queue.
func (p *precheck) queuedLookups(t flow.Tenant) (count int) {
	for i := range p.quotas {
		count += p.quotas[i].Held(t)
	}
	return count
}

// totalLookups returns the look-ups of all requests in the queue.
func (p *precheck) totalLookups() (count int) {
	for i := range p.quotas {
		count += p.quotas[i].Total()
	}
	return count
}

func (g *Gateway) submitToPrecheck(now time.Duration, req request, w *PreparedWrite) {
	p, possible := &g.precheck, w.PossibleDuplicates
	lookups := 0
	for i := range possible {
		if !possible[i].New {
			lookups++
		}
	}
	class := classify(lookups, req.count)
	full := lookups > 0 && !p.quotas[class].Admits(req.tenant, p.limit(g.tuning.PrecheckWait))
	// The refusal of a slow part is sent with the fast part's answer. In an overload that is late,
	// and the tenant that causes the overload has other writes with which to fill its share.
	floods := g.admission.Saturated(now) && req.tenant == g.shares.Largest()
	var divided *division
	if mayDivide := !full || !floods; mayDivide && w.Partial != nil && w.Calls.Divide(req.count) {
		divided, req, possible = g.divide(req, w)
	}
	if full {
		g.refuse(now, req, errPrecheckFull)
		return
	}
	q := &checkedRequest{request: req, receipts: make([]ledger.Receipt, req.count), class: class, lookups: lookups, unstarted: possible, division: divided}
	if lookups < len(possible) {
		q.unstarted = make([]statemachine.PossibleDuplicate, 0, lookups)
		for i := range possible {
			if each := &possible[i]; !each.New {
				q.unstarted = append(q.unstarted, *each)
			} else if each.Intact() {
				q.claims = append(q.claims, ledger.ClaimOf(each.Place, &each.Op))
			}
		}
	}
	p.quotas[class].Add(req.tenant, q.lookups)
	g.shares.Add(req.tenant, q.newBytes())
	p.queue = append(p.queue, q)
	if lookups == 0 {
		g.vouch(q)
	} else if class == mostlyNew && q.lookups <= fewLookups && len(p.arrivals) < lookupsPerJob/fewLookups {
		p.arrivals = append(p.arrivals, q)
	}
}

// leavePrecheck takes the requests that match off the queue, releases what they hold, and returns them.
func (g *Gateway) leavePrecheck(matches func(*checkedRequest) bool) (left []*checkedRequest) {
	p := &g.precheck
	p.queue = slices.DeleteFunc(p.queue, func(q *checkedRequest) bool {
		q.left = matches(q)
		if q.left {
			p.quotas[q.class].Add(q.tenant, -q.lookups)
			g.shares.Add(q.tenant, -q.newBytes())
			left = append(left, q)
		}
		return q.left
	})
	return left
}

func anyRequest(*checkedRequest) bool { return true }

// tickPrecheck refuses the requests whose deadlines have passed, and deals with a stalled disk.
func (g *Gateway) tickPrecheck(now time.Duration) {
	g.precheck.cache.age(now)
	for _, q := range g.leavePrecheck(func(q *checkedRequest) bool { return now >= q.deadline }) {
		g.refuse(now, q.request, q.explain(ErrDeadline))
	}
	noteIsLate := func(q *checkedRequest) bool { return q.vouchedAt != 0 && now-q.vouchedAt > g.tuning.PrecheckStall }
	for _, q := range g.leavePrecheck(noteIsLate) {
		g.enqueueUnanswered(q)
	}
	g.bypassStalledPrecheck(now)
	for _, q := range g.precheck.queue {
		// A client that has nothing else in flight would take the wait for a queue, and hold back its next calls.
		if q.division != nil && !q.isLarge() && now-q.arrivedAt >= g.tuning.Tick/2 {
			q.division.tellOfWait()
		}
	}
}

// answered reports whether an operation was found at or after the request's [Write.Since].
func (q *checkedRequest) answered(place int) bool {
	position := q.receipts[place].Position // zero if the operation was not found
	return position != 0 && position >= q.since
}

// enqueueUnanswered sends on the operations that the look-ups have not answered.
func (g *Gateway) enqueueUnanswered(q *checkedRequest) {
	for place := range q.receipts {
		if !q.answered(place) {
			q.receipts[place] = ledger.Receipt{}
		}
	}
	explained := q.request
	explained.done = func(receipts []ledger.Receipt, err error) { q.done(receipts, q.explain(err)) }
	rest := explained.without(q.receipts)
	if q.note != nil && rest.count > 0 {
		g.host.Probe("request carries a note")
		noted := slices.Concat(q.note, rest.ops)
		rest.ops, rest.checksum = noted, ledger.ChecksumOf(noted[:len(q.note)]).Extend(rest.ops)^rest.checksum.Syndrome(rest.ops)
	}
	for place, receipt := range q.receipts {
		if q.since == 0 && q.answered(place) {
			rest.since, rest.whole = min(cmp.Or(rest.since, receipt.Position), receipt.Position), &q.request
		}
	}
	if rest.count == 0 && q.division != nil {
		q.division.settle(q.receipts, func() { g.enqueueWrite(rest) })
		return
	}
	g.enqueueWrite(rest)
}

// bypassStalledPrecheck keeps a stalled job from holding up writes that the other replicas could commit. A few requests go on.
// Of the rest, those that one job would have answered are refused. A large request expects a long wait, and stays until its deadline.
func (g *Gateway) bypassStalledPrecheck(now time.Duration) {
	p := &g.precheck
	if len(p.running) == 0 || now-p.running[0].startedAt <= g.tuning.PrecheckStall || len(p.queue) == 0 {
		return
	}
	g.host.Probe("pre-check on a stalled disk lets a few through")
	// The tenants with the fewest look-ups go first. Those are often only false positives.
	slices.SortStableFunc(p.queue, func(x, y *checkedRequest) int {
		return cmp.Or(cmp.Compare(p.queuedLookups(x.tenant), p.queuedLookups(y.tenant)), cmp.Compare(x.class, y.class))
	})
	// The allowance includes the time that it took to detect the stall. A request goes whole even
	// if that overdraws the allowance, or a request with many look-ups would never get through.
	p.bypassPaidUntil = max(p.bypassPaidUntil, now-g.tuning.PrecheckStall)
	bypasses := map[*checkedRequest]bool{}
	for _, q := range p.queue {
		if p.bypassPaidUntil < now {
			p.bypassPaidUntil += time.Duration(q.lookups) * g.tuning.Tick / stalledLookupsPerTick
			bypasses[q] = true
		}
	}
	for _, q := range g.leavePrecheck(func(q *checkedRequest) bool { return bypasses[q] || !q.isLarge() }) {
		if !bypasses[q] {
			g.refuse(now, q.request, errPrecheckFull)
			continue
		}
		g.enqueueUnanswered(q)
	}
}
