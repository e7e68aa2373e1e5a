package headroom

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

func TestSurchargesCountUntilTheyAreMeasuredOrReplaced(t *testing.T) {
	var s Surcharges
	expect := func(index uint64, want int64) {
		t.Helper()
		if got := s.After(index); got != want {
			t.Errorf("the entries after %d have %d, want %d", index, got, want)
		}
	}
	s.Add(3, 1)
	s.Add(4, 0)
	s.Add(5, 20)
	s.Add(6, 300)
	expect(2, 321)
	expect(4, 320)
	expect(6, 0)
	s.Forget(3)
	s.Add(6, 4000)
	expect(0, 4020)
	s.Add(5, 0)
	expect(0, 0)
}

func TestAnEntrysSurchargeMustFit(t *testing.T) {
	voter := Voter{Disk: status.Disk{State: status.DiskOK, FreeBytes: 200, HeadroomBytes: 100}, PendingBytes: 50}
	for surcharge, want := range map[int64]Decision{0: Admit, 57: Admit, 58: Wait, 107: Wait, 108: Refuse} {
		if got := Judge([]Voter{voter}, 1, 8, surcharge); got != want {
			t.Errorf("a surcharge of %d gets the decision %d, want %d", surcharge, got, want)
		}
	}
}

func TestAReplicaPullsNoMoreThanItHasRoomToExecute(t *testing.T) {
	const usable, perByte = 1 << 30, 260
	n := Needs{MarginBytes: 8 << 20, Footprint: statemachine.Footprint{SurchargePerByte: perByte}}
	var g Gauge
	g.Measure(0, settle(n, usable, 0), n)
	if _, bytes := g.EntryLimit(0); bytes <= 0 || bytes*perByte > usable {
		t.Errorf("it may pull %d bytes", bytes)
	}
}
