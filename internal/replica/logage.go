package replica

import (
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// A logAge extrapolates the log's age between entries. The log goes on ageing while it has a
// primary, even if nothing is written.
type logAge struct {
	head      vsr.Point     // the log's last entry, as of the last update
	headAge   time.Duration // the age in the log's last entry, as of the last update
	idleSince time.Duration // the age clock's reading from which the time since headAge is counted
	latest    atomic.Int64  // the result of the last update, in nanoseconds
}

// maxCarriedIdle bounds the idle time that a logAge still counts after an entry that did not count it, such as
// the first of a view. It must be well within the 10 s by which the hold on expiry lets a horizon lead the log.
const maxCarriedIdle = 5 * time.Second

// update returns the log's age, given its last entry, the age in that entry, and the age clock's reading.
func (a *logAge) update(head vsr.Point, headAge, reading time.Duration, hasPrimary bool) time.Duration {
	if headAge != a.headAge || !hasPrimary {
		a.headAge = headAge
		a.idleSince = reading
	}
	if head != a.head {
		a.head = head
		a.idleSince = max(a.idleSince, reading-maxCarriedIdle)
	}
	age := headAge + reading - a.idleSince
	a.latest.Store(int64(age))
	return age
}

// load returns the result of the last update. It may be called from any goroutine.
func (a *logAge) load() time.Duration { return time.Duration(a.latest.Load()) }

// updateLogAge returns the log's age as of now.
func (r *Replica) updateLogAge() time.Duration {
	return r.logAge.update(r.state.Head, r.protocol.HeadAge(), r.ageClock.Reading(), r.state.InTouch)
}
