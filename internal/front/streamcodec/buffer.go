package streamcodec

import (
	"math/bits"
	"sync"
)

const (
	minBufferBytes = 4 << 10
	sizeClasses    = 11 // up to 4 MiB
)

// A Buffer is scratch space that connections borrow while they need it.
//
// Buffers are pooled by size class, in powers of two. A connection is charged for the whole
// capacity of what it borrows, so a small message must never be given a large buffer.
type Buffer struct{ Bytes []byte }

// buffers[i] holds buffers whose capacity is at least minBufferBytes<<i, and under twice that.
var buffers [sizeClasses]sync.Pool

// NewBuffer returns an empty buffer with room for size bytes.
func NewBuffer(size int) *Buffer {
	class := bits.Len(uint(max(size-1, 0) / minBufferBytes))
	if class >= sizeClasses {
		return &Buffer{Bytes: make([]byte, 0, size)}
	}
	if b, ok := buffers[class].Get().(*Buffer); ok {
		return b
	}
	return &Buffer{Bytes: make([]byte, 0, minBufferBytes<<class)}
}

// Grow makes room for more bytes, by moving to a buffer of a larger class if necessary.
func (b *Buffer) Grow(more int) {
	if size := len(b.Bytes) + more; size > cap(b.Bytes) {
		other := NewBuffer(size)
		b.Bytes, other.Bytes = append(other.Bytes, b.Bytes...), b.Bytes
		other.Release()
	}
}

// Release returns b to its pool. The caller must not use b or its bytes again.
func (b *Buffer) Release() {
	b.Bytes = b.Bytes[:0]
	if class := bits.Len(uint(cap(b.Bytes)/minBufferBytes)) - 1; class < sizeClasses {
		buffers[class].Put(b)
	}
}
