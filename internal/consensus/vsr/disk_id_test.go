package vsr

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
)

func TestAVacantSeatNamesItsLastDiskFromTheSecondVersion(t *testing.T) {
	for version, want := range map[Version]DiskID{FirstVersion: 0, vacanciesNameDisks: 7} {
		roster := Roster{Members: FirstSlots(3), Version: version}
		never := roster.append(nil)
		roster.seat(1, 5, 7)
		roster.vacate(1)
		encoded := roster.append(nil)
		if got := readRoster(wire.NewReader(encoded)); got != roster || got.Disks[1] != want || got.Seated() != 0 {
			t.Errorf("version %d: decoded %+v", version, got)
		}
		if version == FirstVersion && !bytes.Equal(encoded, never) {
			t.Errorf("an earlier build would misread %x", encoded)
		}
	}
}

// A replaced disk may have copied the entry that seats its successor.
func TestADiskTakesItsSeatsIDOnlyWhereAnEarlierBuildNeverStoredIt(t *testing.T) {
	const own, seated DiskID = 1 << 32, 2 << 32
	for _, c := range []struct {
		state     HardState
		watermark bool
		want      DiskID
	}{
		{HardState{}, true, seated},
		{HardState{Disk: own}, true, seated},
		{HardState{Disk: own}, false, own},
		{HardState{Disk: own, Vouched: true}, true, own},
		{HardState{Disk: own, LastingID: true}, true, own},
	} {
		disk := Disk{HardState: c.state, Base: Base{Point: Point{Index: 1}}}
		disk.EverSeated = true
		disk.Base.Roster.seat(0, 5, seated)
		r := New(Config{Rand: rand.New(rand.NewPCG(1, 1)), KeepsWatermark: c.watermark}, disk, 0)
		if r.watermark.disk>>32 != c.want>>32 || r.hardState.Disk>>32 != c.want>>32 || !r.hardState.LastingID {
			t.Errorf("%+v: has the id %x, and stores %+v", c, r.watermark.disk, r.hardState)
		}
	}
}
