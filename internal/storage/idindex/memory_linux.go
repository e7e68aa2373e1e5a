package idindex

import "syscall"

func mapMemory(size int) ([]byte, bool) {
	bytes, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	if err != nil {
		return nil, false
	}
	// Accesses are random, so with small pages each would also miss the TLB. This call is only
	// advice, and a kernel without huge pages may refuse it.
	_ = syscall.Madvise(bytes, syscall.MADV_HUGEPAGE)
	return bytes, true
}

func unmapMemory(bytes []byte) {
	if err := syscall.Munmap(bytes); err != nil {
		panic("idindex: freed memory that was not mapped: " + err.Error())
	}
}
