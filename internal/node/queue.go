package node

import (
	"slices"
	"sync"
)

// A queue is an unbounded queue with many producers and one consumer, which takes all items at
// once. Unlike a channel it never blocks a producer, so the loop and the lanes can feed each
// other without deadlock. The producers must bound how much they add.
type queue[T any] struct {
	wake chan struct{} // signalled when the queue becomes non-empty

	mu     sync.Mutex
	items  []T
	closed bool
}

func newQueue[T any]() *queue[T] {
	return &queue[T]{wake: make(chan struct{}, 1)}
}

func (q *queue[T]) put(item T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed {
		return
	}
	q.items = append(q.items, item)
	if len(q.items) == 1 {
		q.wakeConsumer()
	}
}

func (q *queue[T]) empty() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.items) == 0
}

// wait blocks until there may be items, and reports false if the queue is closed.
func (q *queue[T]) wait() bool {
	_, open := <-q.wake
	return open
}

// take removes and returns all items. The caller passes the slice from its previous call, which
// take reuses.
func (q *queue[T]) take(spent []T) []T {
	clear(spent)
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.items
	q.items = spent[:0]
	return items
}

// takeOne removes the oldest item, for one of several consumers. It wakes another consumer if more items remain.
func (q *queue[T]) takeOne() (item T, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.items) == 0 {
		return item, false
	}
	item = q.items[0]
	q.items = slices.Delete(q.items, 0, 1)
	if len(q.items) > 0 {
		q.wakeConsumer()
	}
	return item, true
}

func (q *queue[T]) wakeConsumer() {
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// close drops the queued items, and makes put drop later ones.
func (q *queue[T]) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.items = nil
	q.closed = true
	close(q.wake)
}

// A signal is a broadcast: notify wakes every goroutine that is waiting.
type signal struct {
	mu      sync.Mutex
	waiters chan struct{}
}

// next returns a channel that the next notify closes.
func (s *signal) next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiters == nil {
		s.waiters = make(chan struct{})
	}
	return s.waiters
}

func (s *signal) notify() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiters != nil {
		close(s.waiters)
		s.waiters = nil
	}
}
