package headroom

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

func TestTheForecastSaysWhenKeptReceiptsFillTheDisk(t *testing.T) {
	const day = 24 * time.Hour
	// A thousand ids a second, of 50 bytes each, leave 3.1 GB of receipts a day. History is at its limit.
	steady := statemachine.Growth{Bytes: 50e9, IDs: 1e9, BytesPerSecond: 50e3, RetainBytes: 50e9, KeptShare: 1, KeepsIDs: true}
	for name, test := range map[string]struct {
		change func(*statemachine.Growth)
		days   int // until 312 GB of room are used; zero for never
	}{
		"random ids":                    {func(*statemachine.Growth) {}, 100},
		"half of them":                  {func(h *statemachine.Growth) { h.KeptShare = 0.5 }, 200},
		"dated ids":                     {func(h *statemachine.Growth) { h.KeptShare = 0 }, 0},
		"no expiry":                     {func(h *statemachine.Growth) { h.RetainBytes = 0 }, 0},
		"version 4":                     {func(h *statemachine.Growth) { h.KeepsIDs = false }, 0},
		"dropped in time":               {func(h *statemachine.Growth) { h.RetainIDs = 110 * day }, 0},
		"dropped too late":              {func(h *statemachine.Growth) { h.RetainIDs = 115 * day }, 100},
		"history alone is too much":     {func(h *statemachine.Growth) { h.RetainBytes = 500e9 }, 0},
		"too little history for a pace": {func(h *statemachine.Growth) { h.BytesPerSecond, h.MeanIDsPerSecond = 0, 1000 }, 100},
	} {
		h := steady
		test.change(&h)
		if got := Forecast(h, 312e9).Kept.Disk; got.Expected != (test.days != 0) || int(got.In/day) != test.days {
			t.Errorf("%s: got %+v, want %d days", name, got, test.days)
		}
	}
}

func TestKeptReceiptsOfRandomIDsOutgrowTheIndexAlthoughHistoryDoesNot(t *testing.T) {
	h := firstHour
	h.RetainBytes, h.KeptShare, h.KeepsIDs = 30e9, 1, true
	withoutRetention := Forecast(firstHour, 1e15).Memory
	if o := Forecast(h, 1e15); o.Memory.Expected || (o.Kept.Memory.In-withoutRetention.In).Abs() > withoutRetention.In/100 {
		t.Errorf("got %+v, and the same ids in history would last %v", o, withoutRetention.In)
	}
}

func TestUndatedIDsAreRefusedWhileUUIDv7CanStillGoOn(t *testing.T) {
	const owed = 1000 << 20
	for room, wantKept := range map[int64]int64{3 * owed: owed * 3 / 2, 2 * owed: owed / 2, owed / 2: owed / 4} {
		needs := Needs{MarginBytes: 1 << 20}
		needs.FutureKeptBytes = owed
		for !needs.crowds(needs.headroomBytes()+room-needs.KeptBytes, false) && needs.KeptBytes < room {
			needs.KeptBytes += 1 << 20
		}
		if miss := wantKept - needs.KeptBytes; miss > 8<<20 || miss < -1<<20 {
			t.Errorf("with room for %d MiB, ids are refused at %d MiB of receipts, not %d", room>>20, needs.KeptBytes>>20, wantKept>>20)
		}
	}
}

// The disk has room for history at its limit, and for a share of the receipts that it would leave.
func TestRandomIDsAreRefusedBeforeHistoryOwesMoreReceiptsThanFit(t *testing.T) {
	const recordBytes, step = 50, 1 << 20
	full := statemachine.Growth{Bytes: 200e9, IDs: 200e9 / recordBytes, BytesPerSecond: 1e6, RetainBytes: 200e9, RandomShare: 1, KeptShare: 1, KeepsIDs: true}
	historyBytes := func(h statemachine.Growth) int64 { return int64(float64(h.Bytes) * diskPerByte(h)) }
	for _, spare := range []int64{2e9, 40e9, 150e9} {
		needs, room := Needs{MarginBytes: DefaultMarginBytes, History: full}, historyBytes(full)+spare
		h := &needs.History
		h.IDs, h.Bytes = step, step*recordBytes
		forecast := Forecast(*h, room-historyBytes(*h)).Kept.Disk
		for ; h.Bytes < full.Bytes && !needs.crowds(needs.headroomBytes()+room-historyBytes(*h), false); h.Bytes = h.IDs * recordBytes {
			h.IDs += step
			needs.FutureKeptBytes = h.IDs * statemachine.KeptReceiptBytes
		}
		if owed := needs.FutureKeptBytes; owed > spare || owed < spare/2 {
			t.Errorf("with room for %d bytes of receipts, ids are refused when history owes %d", spare, owed)
		}
		if took := timeFor(float64(h.Bytes), h.BytesPerSecond); !forecast.Expected || (forecast.In-took).Abs() > took/10 {
			t.Errorf("ids are refused after %v, and the forecast was %+v", took, forecast)
		}
	}
}
