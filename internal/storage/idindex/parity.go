package idindex

import (
	"crypto/subtle"
	"fmt"
)

// Parity lets a run repair a corrupt block in place, as RAID 5 does. Without it, one bad sector
// would lose the whole run. A run may hold a third of history, and nothing is executed until all of
// its segments have been read again.
//
// Block n belongs to parity group n mod groups, and the last block of each group is the XOR of the
// others. So any one block can be computed from the rest of its group. Adjacent blocks are in
// different groups, so a short stretch of bad sectors can be repaired too. The trailer is in no
// group.
const (
	// groupBlocks is the usual number of blocks that one parity block protects.
	groupBlocks = 32
	// maxGroups bounds a builder's memory. Larger runs have larger groups.
	maxGroups = 1024
)

// A parity holds one block for each group: the XOR of the group's blocks so far.
type parity []byte

func groupsFor(blocks int64) int64 { return min(ceilDivide(blocks, groupBlocks), maxGroups) }

// of returns the parity of the group to which the block with this number belongs.
func (p parity) of(block []byte, number int64) []byte {
	return p[number*int64(len(block))%int64(len(p)):][:len(block)]
}

func (p parity) add(block []byte, number int64) {
	sum := p.of(block, number)
	subtle.XORBytes(sum, sum, block)
}

// repairBlock recomputes a corrupt block from its group, and writes the block back. It fails if
// another block of the group is corrupt too. The write needs no sync: if a crash loses it or tears
// it, the next read repairs the block again.
func (r *run) repairBlock(block []byte, number int64) error {
	trailer := r.blocks() - 1
	if r.groups == 0 || number >= trailer {
		return r.checksumError(number)
	}
	clear(block)
	other := buffer(r.blockBytes)
	for each := number % r.groups; each < trailer; each += r.groups {
		if each == number {
			continue
		}
		if err := r.readUnchecked(other, each); err != nil {
			return err
		} else if !r.checksumOK(other, each) {
			return r.checksumError(each)
		}
		subtle.XORBytes(block, block, other)
	}
	r.setChecksum(block, number)
	if _, err := r.file.WriteAt(block, number*int64(r.blockBytes)); err != nil {
		return err
	}
	r.repairs.Record(r.path(), fmt.Sprintf("made block %d again from parity", number))
	return nil
}
