package idindex

import (
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// Parity lets a run repair a corrupt block in place, as RAID 6 does. Without it, one bad sector
// would lose the whole run. A run may span all of history, and nothing is executed until all of its
// segments have been read again.
//
// Between its two headers, a file is a sequence of stripes. A stripe has its data blocks, and then
// one parity block for every dataPerParity of them. Only the last stripe may have less data. The
// blocks of a stripe are dealt in turn into groups, and each group is a Reed-Solomon code word. So a
// group can lose as many blocks as it has parity blocks, which is four in all but the smallest runs.
//
// A repair is one read of a stripe, which has at most 8 MiB of data however large the run is.
// Adjacent blocks are in different groups, so a stretch of bad sectors can be repaired too.
const (
	dataPerParity = 32
	// maxGroupParity is the most parity blocks in a group. With one, 200 flipped bits in an index of
	// 45 MB lost a quarter of the runs that spanned all of history.
	maxGroupParity = 4
	// maxStripeParity is the most parity blocks in a stripe, and so the longest stretch of bad
	// blocks that can be repaired: 256 KiB.
	maxStripeParity = 64
)

// A parityLayout is the number of parity blocks in each stripe of a run.
type parityLayout int64

// layoutFor returns the layout for a run with about so many data blocks.
func layoutFor(dataBlocks int64) parityLayout {
	l := parityLayout(min(max(ceilDivide(dataBlocks, dataPerParity), 1), maxStripeParity))
	return parityLayout(ceilDivide(int64(l), l.groupParity()) * l.groupParity())
}

func (l parityLayout) valid() bool {
	return 1 <= l && l <= maxStripeParity && int64(l)%l.groupParity() == 0
}

func (l parityLayout) stripeParity() int64 { return int64(l) }
func (l parityLayout) stripeData() int64   { return int64(l) * dataPerParity }
func (l parityLayout) groupParity() int64  { return min(int64(l), maxGroupParity) }
func (l parityLayout) groupData() int64    { return l.groupParity() * dataPerParity }
func (l parityLayout) groups() int64       { return int64(l) / l.groupParity() }

// code returns the Reed-Solomon code of a group. Its data blocks that a short stripe lacks are zeros.
func (l parityLayout) code() reedsolomon.Encoder { return codes()[l.groupParity()-1] }

var codes = sync.OnceValue(func() (codes [maxGroupParity]reedsolomon.Encoder) {
	for i := range codes {
		var err error
		codes[i], err = reedsolomon.New((i+1)*dataPerParity, i+1,
			reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
		if err != nil {
			panic("idindex: " + err.Error())
		}
	}
	return codes
})

// blocks returns the size of the file in blocks.
func (r *run) blocks() int64 {
	data := r.firstFilterBlock(classes)
	return 1 + data + ceilDivide(data, r.parity.stripeData())*r.parity.stripeParity() + 1
}

// readData is like read, but it counts only data blocks, and skips the others.
func (r *run) readData(p []byte, dataBlock int64) error {
	for perStripe := r.parity.stripeData(); len(p) > 0; {
		blocks := min(int64(len(p)/r.blockBytes), perStripe-dataBlock%perStripe)
		if err := r.read(p[:blocks*int64(r.blockBytes)], r.blockOf(dataBlock)); err != nil {
			return err
		}
		p, dataBlock = p[blocks*int64(r.blockBytes):], dataBlock+blocks
	}
	return nil
}

// blockOf returns a data block's number in the file.
func (r *run) blockOf(dataBlock int64) int64 {
	return 1 + dataBlock + dataBlock/r.parity.stripeData()*r.parity.stripeParity()
}

// A parityWriter computes the parity blocks of a file that is written in order. The blocks that it
// is given have zeros in place of their checksums.
type parityWriter struct {
	parityLayout
	sums       [][][]byte // by group: the parity of the group's data blocks so far
	dataBlocks int64      // data blocks in this stripe so far
	dueBlocks  int64      // parity blocks to write before any more data
}

func newParityWriter(l parityLayout, blockBytes int) parityWriter {
	w := parityWriter{parityLayout: l, sums: make([][][]byte, l.groups())}
	for group := range w.sums {
		for range l.groupParity() {
			w.sums[group] = append(w.sums[group], make([]byte, blockBytes))
		}
	}
	return w
}

// wantsData reports whether the file's next block may be a data block.
func (w *parityWriter) wantsData() bool { return w.dueBlocks == 0 && w.dataBlocks < w.stripeData() }

// add takes note of a data block.
func (w *parityWriter) add(block []byte) error {
	group, shard := w.dataBlocks%w.groups(), w.dataBlocks/w.groups()
	w.dataBlocks++
	return w.code().EncodeIdx(block, int(shard), w.sums[group])
}

// take ends the stripe's data, and fills a block with the next parity. It reports false if the
// stripe is empty.
func (w *parityWriter) take(block []byte) bool {
	if w.dataBlocks == 0 {
		return false
	}
	if w.dueBlocks == 0 {
		w.dueBlocks = w.stripeParity()
	}
	taken := w.stripeParity() - w.dueBlocks
	sum := w.sums[(w.dataBlocks+taken)%w.groups()][taken/w.groups()]
	copy(block, sum)
	clear(sum)
	w.dueBlocks--
	if w.dueBlocks == 0 {
		w.dataBlocks = 0
	}
	return true
}

// repairBlock recomputes a corrupt block, and writes the block back. It fails if too many blocks of
// the group are corrupt. The write needs no sync: if a crash loses it or tears it, the next read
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

// recompute decodes a block from the other blocks of its group.
func (r *run) recompute(block []byte, number int64) error {
	l := r.parity
	stripeBlocks := l.stripeData() + l.stripeParity()
	start := 1 + (number-1)/stripeBlocks*stripeBlocks
	end := min(start+stripeBlocks, r.blocks()-1)
	shardOf := func(number int64) int64 {
		if firstParity := end - l.stripeParity(); number >= firstParity {
			return l.groupData() + (number-firstParity)/l.groups()
		}
		return (number - start) / l.groups()
	}
	shards, zeros := make([][]byte, l.groupData()+l.groupParity()), make([]byte, r.blockBytes)
	for i := range shards {
		shards[i] = zeros
	}
	stripe := buffer(int(end-start) * r.blockBytes)
	if err := r.readUnchecked(stripe, start); err != nil {
		return err
	}
	for each := start + (number-start)%l.groups(); each < end; each += l.groups() {
		other := stripe[int(each-start)*r.blockBytes:][:r.blockBytes]
		shards[shardOf(each)] = nil
		if r.checksumOK(other, each) {
			clear(other[r.blockBytes-checksumBytes:])
			shards[shardOf(each)] = other
		}
	}
	if l.code().Reconstruct(shards) != nil {
		return r.checksumError(number)
	}
	copy(block, shards[shardOf(number)])
	return nil
}
