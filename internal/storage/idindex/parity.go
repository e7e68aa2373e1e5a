package idindex

import (
	"crypto/subtle"
	"fmt"
)

// A run that is lost takes as long to make again as its segments take to read, and
// nothing is executed meanwhile. That may be a third of history, for one bad sector.
//
// So a run's blocks are dealt in turn into groups, and the last of each group is the
// exclusive or of the others. Any one block can then be made from the rest of its group.
// Neighbours are in different groups, so a stretch of bad sectors is no worse than one.
const (
	groupBlocks = 32
	// maxGroups bounds a builder's memory. Larger runs have larger groups.
	maxGroups = 1024
)

// A parity is the exclusive or of each group's blocks so far.
type parity []byte

func groupsFor(blocks int64) int64 { return min(ceilDivide(blocks, groupBlocks), maxGroups) }

// of returns the part for the group that a block is in.
func (p parity) of(block []byte, number int64) []byte {
	return p[number*int64(len(block))%int64(len(p)):][:len(block)]
}

func (p parity) add(block []byte, number int64) {
	sum := p.of(block, number)
	subtle.XORBytes(sum, sum, block)
}

// mend makes a rotten block again and writes it back, unless another in its group is rotten
// too. That needs no sync: if a crash undoes it or tears it, the block is mended again.
func (r *run) mend(block []byte, number int64) error {
	trailer := r.blocks() - 1
	if r.groups == 0 || number >= trailer {
		return r.rotten(number)
	}
	clear(block)
	other := buffer(r.blockBytes)
	for each := number % r.groups; each < trailer; each += r.groups {
		if each == number {
			continue
		}
		if err := r.readUnchecked(other, each); err != nil {
			return err
		} else if !r.sound(other, each) {
			return r.rotten(each)
		}
		subtle.XORBytes(block, block, other)
	}
	r.stamp(block, number)
	if _, err := r.file.WriteAt(block, number*int64(r.blockBytes)); err != nil {
		return err
	}
	r.repairs.Record(r.path(), fmt.Sprintf("made block %d again from parity", number))
	return nil
}
