package flow

import (
	"math"
	"testing"
	"time"
)

var ioTuning = DefaultIOTuning(10 * time.Millisecond)

// An ioDemand is a class that wants to run jobs of one length, with a pause after each.
type ioDemand struct {
	class      IOClass
	job, pause time.Duration
}

// runIO runs the demands for a minute, and returns each class's share of the time and its longest wait.
func runIO(overloaded bool, demands ...ioDemand) (shares [IOClasses]float64, waits [IOClasses]time.Duration) {
	const step, length = 250 * time.Microsecond, time.Minute
	b := NewIOBudget(ioTuning, 0, 1)
	var running [IOClasses]bool
	var changedAt [IOClasses]time.Duration
	for now := time.Duration(0); now < length; now += step {
		if now%ioTuning.Turn == 0 {
			b.Tick(now, int64(now), overloaded)
		}
		for _, d := range demands {
			c := d.class
			if running[c] && now-changedAt[c] >= d.job {
				b.Charge(c, changedAt[c], now)
				running[c], changedAt[c] = false, now
			}
			if !running[c] && now-changedAt[c] >= d.pause && b.Allows(c, now, time.Unix(0, 0)) {
				waits[c] = max(waits[c], now-changedAt[c]-d.pause)
				running[c], changedAt[c] = true, now
			}
		}
	}
	for c := range IOClasses {
		shares[c] = b.Usage(c).Busy.Seconds() / length.Seconds()
	}
	return shares, waits
}

func everyIOClass(job time.Duration) (demands []ioDemand) {
	for c := range IOClasses {
		demands = append(demands, ioDemand{class: c, job: job})
	}
	return demands
}

func TestNoClassIsLimitedWithoutOverload(t *testing.T) {
	if _, waits := runIO(false, everyIOClass(5*time.Millisecond)...); waits != [IOClasses]time.Duration{} {
		t.Errorf("the classes waited for %v", waits)
	}
}

func TestEveryClassGetsItsAssuredShareOfABusyDiskAndNoMore(t *testing.T) {
	for _, job := range []time.Duration{250 * time.Microsecond, time.Millisecond, 5 * time.Millisecond} {
		shares, _ := runIO(true, everyIOClass(job)...)
		for c, share := range shares {
			if want := ioPolicies[c].assuredShare; math.Abs(share/want-1) > 0.05 {
				t.Errorf("with jobs of %v, %v had %.4f of the time, not %.4f", job, IOClass(c), share, want)
			}
		}
	}
}

func TestNoClassStarvesHoweverLongItsJobs(t *testing.T) {
	for job := time.Millisecond; job < 20*time.Second; job *= 8 {
		shares, waits := runIO(true, everyIOClass(job)...)
		for c := range IOClasses {
			if waits[c] > ioTuning.MaxPause || shares[c] < 0.9*ioPolicies[c].assuredShare {
				t.Errorf("with jobs of %v, %v waited for %v, and had %.4f of the time", job, c, waits[c], shares[c])
			}
		}
	}
}

func TestSpareTimeIsBorrowedInOrderOfPriority(t *testing.T) {
	const job = time.Millisecond
	lookups, scrub := ioDemand{class: LookupIO, job: job}, ioDemand{class: ScrubIO, job: job}
	for _, flushPause := range []time.Duration{15 * job, 31 * job, 127 * job} {
		shares, _ := runIO(true, ioDemand{FlushIO, job, flushPause}, lookups, scrub)
		total := shares[FlushIO] + shares[LookupIO] + shares[ScrubIO]
		if math.Abs(total-ioTuning.Share) > 0.01 || shares[ScrubIO] > 1.05*ioPolicies[ScrubIO].assuredShare {
			t.Errorf("with a flush after each %v, the shares are %.3f", flushPause, shares)
		}
	}
	if shares, _ := runIO(true, scrub); shares[ScrubIO] < 4*ioPolicies[ScrubIO].assuredShare {
		t.Errorf("alone, the scrubber had %.3f of the time", shares[ScrubIO])
	}
}

func TestReplicasTakeTurnsUnlessTheLogIsIdleOrFarAhead(t *testing.T) {
	running := func(now time.Duration, backlogBytes int64) (count int) {
		for slot := range 5 {
			b := NewIOBudget(ioTuning, slot, 5)
			b.Tick(time.Second, 1, false)
			b.Idle(FlushIO)
			b.Tick(time.Second, 1+backlogBytes, false)
			if b.Allows(FlushIO, now, time.Unix(0, int64(now))) {
				count++
			}
		}
		return count
	}
	for now := time.Second; now < time.Second+10*ioTuning.Turn; now += time.Millisecond {
		if n := running(now, 0); n != 1 {
			t.Errorf("at %v it is the turn of %d replicas", now, n)
		}
	}
	if idle, behind := running(time.Minute, 0), running(time.Second, ioTuning.MaxBacklogBytes+1); idle != 5 || behind != 5 {
		t.Errorf("%d may run while the log is idle, and %d when it is far ahead", idle, behind)
	}
}
