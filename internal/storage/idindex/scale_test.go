package idindex

import (
	"fmt"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// BenchmarkScaleModel counts what an id would cost with billions retained, by
// dividing history, segments and memory all by the same number. That keeps the
// bits an id and the number of runs as they would be. It reports counts, not
// times, averaged over one full turnover of the history. Run it with -benchtime 1x.
func BenchmarkScaleModel(b *testing.B) {
	for _, size := range []struct{ millions, memoryMiB int }{
		{220, 1536}, {1000, 1536}, {2000, 1536}, {4000, 1536}, {15_000, 1536}, {15_000, 8192}, {15_000, 16_384}, {15_000, 32_768},
	} {
		b.Run(fmt.Sprintf("%dM ids/%dMiB", size.millions, size.memoryMiB), func(b *testing.B) {
			for b.Loop() {
				scaleModel(b, size.millions*1e6, int64(size.memoryMiB)<<20)
			}
		})
	}
}

func scaleModel(b *testing.B, fullHistory int, fullMemory int64) {
	const history, samples, sampleIDs = 4_000_000, 200, 500
	scale := fullHistory / history
	segmentIDs := 1_150_000 / scale
	rng, fs, next := newRand(), memfs.New(), 1
	x := open(b, fs, Options{MemoryBytes: fullMemory / int64(scale), BlockBytes: 256, StepBytes: 4096})
	draw := func(i int) [16]byte {
		if i%2 == 0 {
			return v4(rng)
		}
		return v7(rng, uint64(testEpoch+next*scale/120))
	}
	var disk, peakDisk int64
	var before Stats
	for sample := -samples; sample < samples; sample++ {
		if sample == 0 {
			before = x.Stats()
		}
		for next < (samples+sample+1)*history/samples {
			feed(b, x, uint64(next), generate(segmentIDs, draw), segmentIDs)
			next += segmentIDs
			x.Expire(uint64(max(next-history, 1)))
		}
		if sample >= 0 {
			check(b, x.Find(uint64(next-history), uint64(next-1), generate(sampleIDs, draw), func(int, uint64) {}))
			disk, peakDisk = disk+fs.Bytes(), max(peakDisk, fs.Bytes())
		}
	}
	after := x.Stats()
	b.ReportMetric(float64(after.FilterChecks)/float64(after.Finds), "checks/id")
	b.ReportMetric(float64(after.Reads)/float64(after.Finds), "reads/id")
	b.ReportMetric(float64(after.WrittenBytes-before.WrittenBytes)/history, "written-B/id")
	b.ReportMetric(float64(disk)/samples/history, "disk-B/id")
	b.ReportMetric(float64(peakDisk)/history, "peak-disk-B/id")
}

// The history has a quarter more random ids than shared filters can serve. If the shared filters
// stayed during the first large compactions, no memory would be left for the runs' own filters.
func TestSharedFiltersMakeWayForLargeCompactions(t *testing.T) {
	if testing.Short() {
		t.Skip("it indexes eight million ids")
	}
	result := testing.Benchmark(func(b *testing.B) {
		for b.Loop() {
			scaleModel(b, 1e9, 1536<<20)
		}
	})
	if reads, ok := result.Extra["reads/id"]; !ok || reads > 0.1 {
		t.Errorf("%.3f reads an id", reads)
	}
}
