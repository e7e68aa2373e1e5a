package storage

import (
	"bytes"
	"fmt"
	"io"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// A checkpoint writes every balance, so checkpoints are far apart, and to execute
// the log between two again takes seconds. But nearly all of that work is to find
// out what the segments already say: which operations were new, whose accounts they
// named and what came of them. So its owner has the store leave bookmarks. A restart
// moves the money as the records up to the last bookmark say, and executes only the
// entries after it.
//
// Nothing rests on a bookmark. The log is kept, and checked, from the checkpoint on,
// and if anything is amiss it is executed from there.

// A place is a bookmark that is not yet written.
type place struct {
	view          *view
	checkpointAge time.Duration
}

// Bookmark asks for one after the next entry that is executed. It never blocks.
func (s *Store) Bookmark() { s.bookmarkWanted.Store(true) }

func (s *Store) beginBookmark() {
	m := &s.machine
	s.drain(m.open)
	s.group.staged = append(s.group.staged, task{bookmark: &place{m.view(), m.checkpointAge}})
}

// writeBookmark comes after all earlier tasks. So the newest checkpoint is the one
// that it follows, and the segments since are on the disk.
func (s *Store) writeBookmark(p *place) error {
	f, v := &s.flusher, p.view
	b := &checkpoint.Bookmark{
		Manifest:      checkpoint.Manifest{Base: v.applied, Hash: v.hash, Settings: v.settings.Encode(), Oldest: 1},
		CheckpointAge: p.checkpointAge, EntryBytes: v.entryBytes, Open: checkpoint.OpenSegment{Count: v.open.Count, LastAge: v.open.LastAge},
	}
	if newest := s.lastWritten(); newest != nil {
		b.From, b.Manifest.Oldest = newest.Manifest, newest.manifest.End()
	}
	for _, each := range f.unlisted {
		b.Manifest.Segments = append(b.Manifest.Segments, checkpoint.Segment{Span: each.Span, Ref: *each.ref.Load()})
	}
	if f.segment != nil {
		var err error
		if b.Open.Stored, err = f.segment.Sync(); err != nil {
			return err
		}
	}
	b.Open.Rest = v.open.Rest(b.Open.Stored)
	return s.replaceBookmark(b)
}

func (s *Store) replaceBookmark(b *checkpoint.Bookmark) error {
	last := s.flusher.bookmark
	s.flusher.bookmark = b
	return b.WriteAfter(last, s.fs)
}

// redirectBookmark tells the last bookmark what a draft that it relies on is about
// to be called, so that there is no moment at which a crash would orphan it.
func (s *Store) redirectBookmark(ended *sealed) error {
	last := s.flusher.bookmark
	if last == nil || last.Manifest.End() != ended.First || last.Open.Stored == 0 {
		return nil
	}
	b := *last
	b.Open.Ended = s.flusher.segment.Ref()
	return s.replaceBookmark(&b)
}

// SkipToBookmark moves a store that has just been opened to its last bookmark that the log
// vouches for, if there is one and all that it needs is sound.
func (s *Store) SkipToBookmark(committed func(vsr.Point) bool) error {
	found, err := checkpoint.Bookmarks(s.fs, s.options.Repairs)
	if err != nil || s.machine.lacking != nil {
		return err
	}
	for _, b := range found {
		if b.From != s.State().Checkpoint.Manifest || !committed(b.Manifest.Base.Point) || !s.holdsSegments(b) {
			s.options.Probe("store: bookmark passed over")
			continue
		}
		if err = s.skipTo(b); isDamage(err) {
			s.options.Probe("store: damage on the way to a bookmark")
			s.options.Repairs.Record(checkpoint.Dir, "a segment that the bookmark needs is damaged; executing the log from the checkpoint")
			err = s.startOver()
		}
		s.view.Store(s.machine.view())
		return err
	}
	return nil
}

func (s *Store) holdsSegments(b *checkpoint.Bookmark) bool {
	for _, listed := range b.Manifest.Segments {
		if !s.blobs.Has(listed.Ref) {
			return false
		}
	}
	return true
}

// startOver goes back to the checkpoint. Apply will load its accounts again.
func (s *Store) startOver() (err error) {
	s.machine, s.flusher = newMachine(s.slabs), (flusher{})
	if s.shelf.newest != nil {
		s.machine, err = s.restore(s.shelf.newest)
	}
	return err
}

// skipTo changes nothing but the machine and the flusher until it has read everything.
func (s *Store) skipTo(b *checkpoint.Bookmark) error {
	index, err := s.openIndex(b.Manifest.Base.Roster.Log)
	if err != nil {
		return err
	}
	m, unindexed := &s.machine, make([][][16]byte, len(b.Manifest.Segments))
	for i, listed := range b.Manifest.Segments {
		if !s.covers(listed.First, listed.End()) {
			unindexed[i] = make([][16]byte, 0, listed.Count)
		}
		err := m.redo(s.blobs.Stream(listed.Ref), listed.Span, func(r *segment.Record) {
			if unindexed[i] != nil {
				unindexed[i] = append(unindexed[i], r.Op.ID)
			}
		})
		if err != nil {
			return err
		}
	}
	openIDs, err := s.reopenSegment(b)
	if err != nil {
		return err
	}
	if m.settings, err = DecodeSettings(b.Manifest.Settings); err != nil {
		return err
	}
	m.applied, m.hash = b.Manifest.Base, digest(b.Manifest.Hash)
	m.checkpointAge, m.entryBytes = b.CheckpointAge, b.EntryBytes

	for i, listed := range b.Manifest.Segments {
		s.flusher.unlisted = append(s.flusher.unlisted, m.list(listed))
		if unindexed[i] != nil {
			index.Add(uint64(listed.First), unindexed[i])
			index.Seal()
		}
	}
	index.Add(uint64(b.Manifest.End()), openIDs)
	s.flusher.bookmark = b
	s.drain(m.open)
	s.releaseStaged()
	s.options.Probe("store: skipped to a bookmark")
	return nil
}

// reopenSegment brings a bookmark's open segment back into memory, and returns its ids.
func (s *Store) reopenSegment(b *checkpoint.Bookmark) ([][16]byte, error) {
	m, open := &s.machine, b.Open
	span := segment.Span{First: b.Manifest.End(), Count: open.Count, Size: open.Stored + int64(len(open.Rest))}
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
			return nil, err
		}
		defer draft.Close()
		stored, s.flusher.inherited = draft, open.Stored
	}
	m.open = segment.NewBuilder(span.First, s.slabs)
	ids := make([][16]byte, 0, span.Count)
	err := m.redo(io.MultiReader(io.LimitReader(stored, open.Stored), bytes.NewReader(open.Rest)), span, func(r *segment.Record) {
		m.open.Append(&r.Op, r.Parties, r.Outcome, r.Time, open.LastAge)
		ids = append(ids, r.Op.ID)
	})
	return ids, err
}

func draftName(first ledger.Position) string { return fmt.Sprint("segment-", first) }

// redo changes the accounts as a segment's records say, and shows each to the caller.
func (m *machine) redo(r io.Reader, span segment.Span, also func(*segment.Record)) error {
	return segment.Scan(r, span, func(block []segment.Record) error {
		for i := range block {
			m.accounts.Touch(&block[i].Op, block[i].Parties)
		}
		for i := range block {
			record := &block[i]
			if record.Outcome == ledger.Applied && !m.accounts.Redo(&record.Op, record.Parties) {
				return segment.ErrDamaged
			}
			also(record)
		}
		return nil
	})
}
