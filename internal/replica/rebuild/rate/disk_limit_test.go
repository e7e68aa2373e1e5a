package rate

import (
	"cmp"
	"testing"
	"time"
)

func TestADonorKeepsPartOfASlowDiskForItself(t *testing.T) {
	const disk, wanted = 60e6, 110e6
	var r DiskLimit
	var served float64
	ticks, full := 6000, 0
	for i := 1; i <= ticks; i++ {
		asked := min(wanted, cmp.Or(r.Limit(), wanted))
		served += min(asked, disk) * tick.Seconds()
		if asked > disk {
			full++
		}
		r.Observe(time.Duration(i)*tick, asked > disk, int64(served), 1e6)
	}
	if use := served / disk / (time.Duration(ticks) * tick).Seconds(); full > ticks/20 || use < 0.8 {
		t.Errorf("the copy took %.2f of the disk, and all of it at %d of %d ticks", use, full, ticks)
	}
}

func TestAStallIsNotTakenForASlowDisk(t *testing.T) {
	const wanted, stalledAt = 110e6, 1000
	for _, stall := range []int{35, 70, 100, 500} {
		var r DiskLimit
		var served float64
		for i := 1; i <= 3000; i++ {
			stalled := i >= stalledAt && i < stalledAt+stall
			if !stalled {
				served += min(wanted, cmp.Or(r.Limit(), wanted)) * tick.Seconds()
			}
			r.Observe(time.Duration(i)*tick, stalled, int64(served), 8<<20)
		}
		if lost := 30 - served/wanted - float64(stall)*tick.Seconds(); lost > 5 {
			t.Errorf("a stall of %d ticks cost a further %.1f s", stall, lost)
		}
	}
}
