package storage

import (
	"errors"
	"slices"
	"sort"

	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

// A damageList caches the answer of Damaged, which takes a look at every segment to compute.
type damageList struct {
	damageKey
	refs []blob.Ref
}

// A damageKey is all that the answer of Damaged depends on.
type damageKey struct {
	changes        uint64 // see [blob.Store.Changes]
	oldest         Position
	newest, target *OpenCheckpoint
}

// Damaged lists the retained segments, and the blobs of the newest checkpoint, that are known to
// be corrupt or missing. A blob leaves the list as soon as the blob store holds it again.
func (s *Store) Damaged() []blob.Ref { return slices.Clone(s.damaged()) }

// DamagedCount returns len(s.Damaged()), without a copy.
func (s *Store) DamagedCount() int { return len(s.damaged()) }

func (s *Store) damaged() []blob.Ref {
	for {
		key, h := s.damageKey()
		if last := s.damage.Load(); last != nil && last.damageKey == key {
			return last.refs
		}
		var refs []blob.Ref
		if key.newest != nil {
			refs = slices.DeleteFunc(slices.Clone(key.newest.StateBlobs), s.blobs.Has)
		}
		for _, each := range h.sealed {
			if ref := each.ref.Load(); ref != nil && !key.target.expired(each.End()) && !s.blobs.Has(*ref) {
				refs = append(refs, *ref)
			}
		}
		// If the key has changed, garbage collection may have deleted a blob, which is no damage.
		if now, _ := s.damageKey(); len(refs) == 0 || now == key {
			s.damage.Store(&damageList{damageKey: key, refs: refs})
			return refs
		}
	}
}

func (s *Store) damageKey() (damageKey, *History) {
	changes := s.blobs.Changes()
	newest, target := s.newestAndTarget()
	h := s.history.Load()
	return damageKey{changes: changes, oldest: h.Oldest(), newest: newest, target: target}, h
}

// A scrubber is a cursor in a pass over the newest checkpoint, then the segments, and then the
// index. All three change during a pass, so the cursor holds no lists.
type scrubber struct {
	part  int      // index of the checkpoint's next blob
	next  Position // the next segment starts here or later
	index bool     // the pass has reached the id index

	blob  blob.Ref // the blob that is being read
	chunk int      // index of its next chunk
}

// Scrub reads about budgetBytes from the disk and verifies them. It reports whether it has
// finished a pass over everything. The corruption that it finds appears in Damaged.
func (s *Store) Scrub(budgetBytes int64) (wrapped bool, err error) {
	c := &s.scrubber
	for spent := int64(0); !c.index; {
		if c.chunk >= c.blob.Chunks() || !s.blobs.Has(c.blob) {
			c.index = !s.nextToScrub()
			continue
		}
		if spent > 0 && spent >= budgetBytes {
			return false, nil
		}
		_, length := c.blob.Chunk(c.chunk)
		if _, err := s.blobs.ReadChunk(c.blob, c.chunk); errors.Is(err, blob.ErrDamaged) {
			s.options.Probe("store: the scrubber found corruption")
		} else if err != nil && !IsDamage(err) {
			return false, err
		}
		c.chunk++
		spent += int64(length)
	}
	wrapped = true
	if index := s.Index(); index != nil {
		wrapped, err = index.Scrub(budgetBytes) // Compact rebuilds any file that this drops
	}
	if wrapped {
		*c = scrubber{}
	}
	return wrapped, err
}

// nextToScrub moves the scrubber to the next blob, and reports false if there is none.
func (s *Store) nextToScrub() bool {
	c := &s.scrubber
	if newest := s.Newest(); c.next == 0 && newest != nil && c.part < len(newest.StateBlobs) {
		c.blob, c.chunk = newest.StateBlobs[c.part], 0
		c.part++
		return true
	}
	sealed := s.history.Load().sealed
	i := sort.Search(len(sealed), func(i int) bool { return sealed[i].First >= c.next })
	if i == len(sealed) || sealed[i].ref.Load() == nil {
		return false
	}
	c.blob, c.chunk = *sealed[i].ref.Load(), 0
	c.next = sealed[i].End()
	return true
}
