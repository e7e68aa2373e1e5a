package rebuild

import (
	"sync/atomic"

	"github.com/klauspost/compress/s2"
)

const (
	// maxCompressedRate is the highest rate at which chunks are compressed, in bytes a second.
	// Compression then takes about half a core. At higher rates the link is not the bottleneck.
	maxCompressedRate = 200 << 20
	// After a chunk that shrinks by less than the fraction minSaving, the next skippedChunks
	// are sent without trying to compress them.
	minSaving     = 0.05
	skippedChunks = 15
)

// A compressor compresses chunks for the wire, when that pays. A copy is usually limited by its
// link, and compression saves about a quarter if memos are text, though nothing if they are random.
// Only the original chunk is hashed and stored, so replicas need not agree on how to compress.
//
// A compressor is safe for concurrent use.
type compressor struct {
	skip atomic.Int64 // how many more chunks to send without trying
}

// compress returns the data to send for a chunk. rate is how fast the receiver wants data,
// where zero means no limit.
func (c *compressor) compress(chunk []byte, rate int64) (data []byte, compressed bool) {
	if rate == 0 || rate > maxCompressedRate {
		return chunk, false
	}
	if c.skip.Load() > 0 {
		c.skip.Add(-1)
		return chunk, false
	}
	data = s2.Encode(nil, chunk)
	if float64(len(data)) < (1-minSaving)*float64(len(chunk)) {
		return data, true
	}
	c.skip.Store(skippedChunks)
	return chunk, false
}

// size returns the length that the piece should have after decompression.
func (m pieceReply) size() int {
	if !m.Compressed {
		return len(m.Data)
	}
	_, length := m.Blob.Chunk(m.Piece)
	return length
}

// decompressed returns the piece's bytes, or nil if the data does not decompress to the right length.
func (m pieceReply) decompressed() []byte {
	if !m.Compressed {
		return m.Data
	}
	if length, err := s2.DecodedLen(m.Data); err != nil || length != m.size() {
		return nil
	}
	data, _ := s2.Decode(nil, m.Data) // nil on an error
	return data
}
