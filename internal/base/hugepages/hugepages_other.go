//go:build !linux || race

package hugepages

// ForHeap does nothing. The race detector would spend real memory on a region that is only reserved.
func ForHeap(int) {}
