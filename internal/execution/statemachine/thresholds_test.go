package statemachine

import (
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// With the lowest thresholds, a tiny log runs the code for large data, across restarts.
func TestLowThresholdsChangeNoAnswer(t *testing.T) {
	low := tiny
	low.Thresholds = storage.Thresholds{
		PartRows: 4, WarmIndexPositions: 1, ParallelIndexBytes: 1,
		ParallelReadBytes: 1, ParallelSearchPositions: 1, ParallelSearchIDs: 2,
		ParallelRestoreRows: 1, SampleStrideIDs: 2,
	}
	low.Index.ParallelReadIDs = 1
	fs, entries := memfs.New(), mixedLog(200)
	s, plain := open(t, fs, low), open(t, memfs.New(), tiny)
	for i, e := range entries {
		if i%50 == 49 {
			fs = fs.Clone()
			s = open(t, fs, low)
			applyAll(t, s, entries[:i]...)
		}
		if got, want := applyAll(t, s, e), applyAll(t, plain, e); !slices.Equal(got, want) {
			t.Fatalf("entry %d: got %+v, want %+v", e.Index, got, want)
		}
	}
	if parts := len(s.store.Newest().Contents.Tables[0].Parts); parts <= 4 || s.State().Hash != plain.State().Hash {
		t.Errorf("with %d parts, the state is %+v, want %+v", parts, s.State(), plain.State())
	}
}
