package idindex

import (
	"runtime"
	"slices"
	"unsafe"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A region is zeroed memory that is aligned for direct I/O. Large regions are mapped outside the Go
// heap. The collector lets garbage grow in proportion to the live heap, so a gigabyte of filters
// there would cost another gigabyte of garbage.
type region struct {
	bytes  []byte
	mapped bool // the memory is from mmap, and must be freed explicitly
}

const (
	// minMappedBytes is the size from which a memtable is mapped.
	minMappedBytes = 1 << 20
	// minMappedFilterBytes is lower, because filters live long and there may be many small ones.
	minMappedFilterBytes = 128 << 10
)

// allocate returns a region of size bytes, which it maps if size is at least mapFrom.
func allocate(size, mapFrom int) region {
	if size >= mapFrom {
		if bytes, ok := mapMemory(size); ok {
			return region{bytes: bytes, mapped: true}
		}
	}
	return region{bytes: buffer(size)}
}

// free releases the memory. No slice of it may be used afterwards.
func (r *region) free() {
	if r.mapped {
		unmapMemory(r.bytes)
	}
	*r = region{}
}

// clear zeroes the memory in pieces. The runtime cannot preempt one call of clear, which may take
// 200 ms on untouched memory. A garbage collection that began meanwhile would stop every goroutine
// in the process until that call had ended.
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

// asWords reinterprets bytes as a slice of integers, without copying.
func asWords[T key | uint32 | uint64](bytes []byte) []T {
	return unsafe.Slice((*T)(unsafe.Pointer(&bytes[0])), uintptr(len(bytes))/unsafe.Sizeof(T(0)))
}

// address and addressOf return a pointer as a number, for a check word. The collector moves nothing on the heap.
func address[T any](s []T) uint64  { return addressOf(unsafe.SliceData(s)) }
func addressOf[T any](p *T) uint64 { return uint64(uintptr(unsafe.Pointer(p))) }
