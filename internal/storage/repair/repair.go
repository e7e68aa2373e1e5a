// Package repair is what all of a replica's storage shares in handling disk faults.
// [UnreadableAsCorrupt] turns unreadable sectors into corruption, which checksums detect. A
// [Recorder] logs and counts the repairs.
//
// The repairs themselves are done by the packages that own the files.
package repair

import (
	"log/slog"
	"sync"
)

// maxRemembered bounds the set of unreadable blocks that a Recorder remembers having logged.
const maxRemembered = 4096

// A Recorder logs and counts a replica's unreadable blocks and its repairs. It is safe
// for concurrent use. A nil Recorder records nothing.
type Recorder struct {
	logger *slog.Logger

	mu     sync.Mutex
	counts Counts
	logged map[block]bool // unreadable blocks that have been logged already
}

// Counts are totals since a [Recorder] was made.
type Counts struct {
	UnreadableBlocks int64
	Repairs          int64
}

type block struct {
	file   string
	offset int64 // bytes
}

// NewRecorder returns a Recorder that writes warnings to the logger.
func NewRecorder(logger *slog.Logger) *Recorder {
	return &Recorder{logger: logger, logged: map[block]bool{}}
}

// Record logs and counts the repair of a file. The remedy says what was done.
func (r *Recorder) Record(file, remedy string) {
	if r == nil {
		return
	}
	r.mu.Lock()
	r.counts.Repairs++
	r.mu.Unlock()
	r.logger.Warn("repaired damage on this disk", "file", file, "remedy", remedy)
}

// Awaiting logs that a file is damaged or missing, and that only a peer can supply it.
func (r *Recorder) Awaiting(file string) {
	if r != nil {
		r.logger.Warn("a file is damaged or missing, and will be repaired from a peer", "file", file)
	}
}

// unreadable logs and counts a block once, however often the block is read before its repair.
func (r *Recorder) unreadable(b block, cause error) {
	if r == nil {
		return
	}
	r.mu.Lock()
	known := r.logged[b]
	if !known {
		if len(r.logged) == maxRemembered {
			clear(r.logged)
		}
		r.logged[b] = true
		r.counts.UnreadableBlocks++
	}
	r.mu.Unlock()
	if !known {
		r.logger.Warn("the disk cannot read a block, which is treated as corrupt; check the disk", "file", b.file, "offset", b.offset, "error", cause)
	}
}

// Counts returns the totals so far.
func (r *Recorder) Counts() Counts {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.counts
}
