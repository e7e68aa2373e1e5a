package load

import (
	"sync"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/recording"
)

const (
	// lookahead is well within the notice that a change gives.
	lookahead = 2 * time.Millisecond
	// maxHand is a few seconds of a pacer's calls. One that is so far behind holds up the others.
	maxHand = 1 << 19
)

// A dealer walks the schedule once for all the pacers of a process, and gives each
// the calls of its own connections. It has no goroutine: whoever runs out deals for all.
type dealer struct {
	pacerOf []int // by connection; -1 where another process sends

	mutex    sync.Mutex
	schedule *schedule
	hands    [][]card // by pacer
}

// A card is a call that is yet to be made.
type card struct {
	due        time.Duration
	subject    uint64
	connection int32
	kind       recording.CallKind
	body       recording.Body
	retry      bool
	waits      bool // for its connection's next write
}

// deal returns a pacer's next calls, in exchange for those that it has made. Unless
// somebody's hand is full, no others of its own are due by the time given.
func (d *dealer) deal(pacer int, spent []card, until time.Duration) (hand []card) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	s, fullest := d.schedule, 0
	for _, hand := range d.hands {
		fullest = max(fullest, len(hand))
	}
	for s.due <= float64(until) && fullest < maxHand {
		due, connection := s.advance()
		if to := d.pacerOf[connection]; to >= 0 {
			call := s.call()
			d.hands[to] = append(d.hands[to], card{due, call.Subject, int32(connection), call.Kind, call.Body, call.Retry, s.waits()})
			fullest = max(fullest, len(d.hands[to]))
		}
	}
	hand, d.hands[pacer] = d.hands[pacer], spent[:0]
	return hand
}

func (d *dealer) change(step Step) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.schedule.change(step)
}
