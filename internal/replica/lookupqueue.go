package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

const (
	// A tenant is light while it has at most lightIDs ids queued or being searched for.
	lightIDs = 16
	// These many jobs may run for the light tenants, and for the others.
	lightJobs = 2
	heavyJobs = 3
	// A job takes between minJobIDs and maxJobIDs ids, and as many as take about jobTime. So tenants take short
	// turns at the disk, and yet a search in memory is not cut into needless jobs. With a minimum of 32, where a
	// quarter of the ids needed the disk, too few reads overlapped, and a busy disk fell behind.
	minJobIDs = 128
	maxJobIDs = 1024
	jobTime   = 2 * time.Millisecond
	// While a job runs, another begins only if it is full, or has waited for jobDelay. That saves wake-ups.
	jobDelay = 300 * time.Microsecond
)

// A lookupQueue is flow queueing, as in FQ-CoDel: it shares the disk among the tenants that look ids up.
// Light tenants share one queue, and have jobs of their own. Each other tenant has a queue, and those
// take turns. So a storm of look-ups delays only its own tenant and other storms.
type lookupQueue struct {
	light   tenantQueue
	heavy   map[flow.Tenant]*tenantQueue
	turns   []*tenantQueue      // the heavy queues, next first
	ids     map[flow.Tenant]int // queued or being searched for
	running struct{ light, heavy int }
	guard   lookupGuard
}

// A tenantQueue is the reads that wait for a search, oldest first.
type tenantQueue struct {
	tenant flow.Tenant
	reads  []*read
	taken  int // of the first read's ids, by earlier jobs
	ids    int // that no job has taken
	jobIDs int // the size of the next job, if above minJobIDs
}

// A lookupJob is the ids that one job searches for.
type lookupJob struct {
	parts []lookupPart
	ids   int
	queue *tenantQueue
}

// A lookupPart is a range of a read's ids.
type lookupPart struct {
	*read
	from, to int
}

func (l *lookupQueue) push(q *read) {
	if l.ids == nil {
		l.ids, l.heavy = map[flow.Tenant]int{}, map[flow.Tenant]*tenantQueue{}
	}
	l.ids[q.Tenant] += len(q.Operations)
	queue := l.heavy[q.Tenant]
	if l.ids[q.Tenant] <= lightIDs {
		queue = &l.light
	} else if queue == nil {
		queue = &tenantQueue{tenant: q.Tenant}
		l.heavy[q.Tenant] = queue
	}
	if queue != &l.light && queue.ids == 0 {
		l.turns = append(l.turns, queue)
	}
	queue.reads = append(queue.reads, q)
	queue.ids += len(q.Operations)
}

// wait returns for how long a tenant's oldest read has been queued. It is zero unless the tenant has more than a full job queued.
func (l *lookupQueue) wait(t flow.Tenant, now time.Duration) time.Duration {
	if queue := l.heavy[t]; queue != nil && queue.ids > maxJobIDs {
		return now - queue.reads[0].queuedAt
	}
	return 0
}

// next returns a job that should begin now, or nil.
func (l *lookupQueue) next(now time.Duration) *lookupJob {
	if l.light.due(now, l.running.light, lightJobs) {
		l.running.light++
		return l.light.take()
	}
	if len(l.turns) == 0 || !l.turns[0].due(now, l.running.heavy, l.guard.jobs(now)) {
		return nil
	}
	l.running.heavy++
	job := l.turns[0].take()
	l.turns = l.turns[1:]
	if job.queue.ids > 0 {
		l.turns = append(l.turns, job.queue)
	}
	return job
}

func (t *tenantQueue) due(now time.Duration, running, most int) bool {
	if t.ids == 0 || running >= most {
		return false
	}
	return running == 0 || t.ids >= minJobIDs || now-t.reads[0].queuedAt >= jobDelay
}

// take makes a job of the oldest ids. It splits a read only if the read is plain, and is too large for a job.
func (t *tenantQueue) take() *lookupJob {
	job, limit := &lookupJob{queue: t}, max(t.jobIDs, minJobIDs)
	for len(t.reads) > 0 && job.ids < limit {
		part := lookupPart{t.reads[0], t.taken, len(t.reads[0].Operations)}
		if part.plain() && !part.repeated && part.to-part.from > limit {
			part.to = part.from + limit - job.ids
			t.taken = part.to
		} else {
			t.reads[0] = nil
			t.reads, t.taken = t.reads[1:], 0
		}
		job.parts = append(job.parts, part)
		job.ids += part.to - part.from
	}
	t.ids -= job.ids
	return job
}

// done notes the end of a job.
func (l *lookupQueue) done(job *lookupJob, now, took time.Duration) {
	if job.queue == &l.light {
		l.running.light--
	} else {
		l.running.heavy--
		l.guard.done(job.queue.tenant, now, took)
	}
	job.queue.jobIDs = min(int(time.Duration(job.ids)*jobTime/max(took, jobTime/8)), maxJobIDs)
	for _, part := range job.parts {
		l.ids[part.Tenant] -= part.to - part.from
		if l.ids[part.Tenant] == 0 {
			delete(l.ids, part.Tenant)
			delete(l.heavy, part.Tenant)
		}
	}
}

// oldestWhile returns each queue's oldest reads, up to the first that does not match.
func (l *lookupQueue) oldestWhile(matches func(*read) bool) (reads []*read) {
	for _, queue := range append([]*tenantQueue{&l.light}, l.turns...) {
		for i := 0; i < len(queue.reads) && matches(queue.reads[i]); i++ {
			reads = append(reads, queue.reads[i])
		}
	}
	return reads
}
