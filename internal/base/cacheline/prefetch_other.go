//go:build !amd64 && !arm64

package cacheline

// Prefetch does nothing on this processor.
func Prefetch([]Address) {}

// PrefetchBytes does nothing on this processor.
func PrefetchBytes([]byte) {}

// PrefetchForWrite does nothing on this processor.
func PrefetchForWrite([]Address) {}

// PrefetchBytesForWrite does nothing on this processor.
func PrefetchBytesForWrite([]byte) {}
