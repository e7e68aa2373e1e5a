// Package repair holds what all of a replica's files share in dealing with a bad disk: one
// way to meet an unreadable sector, and one record of every repair.
//
// The repairs themselves belong to the packages that own the files.
package repair

import (
	"log/slog"
	"sync"
)

// maxRemembered bounds the unreadable blocks that a Recorder knows to have logged.
const maxRemembered = 4096

// A Recorder logs and counts a replica's unreadable blocks and its repairs. It is safe
// for concurrent use. A nil Recorder records nothing.
type Recorder struct {
	logger *slog.Logger

	mu     sync.Mutex
	counts Counts
	logged map[block]bool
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

// Record notes that damage to a file has been dealt with. The remedy says how.
func (r *Recorder) Record(file, remedy string) {
	if r == nil {
		return
	}
	r.mu.Lock()
	r.counts.Repairs++
	r.mu.Unlock()
	r.logger.Warn("repaired damage on this disk", "file", file, "remedy", remedy)
}

// Awaiting notes a damaged or missing file that only a peer can supply.
func (r *Recorder) Awaiting(file string) {
	if r != nil {
		r.logger.Warn("a file is damaged or missing, and will be repaired from a peer", "file", file)
	}
}

// unreadable notes a block once, although it may be read many times before it is repaired.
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
