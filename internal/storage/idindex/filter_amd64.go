package idindex

import "golang.org/x/sys/cpu"

// vectorEntries is how many entries [addVectorsToBlock] takes in one turn of its loop.
const vectorEntries = 8

func addToBlock(words []uint64, multiplier uint64, entries []entry) {
	if count := len(entries) &^ (vectorEntries - 1); count > 0 && len(words) > 0 && cpu.X86.HasAVX2 {
		addVectorsToBlock(words, multiplier, entries[:count])
		entries = entries[count:]
	}
	addEachToBlock(words, multiplier, entries)
}

// addVectorsToBlock is [addEachToBlock] in AVX2. Neither slice may be empty, and entries must be a multiple of [vectorEntries].
//
//go:noescape
func addVectorsToBlock(words []uint64, multiplier uint64, entries []entry)
