package idindex

import (
	"slices"
)

// A sparseList holds entries whose positions are not consecutive.
type sparseList struct {
	entries [classes][]entry
	times   timeline // of the time-ordered ids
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
		l.times.add(timeBucketOf(id))
	}
}

// source sorts the entries of a class, which are all in one partition, for a [merger].
func (l *sparseList) source(c class, p partition) source {
	return new(sortedSource(new(merger).sort(l.entries[c], p.prefixBits())))
}

// A sortedSource is a source of entries that are in order of hash.
type sortedSource []entry

func (s *sortedSource) appendSlice(entries []entry, lastHash key) ([]entry, error) {
	count := slices.IndexFunc(*s, func(e entry) bool { return e.hash > lastHash })
	if count < 0 {
		count = len(*s)
	}
	entries, *s = append(entries, (*s)[:count]...), (*s)[count:]
	return entries, nil
}

// ScanKept durably indexes the thinned positions from first to before end. The function scan must pass take
// every id that those positions have kept. If the ids are from a peer's checkpoint, comparedEnd is as
// for [Index.ScanCopy]. Otherwise it is zero.
func (x *Index) ScanKept(comparedEnd, first, end uint64, scan func(take func(id *[16]byte, position uint64)) error) error {
	positions := span{first, end}
	if x.onDisk(positions) {
		return nil
	}
	var list sparseList
	if err := scan(func(id *[16]byte, position uint64) { list.add(&x.disk.hasher, id, position, unpartitioned) }); err != nil {
		return err
	}
	return x.ingest(first, func() (*builder, error) {
		b := &builder{inputSum: list.sum}
		var ids [classes]int64
		for c := range classes {
			ids[c] = int64(len(list.entries[c]))
			b.mergers[c] = merger{sources: []source{list.source(c, unpartitioned)}, partition: unpartitioned, sliceBits: sliceBitsFor(ids[c])}
		}
		x.mu.RLock()
		b.run = x.layOut(positions, unpartitioned, ids)
		x.mu.RUnlock()
		b.run.thinnedEnd, b.run.cleanEnd = end, end
		b.noteOrigin(comparedEnd != 0, comparedEnd)
		return b, x.begin(b, ids, list.times)
	})
}
