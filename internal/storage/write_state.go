package storage

import "github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"

// A pendingCheckpoint is a checkpoint that is not yet durable. [Store.WriteState] writes its parts, and then
// [Store.WriteHistory] writes its manifest, once its segments are durable too.
type pendingCheckpoint struct {
	checkpoint.Writer                  // Store.writingState guards it until hasParts, and then Store.writing
	expired           []*sealedSegment // the expired segments that it holds
	sealed            []*sealedSegment // the segments that it retains
	corruption        *Corruption      // is told if the state fails its checksum
	begun, hasParts   bool             // Store.mu guards them
}

// WriteState does one bounded step of a computation, or writes one part of a checkpoint. It may run
// beside [Store.WriteHistory], so that segments don't wait for it. Call it while [Status.StateDue].
func (s *Store) WriteState() error {
	s.writingState.Lock()
	defer s.writingState.Unlock()
	s.mu.Lock()
	next, due := s.backlog.nextForState()
	if next.checkpoint != nil {
		next.checkpoint.begun = true
	}
	s.mu.Unlock()

	switch {
	case !due:
		return nil
	case next.compute != nil:
		if !next.compute() {
			return nil
		}
	default:
		err := next.checkpoint.Step(s.blobs, s.lastManifest(), next.checkpoint.corruption.Report)
		if err != nil || next.checkpoint.More() {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if next.checkpoint != nil {
		next.checkpoint.hasParts = true
	} else {
		s.backlog.state.pop()
	}
	return nil
}

// lastManifest returns the manifest of the checkpoint before the one that is being written, or nil.
func (s *Store) lastManifest() *checkpoint.Manifest {
	if newest := s.LastWritten(); newest != nil {
		return newest.Contents
	}
	return nil
}

// dropBacklog abandons all unwritten work. The caller holds s.writing.
func (s *Store) dropBacklog() {
	s.flusher.abort()
	s.writingState.Lock()
	defer s.writingState.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.backlog = backlog{}
}
