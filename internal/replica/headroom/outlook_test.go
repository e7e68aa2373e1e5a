package headroom

import (
	"math"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
)

// firstHour is the reference load after an hour, with random ids, 2 TB of retention and a small index.
var firstHour = statemachine.Growth{
	Bytes: 25e9, IDs: 432e6, RandomShare: 1, BytesPerSecond: 7e6, RetainBytes: 2e12, IndexMemoryBytes: 1536 << 20,
}

func TestTheForecastSaysWhenMemoryRunsShortAndHowMuchIsEnough(t *testing.T) {
	for _, share := range []float64{0.5, 0.8, 1} {
		h := firstHour
		h.RandomShare = share
		memory := Forecast(h, 4e12).Memory
		if !memory.Expected || memory.In <= 0 {
			t.Fatalf("with a share of %v: %+v", share, memory)
		}
		ids := float64(h.IDs) / float64(h.Bytes) * (float64(h.Bytes) + h.BytesPerSecond*memory.In.Seconds())
		if reads := share * idindex.PredictReads(int64(share*ids), h.IndexMemoryBytes); math.Abs(reads-maxReadsPerID) > 0.01 {
			t.Errorf("with a share of %v, an id costs %v reads after %v", share, reads, memory.In)
		}
		h.IndexMemoryBytes = memory.NeededBytes
		if after := Forecast(h, 4e12).Memory; after.Expected {
			t.Errorf("with a share of %v, the advised %d bytes are too few: %+v", share, memory.NeededBytes, after)
		}
	}
}

func TestTheForecastKnowsWhetherRetentionStopsTheGrowthInTime(t *testing.T) {
	for name, test := range map[string]struct {
		change       func(*statemachine.Growth)
		memory, disk bool
	}{
		"2 TB":              {func(*statemachine.Growth) {}, true, true},
		"time-ordered ids":  {func(h *statemachine.Growth) { h.RandomShare = 0 }, false, true},
		"30 GB":             {func(h *statemachine.Growth) { h.RetainBytes = 30e9 }, false, false},
		"650 GB":            {func(h *statemachine.Growth) { h.RetainBytes = 650e9 }, true, false},
		"750 GB, and lists": {func(h *statemachine.Growth) { h.RetainBytes = 750e9 }, true, true},
		"900 GB, and index": {func(h *statemachine.Growth) { h.RetainBytes = 900e9 }, true, true},
		"an hour":           {func(h *statemachine.Growth) { h.RetainAge = time.Hour }, false, false},
		"no limit":          {func(h *statemachine.Growth) { h.RetainBytes = 0 }, true, true},
		"an empty log":      {func(h *statemachine.Growth) { *h = statemachine.Growth{RetainBytes: 2e12} }, false, true},
	} {
		h := firstHour
		test.change(&h)
		if o := Forecast(h, 1e12); o.Memory.Expected != test.memory || o.Disk.Expected != test.disk {
			t.Errorf("%s: %+v", name, o)
		}
	}
	disk := Forecast(firstHour, 1e12).Disk
	if disk.In < 24*time.Hour || disk.In > 40*time.Hour || Forecast(firstHour, 1e12+disk.NeededBytes+1e6).Disk.Expected {
		t.Errorf("1 TB of room: %+v", disk)
	}
}

// An import has filled most of the disk, and nothing expires for another five days.
func TestTheForecastCountsHistoryThatWasWrittenAtAHigherPace(t *testing.T) {
	const day = 24 * time.Hour
	h := statemachine.Growth{Bytes: 900e9, BytesPerSecond: 1e6, RetainAge: 7 * day, UntilExpiry: 5 * day}
	if o := Forecast(h, 100e9); !o.Disk.Expected || o.FinalBytes != 1332e9 {
		t.Errorf("got %+v", o)
	}
}
