package idindex

import (
	"cmp"
	"slices"
	"testing"
)

func TestTheSorterYieldsEveryEntryInOrder(t *testing.T) {
	rng := newRand()
	for _, count := range []int{1, 2, 1<<partitionBits - 1, 1 << partitionBits, 70_000, 1 << 17} {
		ids := mixedIDs(rng, count)
		copy(ids[count/2:], slices.Repeat(ids[:1], min(count/2, 100)))
		list := idList{first: 1 << 40}
		list.append(7, ids)
		s := newSorter(&list, make([]key, count))
		for c := range classes {
			var got, want []entry
			for i, k := range list.keys {
				if k.class() == c {
					want = append(want, entry{k.hash(), list.first + uint64(i)})
				}
			}
			slices.SortStableFunc(want, func(a, b entry) int { return cmp.Compare(a.hash, b.hash) })
			source, held := s.cursor(c), s.ids(c)
			for number := source.next; number < source.end; number++ {
				got = s.appendPartition(got, number)
			}
			if !slices.Equal(got, want) || held != int64(len(want)) {
				t.Errorf("of %d ids, class %d: %d entries announced, and %d wrong ones given for %d", count, c, held, len(got), len(want))
			}
		}
	}
}
