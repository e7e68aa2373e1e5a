package statemachine

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// A checkpoint writes millions of balances, so checkpoints are far apart, and executing the log between
// two of them takes seconds. Nearly all of that time goes to finding out what the segments already
// say: which operations were new, which accounts they named, and what came of them. So a restart
// redoes the records up to the last bookmark, and executes only the entries after the bookmark.

// Bookmark asks for a bookmark after the next entry that is executed. It never blocks.
func (m *Machine) Bookmark() { m.bookmarkWanted.Store(true) }

// SetSettled gives later bookmarks their [checkpoint.Bookmark.Settled]. It never blocks.
func (m *Machine) SetSettled(settled vsr.Base) { m.settled.Store(&settled) }

// beginBookmark is given the latest entry of [Machine.SetSettled], or nil.
func (s *replicatedState) beginBookmark(settled *vsr.Base) {
	b := checkpoint.Bookmark{Manifest: s.manifest(), CheckpointAge: s.checkpointAge, EntryBytes: s.entryBytes}
	if settled != nil && settled.Roster.Version >= vsr.Version8 && settled.Index <= s.applied.Index {
		b.Settled = *settled
	}
	s.history.StageBookmark(b, s.chunkBytes())
}

// SkipToBookmark moves a machine that has just been opened to its newest usable bookmark, if it has
// one. The committed function says whether this disk's log shows an entry to be committed. If a
// segment on the way is damaged, the machine stays at its checkpoint.
func (m *Machine) SkipToBookmark(committed func(vsr.Point) bool) error {
	found, err := m.store.Bookmarks()
	if err != nil || m.state.unloaded != nil {
		return err
	}
	for _, b := range found {
		if !committed(b.Manifest.Base.Point) || !m.store.CanReplayTo(b) || hasCorruptSettings(b) {
			m.options.Probe("store: bookmark passed over")
			continue
		}
		err = m.state.skipTo(b)
		if err == nil {
			m.options.Probe("store: skipped to a bookmark")
		} else if storage.IsDamage(err) {
			m.options.Probe("store: damage on the way to a bookmark")
			m.options.Repairs.Record(checkpoint.Dir, "a segment that the bookmark needs is damaged; executing the log from the checkpoint")
			// The accounts are half changed. Apply will load them again.
			if m.state, err = m.stateAt(m.store.Newest()); err != nil {
				return err
			}
		}
		m.publish()
		return err
	}
	return nil
}

// hasCorruptSettings reports whether a bookmark's settings are invalid. No peer confirms a bookmark,
// so it may have been written from corrupt memory.
func hasCorruptSettings(b *checkpoint.Bookmark) bool {
	_, err := DecodeSettings(b.Manifest.Settings)
	return err != nil && !errors.Is(err, wire.ErrUnknownFormat)
}

// skipTo moves the state from its checkpoint to a bookmark. After an error the state must be
// discarded, but the store is unchanged.
func (s *replicatedState) skipTo(b *checkpoint.Bookmark) error {
	replay, err := s.history.ReplayTo(b, s.redo)
	if err != nil {
		return err
	}
	if s.settings, err = DecodeSettings(b.Manifest.Settings); err != nil {
		return err
	}
	s.applied = b.Manifest.Base
	s.hash = runningHash(b.Manifest.Hash)
	s.onAccountsRestored(&b.Manifest)
	s.checkpointAge = b.CheckpointAge
	s.entryBytes = b.EntryBytes
	s.history.Adopt(replay, s.chunkBytes())
	return nil
}

// redo changes the accounts as a segment's records say.
func (s *replicatedState) redo(replayed *storage.ReplayedSegment) error {
	var block recordList
	s.cuts.stagedTo = replayed.End()
	return segment.Scan(replayed.Contents, replayed.Span, block.replace, func() error {
		if !s.accounts.Redo(block) {
			return segment.ErrDamaged
		}
		for i := range block {
			r := &block[i]
			replayed.IDs = append(replayed.IDs, r.Op.Key())
			if replayed.Reopened {
				s.records.append(s.history.Open(), &r.Op, new(r.Verdict()), replayed.LastAge)
			}
		}
		if hasher := s.cuts.hasher; hasher != nil && !hashRecords(hasher.digest, block, s.accounts.Directory()) {
			return segment.ErrDamaged
		}
		return nil
	})
}
