package storage

import (
	"errors"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// A checkpoint is made from memory, and memory can be corrupt. So a replica's checkpoint is
// committed in two steps, as the stable checkpoints of PBFT are. First its blobs are written,
// and it is unconfirmed. It gets its marker only after another replica has computed the same
// manifest, whose hash covers every byte of the state.
//
// Everything that relies on a checkpoint goes by the marker: a restart, an offer to a peer,
// the trimming of the log and the deletion of expired segments. So a wrong checkpoint is never
// loaded or copied, and the last confirmed one, with the log after it, is always there
// for [Store.RollBack].

// Confirm says that another replica has computed the same checkpoint at an entry. Flush will
// commit that checkpoint. Confirm never blocks.
func (s *Store) Confirm(index vsr.Index) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, k := range s.shelf.unconfirmed {
		if k.Base.Index == index {
			s.shelf.confirmed = k
		}
	}
}

// ConfirmAccounts says that another replica has opened the same first count accounts.
// [Store.Shorten] uses only their ordinals, since every replica would execute a wrong one.
func (s *Store) ConfirmAccounts(count int64) { s.vouchedAccounts.Store(count) }

// lastWritten returns the newest checkpoint, whether it is confirmed or not. It may be nil.
func (h *shelf) lastWritten() *kept {
	if n := len(h.unconfirmed); n > 0 {
		return h.unconfirmed[n-1]
	}
	return h.newest
}

func (s *Store) lastWritten() *kept {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shelf.lastWritten()
}

// commitCheckpoint gives a checkpoint its marker, and drops any earlier ones that are unconfirmed.
func (s *Store) commitCheckpoint(k *kept) error {
	if err := checkpoint.Mark(s.fs, k.marker(false)); err != nil {
		return err
	}
	s.mu.Lock()
	h := &s.shelf
	h.add(k)
	h.unconfirmed = slices.Clone(h.unconfirmed[slices.Index(h.unconfirmed, k)+1:])
	if h.confirmed == k {
		h.confirmed = nil
	}
	h.untidy = true
	s.mu.Unlock()
	if s.flusher.bookmark != nil { // it was written after this checkpoint
		return s.settleIndex(k)
	}
	return errors.Join(s.settleIndex(k), checkpoint.DropBookmarks(s.fs))
}

// RollBack returns to the newest confirmed checkpoint, or to the empty log if there is none. It
// discards all that was derived from later entries, in memory and on disk. The caller then
// applies those entries again. RollBack belongs on Apply's lane, and must not run beside Compact.
//
// If the checkpoint's accounts have rotted, Apply returns [ErrDamaged] until they are repaired.
func (s *Store) RollBack() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := errors.Join(checkpoint.DropBookmarks(s.fs), s.fs.SyncDir(checkpoint.Dir)); err != nil {
		return err
	}
	restored := newMachine(s.slabs)
	if newest, _ := s.newestAndAim(); newest != nil {
		var err error
		if restored, err = s.restore(newest); err != nil {
			return err
		}
	}
	// Certificates that were revoked since the checkpoint stay revoked meanwhile.
	if _, version := s.Revocations(); version == s.machine.settings.Version {
		s.aimedSettings.Store(new(s.machine.settings))
	}
	s.executing.Lock()
	s.machine = restored
	s.view.Store(s.machine.view())
	s.executing.Unlock()

	s.options.Probe("store: rolled back")
	s.flusher.abort()
	s.mu.Lock()
	s.backlog, s.shelf.unconfirmed, s.shelf.confirmed, s.shelf.untidy = backlog{}, nil, nil, true
	s.mu.Unlock()
	if index := s.index.get(); index != nil {
		if err := index.Truncate(uint64(restored.open.Span().First)); err != nil {
			return err
		}
	}
	err := s.regainAccounts()
	s.previews.drop(^vsr.Index(0))
	if errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}
