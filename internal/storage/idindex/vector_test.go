package idindex

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestABlockGetsTheBitsThatASearchTests(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for count := range 100 {
		entries, multiplier := make([]entry, count), multipliers[count%maxFilters]
		got := make([]uint64, []int{31, 511}[count%2])
		want := slices.Clone(got)
		for i := range entries {
			entries[i] = entry{key(rng.Uint64()).hash(), rng.Uint64()}
			word, mask := locateInBlock(entries[i].hash, multiplier, uint64(len(want)))
			want[word] |= mask
		}
		addToBlock(got, multiplier, entries)
		for i := range got {
			got[i] &^= 1 << filterParityBit
		}
		if !slices.Equal(got, want) {
			t.Fatalf("%d entries gave %x, want %x", count, got, want)
		}
	}
}

func BenchmarkAddToBlock(b *testing.B) {
	entries, words := make([]entry, 384), make([]uint64, 511)
	for i := range entries {
		entries[i].hash = key(rand.Uint64()).hash()
	}
	for name, add := range map[string]func([]uint64, uint64, []entry){"portable": addEachToBlock, "best": addToBlock} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				add(words, multipliers[0], entries)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(entries)), "ns/id")
		})
	}
}
