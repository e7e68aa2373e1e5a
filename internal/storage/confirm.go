package storage

import (
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// A checkpoint is made from memory, and memory can be corrupt. So a replica's checkpoint is
// committed in two steps, as the stable checkpoints of PBFT are. First its blobs are written,
// and it is unconfirmed. It gets its marker only after another replica has computed the same
// manifest, whose hash covers every byte of the state.
//
// Everything that relies on a checkpoint looks for the marker: a restart, an offer to a peer,
// the trimming of the log and the deletion of expired segments. So a wrong checkpoint is never
// loaded or copied, and the last confirmed one, with the log after it, is always there
// for [Store.RollBack].

// Confirm says that another replica has computed the same checkpoint at an entry. Flush will
// commit that checkpoint. Confirm never blocks.
func (s *Store) Confirm(index vsr.Index) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, open := range s.checkpoints.unconfirmed {
		if open.Base.Index == index {
			s.checkpoints.confirmed = open
		}
	}
}

// lastWritten returns the newest checkpoint, whether it is confirmed or not. It may be nil.
func (set *checkpointSet) lastWritten() *OpenCheckpoint {
	if n := len(set.unconfirmed); n > 0 {
		return set.unconfirmed[n-1]
	}
	return set.newest
}

// LastWritten returns the newest checkpoint that is durable, whether it is confirmed or not. It may be nil.
func (s *Store) LastWritten() *OpenCheckpoint {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.checkpoints.lastWritten()
}

// commitCheckpoint gives a checkpoint its marker, and drops any earlier ones that are unconfirmed.
func (s *Store) commitCheckpoint(open *OpenCheckpoint) error {
	if err := s.mark(open); err != nil {
		return err
	}
	s.mu.Lock()
	set := &s.checkpoints
	set.add(open)
	set.unconfirmed = slices.Clone(set.unconfirmed[slices.Index(set.unconfirmed, open)+1:])
	if set.confirmed == open {
		set.confirmed = nil
	}
	set.needsGC = true
	s.mu.Unlock()
	s.flusher.fallback = nil
	if s.flusher.bookmark != nil { // the bookmark is newer than this checkpoint, so it stays
		return s.settleIndex(open)
	}
	return errors.Join(s.settleIndex(open), checkpoint.DropBookmarks(s.fs))
}

// RollBack returns to the newest committed checkpoint. It discards all that was derived from later
// entries: bookmarks, unwritten and unconfirmed work, and ids in the index. It must not run beside
// Compact.
//
// The restore function is given that checkpoint, or nil if there is none. It must start a new
// [Appender] from the checkpoint, and publish the Appender's history.
func (s *Store) RollBack(restore func(*OpenCheckpoint) error) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := errors.Join(checkpoint.DropBookmarks(s.fs), s.fs.SyncDir(checkpoint.Dir)); err != nil {
		return err
	}
	if err := restore(s.Newest()); err != nil {
		return err
	}
	s.options.Probe("store: rolled back")
	s.dropBacklog()
	s.mu.Lock()
	s.checkpoints.unconfirmed, s.checkpoints.confirmed = nil, nil
	s.checkpoints.needsGC = true
	s.mu.Unlock()
	return s.forgetRolledBack()
}
