package archived

import (
	"math"
	"runtime"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/membucket"
)

// A descriptor's size is not known beforehand, so its reader asks for as much as any descriptor may have.
func TestReadingASmallObjectWithALargeBoundAllocatesLittle(t *testing.T) {
	const text = "a small descriptor"
	b := new(membucket.Bucket)
	if err := b.Create(t.Context(), "small", strings.NewReader(text), int64(len(text))); err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	data, err := readRange(t.Context(), b, "small", 0, math.MaxInt32)
	runtime.ReadMemStats(&after)
	if err != nil || string(data) != text {
		t.Fatalf("read %q, with %v", data, err)
	}
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 4<<20 {
		t.Errorf("reading %d bytes allocated %d", len(text), allocated)
	}
}
