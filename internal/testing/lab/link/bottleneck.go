//go:build linux

package link

import (
	"sync"
	"sync/atomic"
	"time"
)

// An instant is a reading of the monotonic clock.
type instant = time.Duration

const never = instant(1<<63 - 1)

var epoch = time.Now()

func now() instant { return time.Since(epoch) }

// A bottleneck is a first-in, first-out queue that drains at a fixed rate. It stores no packets,
// only the instant at which it will be empty.
//
// The queue is bounded as follows. A flow may always book its next packet, but may not book another
// until that packet is within the queue's length of leaving. When the queue is full, the flows
// therefore take turns, one packet at a time, and each packet waits for one full queue. No list of
// waiters is needed.
type bottleneck struct {
	bytesPerSecond atomic.Int64 // zero means no cap

	mutex  sync.Mutex
	length time.Duration
	empty  instant
	latest instant // the latest arrival that admit has seen
}

func (b *bottleneck) set(bytesPerSecond int64, length time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.bytesPerSecond.Store(bytesPerSecond)
	b.length = length
}

// A packet is a jumbo frame at 1 Gbit/s and an ordinary one on slow links, so
// that no packet holds a link for long and no link needs too many wake-ups.
const (
	packetsPerSecond = 14_000
	minPacketBytes   = 1500
)

// book queues the first packet of some bytes that are ready at an instant. It returns the packet's
// size, when the packet will have left, and when its flow may book again.
func (b *bottleneck) book(ready instant, bytes int) (size int, left, again instant) {
	rate := b.bytesPerSecond.Load()
	if rate == 0 {
		return bytes, ready, ready
	}
	size = min(bytes, max(int(rate/packetsPerSecond), minPacketBytes))
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.empty = max(b.empty, ready) + time.Duration(int64(size)*int64(time.Second)/rate)
	return size, b.empty, max(ready, b.empty-b.length)
}

// admit queues one whole packet, and returns when it will have left. It returns false if the queue
// is full, as a router's drop-tail queue does.
func (b *bottleneck) admit(ready instant, bytes int) (left instant, ok bool) {
	rate := b.bytesPerSecond.Load()
	if rate == 0 {
		return ready, true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// A packet whose goroutine ran late must not be dropped for the queue that later packets have built.
	b.latest = max(b.latest, ready)
	if b.empty-b.latest > b.length {
		return 0, false
	}
	b.empty = max(b.empty, ready) + time.Duration(int64(bytes)*int64(time.Second)/rate)
	return b.empty, true
}
