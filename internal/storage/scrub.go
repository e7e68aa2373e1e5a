package storage

import (
	"errors"
	"slices"
	"sort"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

// A damageList is the last answer of Damaged, with all that it depended on. To
// work it out afresh means asking after every segment.
type damageList struct {
	damageKey
	refs []blob.Ref
}

type damageKey struct {
	changes     uint64
	oldest      ledger.Position
	newest, aim *kept
}

// Damaged lists the retained segments, and the blobs of the newest checkpoint,
// that are known to be rotten or missing. One leaves the list as soon as the blob
// store holds it again.
func (s *Store) Damaged() []blob.Ref { return slices.Clone(s.damaged()) }

func (s *Store) damaged() []blob.Ref {
	for {
		key, v := s.damageKey()
		if last := s.damage.Load(); last != nil && last.damageKey == key {
			return last.refs
		}
		var refs []blob.Ref
		if key.newest != nil {
			refs = slices.DeleteFunc(slices.Clone(key.newest.state), s.blobs.Has)
		}
		for _, each := range v.sealed {
			if ref := each.ref.Load(); ref != nil && !key.aim.expired(each.End()) && !s.blobs.Has(*ref) {
				refs = append(refs, *ref)
			}
		}
		// A blob that was collected meanwhile would be a false alarm.
		if now, _ := s.damageKey(); len(refs) == 0 || now == key {
			s.damage.Store(&damageList{damageKey: key, refs: refs})
			return refs
		}
	}
}

func (s *Store) damageKey() (damageKey, *view) {
	changes := s.blobs.Changes()
	newest, aim := s.newestAndAim()
	v := s.view.Load()
	return damageKey{changes: changes, oldest: v.oldest(), newest: newest, aim: aim}, v
}

// A scrubber is a place in a round over the newest checkpoint, then the segments,
// then the index. What it walks changes under it, so it holds no lists.
type scrubber struct {
	part  int             // the next of the checkpoint's blobs
	next  ledger.Position // the next segment starts here or later
	index bool            // both are done

	blob  blob.Ref // the one being read
	chunk int
}

// Scrub reads about budgetBytes from the disk and verifies them, and reports
// whether that ended a round. What it finds appears in Damaged.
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
			s.options.Probe("store: the scrubber found rot")
		} else if err != nil && !isDamage(err) {
			return false, err
		}
		c.chunk, spent = c.chunk+1, spent+int64(length)
	}
	wrapped = true
	if index := s.index.get(); index != nil {
		wrapped, err = index.Scrub(budgetBytes) // Compact makes again what this drops
	}
	if wrapped {
		*c = scrubber{}
	}
	return wrapped, err
}

func (s *Store) nextToScrub() bool {
	c := &s.scrubber
	if newest, _ := s.newestAndAim(); c.next == 0 && newest != nil && c.part < len(newest.state) {
		c.blob, c.chunk, c.part = newest.state[c.part], 0, c.part+1
		return true
	}
	sealed := s.view.Load().sealed
	i := sort.Search(len(sealed), func(i int) bool { return sealed[i].First >= c.next })
	if i == len(sealed) || sealed[i].ref.Load() == nil {
		return false
	}
	c.blob, c.chunk, c.next = *sealed[i].ref.Load(), 0, sealed[i].End()
	return true
}
