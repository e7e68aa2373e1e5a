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

func TestADonorIsStarvedOnlyIfReadsWaitAndTooLittleIsServed(t *testing.T) {
	const minLimit = 100_000
	var d DiskLimit
	var now time.Duration
	var served int64
	for _, period := range []struct {
		rate             int64
		waiting, starved bool
	}{{minLimit / 2, false, false}, {minLimit / 2, true, true}, {2 * minLimit, true, false}, {0, true, true}} {
		for range diskTicks {
			now += tick
			served += period.rate / int64(time.Second/tick)
			d.Observe(now, period.waiting, served, minLimit)
		}
		if d.Starved() != period.starved {
			t.Errorf("after %+v, starved is %v", period, d.Starved())
		}
	}
}
