//go:build !linux || race

package sim

// useHugePages does nothing. The race detector would spend real memory on a region that is only reserved.
func useHugePages(int) {}
