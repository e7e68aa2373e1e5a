package flow

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"
)

const (
	modelCapacity   = 10 << 20 // bytes a second
	modelEntryBytes = 1 << 10
)

// A model is a primary and its followers, each of which works through the log at a fixed rate.
// Entries commit as they are proposed.
type model struct {
	credit Credit
	meter  LagMeter
	quorum int
	now    time.Duration

	offered, executeRate float64 // as parts of modelCapacity
	proposed, executed   int     // bytes
	followers            []modelFollower
	overloaded           bool
}

type modelFollower struct {
	rate     float64 // as a part of modelCapacity
	unseated bool
	done     int // bytes
}

// newModel returns a cluster whose primary is offered, and can execute, all of modelCapacity.
func newModel(maxLag time.Duration, rates ...float64) *model {
	m := &model{
		credit: NewCredit(Tuning{MaxFollowerLag: maxLag}.WithDefaults(), len(rates)),
		meter:  NewLagMeter(len(rates)), quorum: len(rates)/2 + 1, offered: 1, executeRate: 1,
	}
	for _, rate := range rates {
		m.followers = append(m.followers, modelFollower{rate: rate})
	}
	return m
}

func bytesInTick(part float64) int { return int(part * modelCapacity * tick.Seconds()) }

// run returns what was proposed in each second, in percent of modelCapacity.
func (m *model) run(seconds int) (percents []int) {
	for range seconds {
		before := m.proposed
		for range time.Second / tick {
			m.tick()
		}
		percents = append(percents, int(math.Round(float64(m.proposed-before)*100/modelCapacity)))
	}
	return percents
}

func (m *model) tick() {
	m.now += tick
	if bytes := min(bytesInTick(m.offered), m.credit.Room(m.now)); bytes > 0 {
		m.credit.Spend(m.now, bytes)
		m.proposed += bytes
	}
	// Execution takes whole ticks, so that it is either busy or idle at each.
	busy := m.proposed-m.executed >= bytesInTick(m.executeRate)
	if busy {
		m.executed += bytesInTick(m.executeRate)
		m.credit.Executed(bytesInTick(m.executeRate))
	}

	m.meter.ObserveLog(m.now, uint64(m.proposed/modelEntryBytes), int64(m.proposed), int64(m.proposed))
	var followers []Follower
	for slot := range m.followers {
		f := &m.followers[slot]
		f.done = min(f.done+bytesInTick(f.rate), m.proposed)
		if m.now%(100*ms) == 0 {
			m.meter.Observe(m.now, slot, Report{Index: uint64(f.done / modelEntryBytes), Bytes: int64(f.done)}, 0)
		}
		followers = append(followers, Follower{Lag: m.meter.Lag(m.now, slot), Votes: !f.unseated})
	}
	m.credit.Tick(m.now, Activity{Elapsed: tick, Executing: busy, Overloaded: m.overloaded}, m.quorum, followers)
}

// trueCatchUp returns how long a follower would need if writes stopped.
func (m *model) trueCatchUp(slot int) time.Duration {
	f := m.followers[slot]
	return timeFor(int64(m.proposed-f.done), f.rate*modelCapacity)
}

func near(got, want, tolerance time.Duration) bool { return (got - want).Abs() <= tolerance }

func TestWritesSettleAtTheSparesPaceAndLag(t *testing.T) {
	for _, maxLag := range []time.Duration{time.Second, DefaultMaxFollowerLag, 5 * time.Second} {
		for percent := 10; percent < 100; percent += 10 {
			slow := float64(percent) / 100
			m := newModel(maxLag, 1, 1, slow, slow/2)
			m.run(90)
			settled := m.run(10)
			steady := slices.Min(settled) >= percent-1 && slices.Max(settled) <= percent+1
			if !steady || !near(m.trueCatchUp(2), maxLag, maxLag/10) {
				t.Errorf("bound %v, spare at %d%%: it needs %v, and writes go at %v", maxLag, percent, m.trueCatchUp(2), settled)
			}
		}
	}
}

func TestOnlyASpareSlowsWrites(t *testing.T) {
	for name, m := range map[string]*model{
		"no bound":                     newModel(NoLagBound, 1, 1, 0.1, 0.1),
		"one of three":                 newModel(0, 1, 0.1),
		"one of three, not far behind": newModel(0, 1, 0.5),
		"one of five":                  newModel(0, 1, 1, 1, 0.1),
		"two of seven":                 newModel(0, 1, 1, 1, 1, 0.1, 0.1),
		"two that are stalled":         newModel(0, 1, 1, 0, 0),
		"one beside one stalled":       newModel(0, 1, 1, 0.1, 0),
	} {
		m.run(4)
		if got := m.run(20); slices.Min(got) < 99 {
			t.Errorf("%s: writes go at %v", name, got)
		}
	}
}

func TestTheLastSpareSlowsWritesUnlessItIsFarTooSlow(t *testing.T) {
	for percent, want := range map[int]int{70: 70, 35: 35, 20: 20, 8: 100, 1: 100} {
		m := newModel(0, 1, 1, float64(percent)/100, 0)
		m.run(60)
		if got := m.run(10); slices.Min(got) < want-1 || slices.Max(got) > want+1 {
			t.Errorf("with the last spare at %d%%, writes go at %v", percent, got)
		}
	}
}

func TestABriefStallOfTheSparesSlowsNothing(t *testing.T) {
	m := newModel(0, 1, 1, 1, 1)
	m.offered = 0.5
	m.run(5)
	m.followers[2].rate, m.followers[3].rate = 0, 0
	for range 700 * ms / tick {
		m.tick()
	}
	m.followers[2].rate, m.followers[3].rate = 1, 1
	if got := m.run(5); slices.Min(got) < 50 {
		t.Errorf("writes go at %v", got)
	}
}

func TestAReturningReplicaIsHelpedOnlyIfThatCanWork(t *testing.T) {
	last := 100
	for percent := 10; percent <= 150; percent += 5 {
		m := newModel(NoLagBound, 2, 0)
		m.followers[1].unseated = true
		m.run(60)
		m.followers[1].rate = float64(percent) / 100
		m.run(5)
		before := m.trueCatchUp(1)
		got := m.run(10)
		low, high := slices.Min(got), slices.Max(got)
		switch {
		case high-low > 3 || low < 53 || max(low-last, last-low) > 11:
			t.Errorf("at %d%%, writes go at %v; at 5%% less they went at %d", percent, got, last)
		case percent <= 50 && low < 98:
			t.Errorf("at %d%% it cannot catch up, and yet writes go at %v", percent, got)
		case percent >= 75 && before-m.trueCatchUp(1) < 2400*ms:
			t.Errorf("at %d%%, its lag went from %v to %v", percent, before, m.trueCatchUp(1))
		}
		last = low
	}
}

func TestAClusterWithTimeToSpareIsNotSlowedForAReturningReplica(t *testing.T) {
	for rate := 0.1; rate < 1; rate += 0.05 {
		m := newModel(0, 1, 1, 1, 0)
		m.offered, m.followers[3].unseated = 0.5, true
		m.run(20)
		m.followers[3].rate = rate
		if got := m.run(20); slices.Min(got) < 50 {
			t.Errorf("at %.2f, writes go at %v", rate, got)
		}
	}
}

func TestLagIsTheTimeToCatchUp(t *testing.T) {
	for _, rate := range []float64{0.05, 0.2, 0.5, 0.9} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			m := newModel(NoLagBound, 1, 1)
			m.run(5)
			m.followers[1].rate = rate
			for range 40 { // longer than the meter's history
				m.run(1)
				lag, want := m.meter.Lag(m.now, 1), m.trueCatchUp(1)
				if lag.Delay > judgeAfter && !near(lag.CatchUp, want, want/10) || want > 4*time.Second && lag.Delay > judgeAfter && !lag.Lagging {
					t.Fatalf("it needs %v, and the meter says %+v", want, lag)
				}
			}
			m.followers[1].rate = 50
			m.run(2)
			if lag := m.meter.Lag(m.now, 1); lag.Lagging || lag.CatchUp > 0 {
				t.Errorf("once it has caught up, the meter says %+v", lag)
			}
		})
	}
}

// The entries of a peak are a thousand times as large as those of the long calm after it.
func TestABacklogIsMeasuredInTrueBytesHoweverOldItIs(t *testing.T) {
	const peakEntries, peakEntryBytes, calmEntryBytes = 1000, 100_000, 100
	meter, now, logBytes := NewLagMeter(1), time.Duration(0), int64(0)
	for index := range uint64(100 * keptCommits) {
		now, logBytes = now+tick, logBytes+calmEntryBytes
		if index < peakEntries {
			logBytes += peakEntryBytes - calmEntryBytes
		}
		meter.ObserveLog(now, index+1, logBytes, logBytes)
	}
	for done := int64(1); done < peakEntries; done += 37 {
		meter.Observe(now, 0, Report{Index: uint64(done), Bytes: done * peakEntryBytes}, 0)
		got, want := meter.Lag(now, 0).BacklogBytes, logBytes-done*peakEntryBytes
		if max(got-want, want-got) > want/backlogPrecision || len(meter.commits) > keptCommits {
			t.Errorf("after entry %d the backlog is %d bytes, and %d marks say %d", done, want, len(meter.commits), got)
		}
	}
}

func TestAFollowerBehindAnInstalledCheckpointIsLagging(t *testing.T) {
	meter := NewLagMeter(1)
	meter.ObserveLog(tick, 1, 100, 100)
	for i := range int64(30) {
		now := time.Second + time.Duration(i)*100*ms
		meter.ObserveLog(now, uint64(1e6+i), 200+100*i, 200+100*i)
		meter.Observe(now, 0, Report{Index: uint64(1000 + i), Bytes: 1e5 * i}, 0)
	}
	if lag := meter.Lag(4*time.Second, 0); !lag.Lagging {
		t.Errorf("the meter says %+v", lag)
	}
}

func TestOneLongStepOfASlowSpareReleasesNoBurst(t *testing.T) {
	m := newModel(0, 1, 1, 0.3, 0.3)
	m.run(30)
	m.followers[2].rate, m.followers[3].rate = 0, 0
	if got := m.run(5); slices.Max(got) > 35 {
		t.Errorf("writes go at %v", got)
	}
	m.run(5)
	if got := m.run(5); slices.Min(got) < 99 {
		t.Errorf("once the spares have stalled for good, writes go at %v", got)
	}
}

func TestWritesSlowForAReturningSpareOnlyWhileItIsFarBehind(t *testing.T) {
	for name, test := range map[string]struct {
		*model
		pace   float64 // of the last follower, after its pause
		lowest int     // the rate of writes, in percent
	}{
		"one of three":      {newModel(0, 1, 1), 0.4, 10},
		"no bound":          {newModel(NoLagBound, 1, 1), 0.4, 40},
		"no overload":       {newModel(0, 1, 1), 0.4, 40},
		"too slow":          {newModel(0, 1, 1), 0.1, 40},
		"fast":              {newModel(0, 1, 1), 2, 40},
		"one of five":       {newModel(0, 1, 1, 1, 1), 0.4, 40},
		"the last, of five": {newModel(0, 1, 1, 0, 1), 0.4, 10},
	} {
		last := len(test.followers) - 1
		test.offered = 0.4
		test.run(5)
		test.followers[last].rate, test.overloaded = 0, name != "no overload"
		test.run(30)
		test.followers[last].rate, test.overloaded = test.pace, false
		got := test.run(90)
		if helped := test.lowest < 40; slices.Min(got) != test.lowest || got[89] < 39 || helped && test.trueCatchUp(last) > longestStop/2 {
			t.Errorf("%s: the follower needs %v, and writes went at %v", name, test.trueCatchUp(last), got)
		}
	}
}

// One faulty replica must set no pace in a cluster of three, even if it was once away during an overload.
func TestWritesStopSlowingForAReturningSpareThatNeverBecomesLevel(t *testing.T) {
	for name, paces := range map[string][]float64{ // for ten seconds each, in turn
		"slow":     {0.25},
		"flapping": {0.3, 0},
	} {
		for _, pause := range []int{15, 600} {
			m := newModel(0, 1, 1)
			m.offered = 0.4
			m.run(5)
			m.followers[1].rate, m.overloaded = 0, true
			m.run(pause)
			m.overloaded = false
			var got []int
			for turn := range 30 {
				m.followers[1].rate = paces[turn%len(paces)]
				got = append(got, m.run(10)...)
			}
			if after := got[min(4*pause, 240):]; slices.Min(after) < 39 {
				t.Errorf("%s, after a pause of %d s: in the end, writes went at %v", name, pause, got[280:])
			}
		}
	}
}

func TestOnlyASlowCopySlowsAnOverload(t *testing.T) {
	const capacity = 50e6
	for fetching, slows := range map[float64]bool{10 * capacity: false, capacity: true} {
		var b comeback
		blank := Follower{Lag: Lag{Delay: time.Minute, WorkingFor: time.Second}, FetchBytesPerSecond: fetching}
		b.tick(tick, blank, true)
		if rate := b.overloadRate(blank, capacity); rate < capacity != slows {
			t.Errorf("a copy at %.0f bytes a second limits the log to %.0f", fetching, rate)
		}
	}
}

func TestSparesThatAreAsGoodAsFailedSetNoPace(t *testing.T) {
	for name, test := range map[string]struct {
		pace           float64
		blocked, slows bool
	}{"slow": {2 * MinSparePace, false, true}, "blocked": {2 * MinSparePace, true, false}, "too slow": {MinSparePace / 2, false, false}} {
		level := Follower{Lag: Lag{WorkingFor: time.Minute}, Votes: true}
		spare := level
		spare.Delay, spare.BytesPerSecond, spare.Blocked = 2*time.Second, test.pace, test.blocked
		c := NewCredit(tuning, 4)
		c.Tick(time.Minute, Activity{Elapsed: tick}, 3, []Follower{level, level, spare, spare})
		if room := c.Room(time.Minute); room < math.MaxInt != test.slows {
			t.Errorf("%s: there is room for %d bytes", name, room)
		}
	}
}

func TestOneGoodReportBeginsNoWaitForASpareThatIsFarBehind(t *testing.T) {
	level := Follower{Lag: Lag{WorkingFor: time.Minute}, Votes: true}
	for _, leastPace := range []float64{MinSparePace, 100 * MinSparePace} {
		c, now := NewCredit(Tuning{LeastSparePace: leastPace}.WithDefaults(), 4), time.Duration(0)
		for i, step := range []struct {
			pace           float64 // as a part of leastPace
			catchUp, lasts time.Duration
			slows          bool
		}{
			{0.9, time.Minute, time.Minute, false},
			{1.1, time.Minute, paceSpan - tick, false},
			{0.9, time.Minute, time.Second, false},
			{1.1, time.Minute, time.Second, false},
			{1.1, time.Minute, tick, true},
			{0.4, time.Minute, tick, false},
			{1.1, longestStop, paceSpan, true},
			{1.1, time.Minute, tick, true},
		} {
			spare := level
			spare.Delay, spare.BytesPerSecond, spare.CatchUp = 2*time.Second, step.pace*leastPace, step.catchUp
			now += step.lasts
			c.Tick(now, Activity{Elapsed: step.lasts}, 3, []Follower{level, level, spare, spare})
			if room := c.Room(now); room < math.MaxInt != step.slows {
				t.Errorf("least pace %.0f, step %d: there is room for %d bytes", leastPace, i, room)
			}
		}
	}
}

// The follower is just fast enough to be helped, and never catches up. Writes queue whenever more is offered than is let in.
func TestSlowingWritesForAReturningReplicaSustainsNoOverload(t *testing.T) {
	for name, test := range map[string]struct {
		offered                 float64
		leastSlowed, mostSlowed int // seconds of 64
	}{"the overload ends": {0.8, 0, 0}, "the overload lasts": {1, 58, 62}} {
		m := newModel(NoLagBound, 2, 0)
		m.executeRate, m.overloaded, m.followers[1].unseated = 4, true, true
		m.run(10)
		m.followers[1].rate = 0.52
		if got := m.run(10); got[9] > 55 {
			t.Fatalf("in the overload, writes go at %v", got)
		}
		m.offered = test.offered
		var slowed time.Duration
		for from := m.now + retestAfter; m.now < from+64*time.Second; {
			before := m.proposed
			m.tick()
			queues := m.proposed-before < bytesInTick(m.offered)
			m.overloaded = queues || m.offered >= 1
			if queues && m.now > from {
				slowed += tick
			}
		}
		if seconds := int(slowed.Seconds()); seconds < test.leastSlowed || seconds > test.mostSlowed {
			t.Errorf("%s: writes were slowed for %v of 64 s", name, slowed)
		}
	}
}

func TestWritesWaitForNoSpareOnAThinLinkWhateverTheLeastPace(t *testing.T) {
	level := Follower{Lag: Lag{WorkingFor: time.Minute}, Votes: true}
	spare := level
	spare.Delay, spare.BytesPerSecond, spare.Thin = 2*time.Second, MinSparePace/2, true
	c := NewCredit(Tuning{LeastSparePace: 1}.WithDefaults(), 4)
	c.Tick(time.Minute, Activity{Elapsed: tick}, 3, []Follower{level, level, spare, spare})
	if room := c.Room(time.Minute); room != math.MaxInt {
		t.Errorf("there is room for only %d bytes", room)
	}
}
