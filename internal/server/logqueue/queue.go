// Package logqueue keeps whoever reads a replica's log from delaying the replica. Start with [Stderr].
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxBytes holds about five thousand lines. A quiet replica writes none, and an election a few dozen.
	maxBytes = 1 << 20
	// flushLimit is how long a process that is about to exit waits for its log to be read.
	flushLimit = time.Second / 2
)

// A Queue is a bounded, lossy buffer in front of a writer: its Write never blocks and never fails.
// Each Write counts as one line. Lines reach the writer whole and in order. A line is dropped if the
// queue is full or the writer fails, and a warning counts the dropped lines once the writer works again.
type Queue struct {
	out io.Writer

	mu         sync.Mutex
	lines      [][]byte      // not yet written
	bytes      int           // the size of lines
	drained    chan struct{} // closed when the draining goroutine ends; nil if there is none
	dropped    uint64        // lines, since the queue was made
	unreported uint64        // dropped lines that no warning has counted yet
}

// New returns a queue in front of out.
func New(out io.Writer) *Queue { return &Queue{out: out} }

func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes >= maxBytes {
		q.dropped++
		q.unreported++
		return len(line), nil
	}
	q.lines = append(q.lines, bytes.Clone(line))
	q.bytes += len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

// Dropped returns the number of lines that have been dropped so far.
func (q *Queue) Dropped() uint64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.dropped
}

// Flush waits until the queue is empty, but for half a second at most.
func (q *Queue) Flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushLimit):
		}
	}
}

// drain writes batches of lines until none is left. Lines are dropped only behind a full batch, so a
// warning after the batch marks the place of the gap.
func (q *Queue) drain() {
	for {
		q.mu.Lock()
		lines, missing := q.lines, q.unreported
		if len(lines) == 0 {
			close(q.drained)
			q.drained = nil
			q.mu.Unlock()
			return
		}
		q.lines, q.bytes, q.unreported = nil, 0, 0
		q.mu.Unlock()

		var failed uint64
		for _, line := range lines {
			if _, err := q.out.Write(line); err != nil {
				failed++
			}
		}
		missing += failed
		if missing > 0 && q.warn(missing) == nil {
			missing = 0
		}
		q.mu.Lock()
		q.dropped += failed
		q.unreported += missing
		q.mu.Unlock()
	}
}

func (q *Queue) warn(missing uint64) error {
	var line bytes.Buffer
	slog.New(slog.NewTextHandler(&line, nil)).Warn("dropped lines of this log, because standard error did not take them", "lines", missing)
	_, err := q.out.Write(line.Bytes())
	return err
}
