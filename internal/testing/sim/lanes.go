package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A lane runs one process's jobs of one kind. Most jobs take effect at a single instant, some time
// after they are queued and some time before the loop learns the result. The other jobs run as
// coroutines that yield at their disk calls, while the loop and the other lanes continue. In that
// way a read can race with a deletion.
type lane struct {
	jobs   []work.Job // the first job is under way
	hung   int        // the number of faults that are blocking the lane
	idle   bool       // the first job is waiting for those faults to end
	cancel func()     // ends the first job, if it is a coroutine
}

// coroutines is the state of a process's jobs that run as coroutines.
type coroutines struct {
	yield  func(time.Duration) bool // of the coroutine that is running, if any
	lane   work.Lane
	locked bool // a suspended coroutine may hold the store's write lock
}

// Go implements [work.Runner].
func (p *process) Go(which work.Lane, job work.Job) {
	l := &p.lanes[which]
	l.jobs = append(l.jobs, job)
	if len(l.jobs) == 1 {
		p.schedule(which)
	}
}

// Prioritize implements [work.Prioritizer]. A priority changes no lane's share of a processor, and a job's delay is drawn at random anyway.
func (p *process) Prioritize(work.Lane, work.Priority) {}

func (p *process) schedule(which work.Lane) {
	p.later(p.delay(which), func() { p.work(which) })
}

// later schedules a step of a lane. A pause delays the step, and a crash cancels it.
func (p *process) later(delay time.Duration, do func()) {
	p.w.after(delay, func() {
		if p.paused > 0 && !p.dead {
			p.backlog = append(p.backlog, func() { p.later(0, do) })
		} else if !p.dead {
			do()
		}
	})
}

func (p *process) delay(which work.Lane) time.Duration {
	mean := p.w.plan.jobTime[which] + p.machine.slowness[which] + p.machine.processor.stepTime
	if p.w.plan.steady {
		return mean
	}
	return p.w.exponential(mean)
}

func (p *process) work(which work.Lane) {
	if jobs := p.lanes[which].jobs; which.Width() > 1 && !p.w.plan.steady { // such jobs may end in any order
		i := p.w.rand.IntN(min(len(jobs), which.Width()))
		jobs[0], jobs[i] = jobs[i], jobs[0]
	}
	switch l := &p.lanes[which]; {
	case l.hung > 0:
		l.idle = true
	case p.wouldBlock(which):
		p.later(tick/10, func() { p.work(which) })
	case p.w.chance(p.w.plan.interleaving) && p.mayInterleave(which):
		p.runAsCoroutine(which)
	default:
		p.finish(which, l.jobs[0]())
	}
}

// wouldBlock reports whether a lane's job might wait for a lock that a suspended coroutine holds.
// The simulator runs only one thing at a time, so the job would wait for ever. If the simulator
// hangs, this function is missing a case.
func (p *process) wouldBlock(which work.Lane) bool {
	return p.coroutines.locked && p.takesLock(which) || which == work.Apply && p.suspended(work.Prefetch) || p.waitsForIndex(which)
}

func (p *process) suspended(which work.Lane) bool { return p.lanes[which].cancel != nil }

// waitsForIndex covers the store's lock on indexing. An install or a rollback excludes the jobs that index segments.
// So does a copy that gives up the ids of expired segments, when it changes its target or collects garbage.
func (p *process) waitsForIndex(which work.Lane) bool {
	switch which {
	case work.Apply:
		return (p.suspended(work.Compact) || p.suspended(work.Index)) && p.replacesHistory()
	case work.Flush, work.Receive:
		return (p.suspended(work.Compact) || p.suspended(work.Index)) && p.copiesExpiredHistory()
	case work.Compact, work.Index:
		return p.suspended(work.Apply) && p.replacesHistory() || (p.suspended(work.Flush) || p.suspended(work.Receive)) && p.copiesExpiredHistory()
	default:
		return false
	}
}

// replacesHistory reports whether a job on the Apply lane may be an install or a rollback.
func (p *process) replacesHistory() bool {
	return p.replica.Installing() || p.replica.Status().Diverged
}

func (p *process) copiesExpiredHistory() bool {
	return p.w.oracle.reference.oldest() > 1 && (p.replica.Status().Rebuild.Phase != status.Idle || p.replica.Store().State().Receiving)
}

func (p *process) mayInterleave(which work.Lane) bool {
	// The id index is opened under a lock too, before the first position.
	return p.replica.Position() > 0 && (which != work.Prefetch || p.lanes[work.Apply].cancel == nil)
}

// takesLock reports whether a lane's job may take one of the store's locks on writing.
func (p *process) takesLock(which work.Lane) bool {
	if which == work.Apply { // it installs checkpoints, and rolls back to them
		s := p.replica.Status()
		return s.Rebuild.Phase != status.Idle || s.Diverged
	}
	return which == work.Flush || which == work.Checkpoint || which == work.Receive || which == work.Thin
}

func (p *process) runAsCoroutine(which work.Lane) {
	l, d, locks := &p.lanes[which], &p.coroutines, p.takesLock(which)
	var then func()
	c := p.w.coroutinePool.take(func(yield func(time.Duration) bool) {
		d.yield, d.lane = yield, which
		then, d.yield = l.jobs[0](), nil
	})
	l.cancel, d.locked = c.stop, d.locked || locks
	var step func()
	step = func() {
		if delay, _ := c.resume(); c.run != nil {
			p.later(delay, step)
			return
		}
		p.w.coroutinePool.put(c)
		l.cancel, d.locked = nil, d.locked && !locks
		p.finish(which, then)
	}
	step()
}

// diskCall is called before each operation on a file or directory, and may suspend the running
// coroutine.
func (p *process) diskCall(name string) {
	d, w := &p.coroutines, p.w
	yield, which := d.yield, d.lane
	// The index waits for a run's readers before it deletes the run.
	readsIndex := which != work.Compact && strings.HasPrefix(name, "index")
	mayYield := yield != nil && !p.dead && !readsIndex
	if !mayYield || !w.chance(0.4) {
		return
	}
	w.probes["sim: job yields at a disk call"]++
	d.yield = nil
	delay := p.delay(which)
	if !w.faultsEnded && which != work.Log && w.chance(0.1) {
		delay = w.upTo(election)
	}
	if yield(delay) {
		d.yield, d.lane = yield, which
	}
}

func (p *process) finish(which work.Lane, then func()) {
	if p.crashed() {
		p.w.probes["sim: crash in the middle of a job"]++
		p.w.handleExit(p, p.crashKind)
		return
	}
	executedBytes := p.slowlyExecuted(which)
	p.w.checkStore(p)
	if which == work.Apply && p.w.chance(p.w.plan.bookmarking) {
		p.replica.Store().Bookmark()
	}
	// Continuations keep their order, but the next job may run before this job's continuation.
	next := func() {
		l := &p.lanes[which]
		l.jobs[0], l.jobs = nil, l.jobs[1:]
		if len(l.jobs) > 0 {
			p.schedule(which)
		}
		if then != nil {
			p.input(then)
		}
	}
	delay, writing := p.delay(which)/4, p.writeDelay()
	stillSlow := func() bool { return writing == 0 || p.machine.writeRate > 0 }
	p.w.afterSlowWork(delay+writing, stillSlow, func() { p.afterExecuting(executedBytes, next) })
}

// atRest reports whether the process could close its files now.
func (p *process) atRest() bool {
	return p.paused == 0 && !slices.ContainsFunc(p.lanes[:], func(l lane) bool { return len(l.jobs) > 0 })
}

// abandonJobs runs a dead process's coroutines to their end, on a disk whose calls all fail.
func (p *process) abandonJobs() {
	p.fs.FailAfter(0, errCrashing)
	for i := range p.lanes {
		if cancel := p.lanes[i].cancel; cancel != nil {
			cancel()
		}
	}
}

// hang keeps a lane's jobs from starting.
func (p *process) hang(which work.Lane) (free func()) {
	p.lanes[which].hung++
	return func() {
		p.lanes[which].hung--
		if p.lanes[which].hung == 0 {
			p.unhang(which)
		}
	}
}

func (p *process) unhang(which work.Lane) {
	l := &p.lanes[which]
	l.hung = 0
	if l.idle {
		l.idle = false
		p.schedule(which)
	}
}

// A watchedFS reports each call to [process.diskCall], so that a job can yield there.
type watchedFS struct {
	vfs.FS
	p *process
}

type watchedFile struct {
	vfs.File
	p    *process
	name string
}

func (fs watchedFS) Create(name string, mode vfs.Mode) (vfs.File, error) {
	fs.p.disk.copied = fs.p.disk.copied || strings.Contains(name, "copying")
	return fs.watch(fs.FS.Create, name, mode)
}

func (fs watchedFS) Open(name string, mode vfs.Mode) (vfs.File, error) {
	return fs.watch(fs.FS.Open, name, mode)
}

func (fs watchedFS) watch(open func(string, vfs.Mode) (vfs.File, error), name string, mode vfs.Mode) (vfs.File, error) {
	fs.p.diskCall(name)
	file, err := open(name, mode)
	if err != nil {
		return nil, err
	}
	fs.p.diskCall(name)
	return &watchedFile{file, fs.p, name}, nil
}

func (fs watchedFS) Remove(name string) error {
	fs.p.diskCall(name)
	return fs.FS.Remove(name)
}

func (fs watchedFS) Rename(from, to string) error {
	fs.p.diskCall(from)
	return fs.FS.Rename(from, to)
}

func (fs watchedFS) SyncDir(dir string) error {
	fs.p.diskCall(dir)
	return fs.FS.SyncDir(dir)
}

func (f *watchedFile) ReadAt(b []byte, offset int64) (int, error) {
	f.p.diskCall(f.name)
	return f.File.ReadAt(b, offset)
}

func (f *watchedFile) WriteAt(b []byte, offset int64) (int, error) {
	f.p.diskCall(f.name)
	f.p.unpaidWriteBytes += len(b)
	return f.File.WriteAt(b, offset)
}

func (f *watchedFile) Sync() error {
	f.p.diskCall(f.name)
	return f.File.Sync()
}
