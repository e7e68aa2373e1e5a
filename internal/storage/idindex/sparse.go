package idindex

import (
	"slices"
)

// A sparseList holds entries whose positions are not consecutive.
type sparseList struct {
	entries [classes][]entry
	times   timeline // of the time-ordered ids
	latest  int      // the guess for [timeline.addNear]
	sum     uint64   // of the entries' checksums, as the keys were computed
}

// add appends an id, if it belongs in a partition.
func (l *sparseList) add(h *hasher, id *[16]byte, position uint64, p partition) {
	k := h.keyOf(id)
	if p != unpartitioned && k.partition() != p {
		return
	}
	e := entry{k.hash(), position}
	l.sum += e.checksum(k.class())
	l.entries[k.class()] = append(l.entries[k.class()], e)
	if k.class() == timeOrdered {
		l.latest = l.times.addNear(l.latest, dateOf(id))
	}
}

// source groups the entries of a class by the slices of a [merger], with a counting sort. They must all be in its partition.
func (l *sparseList) source(c class, m *merger) source {
	prefixBits, shift := m.partition.prefixBits(), 64-m.sliceBits
	next := make([]int, 1<<m.sliceBits+1)
	for _, e := range l.entries[c] {
		next[e.hash<<prefixBits>>shift+1]++
	}
	for i := 1; i < len(next); i++ {
		next[i] += next[i-1]
	}
	grouped := make(groupedSource, len(l.entries[c]))
	for _, e := range l.entries[c] {
		slot := &next[e.hash<<prefixBits>>shift]
		grouped[*slot] = e
		*slot++
	}
	return &grouped
}

// A groupedSource is a source of entries that are in order of slice.
type groupedSource []entry

func (s *groupedSource) appendSlice(entries []entry, lastHash key) ([]entry, error) {
	count := slices.IndexFunc(*s, func(e entry) bool { return e.hash > lastHash })
	if count < 0 {
		count = len(*s)
	}
	entries, *s = append(entries, (*s)[:count]...), (*s)[count:]
	return entries, nil
}

// ScanKept durably indexes the positions of a thinned segment. The function scan must pass take
// every id that those positions have kept. If the ids are from a peer's checkpoint, comparedEnd is as
// for [Index.ScanCopy]. Otherwise it is zero.
func (x *Index) ScanKept(comparedEnd uint64, thinned ThinnedSegment, scan func(take func(id *[16]byte, position uint64)) error) error {
	first, end := thinned.First, thinned.End
	positions := span{first, end}
	if x.onDisk(positions) {
		return nil
	}
	list := sparseList{entries: [classes][]entry{
		random: make([]entry, 0, thinned.IDs-thinned.TimeOrderedIDs), timeOrdered: make([]entry, 0, thinned.TimeOrderedIDs),
	}}
	if err := scan(func(id *[16]byte, position uint64) { list.add(&x.disk.hasher, id, position, unpartitioned) }); err != nil {
		return err
	}
	return x.ingest(first, func() (*builder, error) {
		b := &builder{inputSum: list.sum}
		var ids [classes]int64
		for c := range classes {
			ids[c] = int64(len(list.entries[c]))
			b.mergers[c] = merger{partition: unpartitioned, sliceBits: sliceBitsFor(ids[c])}
			b.mergers[c].sources = []source{list.source(c, &b.mergers[c])}
		}
		x.mu.RLock()
		b.run = x.layOut(positions, unpartitioned, ids)
		x.mu.RUnlock()
		b.run.thinnedEnd, b.run.cleanEnd = end, end
		b.noteOrigin(comparedEnd != 0, comparedEnd)
		return b, x.begin(b, ids, list.times)
	})
}
