package idindex

import "testing"

func TestMemoryForIsTheInverseOfPredictReads(t *testing.T) {
	for _, ids := range []int64{1e8, 34e9} {
		for _, reads := range []float64{0.01, 0.1, 0.5, 2} {
			memory := MemoryFor(ids, reads)
			if enough, less := PredictReads(ids, memory), PredictReads(ids, memory-1<<20); enough > reads || less <= reads {
				t.Errorf("%d ids, %v reads: %d bytes give %v reads, and a MiB less gives %v", ids, reads, memory, enough, less)
			}
		}
	}
}
