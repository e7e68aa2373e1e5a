package idindex

import (
	"errors"
	"math/bits"
)

// The index is most of a replica's memory, so most flipped bits land in it. A false negative would hide a
// payment from a look-up, which changes no state, and so no comparison with a peer could find that. The large
// structures therefore fail safe: one flipped bit can add candidates, but never removes one.
//
//   - Each word of a Bloom filter has a parity bit. A word that fails its parity rules nothing out.
//   - Each slot of a memtable has a parity bit. A search that meets a bad slot scans all the memtable's keys.
//   - A memtable's key matches an id if the two differ in at most one bit.
//   - A builder sums the entries that it writes, and discards the run unless its inputs had the same sum.
//   - Each key is computed twice, from separate copies of the seed (hasher.go).
//   - So is its slot in a memtable, and so are its page and its bits in the filters of a run (verify.go).
//   - The descriptions of runs, filters and memtables have check words (checkword.go).

// errCorruptBuffer reports that ids, or their description, changed in memory on the way into a run.
var errCorruptBuffer = errors.New("ids in memory fail their checksum")

// odd returns 1 if a word has an odd number of set bits, and otherwise 0. A sound word is even.
func odd(word uint64) uint64 { return uint64(bits.OnesCount64(word) & 1) }

// checksum returns what an entry adds to the sum of a run's entries.
func (e entry) checksum(c class) uint64 { return uint64(e.hash) + uint64(c) + e.position<<1 }

// noteCorruptMemory tells the operator, once for each process.
func (x *Index) noteCorruptMemory() {
	if !x.corruptMemory.Swap(true) {
		x.disk.repairs.Record(directory, "a bit of the id index has flipped in memory, and is worked around; check this machine's memory")
	}
}
