package storage

import (
	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// A task is one of four things that Apply asks of Flush.
type task struct {
	write      []byte // the next bytes of the segment that is being written
	first      ledger.Position
	chunkBytes int

	commit *sealed // all of this segment's bytes have come

	checkpoint *frozen
	bookmark   *place
}

// A frozen checkpoint is one that is not yet durable.
type frozen struct {
	checkpoint.Writer
	sealed     []*sealed
	corruption *corruption
}

// A backlog is the tasks that are not finished. They are done in order, so a
// checkpoint's segments are durable before it is.
type backlog struct {
	tasks       []task
	bytes       int64
	checkpoints int

	// While a checkpoint is being written no bytes leave the backlog. If that is full,
	// execution would stop for all that time, which on a slow disk is over a second.
	// So each part lends it a little room, which the next segments' writes take back.
	lent int64
}

// maxFrozen bounds the copies of the balances that are alive. Execution waits
// only if one checkpoint is still unwritten when the next falls due.
const maxFrozen = 2

func (b *backlog) push(t task) {
	b.tasks = append(b.tasks, t)
	b.count(t, 1)
}

func (b *backlog) pop() {
	b.count(b.tasks[0], -1)
	b.lent = max(b.lent-int64(len(b.tasks[0].write))/2, 0)
	b.tasks[0], b.tasks = task{}, b.tasks[1:]
}

func (b *backlog) count(t task, sign int) {
	b.bytes += int64(sign * len(t.write))
	if t.checkpoint != nil {
		b.checkpoints += sign
	}
}

func (s *Store) backlogFull() bool {
	s.mu.Lock()
	full := s.backlog.bytes > s.options.MemoryBytes/2+s.backlog.lent || s.backlog.checkpoints >= maxFrozen
	s.mu.Unlock()
	if full {
		s.options.Probe("store: execution waits for the disk")
	}
	return full
}

// A flusher is what Flush keeps from one step to the next.
type flusher struct {
	segment   *blob.Writer
	unlisted  []*sealed            // written since the newest checkpoint
	cached    []*sealed            // on disk and still in memory, oldest first
	bookmark  *checkpoint.Bookmark // the last since that checkpoint
	inherited int64                // how much of the next segment an earlier process has written
}

func (f *flusher) abort() {
	if f.segment != nil {
		f.segment.Abort()
	}
	*f = flusher{}
}

// Flush does one bounded step toward making history and checkpoints durable, or
// toward deleting what is no longer needed. Call it while [State.FlushDue].
func (s *Store) Flush() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	var next task
	if len(s.backlog.tasks) > 0 {
		next = s.backlog.tasks[0]
	}
	untidy, confirmed := s.shelf.untidy, s.shelf.confirmed
	s.mu.Unlock()

	var err error
	switch {
	case confirmed != nil:
		return s.commitCheckpoint(confirmed)
	case untidy:
		return s.collect()
	case next.write != nil:
		err = s.writeSegment(next)
	case next.commit != nil:
		err = s.commitSegment(next.commit)
	case next.bookmark != nil:
		err = s.writeBookmark(next.bookmark)
	case next.checkpoint == nil:
		return nil
	case next.checkpoint.More():
		return s.writePart(next.checkpoint)
	default:
		err = s.writeManifest(next.checkpoint)
	}
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.backlog.pop()
	return nil
}

func (s *Store) writeSegment(t task) (err error) {
	f := &s.flusher
	if f.segment == nil {
		if f.segment, err = s.blobs.Draft(draftName(t.first), t.chunkBytes, f.inherited); err != nil {
			return err
		}
		f.inherited = 0
	}
	s.slabs.Replace(t.write)
	_, err = f.segment.Write(t.write)
	return err
}

func (s *Store) commitSegment(ended *sealed) error {
	f := &s.flusher
	if err := s.redirectBookmark(ended); err != nil {
		return err
	}
	ref, err := f.segment.Commit()
	if err != nil {
		return err
	}
	ended.ref.Store(&ref)
	f.segment, f.unlisted, f.cached = nil, append(f.unlisted, ended), append(f.cached, ended)

	// The oldest stays if half of it fits: segments end a little past their
	// nominal size, and an allowance of two should hold two.
	size := int64(0)
	for _, each := range f.cached {
		size += each.Size
	}
	for len(f.cached) > 0 && size-f.cached[0].Size/2 > s.options.MemoryBytes/2 {
		f.cached[0].image.Store(nil)
		size, f.cached = size-f.cached[0].Size, f.cached[1:]
	}
	return nil
}

func (s *Store) writePart(f *frozen) error {
	var earlier []checkpoint.Part
	if newest := s.lastWritten(); newest != nil {
		earlier = newest.manifest.Parts
	}
	if err := f.WritePart(s.blobs, earlier); err != nil {
		return err
	}
	most, part := s.options.MemoryBytes/16, f.Manifest.Parts[len(f.Manifest.Parts)-1]
	f.corruption.report(f.Accounts.Verify(part.Accounts))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.backlog.lent = min(s.backlog.lent+most*int64(part.Accounts)/int64(f.Accounts.Len()), most)
	return nil
}

func (s *Store) writeManifest(f *frozen) error {
	for _, each := range f.sealed {
		f.Manifest.Segments = append(f.Manifest.Segments, checkpoint.Segment{Span: each.Span, Ref: *each.ref.Load()})
	}
	ref, err := f.Finish(s.blobs)
	if err != nil {
		return err
	}
	k := keep(ref, new(f.Manifest))
	s.flusher.unlisted, s.flusher.bookmark = nil, nil
	s.mu.Lock()
	s.shelf.unconfirmed = append(s.shelf.unconfirmed, k)
	s.mu.Unlock()
	if s.options.AwaitConfirmation {
		return nil
	}
	return s.commitCheckpoint(k)
}
