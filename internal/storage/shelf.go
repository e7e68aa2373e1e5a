package storage

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// A kept checkpoint is one whose manifest is in memory. It never changes, but for
// what an aim has loaded, which it hands on to the next.
type kept struct {
	Checkpoint
	manifest *checkpoint.Manifest
	state    []blob.Ref // the manifest and the accounts
	loader   *checkpoint.Loader
}

func keep(ref blob.Ref, m *checkpoint.Manifest) *kept {
	return &kept{
		Checkpoint: Checkpoint{Base: m.Base, Manifest: ref, Bytes: m.Bytes()},
		manifest:   m, state: append([]blob.Ref{ref}, m.State()...), loader: new(checkpoint.Loader),
	}
}

func (s *Store) load(manifest blob.Ref) (*kept, error) {
	m, err := checkpoint.Read(s.blobs, manifest)
	if err != nil {
		return nil, err
	}
	return keep(manifest, m), nil
}

func (k *kept) marker(copying bool) checkpoint.Marker {
	return checkpoint.Marker{Index: k.Base.Index, Manifest: k.Manifest, Copying: copying}
}

// large reports whether the checkpoint's log has been busy enough to be worth
// goroutines and memory spent ahead of need. The simulator's never have.
func (k *kept) large() bool { return k.manifest.End() > minSharedHistory }

// expired reports whether the checkpoint, which may be nil, has let go of all
// positions before end.
func (k *kept) expired(end ledger.Position) bool { return k != nil && end <= k.manifest.Oldest }

// The shelf holds the checkpoints that decide which blobs stay on the disk.
type shelf struct {
	newest   *kept
	previous *kept   // to start from if the newest rots
	aim      *kept   // being copied from peers
	pinned   []*kept // being copied by peers; once for each pin
	untidy   bool    // something has left the shelf since the last collection

	unconfirmed []*kept // written since the newest, oldest first; see [Store.Confirm]
	confirmed   *kept   // the one of those that Flush is to commit

	forgone ledger.Position // see Forgo
}

func (h *shelf) add(k *kept) {
	h.previous, h.newest = h.newest, k
	if h.aim != nil && h.aim.Base.Index <= k.Base.Index {
		h.aim = nil
	}
}

func (s *Store) newestAndAim() (newest, aim *kept) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shelf.newest, s.shelf.aim
}

// Pin keeps a checkpoint's manifest and accounts, but not its segments, until a
// matching Unpin or the end of the process. It reports false if it is too late.
func (s *Store) Pin(c Checkpoint) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, k := range s.shelf.whole() {
		if k.Checkpoint == c {
			s.shelf.pinned = append(s.shelf.pinned, k)
			return true
		}
	}
	return false
}

// Unpin undoes one Pin.
func (s *Store) Unpin(c Checkpoint) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := &s.shelf
	if i := slices.IndexFunc(h.pinned, func(k *kept) bool { return k.Checkpoint == c }); i >= 0 {
		k := h.pinned[i]
		h.pinned = slices.Delete(h.pinned, i, i+1)
		h.untidy = h.untidy || !slices.Contains(h.whole(), k)
	}
}

// whole lists the checkpoints whose accounts are on this disk.
func (h *shelf) whole() []*kept {
	return slices.DeleteFunc(append([]*kept{h.newest, h.previous}, h.pinned...), func(k *kept) bool { return k == nil })
}

// collect deletes every marker and blob that nothing needs. The caller holds
// s.writing. Markers go first, so that none outlives its blobs.
func (s *Store) collect() error {
	s.mu.Lock()
	s.shelf.untidy = false
	h, whole, tasks := s.shelf, s.shelf.whole(), slices.Clone(s.backlog.tasks)
	s.mu.Unlock()

	var markers []checkpoint.Marker
	for _, k := range [...]*kept{h.newest, h.previous, h.aim} {
		if k != nil {
			markers = append(markers, k.marker(k == h.aim))
		}
	}
	if err := checkpoint.Sweep(s.fs, markers); err != nil {
		return err
	}
	needed := s.neededSegments(&h)
	if h.aim != nil {
		whole = append(whole, h.aim)
	}
	for _, k := range slices.Concat(whole, h.unconfirmed) {
		for _, ref := range k.state {
			needed[ref.Hash] = true
		}
	}
	for _, t := range tasks {
		if t.checkpoint != nil {
			for _, part := range t.checkpoint.Manifest.Parts {
				needed[part.Terms.Hash], needed[part.Balances.Hash] = true, true
			}
		}
	}
	return s.blobs.Collect(func(hash blob.Hash) bool { return needed[hash] })
}

// neededSegments returns those of the newest checkpoint, those written since and
// those of the aim, less any that are forgone and that the aim has expired. So a
// segment goes only when a manifest on this disk records its expiry.
func (s *Store) neededSegments(h *shelf) map[blob.Hash]bool {
	needed := map[blob.Hash]bool{}
	spare := func(end ledger.Position) bool { return end <= h.forgone && h.aim.expired(end) }
	for _, k := range append([]*kept{h.newest, h.aim}, h.unconfirmed...) {
		if k == nil {
			continue
		}
		for _, listed := range k.manifest.Segments {
			if !spare(listed.End()) {
				needed[listed.Ref.Hash] = true
			}
		}
	}
	for _, each := range s.flusher.unlisted {
		if !spare(each.End()) {
			needed[each.ref.Load().Hash] = true
		}
	}
	return needed
}
