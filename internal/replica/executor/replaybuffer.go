package executor

import (
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// A replayBuffer is a read buffer for the log on disk. It holds each read until its entries have been executed.
// A job stops short at every step of a thinning and at every checkpoint, and reading the rest again would then be most of a replay's work.
type replayBuffer struct {
	reads [][]*vsr.Entry // none is empty
}

func (b *replayBuffer) add(entries []*vsr.Entry) {
	if len(entries) > 0 {
		b.reads = append(b.reads, entries)
	}
}

// after returns the rest of the read that has the entry after an index, or nil.
func (b *replayBuffer) after(index vsr.Index) []*vsr.Entry {
	for _, read := range b.reads {
		if first := read[0].Index; first <= index+1 && index < read[len(read)-1].Index {
			return read[index+1-first:]
		}
	}
	return nil
}

// dropThrough forgets the reads that end at or before an index.
func (b *replayBuffer) dropThrough(index vsr.Index) {
	b.reads = slices.DeleteFunc(b.reads, func(read []*vsr.Entry) bool { return read[len(read)-1].Index <= index })
}
