package idindex

import (
	"runtime"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A region is zeroed memory that is fit for direct I/O. Large ones come straight
// from the system: on the Go heap, a gigabyte of filters would entitle the
// collector to another gigabyte of garbage.
type region struct {
	bytes  []byte
	mapped bool
}

const (
	minMappedBytes = 1 << 20
	// Filters last, and may be many and small.
	minMappedFilterBytes = 128 << 10
)

func allocate(size, mapFrom int) region {
	if size >= mapFrom {
		if bytes, ok := mapMemory(size); ok {
			return region{bytes: bytes, mapped: true}
		}
	}
	return region{bytes: buffer(size)}
}

// free gives the memory back. Nothing may refer to it any more.
func (r *region) free() {
	if r.mapped {
		unmapMemory(r.bytes)
	}
	*r = region{}
}

// clear zeroes the memory a piece at a time. The runtime cannot interrupt a single
// clear, which on untouched memory may take 200 ms, and a garbage collection that
// began meanwhile would hold every goroutine in the process until it had ended.
func (r *region) clear() {
	for piece := range slices.Chunk(r.bytes, 256<<10) {
		clear(piece)
		if r.mapped {
			runtime.Gosched()
		}
	}
}

// buffer returns heap memory, aligned if direct I/O could use it.
func buffer(size int) []byte {
	if size == 0 || size%vfs.BlockSize != 0 {
		return make([]byte, size)
	}
	return vfs.Aligned(size)
}

// view treats memory as an array of integers.
func view[T key | uint32 | uint64](bytes []byte) []T {
	return unsafe.Slice((*T)(unsafe.Pointer(&bytes[0])), uintptr(len(bytes))/unsafe.Sizeof(T(0)))
}

// prefetch starts to bring the memory at p, which is four-byte aligned, into the
// cache. Go has no prefetch instruction, but it never optimises an atomic load
// away, and the processor runs ahead of a load whose result nothing uses.
func prefetch[T any](p *T) { atomic.LoadUint32((*uint32)(unsafe.Pointer(p))) }
