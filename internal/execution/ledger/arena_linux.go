package ledger

import (
	"syscall"
	"unsafe"
)

// adviseHuge asks for huge pages behind memory that is all zeros, and gives back
// any small ones that are there already. The kernel is free to refuse.
func adviseHuge(zeros []byte) {
	zeros = zeros[-uintptr(unsafe.Pointer(&zeros[0]))%hugePageBytes:]
	zeros = zeros[:len(zeros)/hugePageBytes*hugePageBytes]
	if syscall.Madvise(zeros, syscall.MADV_HUGEPAGE) == nil {
		_ = syscall.Madvise(zeros, syscall.MADV_DONTNEED)
	}
}
