//go:build amd64 || arm64

package cacheline

// Prefetch starts to load the cache lines at some addresses.
//
//go:noescape
func Prefetch(lines []Address)

// PrefetchBytes starts to load the cache lines of some bytes.
//
//go:noescape
func PrefetchBytes(b []byte)
