package idindex

import (
	"cmp"
	"slices"
	"testing"
)

func TestAMergerYieldsEveryEntryInOrder(t *testing.T) {
	rng := newRand()
	byHash := func(a, b entry) int { return cmp.Compare(a.hash, b.hash) }
	byPosition := func(a, b entry) int { return cmp.Compare(a.position, b.position) }
	for _, count := range []int{1, 2, 1<<sliceIDBits - 1, 1 << sliceIDBits, 70_000, 1 << 17} {
		ids := mixedIDs(rng, count)
		copy(ids[count/2:], slices.Repeat(ids[:1], min(count/2, 100)))
		list := idList{first: 1 << 40}
		list.append(&hasher{seeds: [3]uint64{7, 7, 7}}, ids)
		sliced := sliceList(&list, make([]key, count))
		for c := range classes {
			var got, want []entry
			for i, k := range list.keys {
				if k.class() == c {
					want = append(want, entry{k.hash(), list.first + uint64(i)})
				}
			}
			m := merger{sources: []source{listSource{sliced, c}}, partition: unpartitioned, sliceBits: sliced.sliceBits}
			for check(t, m.refill()); len(m.ready) > 0; check(t, m.refill()) {
				got, m.ready = append(got, m.ready...), nil
			}
			sorted := slices.IsSortedFunc(got, byHash)
			slices.SortFunc(got, byPosition)
			if !sorted || !slices.Equal(got, want) || sliced.ids(c) != int64(len(want)) {
				t.Errorf("of %d ids, class %d: %d entries announced, and %d wrong ones given for %d", count, c, sliced.ids(c), len(got), len(want))
			}
		}
	}
}

func TestAPageKeepsTheLongestOffsets(t *testing.T) {
	rng, p := newRand(), make(page, 256)
	for number := range unpartitioned + 1 {
		codec := (&run{span: span{first: 1 << 50}, partition: number, blockBytes: 256}).codec()
		for _, offset := range []uint64{0, 1<<32 - 1, rng.Uint64N(number.maxSpan()), number.maxSpan()} {
			e := entry{number.firstHash() | key(rng.Uint64())>>number.prefixBits()&hashMask, 1<<50 + offset}
			codec.set(p, 3, e)
			if got := codec.get(p, 3); got != e {
				t.Errorf("partition %d: stored %x, and read %x", number, e, got)
			}
		}
	}
}
