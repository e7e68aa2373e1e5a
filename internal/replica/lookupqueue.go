package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

const (
	// A tenant is light while it has at most lightIDs ids queued or being searched for.
	lightIDs = 16
	// These many jobs may run for the light tenants, and for the others.
	lightJobs = 2
	heavyJobs = 3
	// A job takes between minJobIDs and maxJobIDs ids, and as many as take about jobTime. So tenants take short
	// turns at the disk, and yet a search in memory is not cut into needless jobs.
	minJobIDs = 128
	maxJobIDs = 1024
	jobTime   = 2 * time.Millisecond
	// Unless the guard objects, the disk works on all the reads of a job of minJobIDs at once. So the job takes about as long as
	// one of its look-ups, whatever else keeps the disk busy (journal/reads-beside-a-busy-disk.md).
	deepShare = heavyJobs * minJobIDs / vfs.ReadAheadDepth
	// While a job runs, another begins only if it is full, or has waited for jobDelay. That saves wake-ups.
	jobDelay = 300 * time.Microsecond
)

// A lookupQueue is flow queueing, as in FQ-CoDel: it shares a lane among the tenants that look ids up.
// Light tenants share one queue, and have jobs of their own. Each other tenant has a queue, and those
// take turns. So a storm of look-ups delays only its own tenant and other storms.
//
// All sizes count the ids that cost the lane something. For the disk's lane, those are the ids that memory could not answer.
type lookupQueue struct {
	light   tenantQueue
	heavy   map[flow.Tenant]*tenantQueue
	turns   []*tenantQueue      // the heavy queues, next first
	ids     map[flow.Tenant]int // queued or being searched for
	running struct{ light, heavy int }
	guard   lookupGuard
}

// A tenantQueue is the parts of reads that wait for a search, oldest first.
type tenantQueue struct {
	tenant flow.Tenant
	parts  []lookupPart
	ids    int // in those parts
	jobIDs int // the size of the next job, if above minJobIDs
}

// A lookupJob is the ids that one job searches for.
type lookupJob struct {
	parts []lookupPart
	ids   int
	depth int // how many reads the job may have the disk work on
	queue *tenantQueue
}

// A lookupPart is a range of a read's ids.
type lookupPart struct {
	*read
	from, to int
	ids      int // how many of them count in the part's queue; at least one
	queuedAt time.Duration
}

// whole returns all of a read as one part.
func (q *read) whole() lookupPart {
	return lookupPart{read: q, to: len(q.Operations), ids: len(q.Operations)}
}

func (l *lookupQueue) push(part lookupPart, now time.Duration) {
	if l.ids == nil {
		l.ids, l.heavy = map[flow.Tenant]int{}, map[flow.Tenant]*tenantQueue{}
	}
	l.ids[part.Tenant] += part.ids
	queue := l.heavy[part.Tenant]
	if l.ids[part.Tenant] <= lightIDs {
		queue = &l.light
	} else if queue == nil {
		queue = &tenantQueue{tenant: part.Tenant}
		l.heavy[part.Tenant] = queue
	}
	if queue != &l.light && queue.ids == 0 {
		l.turns = append(l.turns, queue)
	}
	part.queuedAt = now
	queue.parts = append(queue.parts, part)
	queue.ids += part.ids
}

// admits is false while a tenant has more than a full job queued, and its oldest part has waited for longer than maxLookupWait.
func (l *lookupQueue) admits(t flow.Tenant, now time.Duration) bool {
	queue := l.heavy[t]
	return queue == nil || queue.ids <= maxJobIDs || now-queue.parts[0].queuedAt <= maxLookupWait
}

// next returns a job that should begin now, or nil. The heavy tenants may have up to maxHeavy jobs running.
func (l *lookupQueue) next(now time.Duration, maxHeavy int) *lookupJob {
	if l.light.due(now, l.running.light, lightJobs) {
		l.running.light++
		return l.light.take(l.guard.depth())
	}
	if len(l.turns) == 0 || !l.turns[0].due(now, l.running.heavy, min(l.guard.jobs(now), maxHeavy)) {
		return nil
	}
	l.running.heavy++
	job := l.turns[0].take(l.guard.depth())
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
	return running == 0 || t.ids >= minJobIDs || now-t.parts[0].queuedAt >= jobDelay
}

// take makes a job of the oldest ids. It splits a read only if the read is plain, and is too large for a job.
func (t *tenantQueue) take(depth int) *lookupJob {
	job, limit := &lookupJob{queue: t, depth: depth}, max(t.jobIDs, minJobIDs)
	for len(t.parts) > 0 && job.ids < limit {
		part, rest := t.parts[0], &t.parts[0]
		if part.plain() && !part.repeated && part.ids > limit {
			part.ids = limit - job.ids
			part.to = part.from + (rest.to-rest.from)*part.ids/rest.ids
			rest.from, rest.ids = part.to, rest.ids-part.ids
		} else {
			*rest = lookupPart{}
			t.parts = t.parts[1:]
		}
		job.parts = append(job.parts, part)
		job.ids += part.ids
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
		l.ids[part.Tenant] -= part.ids
		if l.ids[part.Tenant] == 0 {
			delete(l.ids, part.Tenant)
			delete(l.heavy, part.Tenant)
		}
	}
}

// oldestWhile returns each queue's oldest reads, up to the first that does not match.
func (l *lookupQueue) oldestWhile(matches func(*read) bool) (reads []*read) {
	for _, queue := range append([]*tenantQueue{&l.light}, l.turns...) {
		for i := 0; i < len(queue.parts) && matches(queue.parts[i].read); i++ {
			reads = append(reads, queue.parts[i].read)
		}
	}
	return reads
}
