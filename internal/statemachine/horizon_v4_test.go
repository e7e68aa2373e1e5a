package statemachine

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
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

func TestFromVersion3AHorizonOutlastsARoundTripHoweverShortTheRetainedAge(t *testing.T) {
	aging := small
	aging.RetainBytes, aging.RetainAge = 0, time.Second
	for version, want := range map[vsr.Version]bool{2: false, 3: true} {
		if got := horizonsOutlastARoundTrip(t, version, aging); got != want {
			t.Errorf("in version %d, horizons outlast a round trip: %t", version, got)
		}
	}
}

func TestAHorizonOutlastsARoundTripHoweverSmallTheRetainedSize(t *testing.T) {
	knownbug.Open(t, "client-distant-client-is-always-stale")
	forgetful := small
	forgetful.RetainBytes, forgetful.RetainAge = 16<<10, 0
	if !horizonsOutlastARoundTrip(t, 4, forgetful) {
		t.Error("a horizon expires on its way")
	}
}

// horizonsOutlastARoundTrip executes an entry every 10 ms, and reports whether each horizon is still good 700 ms later.
func horizonsOutlastARoundTrip(t *testing.T, version vsr.Version, settings Settings) bool {
	const entries, delay = 400, 70
	s, log := open(t, memfs.New(), tiny), &chain{version: version}
	applyAll(t, s, payments(log, settings, 0)...)
	var horizons []ledger.Position
	for i := range entries {
		log.head.Age += 10 * time.Millisecond
		n := uint64(2 + 3*i)
		applyAll(t, s, log.operations(transfer(n, 0, 1), transfer(n+1, 0, 1), transfer(n+2, 0, 1)))
		horizons = append(horizons, s.Horizon(0))
		if named := horizons[max(i-delay, 0)]; !s.Retains(named, 0, log.head.Age) || named < s.State().Oldest {
			return false
		}
	}
	if s.State().Oldest == 1 {
		t.Error("nothing expired")
	}
	return true
}

func TestAHorizonIsRenewedOnlyPastHistoryThatLacksTheIDs(t *testing.T) {
	forgetful := small
	forgetful.RetainBytes = 2 << 10
	s := open(t, memfs.New(), tiny)
	applyAll(t, s, payments(&chain{}, forgetful, 200)...)
	oldest, last := s.State().Oldest, s.Last()
	if oldest < 10 {
		t.Fatalf("history begins at %d", oldest)
	}
	batch := func(ids ...uint64) (ops []byte) {
		for _, id := range ids {
			ops = new(transfer(id, 0, 1)).Append(ops)
		}
		return ops
	}
	renewed := 0
	for at := ledger.Position(1); at <= last; at++ {
		used, unused := uint64(at)-1, uint64(last+at)
		if horizon := min(at, oldest); s.RenewHorizon(horizon, batch(unused, used)) != horizon {
			t.Errorf("horizon %d is renewed for a retry of position %d", horizon, at)
		}
		if s.RenewHorizon(oldest, batch(unused)) == last+1 {
			renewed++
		}
	}
	if renewed < int(last)/2 { // a filter's false positive keeps the horizon
		t.Errorf("the horizon is renewed for %d of %d new ids", renewed, last)
	}
}
