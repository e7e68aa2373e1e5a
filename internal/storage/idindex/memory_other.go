//go:build !linux

package idindex

// Elsewhere than on Linux, everything lives on the Go heap.

func mapMemory(int) ([]byte, bool) { return nil, false }
func unmapMemory([]byte)           {}
