package client

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	backlogPeriod = 250 * time.Millisecond
	// A delay is a backlog if it more than doubles the usual time, within these bounds.
	leastBacklog   = 50 * time.Millisecond
	certainBacklog = 250 * time.Millisecond
	// maxBacklog bounds how much more patient a client becomes.
	maxBacklog = time.Second
	// With no more answers, a backlog is believed for this long: to wait by, and to refuse by.
	waitingMemory  = 5 * time.Second
	refusingMemory = time.Second
	// waryFor is how long the client is more careful, once most answers have come too
	// late for their callers.
	waryFor = 3 * time.Second
)

// A backlog is how much later than usual a replica's answers have been coming.
//
// Late answers mean that the replica is there, and that it or this process has too
// much to do. Asking it more often, pinging it or dialling another would all add to
// that, so while there is a backlog a client does less of each.
type backlog struct {
	mu        sync.Mutex
	usual     time.Duration // about the quickest answer of the last minute or two
	began     instant       // this period, which begins with an answer
	total     time.Duration
	answers   int
	wasted    int              // of those answers
	means     [2]time.Duration // of the last two periods
	waryUntil instant

	// The finding is read at every call, so it takes no lock. Nil is all well.
	finding atomic.Pointer[finding]
}

type finding struct {
	at      instant
	delay   time.Duration // in the last period or in this one
	lasting time.Duration // in this one and both of the last two; while wary, the whole time taken
}

// observe takes the time that one request took, and whether its callers had given up.
func (b *backlog) observe(took time.Duration, wasted bool, now instant) (usual time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.answers == 0 || took < b.usual {
		b.usual = took
	}
	turned := now.since(b.began) >= backlogPeriod
	if turned {
		b.turn(now)
	}
	b.total, b.answers = b.total+took, b.answers+1
	if wasted {
		b.wasted++
	}

	latest := b.total / time.Duration(b.answers)
	delay, lasting := b.excess(max(latest, b.means[0])), min(latest, b.means[0], b.means[1])
	if now >= b.waryUntil {
		lasting = b.excess(lasting)
	}
	switch old := b.finding.Load(); {
	case delay == 0 && lasting == 0:
		if old != nil {
			b.finding.Store(nil)
		}
	case turned || old == nil || delay > old.delay+old.delay/8 || delay == 0 && old.delay > 0:
		b.finding.Store(&finding{now, delay, lasting})
	}
	return b.usual
}

// turn begins a new period.
func (b *backlog) turn(now instant) {
	if b.answers == 0 || now.since(b.began) > waitingMemory {
		b.means = [2]time.Duration{}
	} else {
		b.means = [2]time.Duration{b.total / time.Duration(b.answers), b.means[0]}
	}
	if b.wasted > b.answers/2 {
		b.waryUntil = now.add(waryFor)
	}
	b.usual += b.usual / 512
	b.began, b.total, b.answers, b.wasted = now, 0, 0, 0
}

func (b *backlog) excess(took time.Duration) time.Duration {
	if excess := took - b.usual; excess > min(max(b.usual, leastBacklog), certainBacklog) {
		return excess
	}
	return 0
}

// delay is zero if there is no backlog.
func (b *backlog) delay(now instant) time.Duration {
	if v := b.finding.Load(); v != nil && now.since(v.at) < waitingMemory {
		return min(v.delay, maxBacklog)
	}
	return 0
}

// leeway is added to every limit on a replica whose answers have been late.
func (b *backlog) leeway(now instant) time.Duration { return 2 * b.delay(now) }

// stands reports whether answers have been late for half a second or more.
func (b *backlog) stands(now instant) bool { return b.outlasts(now, now) }

// outlasts reports whether a call would probably spend all its time in the backlog:
// once behind its client's last request, and once in its own. A cluster that does the
// work for such calls is as busy as ever, and of use to nobody. One burst of late
// answers, as after an election, is no evidence.
//
// Callers that have fallen behind bring calls whose time is all but spent. Those are
// wasted even if the replica is prompt, which is what being wary is for.
func (b *backlog) outlasts(deadline, now instant) bool {
	v := b.finding.Load()
	return v != nil && now.since(v.at) < refusingMemory && deadline.since(now) < 2*v.lasting
}
