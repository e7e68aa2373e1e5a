package idindex

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestOpenLoadsOnlyTheFiltersThatNewIDsNeed(t *testing.T) {
	const history = 200_000
	rng, options := newRand(), Options{BlockBytes: 256, StepBytes: 256, Secret: 1}
	for name, c := range map[string]struct {
		ids       [][16]byte
		mostShare float64 // of the filters
	}{
		"time-ordered": {generate(history+2000, func(i int) [16]byte { return v7(rng, testEpoch+uint64(i)) }), 0.4},
		"mixed":        {mixedIDs(rng, history+2000), 0.6},
		"random":       {randomIDs(rng, history+2000), 0.9},
	} {
		meter := new(vfs.Meter)
		x := open(t, meter.Wrap(rebuilt(t, c.ids[:history], options)), options)
		share := float64(meter.ReadBytes.Load()) / (history * maxFilters * filterBitsPerID / 8)
		if _, reads := costOfAbsent(t, x, history, c.ids[history:]); share > c.mostShare || reads > 2*tolerableReads {
			t.Errorf("%s: Open read %.2f of the filters, and a new id costs %.3f reads", name, share, reads)
		}
		check(t, findAll(t, x, 1, c.ids[:2000]))
	}
}

// This test counts the bytes that a small index reads for each id, and scales them up.
func TestABillionRandomIDsOpenWithinSevenSecondsOnASlowVolume(t *testing.T) {
	knownbug.Open(t, "storage-restart-grows-with-random-ids")
	const history, bytesPerSecond = 200_000, 125 << 20
	meter, options := new(vfs.Meter), Options{BlockBytes: 256, StepBytes: 256, Secret: 1}
	open(t, meter.Wrap(rebuilt(t, randomIDs(newRand(), history), options)), options)
	defaults, err := Options{}.withDefaults()
	check(t, err)
	bytes := min(meter.ReadBytes.Load()*(1e9/history), defaults.OpenFilterBytes, defaults.MemoryBytes)
	if seconds := bytes / bytesPerSecond; seconds > 7 {
		t.Errorf("Open reads %d MB, which takes %d s", bytes/1e6, seconds)
	}
}
