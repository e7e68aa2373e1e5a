package idindex

import (
	"errors"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// BenchmarkScanKept indexes a large file of kept receipts. Such files are the oldest, so a copy's end waits for them.
func BenchmarkScanKept(b *testing.B) {
	ids := mixedIDs(newRand(), 3<<20)
	thinned := ThinnedSegment{First: 1, End: uint64(len(ids)) + 1, IDs: int64(len(ids))}
	for i := range ids {
		thinned.TimeOrderedIDs += int64(keyOf(0, &ids[i]).class())
	}
	for b.Loop() {
		x, err := Open(memfs.New(), testKey, Options{})
		check(b, err)
		err = x.ScanKept(0, thinned, func(take func(*[16]byte, uint64)) error {
			for i := range ids {
				take(&ids[i], uint64(i+1))
			}
			return nil
		})
		check(b, errors.Join(err, x.Close()))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(ids)), "ns/id")
}
