package storage

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// A bookmark records how far history had come at some entry between two checkpoints. A restart
// can then replay the records up to the bookmark, which is much quicker than executing their
// entries again. Correctness never depends on a bookmark: the log is kept from the checkpoint on,
// and is checked and executed from there if anything is wrong.

// A pendingBookmark is a bookmark that Flush has yet to write.
type pendingBookmark struct {
	checkpoint.Bookmark
	open segment.Image // the open segment as it was at the bookmark's entry
}

// StageBookmark stages a bookmark at the end of this history. The caller sets CheckpointAge,
// EntryBytes, and the manifest's Base, Hash and Settings.
func (a *Appender) StageBookmark(b checkpoint.Bookmark, chunkBytes int) {
	a.StageWrites(chunkBytes)
	a.staged = append(a.staged, task{bookmark: &pendingBookmark{Bookmark: b, open: a.open.Image()}})
}

// writeBookmark runs after all earlier tasks. So the bookmark follows the checkpoint that was
// written last, and all the segments since that checkpoint are on disk.
func (s *Store) writeBookmark(pending *pendingBookmark) error {
	f, b := &s.flusher, new(pending.Bookmark)
	b.Manifest.Oldest = 1
	if newest := s.LastWritten(); newest != nil {
		b.From = newest.Manifest
		b.Manifest.Oldest = newest.Contents.End()
	}
	b.Manifest.Segments = listed(f.sinceCheckpoint)
	b.Open = checkpoint.OpenSegment{Count: pending.open.Count, LastAge: pending.open.LastAge}
	if f.segment != nil {
		var err error
		if b.Open.Stored, err = f.segment.Sync(); err != nil {
			return err
		}
	}
	b.Open.Rest = pending.open.Rest(b.Open.Stored)
	return s.replaceBookmark(b)
}

// replaceBookmark spares the bookmark that a restart would use. None that follows an unconfirmed checkpoint is of use yet.
func (s *Store) replaceBookmark(b *checkpoint.Bookmark) error {
	spared := cmp.Or(s.flusher.fallback, s.flusher.bookmark)
	s.flusher.bookmark = b
	return b.WriteAfter(spared, s.fs)
}

// redirectBookmark runs just before a segment's draft file is renamed to its final name. If the
// last bookmark relies on that draft, the bookmark is written again with the final name too.
// Whenever a crash comes, the bookmark can then find the segment.
func (s *Store) redirectBookmark(ended *sealedSegment) error {
	last := s.flusher.bookmark
	if last == nil || last.Manifest.End() != ended.First || last.Open.Stored == 0 {
		return nil
	}
	b := *last
	b.Open.Ended = s.flusher.segment.Ref()
	return s.replaceBookmark(&b)
}

// LastBookmark returns the latest bookmark since the last written checkpoint, or nil. It waits
// for Flush.
func (s *Store) LastBookmark() *checkpoint.Bookmark {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.flusher.bookmark
}

// Bookmarks returns the intact bookmarks on the disk, newest first.
func (s *Store) Bookmarks() ([]*checkpoint.Bookmark, error) {
	return checkpoint.Bookmarks(s.fs, s.options.Repairs)
}

// CanReplayTo reports whether a bookmark follows the newest checkpoint, and all the sealed
// segments that the bookmark lists are on disk.
func (s *Store) CanReplayTo(b *checkpoint.Bookmark) bool {
	if b.From != s.Status().Checkpoint.Manifest {
		return false
	}
	return !slices.ContainsFunc(b.Manifest.Segments, func(each checkpoint.Segment) bool { return !s.blobs.Has(each.Ref) })
}

// A ReplayedSegment is one segment on the way from a checkpoint to a bookmark.
type ReplayedSegment struct {
	segment.Span
	// Contents is for [segment.Scan].
	Contents io.Reader
	// IDs must have the id of every record appended to it.
	IDs [][16]byte
	// Reopened says that this is the open segment, to which every record must be appended again.
	Reopened bool
}

// A Replay is history that has been read up to a bookmark, but not yet adopted.
type Replay struct {
	bookmark   *checkpoint.Bookmark
	sealedIDs  [][][16]byte // for each sealed segment
	openIDs    [][16]byte
	draftBytes int64 // of the open segment, which its draft file already has
}

// ReplayTo passes replay each segment from the newest checkpoint to a bookmark, in order. The
// store must have just been resumed. After an error the caller must discard the Appender, but the
// store and its index are unchanged.
func (a *Appender) ReplayTo(b *checkpoint.Bookmark, replay func(*ReplayedSegment) error) (*Replay, error) {
	s := a.store
	if _, err := s.OpenIndex(b.Manifest.Base.Roster.Log); err != nil {
		return nil, err
	}
	r := &Replay{bookmark: b}
	for _, each := range b.Manifest.Segments {
		sealed := ReplayedSegment{Span: each.Span, Contents: s.blobs.Stream(each.Ref), IDs: make([][16]byte, 0, each.Count)}
		if err := replay(&sealed); err != nil {
			return nil, err
		}
		r.sealedIDs = append(r.sealedIDs, sealed.IDs)
	}
	return r, a.replayOpenSegment(r, replay)
}

// replayOpenSegment brings a bookmark's open segment back into memory. The start of the segment
// is in a draft file or a finished blob, and the rest is in the bookmark itself.
func (a *Appender) replayOpenSegment(r *Replay, replay func(*ReplayedSegment) error) error {
	s, open := a.store, r.bookmark.Open
	span := segment.Span{
		First: r.bookmark.Manifest.End(), Count: open.Count, Size: open.Stored + int64(len(open.Rest)), LastAge: open.LastAge,
	}
	var stored io.Reader = bytes.NewReader(nil)
	switch {
	case open.Stored == 0:
	case s.blobs.Has(open.Ended):
		s.options.Probe("store: a bookmark's open segment had ended")
		stored = s.blobs.Stream(open.Ended)
	default:
		s.options.Probe("store: a bookmark's open segment was a draft")
		draft, err := s.blobs.StreamDraft(draftName(span.First), open.Stored)
		if err != nil {
			return err
		}
		defer draft.Close()
		stored = draft
		r.draftBytes = open.Stored
	}
	a.open = segment.NewBuilder(span.First, s.slabs)
	reopened := ReplayedSegment{
		Span:     span,
		Contents: io.MultiReader(io.LimitReader(stored, open.Stored), bytes.NewReader(open.Rest)),
		IDs:      make([][16]byte, 0, span.Count),
		Reopened: true,
	}
	err := replay(&reopened)
	r.openIDs = reopened.IDs
	return err
}

// Adopt makes the replayed segments part of history and of the id index. Whatever the index had for their
// positions came from a copy, whose target may have thinned those positions, or be on another branch of the log.
func (a *Appender) Adopt(r *Replay, chunkBytes int) {
	s, index := a.store, a.store.Index()
	for i, each := range r.bookmark.Manifest.Segments {
		s.flusher.sinceCheckpoint = append(s.flusher.sinceCheckpoint, a.addWritten(each))
		index.Add(uint64(each.First), r.sealedIDs[i])
		index.Seal()
	}
	index.Add(uint64(r.bookmark.Manifest.End()), r.openIDs)
	s.flusher.bookmark = r.bookmark
	s.flusher.inheritedBytes = r.draftBytes
	a.StageWrites(chunkBytes)
	a.Submit()
}

func draftName(first Position) string { return fmt.Sprint("segment-", first) }
