package idindex

import (
	"crypto/subtle"
	"fmt"
)

// Parity lets a run repair a corrupt block in place, as RAID 5 does. Without it, one bad sector
// would lose the whole run. A run may span all of history, and nothing is executed until all of its
// segments have been read again.
//
// Between its two headers, a file is a sequence of stripes. A stripe has groupBlocks data blocks for
// each parity group, and then one parity block for each group. Only the last stripe may have less
// data. Block n of the file belongs to group n mod groups of its stripe, and a group's parity block
// is the XOR of its other blocks.
//
// So a repair takes at most groupBlocks reads, however large the run is. Adjacent blocks are in
// different groups, so a short stretch of bad sectors can be repaired too.
const (
	groupBlocks = 32
	// maxGroups is the most groups in a stripe, and so the longest stretch of bad blocks that can
	// be repaired: 256 KiB.
	maxGroups = 64
)

func groupsFor(dataBlocks int64) int64 {
	return min(max(ceilDivide(dataBlocks, groupBlocks), 1), maxGroups)
}

// stripeDataBlocks returns the number of data blocks in a full stripe.
func (r *run) stripeDataBlocks() int64 { return groupBlocks * r.groups }

// blocks returns the size of the file in blocks.
func (r *run) blocks() int64 {
	data := r.firstFilterBlock(classes)
	return 1 + data + ceilDivide(data, r.stripeDataBlocks())*r.groups + 1
}

// readData is like read, but it counts only data blocks, and skips the others.
func (r *run) readData(p []byte, dataBlock int64) error {
	for perStripe := r.stripeDataBlocks(); len(p) > 0; {
		blocks := min(int64(len(p)/r.blockBytes), perStripe-dataBlock%perStripe)
		if err := r.read(p[:blocks*int64(r.blockBytes)], 1+dataBlock+dataBlock/perStripe*r.groups); err != nil {
			return err
		}
		p, dataBlock = p[blocks*int64(r.blockBytes):], dataBlock+blocks
	}
	return nil
}

// A parityWriter computes the parity blocks of a file that is written in order.
type parityWriter struct {
	sums       []byte // one block for each group: the XOR of the group's blocks in this stripe
	dataBlocks int64  // data blocks in this stripe so far
	dueBlocks  int64  // parity blocks to write before any more data
}

// sum returns the parity of the group to which the block with this number belongs.
func (w *parityWriter) sum(block []byte, number int64) []byte {
	return w.sums[number*int64(len(block))%int64(len(w.sums)):][:len(block)]
}

// add takes note of a data block.
func (w *parityWriter) add(block []byte, number int64) {
	sum := w.sum(block, number)
	subtle.XORBytes(sum, sum, block)
	w.dataBlocks++
}

// endStripe makes the stripe's parity blocks due, unless the stripe is empty.
func (w *parityWriter) endStripe(groups int64) {
	if w.dataBlocks > 0 {
		w.dataBlocks, w.dueBlocks = 0, groups
	}
}

// take fills a block with the parity that is due.
func (w *parityWriter) take(block []byte, number int64) {
	sum := w.sum(block, number)
	copy(block, sum)
	clear(sum)
	w.dueBlocks--
}

// repairBlock recomputes a corrupt block, and writes the block back. It fails if another block of
// the group is corrupt too. The write needs no sync: if a crash loses it or tears it, the next read
// repairs the block again.
func (r *run) repairBlock(block []byte, number int64) error {
	source := "parity"
	if number == 0 || number == r.blocks()-1 {
		source = "the header's other copy"
		r.encodeHeader(block)
	} else if err := r.recompute(block, number); err != nil {
		return err
	}
	r.setChecksum(block, number)
	if _, err := r.file.WriteAt(block, number*int64(r.blockBytes)); err != nil {
		return err
	}
	r.repairs.Record(r.path(), fmt.Sprintf("made block %d again from %s", number, source))
	return nil
}

// recompute fills a block with the XOR of the other blocks of its group.
func (r *run) recompute(block []byte, number int64) error {
	stripeBlocks := r.stripeDataBlocks() + r.groups
	start := 1 + (number-1)/stripeBlocks*stripeBlocks
	end := min(start+stripeBlocks, r.blocks()-1)
	clear(block)
	other := buffer(r.blockBytes)
	for each := start + (number-start)%r.groups; each < end; each += r.groups {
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
	return nil
}
