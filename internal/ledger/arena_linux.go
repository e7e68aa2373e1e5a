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

// collapseEnds makes huge pages of the two that a block shares with its neighbours, from Linux 6.1 on. That changes no byte.
func collapseEnds(block []byte) {
	const madvCollapse = 25
	for _, end := range []*byte{&block[0], &block[len(block)-1]} {
		_, _, _ = syscall.Syscall(syscall.SYS_MADVISE, uintptr(unsafe.Pointer(end))&^(hugePageBytes-1), hugePageBytes, madvCollapse)
	}
}
