package idindex

import "math/bits"

const (
	lineBytes = 64
	maxProbes = 7 // nine bits each, from one 64-bit product
	// maxFilterBits an id let through about one absent id in 10,000. That is more
	// than is usual, because a false alarm is a disk read on the serial path, and
	// costs as much as several thousand probes.
	maxFilterBits = 24
)

// A filter is a Bloom filter in which all of a key's bits share a cache line.
// It is the same in memory as on disk: whole blocks, each giving up its last line
// to the checksum. Lines are in order of hash, so a merge fills them in one sweep.
// The zero filter is one that is not in memory.
type filter struct {
	region
	blockBytes, blocks, linesPerBlock uint64
	probes                            int
}

// filterShape sizes a filter for a number of ids, within about maxBytes.
func filterShape(ids, maxBytes int64, blockBytes int) (blocks, probes int64) {
	if ids == 0 {
		return 0, 0
	}
	bitsPerBlock := int64(blockBytes-lineBytes) * 8
	blocks = max(min(ceilDivide(ids*maxFilterBits, bitsPerBlock), maxBytes/int64(blockBytes)), 1)
	best := (blocks*bitsPerBlock*2/3 + ids/2) / ids // a little under ln 2 for each bit an id
	return blocks, min(max(best, 1), maxProbes)
}

func ceilDivide(a, b int64) int64 { return (a + b - 1) / b }

func newFilter(s *section, blockBytes int) filter {
	return filter{
		region:     allocate(int(s.filterBlocks) * blockBytes),
		blockBytes: uint64(blockBytes), blocks: uint64(s.filterBlocks), linesPerBlock: uint64(blockBytes/lineBytes - 1),
		probes: int(s.probes),
	}
}

func (f *filter) resident() bool { return len(f.bytes) > 0 }

func (f *filter) line(hash key) *[lineBytes]byte {
	block, rest := bits.Mul64(uint64(hash), f.blocks)
	line, _ := bits.Mul64(rest, f.linesPerBlock)
	return (*[lineBytes]byte)(f.bytes[block*f.blockBytes+line*lineBytes:])
}

// pattern stirs a hash into the numbers of its bits within a line. Hashes that
// share a line differ only in their low bits, which must reach all of the result.
func pattern(hash key) uint64 {
	high, low := bits.Mul64(uint64(hash>>16)^0xa0761d6478bd642f, 0x9e3779b97f4a7c15)
	return (high ^ low) * 0xe7037ed1a0b428db
}

func (f *filter) add(hash key) {
	line, p := f.line(hash), pattern(hash)
	for range f.probes {
		line[p>>58] |= 1 << (p >> 55 & 7)
		p <<= 9
	}
}

// admits reports whether a line has all the bits of a pattern. It does not stop
// at the first clear bit, because the processor could not predict where that is.
func (f *filter) admits(line *[lineBytes]byte, p uint64) bool {
	all := byte(1)
	for range f.probes {
		all &= line[p>>58] >> (p >> 55 & 7)
		p <<= 9
	}
	return all != 0
}
