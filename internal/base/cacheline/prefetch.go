//go:build amd64 || arm64

package cacheline

// Prefetch starts to load the cache lines at some addresses.
//
//go:noescape
func Prefetch(lines []Address)

// PrefetchForWrite is Prefetch for lines that will be written. It also takes them from the caches of other cores.
//
//go:noescape
func PrefetchForWrite(lines []Address)

// PrefetchBytesForWrite is PrefetchBytes for lines that will be written.
//
//go:noescape
func PrefetchBytesForWrite(b []byte)

// PrefetchBytes starts to load the cache lines of some bytes.
//
//go:noescape
func PrefetchBytes(b []byte)
