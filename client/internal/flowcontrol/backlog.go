package flowcontrol

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/client/internal/timing"
)

// The Backlog and these constants were added for the scenario hostile/crowd.
const (
	// backlogPeriod is the time over which latencies are averaged.
	backlogPeriod = 250 * time.Millisecond

	// A delay counts as a backlog if it exceeds a threshold. The threshold is the base
	// latency, kept within these bounds.
	minThreshold = 50 * time.Millisecond
	maxThreshold = 250 * time.Millisecond

	// maxDelay bounds the delay that is reported, and so how far timeouts are extended.
	maxDelay = time.Second

	// When no more responses come, the last estimate extends timeouts for delayMemory,
	// and refuses calls for refusalMemory.
	delayMemory   = 5 * time.Second
	refusalMemory = time.Second

	// deadlineModeFor is how long deadline mode lasts, after a period in which most
	// responses came too late for their callers.
	deadlineModeFor = 3 * time.Second
)

// A Backlog estimates the queueing delay at one replica: how far the latency of its responses
// exceeds the base latency, which is that of the quickest recent response.
//
// Late responses mean that the replica is alive, and that it or this process has too much to
// do. More requests, pings or connections would all add to the work, so during a backlog the
// client makes fewer of each. It also sheds the calls that would miss their deadlines.
//
// A process that has fallen behind makes calls whose time is nearly spent, and those miss
// their deadlines even when the replica is prompt. So when most responses come too late for
// their callers, the Backlog enters deadline mode for a few seconds. In that mode, a deadline
// is compared with the whole latency and not only with the queueing delay.
//
// The zero value is ready to use. A Backlog is safe for concurrent use, since all the
// clients in a process share it.
type Backlog struct {
	mu                sync.Mutex
	base              time.Duration    // about the lowest latency of the last minute or two
	period            period           // the current one
	means             [2]time.Duration // mean latencies of the last two periods, newest first
	deadlineModeUntil timing.Instant

	// The estimate is read for every call, so reading takes no lock. It is nil if all is well.
	estimate atomic.Pointer[estimate]
}

// A period sums up the responses of about one backlogPeriod. It begins with a response.
type period struct {
	began     timing.Instant
	total     time.Duration // the sum of the latencies
	responses int
	wasted    int // responses whose callers had given up
}

func (p *period) mean() time.Duration { return p.total / time.Duration(p.responses) }

// An estimate is what a Backlog publishes to its readers.
type estimate struct {
	at timing.Instant
	// delay is the greater of the queueing delays in the current period and the last.
	delay time.Duration
	// sustained is the least of the queueing delays in the current period and the last two.
	// In deadline mode it is the least of their whole latencies.
	sustained time.Duration
}

// Observe records the latency of one request, and whether most of its callers had given up
// before the response came. It returns the base latency.
func (b *Backlog) Observe(latency time.Duration, wasted bool, now timing.Instant) (base time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.period.responses == 0 || latency < b.base {
		b.base = latency
	}
	newPeriod := now.Since(b.period.began) >= backlogPeriod
	if newPeriod {
		b.startPeriod(now)
	}
	b.period.total += latency
	b.period.responses++
	if wasted {
		b.period.wasted++
	}
	b.publish(newPeriod, now)
	return b.base
}

func (b *Backlog) startPeriod(now timing.Instant) {
	last := b.period
	if last.responses == 0 || now.Since(last.began) > delayMemory {
		b.means = [2]time.Duration{}
	} else {
		b.means = [2]time.Duration{last.mean(), b.means[0]}
	}
	if last.wasted > last.responses/2 {
		b.deadlineModeUntil = now.Add(deadlineModeFor)
	}
	b.base += b.base / 512 // so that an old minimum is slowly forgotten
	b.period = period{began: now}
}

// publish updates the estimate. A new estimate costs an allocation, so within a period the
// old one is kept unless the delay has ended or has grown by an eighth.
func (b *Backlog) publish(newPeriod bool, now timing.Instant) {
	latest := b.period.mean()
	delay := b.queueingDelay(max(latest, b.means[0]))
	sustained := min(latest, b.means[0], b.means[1])
	if now >= b.deadlineModeUntil {
		sustained = b.queueingDelay(sustained)
	}
	old := b.estimate.Load()
	switch {
	case delay == 0 && sustained == 0:
		if old != nil {
			b.estimate.Store(nil)
		}
	case newPeriod || old == nil || old.isOutdatedBy(delay):
		b.estimate.Store(&estimate{at: now, delay: delay, sustained: sustained})
	}
}

func (e *estimate) isOutdatedBy(delay time.Duration) bool {
	return delay > e.delay+e.delay/8 || delay == 0 && e.delay > 0
}

// queueingDelay returns how far a latency exceeds the base, or zero if that is within the threshold.
func (b *Backlog) queueingDelay(latency time.Duration) time.Duration {
	threshold := min(max(b.base, minThreshold), maxThreshold)
	if delay := latency - b.base; delay > threshold {
		return delay
	}
	return 0
}

// Delay returns the queueing delay, which is zero if there is no backlog.
func (b *Backlog) Delay(now timing.Instant) time.Duration {
	if e := b.estimate.Load(); e != nil && now.Since(e.at) < delayMemory {
		return min(e.delay, maxDelay)
	}
	return 0
}

// ExtraTimeout returns the time to add to a timeout on this replica, so that the client
// doesn't take a backlog for a failure.
func (b *Backlog) ExtraTimeout(now timing.Instant) time.Duration { return 2 * b.Delay(now) }

// Sustained reports whether responses have been late for half a second or more.
// In deadline mode, any steady stream of responses counts as late.
func (b *Backlog) Sustained(now timing.Instant) bool { return b.WouldMiss(now, now) }

// WouldMiss reports whether a call would probably miss its deadline. A call meets the delay
// twice: once behind its client's last request, and once in its own. A cluster that works on
// such calls is as busy as ever, and of use to nobody.
//
// Only a sustained delay counts, so one burst of late responses, as after an election,
// refuses nothing.
func (b *Backlog) WouldMiss(deadline, now timing.Instant) bool {
	e := b.estimate.Load()
	return e != nil && now.Since(e.at) < refusalMemory && deadline.Since(now) < 2*e.sustained
}
