//go:build !amd64

package idindex

func addToBlock(words []uint64, multiplier uint64, entries []entry) {
	addEachToBlock(words, multiplier, entries)
}
