package rebuild

import "github.com/klauspost/compress/s2"

// A copy is as fast as its link, so chunks travel compressed where that pays: by a
// quarter if memos are text, and not at all if they are random. Only the unpacked
// chunk is hashed and stored, so replicas need not agree on how to pack it.
const (
	// maxPackedRate is the pace at which packing takes about half a core, and beyond
	// which the link is no longer what is scarce.
	maxPackedRate = 200 << 20
	// After a chunk that shrinks by less than leastSaving, so many go untried.
	leastSaving = 0.05
	untried     = 15
	// maxSaving bounds what a flow counts on, and so how much it may ask for at once.
	maxSaving = 0.75
)

// A packer belongs to the Serve lane.
type packer struct{ skip int }

// pack returns what to send for a chunk that will leave at a rate, where zero is unlimited.
func (k *packer) pack(chunk []byte, rate int64) (data []byte, packed bool) {
	if rate == 0 || rate > maxPackedRate {
		return chunk, false
	}
	if k.skip > 0 {
		k.skip--
		return chunk, false
	}
	data = s2.Encode(nil, chunk)
	if float64(len(data)) < (1-leastSaving)*float64(len(chunk)) {
		return data, true
	}
	k.skip = untried
	return chunk, false
}

// size returns the length that the data should have once it is unpacked.
func (m pieceReply) size() int {
	if !m.Packed {
		return len(m.Data)
	}
	_, length := m.Blob.Chunk(m.Piece)
	return length
}

// unpacked returns the piece, or nothing if the data can't be that.
func (m pieceReply) unpacked() []byte {
	if !m.Packed {
		return m.Data
	}
	if length, err := s2.DecodedLen(m.Data); err != nil || length != m.size() {
		return nil
	}
	data, _ := s2.Decode(nil, m.Data) // nil on an error
	return data
}

func (f *flow) notePacking(onWire, size int) {
	if size > 0 {
		f.saving += (min(max(1-float64(onWire)/float64(size), 0), maxSaving) - f.saving) / 8
	}
}

// onWire returns how many bytes a chunk is likely to take.
func (f *flow) onWire(size int) int { return size - int(f.saving*float64(size)) }
