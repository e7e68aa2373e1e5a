package flow

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// A path is an endless queue of batches, a window, and the stages that lead to a confirmation.
type path struct {
	Window
	now      time.Duration
	proposed uint64
}

const pathBatchBytes = 1 << 10

// tick fills the window, in as many bursts as that takes.
func (p *path) tick() {
	p.now += tick
	p.Tick(p.now, tick)
	for at := p.now; !p.Full(); at++ {
		for p.Room(at) > 0 {
			p.proposed++
			p.Propose(at, p.proposed, pathBatchBytes)
		}
	}
}

// runJobs confirms all that is proposed in one job after another, and returns the size and time of the last job.
func (p *path) runJobs(jobs int, takes func(bytes int) time.Duration) (bytes int, took time.Duration) {
	for range jobs {
		p.tick()
		through := p.proposed
		bytes = p.UnconfirmedBytes()
		took = takes(bytes)
		for end := p.now + took; p.now < end; {
			p.tick()
		}
		p.Confirm(p.now, through)
	}
	return bytes, took
}

func TestTheWindowSettlesAtWhatIsConfirmedInItsSpan(t *testing.T) {
	for _, batchesPerTick := range []uint64{1, 10} {
		p, confirmed := path{Window: NewWindow(tuning, 0)}, uint64(0)
		p.tick()
		for range 10 * time.Second / tick {
			p.tick()
			confirmed += batchesPerTick
			p.Confirm(p.now, confirmed)
		}
		// The window rises at each confirmation and decays at each tick, so take the mean of the two.
		peak := p.Bytes()
		p.tick()
		want := int(time.Duration(batchesPerTick*pathBatchBytes) * p.span() / tick)
		if got := (peak + p.Bytes()) / 2; got < want*99/100 || got > want*101/100 || p.span() > tuning.WindowSpan*3/2 {
			t.Errorf("at %d batches a tick the window is %d bytes and spans %v, want about %d bytes", batchesPerTick, got, p.span(), want)
		}
	}
}

func TestAWindowThatIsConfirmedAllAtOnceShrinks(t *testing.T) {
	const bytesPerSecond = 100 << 10
	p := path{Window: NewWindow(tuning, 50*bytesPerSecond)}
	if _, took := p.runJobs(5, func(bytes int) time.Duration { return timeFor(int64(bytes), bytesPerSecond) }); took > tuning.WindowSpan*3/2 {
		t.Errorf("a window takes %v", took)
	}
}

func TestLatencyWithoutAQueueDoesNotShrinkTheWindow(t *testing.T) {
	requireAWideWindow(t, 100*ms)
	requireAWideWindow(t, 700*ms)
}

func TestJobsOfOverASecondDoNotShrinkTheWindow(t *testing.T) {
	knownbug.Open(t, "stall-long-jobs-shrink-the-window")
	requireAWideWindow(t, 1400*ms)
}

// requireAWideWindow runs jobs that take the same time whatever their size.
func requireAWideWindow(t *testing.T, latency time.Duration) {
	t.Helper()
	p := path{Window: NewWindow(tuning, 0)}
	if bytes, _ := p.runJobs(50, func(int) time.Duration { return latency }); bytes < 1<<20 {
		t.Errorf("at a latency of %v the window is %d bytes", latency, bytes)
	}
}

func TestTheWindowIsCapped(t *testing.T) {
	w := NewWindow(tuning, 0)
	w.Propose(tick, 1, 1<<30)
	w.Confirm(2*tick, 1)
	if first := NewWindow(tuning, 1<<40); w.Bytes() != maxWindowBytes || first.Bytes() != maxWindowBytes {
		t.Errorf("an earned window is %d bytes, and a first window %d", w.Bytes(), first.Bytes())
	}
}

func TestANewPrimaryWhoseQuorumLagsBeginsWithASmallWindow(t *testing.T) {
	const bytesPerSecond = 10 << 20
	for opening, small := range map[time.Duration]bool{levelDelay / 2: false, 2 * levelDelay: true} {
		p := path{Window: NewWindow(tuning, bytesPerSecond)}
		for range opening / tick {
			p.tick()
		}
		if p.UnconfirmedBytes() > bytesPerSecond/6 || (p.Bytes() <= 16<<10) != small {
			t.Errorf("nothing was confirmed in %v, %d bytes were proposed, and the window is %d bytes", opening, p.UnconfirmedBytes(), p.Bytes())
		}
	}
}

func TestAWindowIsProposedInBursts(t *testing.T) {
	w := NewWindow(tuning, 10<<20)
	for index := uint64(1); w.Room(tick) > 0; index++ {
		w.Propose(tick, index, pathBatchBytes)
	}
	if w.UnconfirmedBytes() > w.Bytes()/10 || w.Room(tick+1) <= 0 {
		t.Errorf("%d bytes of %d were proposed at once, and then there was room for %d", w.UnconfirmedBytes(), w.Bytes(), w.Room(tick+1))
	}
}

// Here each entry is confirmed by itself, and waits for no earlier job. Two jobs of this length would outlast a batch's lifetime.
func TestADelayBeyondTheUsualSpanDoesNotShrinkTheWindow(t *testing.T) {
	const delay = 1400 * ms
	p := path{Window: NewWindow(tuning, 0)}
	for p.now < 10*delay {
		p.tick()
		for len(p.unconfirmed) > 0 && p.now-p.unconfirmed[0].at >= delay {
			p.Confirm(p.now, p.unconfirmed[0].index)
		}
	}
	if p.Bytes() < 1<<20 {
		t.Errorf("the window is %d bytes", p.Bytes())
	}
}
