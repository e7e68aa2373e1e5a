package idindex

import "sort"

// These describe an index that has settled, and were fitted to a scale model of billions of ids
// (journal/partitioned-id-index.md). One run holds nearly all ids, and a few young runs hold the rest.
const (
	settledYoungShare = 0.05 // ids in the young runs, as a share of the retained ids
	settledYoungRuns  = 6    // runs of equal size that would cost as many reads as the young runs do
	settledFilterUse  = 0.85 // share of the memory that holds filters of finished runs
)

// PredictReads returns the disk reads that one new random id costs, once an index with memoryBytes
// has settled with randomIDs retained. Multiply the result by the share of new ids that are random.
// Time-ordered ids cost almost no reads and no memory if they are sent when they are made.
func PredictReads(randomIDs, memoryBytes int64) float64 {
	if randomIDs <= 0 {
		return 0
	}
	// Each level gets one more filter in turn, wherever that saves the most reads for each bit.
	type level struct {
		ids, reads float64
		filters    int
	}
	old := &level{ids: float64(randomIDs), reads: 1}
	young := &level{ids: settledYoungShare * float64(randomIDs), reads: settledYoungRuns}
	for bits := 8 * settledFilterUse * float64(memoryBytes); bits > 0 && old.filters < maxFilters; {
		next := old
		if young.filters < maxFilters && young.reads/young.ids > old.reads/old.ids {
			next = young
		}
		wanted := filterBitsPerID * next.ids
		next.reads -= min(bits/wanted, 1) * next.reads * (1 - 1/filterGain)
		next.filters++
		bits -= wanted
	}
	return old.reads + young.reads
}

// MemoryFor is the inverse of [PredictReads]. It returns the least memory, in whole MiB, with which
// one new random id costs at most the given reads, or with which the index has all its filters.
func MemoryFor(randomIDs int64, reads float64) (bytes int64) {
	const mebibyte, maxBytesPerID = 1 << 20, 4
	most := int(max(randomIDs, 0)*maxBytesPerID/mebibyte) + 1
	return mebibyte * int64(sort.Search(most, func(n int) bool { return PredictReads(randomIDs, int64(n)*mebibyte) <= reads }))
}
