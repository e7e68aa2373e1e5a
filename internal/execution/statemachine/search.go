package statemachine

import (
	"cmp"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

const (
	// maxReaders is the queue depth that one search puts to the disk.
	maxReaders = 32
	// maxSearchWorkers bounds the goroutines that share one group's search. It leaves processors
	// for execution and for the replica's loop.
	maxSearchWorkers = 4
	// maxHeldRecords bounds the records that one search has in memory, to about 16 MB. A record
	// may be a thousand times as large as the operation that names it.
	maxHeldRecords = 1024
)

// A search is the working memory for finding operations by id.
type search struct {
	cached   bool // the search is for a look-up, and overlaps its reads through the page cache
	depth    int  // how many reads such a search has the disk work on, if above [vfs.ReadAheadDepth]
	inMemory bool // the search reads no disk, and proves nothing about the ids that it lists in undecided

	undecided  []undecidedID // in any order, and perhaps more than once
	keys       [][16]byte    // see [search.seek]
	candidates []candidate
	ahead      []*candidate // the candidates whose blocks are read ahead
	slow       []*candidate // the candidates that are read from the disk in parallel
	sample     [][16]byte   // the ids that are searched for first; see [Machine.search]
	sampleHits []sampleHit
	guessed    firstUse
	endings    bool // the keys are those of records that end holds, and not ids
}

// An undecidedID may be in history, at a position up to last.
type undecidedID struct {
	id   int // index among the ids
	last ledger.Position
}

// sought is the ids of a search. Two parties' ids may have the same key, so a record must have the party too.
type sought struct {
	keys  [][16]byte
	party func(i int) ledger.Party // nil if no id is a party's; it is asked only about a key that has been found
}

// pick returns the ids with some keys, which are evenly spaced among all.
func (s sought) pick(keys [][16]byte, first, stride int) sought {
	if s.party == nil {
		return sought{keys: keys}
	}
	return sought{keys, func(i int) ledger.Party { return s.party(first + i*stride) }}
}

// matches reports whether a record is the one that id i is meant to find.
func (m *search) matches(op *ledger.Op, ids sought, i int) bool {
	var party ledger.Party
	if ids.party != nil {
		party = ids.party(i)
	}
	return op.Key() == ids.keys[i] && op.Party == party && op.Kind.EndsHold() == m.endings
}

// A sampleHit is an id of the sample that was found in history.
type sampleHit struct {
	id       int // index among all the ids
	position ledger.Position
}

// A candidate is a position at which the index says that an id may be.
type candidate struct {
	id       int // index among the ids
	position ledger.Position

	first  firstUse // the result of reading the position; zero if it is thinned and has no receipt with the id
	err    error
	buffer [1]ledger.StoredRecord
}

// search is the deduplication look-up. For each id that history has at or after a position,
// it passes found the id's record or kept receipt. A nil error proves that the other ids are not there, and
// exactly-once execution rests on that proof.
//
// A batch that is sent again has its ids in the same order as history, and each id would cost two
// reads. So a sample of the ids is searched for first. After each hit, the next records of history are
// compared with the next ids. The ids for which that guess is wrong are left to the index.
func (m *Machine) search(memory *search, snap *snapshot, from ledger.Position, ids sought, found func(i int, first *firstUse)) error {
	if memory.inMemory || from >= snap.history.OpenStart() || len(ids.keys) < 2*m.options.Thresholds.SampleStrideIDs {
		return m.searchIndex(memory, snap, from, ids, found)
	}
	guessed, err := m.guess(memory, snap, from, ids, found)
	if err != nil {
		return err
	} else if guessed == nil {
		return m.searchIndex(memory, snap, from, ids, found)
	}
	m.options.Probe("store: repeated batch found from a sample")
	rest, indexes := without(ids, func(i int) bool { return guessed[i] })
	return m.searchIndex(memory, snap, from, rest, func(i int, first *firstUse) { found(indexes[i], first) })
}

// without returns the ids that are not to be omitted, and the index that each had in ids.
func without(ids sought, omitted func(i int) bool) (sought, []int) {
	var rest [][16]byte
	var indexes []int
	for i := range ids.keys {
		if !omitted(i) {
			rest, indexes = append(rest, ids.keys[i]), append(indexes, i)
		}
	}
	if ids.party == nil {
		return sought{keys: rest}, indexes
	}
	kept := indexes
	return sought{rest, func(i int) ledger.Party { return ids.party(kept[i]) }}, indexes
}

// guess searches for the sample, and for the ids that follow its hits. It returns which ids it has
// passed to found, or nil if there are none.
func (m *Machine) guess(memory *search, snap *snapshot, from ledger.Position, ids sought, found func(i int, first *firstUse)) (guessed []bool, err error) {
	stride := m.options.Thresholds.SampleStrideIDs
	memory.sample, memory.sampleHits = memory.sample[:0], memory.sampleHits[:0]
	for i := 0; i < len(ids.keys); i += stride {
		memory.sample = append(memory.sample, ids.keys[i])
	}
	err = m.searchIndex(memory, snap, from, ids.pick(memory.sample, 0, stride), func(i int, first *firstUse) {
		if first.Position >= snap.history.FirstRecord() {
			memory.sampleHits = append(memory.sampleHits, sampleHit{i * stride, first.Position})
		}
	})
	if err != nil {
		return nil, err
	}
	for _, hit := range memory.sampleHits {
		// Damage is ignored here. It matters only if the index leads to the same place.
		records, err := m.read(snap, nil, hit.position, min(stride, len(ids.keys)-hit.id), stride*ledger.MaxTransferBytes)
		if storage.IsFatal(err) {
			return nil, err
		}
		if len(records) < 2 || records[1].Op.Key() != ids.keys[hit.id+1] {
			continue // a single duplicate, and not a repeated batch
		}
		for k := range records {
			if i, record := hit.id+k, &records[k]; memory.matches(&record.Op, ids, i) && record.Expand(snap.accounts) {
				if guessed == nil {
					guessed = make([]bool, len(ids.keys))
				}
				guessed[i] = true
				memory.guessed.StoredRecord = *record
				found(i, &memory.guessed)
			}
		}
	}
	return guessed, nil
}

// searchIndex is search without guesses.
func (m *Machine) searchIndex(memory *search, snap *snapshot, from ledger.Position, ids sought, found func(i int, first *firstUse)) error {
	if from > snap.history.Last() {
		return nil
	}
	defer memory.release()
	if err := m.findCandidates(memory, snap, from, ids.keys); err != nil {
		return err
	}
	for candidates := range slices.Chunk(memory.candidates, maxHeldRecords) {
		m.readCandidates(memory, candidates, snap, ids.keys)
		if err := memory.report(candidates, snap, ids, found); err != nil {
			return err
		}
		clear(candidates)
	}
	return nil
}

// report passes found those of some candidates whose records match their ids.
func (m *search) report(candidates []candidate, snap *snapshot, ids sought, found func(i int, first *firstUse)) error {
	for i := range candidates {
		c := &candidates[i]
		if c.err != nil {
			return c.err
		}
		if c.first.Position != 0 && m.matches(&c.first.Op, ids, c.id) {
			if !c.first.Expand(snap.accounts) {
				return errUnknownOrdinal
			}
			found(c.id, &c.first)
		}
	}
	return nil
}

func (m *search) readAhead() int { return max(m.depth, vfs.ReadAheadDepth) }

func (m *search) release() {
	clear(m.candidates)
	m.candidates, m.ahead, m.slow = m.candidates[:0], m.ahead[:0], m.slow[:0]
}

// findCandidates asks the index, which answers only if it covers all the positions in question.
func (m *Machine) findCandidates(memory *search, snap *snapshot, from ledger.Position, ids [][16]byte) error {
	found := func(i int, position uint64) {
		memory.candidates = append(memory.candidates, candidate{id: i, position: ledger.Position(position)})
	}
	undecided := func(i int, last uint64) {
		memory.undecided = append(memory.undecided, undecidedID{i, ledger.Position(last)})
	}
	return m.store.FindCandidates(&snap.history, func(index *idindex.Index, last uint64) error {
		switch {
		case memory.inMemory:
			return index.FindInMemory(uint64(from), last, ids, found, undecided)
		case memory.cached:
			return index.FindCached(uint64(from), last, ids, memory.readAhead(), found)
		}
		return index.Find(uint64(from), last, ids, found)
	}, memory.release)
}

// readCandidates reads every candidate's record, and overlaps the reads that need the disk.
func (m *Machine) readCandidates(memory *search, candidates []candidate, snap *snapshot, ids [][16]byte) {
	memory.ahead, memory.slow = memory.ahead[:0], memory.slow[:0]
	coalesce := memory.cached && len(memory.candidates) > maxHeldRecords
	for i := range candidates {
		c := &candidates[i]
		switch {
		case memory.inMemory && snap.history.OnlyOnDisk(c.position, 0):
			memory.undecided = append(memory.undecided, undecidedID{c.id, c.position})
		case coalesce && c.position >= snap.history.FirstRecord() && snap.history.OnlyOnDisk(c.position, 0):
			memory.ahead = append(memory.ahead, c)
		case !snap.history.OnlyOnDisk(c.position, m.options.Thresholds.ParallelReadBytes):
			m.readCandidate(snap, c, ids)
		case memory.cached && c.position >= snap.history.FirstRecord():
			memory.ahead = append(memory.ahead, c)
		default:
			memory.slow = append(memory.slow, c)
		}
	}
	if coalesce {
		m.readByNeighbours(snap, memory.ahead, memory.readAhead(), ids)
	} else {
		position := func(i int) ledger.Position { return memory.ahead[i].position }
		m.store.ReadEach(&snap.history, len(memory.ahead), memory.readAhead(), position, func(i int) { m.readCandidate(snap, memory.ahead[i], ids) })
	}
	if len(memory.slow) > 0 {
		m.options.Scheduler.Parallel("reads of records", maxReaders, len(memory.slow), func(_, i int) { m.readCandidate(snap, memory.slow[i], ids) })
	}
}

// readByNeighbours coalesces the reads of a large look-up, which would otherwise read a block once for each of its records.
func (m *Machine) readByNeighbours(snap *snapshot, candidates []*candidate, depth int, ids [][16]byte) {
	slices.SortFunc(candidates, func(a, b *candidate) int { return cmp.Compare(a.position, b.position) })
	var groups [][]*candidate
	for len(candidates) > 0 {
		count := 1
		for count < len(candidates) && candidates[count].position-candidates[0].position < segment.BlockRecords {
			count++
		}
		groups, candidates = append(groups, candidates[:count]), candidates[count:]
	}
	position := func(i int) ledger.Position { return groups[i][0].position }
	m.store.ReadEach(&snap.history, len(groups), depth, position, func(i int) { m.readNeighbours(snap, groups[i], ids) })
}

// readNeighbours makes one read for candidates that are sorted by position. A candidate which that read
// does not serve is read alone, so damage fails only the candidates that need the damaged block.
func (m *Machine) readNeighbours(snap *snapshot, group []*candidate, ids [][16]byte) {
	from := group[0].position
	count := int(group[len(group)-1].position-from) + 1
	records, err := m.read(snap, nil, from, count, storage.ScanBytes)
	for i, c := range group {
		repeated := i > 0 && group[i-1].position == c.position // two results must not share a record's memory
		switch k := int(c.position - from); {
		case storage.IsFatal(err):
			c.err = err
		case k >= len(records) || repeated:
			m.readCandidate(snap, c, ids)
		default:
			c.first.StoredRecord = records[k]
			c.first.Detach()
		}
	}
}

func (m *Machine) readCandidate(snap *snapshot, c *candidate, ids [][16]byte) {
	if c.position < snap.history.FirstRecord() {
		receipt, found, err := m.store.FindKept(&snap.history, c.position, &ids[c.id])
		c.err = err
		if found {
			m.options.Probe("store: kept receipt found")
			c.first = keptUse(&receipt)
		}
		return
	}
	c.err = m.store.ReadRecord(&snap.history, c.position, c.decode)
}

// decode is a [segment.Decoder] for the candidate's record. It keeps none of the block's memory.
func (c *candidate) decode(b segment.Block) (rest []byte, ok bool) {
	records := recordList(c.buffer[:0])
	rest, ok = records.decode(b)
	if ok {
		c.first.StoredRecord = records[0]
		c.first.Detach()
	}
	return rest, ok
}
