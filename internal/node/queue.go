package node

import "sync"

// A queue hands items from many goroutines to one, which takes them all at once.
// Unlike a channel it never blocks a sender, so the loop and the lanes can feed
// each other without deadlock. Those who put bound how much they put.
type queue[T any] struct {
	wake chan struct{}

	mu    sync.Mutex
	items []T
	shut  bool
}

func newQueue[T any]() *queue[T] {
	return &queue[T]{wake: make(chan struct{}, 1)}
}

func (q *queue[T]) put(item T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.shut {
		return
	}
	q.items = append(q.items, item)
	if len(q.items) == 1 {
		select {
		case q.wake <- struct{}{}:
		default:
		}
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

// take returns everything queued, and reuses the slice that it last returned.
func (q *queue[T]) take(spent []T) []T {
	clear(spent)
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.items
	q.items = spent[:0]
	return items
}

// close drops what is queued, and all that is put later.
func (q *queue[T]) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.items, q.shut = nil, true
	close(q.wake)
}

// A signal wakes every goroutine that waits on it.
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
