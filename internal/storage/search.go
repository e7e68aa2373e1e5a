package storage

import (
	"bytes"
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

const (
	// maxReaders is the queue depth that one search puts to the disk.
	maxReaders = 32
	// minParallelBytes keeps reads of tiny segments, the simulator's, in a fixed order.
	minParallelBytes = 1 << 20

	// sampleStride is how far apart the ids are that are sought first; see search.
	sampleStride = 64

	// These say when, and how far, one group's search is shared; see examine.
	minSharedHistory = 1 << 20
	minShareIDs      = 1024
	maxShares        = 4 // leaves processors for execution and the loop
)

// A search is the working memory for finding operations by id.
type search struct {
	candidates []candidate
	slow       []*candidate // those that are on disk
	sample     [][16]byte
	leads      []lead
}

// A lead is where history has an id of the sample.
type lead struct {
	id       int
	position ledger.Position
}

// A candidate is a position at which the index thinks that an id may be.
type candidate struct {
	id       int
	position ledger.Position

	record [1]segment.Record
	err    error
}

// search passes found the record of each id that a view has at or after a retained
// position. Returning nil proves that it has none of the others there.
// Exactly-once rests on that.
//
// A batch that is sent again has its ids in the order that history has them, and each
// would cost two reads. So a sample is sought first, and whatever follows each hit in
// history is tried on the ids that follow it. A wrong guess only leaves those to the index.
func (s *Store) search(memory *search, v *view, from ledger.Position, ids [][16]byte, found func(i int, record *segment.Record)) error {
	if from >= v.open.First || len(ids) < 2*sampleStride {
		return s.searchIndex(memory, v, from, ids, found)
	}
	guessed, err := s.guess(memory, v, from, ids, found)
	if err != nil {
		return err
	} else if guessed == nil {
		return s.searchIndex(memory, v, from, ids, found)
	}
	rest, places := without(ids, func(i int) bool { return guessed[i] })
	return s.searchIndex(memory, v, from, rest, func(i int, record *segment.Record) { found(places[i], record) })
}

// without returns the ids that are not to be omitted, and where each was.
func without(ids [][16]byte, omitted func(i int) bool) (rest [][16]byte, places []int) {
	for i := range ids {
		if !omitted(i) {
			rest, places = append(rest, ids[i]), append(places, i)
		}
	}
	return rest, places
}

// guess returns which ids it has found, or nil if no guess came off.
func (s *Store) guess(memory *search, v *view, from ledger.Position, ids [][16]byte, found func(i int, record *segment.Record)) (guessed []bool, err error) {
	memory.sample, memory.leads = memory.sample[:0], memory.leads[:0]
	for i := 0; i < len(ids); i += sampleStride {
		memory.sample = append(memory.sample, ids[i])
	}
	err = s.searchIndex(memory, v, from, memory.sample, func(i int, record *segment.Record) {
		memory.leads = append(memory.leads, lead{i * sampleStride, record.Position})
	})
	if err != nil {
		return nil, err
	}
	for _, l := range memory.leads {
		// Damage matters only if the index, too, leads there.
		records, err := s.read(v, nil, l.position, min(sampleStride, len(ids)-l.id), sampleStride*ledger.MaxOpBytes)
		if isFatal(err) {
			return nil, err
		}
		if len(records) < 2 || records[1].Op.ID != ids[l.id+1] {
			continue // a lone retry
		}
		for k := range records {
			if i, record := l.id+k, &records[k]; record.Op.ID == ids[i] && record.Complete(v.accounts) == nil {
				if guessed == nil {
					guessed = make([]bool, len(ids))
				}
				guessed[i] = true
				found(i, record)
			}
		}
	}
	return guessed, nil
}

// searchIndex is search without guesses.
func (s *Store) searchIndex(memory *search, v *view, from ledger.Position, ids [][16]byte, found func(i int, record *segment.Record)) error {
	if from > v.last() {
		return nil
	}
	defer memory.release()
	if err := s.findCandidates(memory, v, from, ids); err != nil {
		return err
	}
	s.readCandidates(memory, v)
	for i := range memory.candidates {
		c := &memory.candidates[i]
		if c.err != nil {
			return c.err
		}
		if record := &c.record[0]; record.Op.ID == ids[c.id] {
			if err := record.Complete(v.accounts); err != nil {
				return asDamage(err)
			}
			found(c.id, record)
		}
	}
	return nil
}

func (m *search) release() {
	clear(m.candidates)
	m.candidates, m.slow = m.candidates[:0], m.slow[:0]
}

// findCandidates asks the index, which answers only if it covers all that is asked.
func (s *Store) findCandidates(memory *search, v *view, from ledger.Position, ids [][16]byte) error {
	for {
		err := s.index.get().Find(uint64(from), uint64(v.last()), ids, func(i int, position uint64) {
			memory.candidates = append(memory.candidates, candidate{id: i, position: ledger.Position(position)})
		})
		if !errors.Is(err, idindex.ErrDamaged) {
			return err
		}
		if !s.indexed(v) { // or else it has been mended this very moment
			return s.whyUnindexed(v)
		}
		memory.release()
	}
}

// readCandidates reads every candidate's record, and waits for the disk only once.
func (s *Store) readCandidates(memory *search, v *view) {
	for i := range memory.candidates {
		c := &memory.candidates[i]
		if c.position < v.open.First {
			if holder := v.holder(c.position); holder.Size >= minParallelBytes && holder.image.Load() == nil {
				memory.slow = append(memory.slow, c)
				continue
			}
		}
		s.readCandidate(v, c)
	}
	if len(memory.slow) > 0 {
		work.Parallel(maxReaders, len(memory.slow), func(_, i int) { s.readCandidate(v, memory.slow[i]) })
	}
}

func (s *Store) readCandidate(v *view, c *candidate) {
	records, err := s.read(v, c.record[:0], c.position, 1, 0)
	copy(c.record[:], records)
	// The memo would keep its whole block in memory until the search ended.
	c.record[0].Op.Memo = bytes.Clone(c.record[0].Op.Memo)
	c.err = err
}
