package statemachine

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// The horizon must guard every id in the window, and still be good when a request arrives.
func TestTheHorizonCoversTheWindowAndOutlastsADelay(t *testing.T) {
	const window, delay = 80, 9 // entries
	aging := small
	aging.RetainBytes, aging.RetainAge = 0, window*1000 // entries are a microsecond apart
	s, entries := open(t, memfs.New(), tiny), payments(&chain{}, aging, 4*window)
	var horizons, firsts []ledger.Position // after each entry, and in it
	for i, e := range entries {
		firsts = append(firsts, s.Last()+1)
		applyAll(t, s, e)
		horizons = append(horizons, s.Horizon(e.Age))
		if oldest := firsts[max(i-window+1, 0)]; horizons[i] > oldest {
			t.Fatalf("after entry %d the horizon is %d, though the window begins at %d", e.Index, horizons[i], oldest)
		}
		if named := horizons[max(i-delay, 0)]; s.DueToExpire(named) {
			t.Fatalf("after entry %d the horizon %d of %d entries ago will expire", e.Index, named, delay)
		}
	}
	if s.State().Oldest == 1 {
		t.Error("nothing expired")
	}
}
