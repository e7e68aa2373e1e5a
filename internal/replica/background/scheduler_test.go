package background

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
)

const tick = 10 * time.Millisecond

// A fakeHost keeps each lane's job until the test ends that job.
type fakeHost struct {
	now        time.Duration
	awaited    [Classes]bool
	jobs       [work.Lanes]work.Job
	priorities [work.Lanes]work.Priority
}

func (h *fakeHost) Go(lane work.Lane, job work.Job)            { h.jobs[lane] = job }
func (h *fakeHost) Prioritize(lane work.Lane, p work.Priority) { h.priorities[lane] = p }
func (h *fakeHost) Now() time.Duration                         { return h.now }
func (h *fakeHost) Wall() time.Time                            { return time.Unix(0, int64(h.now)) }
func (h *fakeHost) Awaits(class Class) bool                    { return h.awaited[class] }

func newScheduler(slot, replicas int) (*Scheduler, *fakeHost) {
	h := new(fakeHost)
	return NewScheduler(h, Config{Tick: tick, OverloadHold: time.Second}, slot, replicas), h
}

func noJob() func() { return nil }

// An demand is a class that wants to run jobs of one length, with a pause after each.
type demand struct {
	class      Class
	job, pause time.Duration
}

// runDemands runs the demands for a minute, and returns each class's share of the time and its longest wait.
func runDemands(overloaded bool, demands ...demand) (shares [Classes]float64, waits [Classes]time.Duration) {
	const step, length = 250 * time.Microsecond, time.Minute
	s, h := newScheduler(0, 1)
	var running [Classes]bool
	var changedAt [Classes]time.Duration
	for now := time.Duration(0); now < length; now += step {
		h.now = now
		if now%tick == 0 && overloaded {
			s.shedSince, s.shedUntil = -time.Second, now+tick
			s.Tick(int64(now), now+time.Second)
		} else if now%tick == 0 {
			s.Tick(int64(now), 0)
		}
		for _, d := range demands {
			c := d.class
			if running[c] && now-changedAt[c] >= d.job {
				h.jobs[c]()()
				running[c], changedAt[c] = false, now
			}
			if !running[c] && now-changedAt[c] >= d.pause && s.Allows(c) {
				s.Go(c, work.Lane(c), noJob)
				waits[c] = max(waits[c], now-changedAt[c]-d.pause)
				running[c], changedAt[c] = true, now
			}
		}
	}
	for c := range Classes {
		shares[c] = s.Usage(c).Busy.Seconds() / length.Seconds()
	}
	return shares, waits
}

func everyClass(job time.Duration) (demands []demand) {
	for c := range Classes {
		demands = append(demands, demand{class: c, job: job})
	}
	return demands
}

func TestNoClassIsThrottledWithoutOverload(t *testing.T) {
	all := everyClass(5 * time.Millisecond)
	if _, waits := runDemands(false, all...); slices.Max(waits[:]) > 4*tick {
		t.Errorf("the classes waited for %v", waits)
	}
	// Only a heavy job ever waits, and only for another heavy job.
	for heavy := range Classes {
		rivals := slices.DeleteFunc(slices.Clone(all), func(d demand) bool { return policies[d.class].heavy && d.class != heavy })
		if _, waits := runDemands(false, rivals...); waits != [Classes]time.Duration{} {
			t.Errorf("with no heavy class besides %v, the classes waited for %v", heavy, waits)
		}
	}
}

func TestEveryClassGetsItsAssuredShareOfABusyDiskAndNoMore(t *testing.T) {
	for _, job := range []time.Duration{250 * time.Microsecond, time.Millisecond, 5 * time.Millisecond} {
		shares, _ := runDemands(true, everyClass(job)...)
		for c, share := range shares {
			if want := policies[c].assuredShare; math.Abs(share/want-1) > 0.05 {
				t.Errorf("with jobs of %v, %v had %.4f of the time, not %.4f", job, Class(c), share, want)
			}
		}
	}
}

func TestNoClassStarvesHoweverLongItsJobs(t *testing.T) {
	for job := time.Millisecond; job < 20*time.Second; job *= 8 {
		shares, waits := runDemands(true, everyClass(job)...)
		for c := range Classes {
			if waits[c] > maxPause || shares[c] < 0.9*policies[c].assuredShare {
				t.Errorf("with jobs of %v, %v waited for %v, and had %.4f of the time", job, c, waits[c], shares[c])
			}
		}
	}
}

func TestSpareTimeIsBorrowedInOrderOfPriority(t *testing.T) {
	const job = time.Millisecond
	lookups, scrub := demand{class: Lookup, job: job}, demand{class: Scrub, job: job}
	for _, flushPause := range []time.Duration{15 * job, 31 * job, 127 * job} {
		shares, _ := runDemands(true, demand{Flush, job, flushPause}, lookups, scrub)
		total := shares[Flush] + shares[Lookup] + shares[Scrub]
		if math.Abs(total-overloadShare) > 0.01 || shares[Scrub] > 1.05*policies[Scrub].assuredShare {
			t.Errorf("with a flush after each %v, the shares are %.3f", flushPause, shares)
		}
	}
	if shares, _ := runDemands(true, scrub); shares[Scrub] < 4*policies[Scrub].assuredShare {
		t.Errorf("alone, the scrubber had %.3f of the time", shares[Scrub])
	}
}

func TestReplicasTakeTurnsUnlessTheLogIsIdleOrFarAhead(t *testing.T) {
	running := func(now time.Duration, backlogBytes int64) (count int) {
		for slot := range 5 {
			s, h := newScheduler(slot, 5)
			h.now = time.Second
			s.Tick(1, 0)
			s.Rest(Flush)
			s.Tick(1+backlogBytes, 0)
			h.now = now
			if s.Allows(Flush) {
				count++
			}
		}
		return count
	}
	for now := time.Second; now < time.Second+10*tick; now += time.Millisecond {
		if n := running(now, 0); n != 1 {
			t.Errorf("at %v it is the turn of %d replicas", now, n)
		}
	}
	if idle, behind := running(time.Minute, 0), running(time.Second, promotionTurns*turnBytes); idle != 5 || behind != 5 {
		t.Errorf("%d may run while the log is idle, and %d when it is far ahead", idle, behind)
	}
}

func TestWorkIsIdleUntilSomethingWaitsForIt(t *testing.T) {
	for class := range Classes {
		s, h := newScheduler(1, 5)
		s.Go(class, work.Serve, noJob)
		if idle := h.priorities[work.Serve] == work.Idle; idle == policies[class].interactive {
			t.Errorf("%v began at priority %d", class, h.priorities[work.Serve])
		}
		h.awaited[class] = true
		s.Tick(1, 0)
		if h.priorities[work.Serve] != work.Normal || !s.Allows(class) {
			t.Errorf("%v is awaited, but is still idle or waits for its turn", class)
		}
		h.awaited[class] = false
		s.Tick(1+promotionTurns*turnBytes, 0)
		if promoted := h.priorities[work.Serve] == work.Normal; promoted != (policies[class].holdsLog || policies[class].interactive) {
			t.Errorf("far behind the log, %v has priority %d", class, h.priorities[work.Serve])
		}
	}
}

func TestOnlyRefusalsThatGoOnAreOverload(t *testing.T) {
	s, h := newScheduler(0, 1)
	for _, refusal := range []struct {
		atMillis int
		lasting  bool
	}{{5000, false}, {5200, false}, {7000, false}, {7400, false}, {7500, true}, {8400, true}, {9500, false}} {
		at := time.Duration(refusal.atMillis) * time.Millisecond
		overloadedAfter := func(d time.Duration) bool {
			h.now = at + d
			s.Tick(0, at+time.Second)
			return s.Overloaded()
		}
		if got := overloadedAfter(900 * time.Millisecond); got != refusal.lasting || overloadedAfter(time.Second) {
			t.Errorf("after the refusal at %v, Overloaded is %v", at, got)
		}
		if overloadedAfter(0) == s.OnSchedule(Thinning) {
			t.Errorf("at %v, work counts as on schedule under overload, or not without", at)
		}
	}
}

func TestWorkTakesMoreTurnsAsItFallsBehindEvenBesideAHeavyJobThatNeverEnds(t *testing.T) {
	for _, class := range []Class{Flush, Compaction, Thinning, Lists} {
		s, h := newScheduler(3, 5)
		s.Go(Checkpoint, work.Checkpoint, noJob)
		for behind := range int64(6) {
			turns := int64(0)
			for range 5 {
				h.now += tick
				s.Tick(1+behind*turnBytes, 0)
				if s.Allows(class) {
					turns++
				}
			}
			want := min(behind+1, 5)
			if behind == 0 && policies[class].heavy {
				want = 0
			}
			if turns != want {
				t.Errorf("%d bytes behind, %v has %d turns, and not %d", behind*turnBytes, class, turns, want)
			}
		}
	}
}

func TestWorkIsSpreadEvenlyAndMeetsItsDeadline(t *testing.T) {
	const deadline, job = 5 * time.Second, 2 * time.Millisecond
	for _, needed := range []time.Duration{100 * time.Millisecond, time.Second, 2500 * time.Millisecond, 3800 * time.Millisecond} {
		s, h := newScheduler(2, 5)
		var worked time.Duration
		var inSecond [5]time.Duration
		for ; h.now < deadline && worked < needed; h.now += job {
			if h.now%tick == 0 {
				s.Tick(int64(h.now), 0)
			}
			s.SetProgress(Thinning, worked.Seconds()/needed.Seconds(), h.now.Seconds()/deadline.Seconds())
			if s.Allows(Thinning) {
				worked += job
				inSecond[h.now/time.Second] += job
			}
		}
		if worked < needed || slices.Max(inSecond[:]) > needed*3/10 {
			t.Errorf("work of %v took %v in each second", needed, inSecond)
		}
	}
}
