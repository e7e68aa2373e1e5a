package storage

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

// A search is the working memory for finding operations by id.
type search struct {
	candidates []candidate
	records    []segment.Record
}

// A candidate is a position at which the index thinks that an id may be.
type candidate struct {
	id       int
	position ledger.Position
}

// search passes found the record of each id that a view retains. Returning nil
// proves that it retains none of the others. Exactly-once rests on that.
func (s *Store) search(memory *search, v *view, ids [][16]byte, found func(i int, record *segment.Record)) error {
	if v.oldest() > v.last() {
		return nil
	}
	if err := s.findCandidates(memory, v, ids); err != nil {
		return err
	}
	for _, c := range memory.candidates {
		var err error
		if memory.records, err = s.read(v, memory.records[:0], c.position, 1, 0); err != nil {
			return err
		}
		if record := &memory.records[0]; record.Op.ID == ids[c.id] {
			if err := record.Complete(v.accounts); err != nil {
				return asDamage(err)
			}
			found(c.id, record)
		}
	}
	return nil
}

// findCandidates asks the index, which answers only if it covers the whole view.
func (s *Store) findCandidates(memory *search, v *view, ids [][16]byte) error {
	for {
		memory.candidates = memory.candidates[:0]
		err := s.index.get().Find(uint64(v.oldest()), uint64(v.last()), ids, func(i int, position uint64) {
			memory.candidates = append(memory.candidates, candidate{id: i, position: ledger.Position(position)})
		})
		if !errors.Is(err, idindex.ErrDamaged) {
			return err
		}
		if !s.indexed(v) { // or else it has been mended this very moment
			return s.whyUnindexed(v)
		}
	}
}
