package storage

import "slices"

// A task is one piece of work that the [Appender] leaves for the background. Exactly one of write, commit,
// checkpoint, bookmark and compute is set.
type task struct {
	write      []byte   // the next bytes of the segment that is being written
	first      Position // with write: the segment's first position
	chunkBytes int      // with write: the chunk size of the segment's blob

	commit     *sealedSegment // a segment whose bytes have all been in earlier tasks
	checkpoint *pendingCheckpoint
	bookmark   *pendingBookmark
	compute    func() (done bool) // see [Appender.StageComputation]
}

func (t task) writesHistory() bool { return t.write != nil || t.commit != nil }

type taskQueue []task

func (q *taskQueue) pop() {
	(*q)[0] = task{}
	*q = (*q)[1:]
}

// A backlog is the unfinished tasks, in two queues. A checkpoint is in both, and ends only at the front of both.
// So its segments are durable, and its computations done, before its manifest is written.
type backlog struct {
	history taskQueue // for [Store.WriteHistory]
	state   taskQueue // for [Store.WriteState]

	bytes       int64 // of segments, in all the tasks
	checkpoints int   // how many of the tasks are checkpoints
	freezing    int   // how many of those checkpoints have a new frozen table
	frozenBytes int64 // the [checkpoint.StateSnapshot.FrozenBytes] of those checkpoints
	// extraCheckpoints raises maxPendingCheckpoints, from when a large frozen table is staged until no checkpoint is left.
	extraCheckpoints int
}

const (
	// maxPendingCheckpoints bounds the snapshots of the state that are alive. Execution stalls only if
	// one checkpoint is still unwritten when the next is staged. Those with a new frozen table
	// are counted apart, since a client may ask for such a checkpoint at any moment.
	maxPendingCheckpoints = 2
	// frozenRowsPerCheckpoint is how many rows of a frozen table let one more checkpoint wait behind the table. Hashing and writing
	// them takes about 2 s, and a million transfers a second make a checkpoint every 3 s.
	frozenRowsPerCheckpoint = 12 << 20
)

func (b *backlog) push(t task) {
	if t.compute == nil {
		b.history = append(b.history, t)
		b.count(t, 1)
	}
	if t.compute != nil || t.checkpoint != nil {
		b.state = append(b.state, t)
	}
	if t.checkpoint != nil {
		b.extraCheckpoints = max(b.extraCheckpoints, t.checkpoint.State.FrozenRows()/frozenRowsPerCheckpoint)
	}
}

// popHistory ends the task that [backlog.nextForHistory] returned.
func (b *backlog) popHistory() {
	if b.history[0].checkpoint != nil {
		b.state.pop()
	}
	b.count(b.history[0], -1)
	b.history.pop()
	if b.checkpoints == 0 {
		b.extraCheckpoints = 0
	}
}

func (b *backlog) count(t task, sign int) {
	b.bytes += int64(sign * len(t.write))
	if t.checkpoint != nil {
		b.checkpoints += sign
	}
	if t.checkpoint != nil && t.checkpoint.State.FrozenRows() > 0 {
		b.freezing += sign
		b.frozenBytes += int64(sign) * t.checkpoint.State.FrozenBytes
	}
}

// nextForState returns the task that WriteState should work on, if there is one.
func (b *backlog) nextForState() (_ task, due bool) {
	if len(b.state) == 0 || b.state[0].checkpoint != nil && b.state[0].checkpoint.hasParts {
		return task{}, false
	}
	return b.state[0], true
}

// readyForHistory returns the index of the task that WriteHistory should do, or -1. Segments pass a checkpoint that lacks parts.
func (b *backlog) readyForHistory() int {
	if len(b.history) > 0 && (b.history[0].checkpoint == nil || b.history[0].checkpoint.hasParts) {
		return 0
	}
	return slices.IndexFunc(b.history, task.writesHistory)
}

// nextForHistory moves the task that WriteHistory should do to the front, and returns it, or the zero task.
// A bookmark needs the segments as they were in its turn, so any that is passed is dropped.
func (b *backlog) nextForHistory() task {
	i := b.readyForHistory()
	if i < 0 {
		return task{}
	}
	if i > 0 {
		passed := slices.DeleteFunc(slices.Clone(b.history[:i]), func(t task) bool { return t.bookmark != nil })
		b.history = slices.Concat(b.history[i:i+1], passed, b.history[i+1:])
	}
	return b.history[0]
}

// Stalled reports a write stall: the disk is so far behind that nothing more should be appended.
func (s *Store) Stalled() bool {
	s.mu.Lock()
	b := &s.backlog
	checkpoints := max(b.checkpoints-b.freezing-b.extraCheckpoints, b.freezing)
	full := b.bytes > s.options.MemoryBytes/2 || checkpoints >= maxPendingCheckpoints
	s.mu.Unlock()
	if full {
		s.options.Probe("store: execution waits for the disk")
	}
	return full
}
