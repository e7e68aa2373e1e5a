package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

// This file runs the [precheck]'s look-ups, and asks for notes.

const (
	// Once a job takes slowJob, requests that are mostly new get jobs of their own, beside it.
	slowJob = time.Millisecond
	// A false positive whose look-up took noteAfter gets a note. Replicas whose directories are copies of one have the same
	// false positives, and such a read would outlast the commit. The note's round trip then adds little to the wait.
	noteAfter = 3 * time.Millisecond
	// maxPrecheckJobs bounds all the jobs together. It is the width of their lane.
	maxPrecheckJobs = 8
)

// A precheckJob is one call of [Host.LookUp].
type precheckJob struct {
	lookups   []lookup
	startedAt time.Duration
}

// StartPrecheck starts a job for the next look-ups, if one is due.
func (g *Gateway) StartPrecheck(now time.Duration) {
	p := &g.precheck
	switch {
	case p.mainJob == nil && slices.ContainsFunc(p.queue, func(q *checkedRequest) bool { return len(q.unstarted) > 0 }):
		p.mainJob = &precheckJob{p.nextJob(), now}
		p.jobs++
		g.startJob(p.mainJob)
	case p.mainJob == nil:
		p.arrivals = nil
	case len(p.arrivals) > 0 && p.wantsFurtherJob(now, g.tuning.PrecheckWait):
		job := &precheckJob{startedAt: now}
		for _, q := range p.arrivals {
			for !q.left && len(q.unstarted) > 0 {
				job.lookups = p.takeLookup(job.lookups, q)
			}
		}
		g.startJob(job)
	}
}

// wantsFurtherJob reports whether the disk is slow, and yet would end all the running jobs in maxWait even if it overlapped none.
func (p *precheck) wantsFurtherJob(now, maxWait time.Duration) bool {
	jobTime := max(p.lastTook, now-p.mainJob.startedAt)
	if p.lastTook < slowJob { // how slow the disk has become is not yet known
		return jobTime >= slowJob && len(p.running) == 1
	}
	return len(p.running) < maxPrecheckJobs && time.Duration(len(p.running))*jobTime <= maxWait
}

func (g *Gateway) startJob(job *precheckJob) {
	p, ops := &g.precheck, make([]*ledger.Op, len(job.lookups))
	for i := range ops {
		ops[i] = &job.lookups[i].Op
	}
	p.running, p.arrivals = append(p.running, job), nil
	g.host.LookUp(ops, func(receipts []ledger.Receipt) {
		p.running = slices.DeleteFunc(p.running, func(other *precheckJob) bool { return other == job })
		took := g.host.Now() - job.startedAt
		if took >= noteAfter {
			p.slowAt = g.host.Now()
		}
		if job == p.mainJob {
			p.mainJob = nil
			if len(ops) > 0 { // the cache may have answered every look-up
				p.lastTook = took
			}
		}
		for i, receipt := range receipts {
			p.record(job.lookups[i], receipt, took >= noteAfter)
		}
		for _, l := range job.lookups {
			l.request.inJobs--
		}
		g.finishLookups()
	})
}

// ReadsAreSlow reports whether a job of look-ups has lately taken long enough for notes to be worth their round trip.
func (g *Gateway) ReadsAreSlow(now time.Duration) bool {
	return g.precheck.slowAt != 0 && now-g.precheck.slowAt < g.tuning.OverloadHold
}

// finishLookups sends on the requests whose look-ups have all ended, or first asks for their notes.
func (g *Gateway) finishLookups() {
	ended := func(q *checkedRequest) bool { return len(q.unstarted) == 0 && q.inJobs == 0 && q.vouchedAt == 0 }
	for _, q := range g.leavePrecheck(func(q *checkedRequest) bool { return ended(q) && len(q.claims) == 0 }) {
		g.enqueueUnanswered(q)
	}
	for _, q := range slices.Clone(g.precheck.queue) {
		if ended(q) {
			g.vouch(q)
		}
	}
}

// vouch asks for a note, by which the other replicas need not read their disks for what this request forwards.
func (g *Gateway) vouch(q *checkedRequest) {
	q.vouchedAt = g.host.Now()
	slices.SortFunc(q.claims, func(a, b ledger.Claim) int { return cmp.Compare(a.Place, b.Place) })
	place, omitted := 0, 0
	for i := range q.claims {
		for ; place < q.claims[i].Place; place++ {
			if q.answered(place) {
				omitted++
			}
		}
		q.claims[i].Place -= omitted
	}
	g.host.Vouch(q.claims, func(note []byte) {
		q.note = note
		for range g.leavePrecheck(func(other *checkedRequest) bool { return other == q }) {
			g.enqueueUnanswered(q)
		}
	})
}

// nextJob takes up to a job's worth of look-ups from the queue, in equal parts for all tenants.
func (p *precheck) nextJob() (job []lookup) {
	if p.totalLookups() > cachedReceipts {
		job = p.takeFromNearlyDone()
	}
	turns := p.byTenant()
	for len(turns) > 0 && len(job) < lookupsPerJob {
		part := max((lookupsPerJob-len(job))/len(turns), 1)
		for i := range turns {
			for end := min(len(job)+part, lookupsPerJob); len(job) < end && len(turns[i]) > 0; {
				q := turns[i][0]
				job = p.takeLookup(job, q)
				if len(q.unstarted) == 0 {
					turns[i] = turns[i][1:]
				}
			}
		}
		turns = slices.DeleteFunc(turns, func(requests []*checkedRequest) bool { return len(requests) == 0 })
	}
	return job
}

// takeFromNearlyDone takes half a job from the large request that has the fewest look-ups left. It is for
// when the cache is too small for all requests. In equal turns, each would lose its receipts before it ended.
func (p *precheck) takeFromNearlyDone() (job []lookup) {
	var nearest *checkedRequest
	for _, q := range p.queue {
		if q.isLarge() && (nearest == nil || len(q.unstarted) < len(nearest.unstarted)) {
			nearest = q
		}
	}
	for nearest != nil && len(nearest.unstarted) > 0 && len(job) < lookupsPerJob/2 {
		job = p.takeLookup(job, nearest)
	}
	return job
}

// byTenant returns each tenant's requests, in the order in which they are to be served.
func (p *precheck) byTenant() (turns [][]*checkedRequest) {
	places := map[flow.Tenant]int{}
	for _, class := range classOrders[p.jobs%uint64(len(classOrders))] {
		for _, q := range p.queue {
			if q.class != class || len(q.unstarted) == 0 {
				continue
			}
			if _, known := places[q.tenant]; !known {
				places[q.tenant], turns = len(turns), append(turns, nil)
			}
			turns[places[q.tenant]] = append(turns[places[q.tenant]], q)
		}
	}
	return turns
}

// takeLookup appends a request's next look-up to a job, unless the cache answers that look-up.
func (p *precheck) takeLookup(job []lookup, q *checkedRequest) []lookup {
	next := &q.unstarted[0]
	q.unstarted = q.unstarted[1:]
	if receipt, found := p.cache.get(&next.Op); found && receipt.Position >= q.since && next.Intact() {
		q.receipts[next.Place] = receipt
		return job
	}
	q.inJobs++
	return append(job, lookup{next, q})
}

// record takes in the result of a look-up.
func (p *precheck) record(l lookup, receipt ledger.Receipt, slowDisk bool) {
	if !l.Intact() {
		return // the log will answer the operation
	}
	if receipt.Position != 0 && l.request.isLarge() {
		p.cache.add(&l.Op, receipt)
		l.request.cached = l.request.cached || receipt.Position >= l.request.since
	}
	if !l.request.left {
		l.request.receipts[l.Place] = receipt
	}
	if receipt.Position == 0 && (l.SlowEverywhere || receipt.Outcome == ledger.IDExpired || slowDisk) {
		l.request.claims = append(l.request.claims, ledger.ClaimOf(l.Place, &l.Op))
	}
}
