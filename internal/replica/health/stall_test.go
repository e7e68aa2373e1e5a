package health

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// Links that drop large packets stall every write, and then get their connections reset. A follower turns clients away while it
// reconnects. That moment is part of the stall, and must not start the count again.
func TestAMomentOfRefusingClientsDoesNotHideAStall(t *testing.T) {
	const tick, start = 10 * time.Millisecond, time.Minute
	tuning := TuningFor(time.Second)
	var check stallCheck
	for waited := tick; waited <= 3*tuning.Stall; waited += tick {
		reconnecting := waited > 1400*time.Millisecond && waited < 1450*time.Millisecond
		blamed := waited > 2*tuning.Stall // its own link is at fault, which says nothing about the cluster
		check.update(start+waited, tuning, &Sample{State: &vsr.State{}, GatewayWait: waited}, reconnecting || blamed)
		if want := waited > tuning.Stall && !blamed; check.unanswered != want {
			t.Fatalf("after %v, unanswered is %v", waited, check.unanswered)
		}
	}
}

func TestWaitsAddUpToAStallUnlessEachIsABriefChangeOfSettings(t *testing.T) {
	for name, test := range map[string]struct {
		onlySettings bool
		each         time.Duration
		stalled      bool
	}{
		"prompt changes of settings": {true, 50 * ms, false},
		"stuck changes of settings":  {true, 1500 * ms, true},
		"operations that soon fail":  {false, 50 * ms, true},
	} {
		var check stallCheck
		tuning, period := newBench(false).tuning, test.each+time.Second
		for now := tick; now < 5*period; now += tick {
			sample := Sample{OnlySettingsWait: true}
			if now%period < test.each {
				sample = Sample{GatewayWait: tick + now%period, OnlySettingsWait: test.onlySettings}
			}
			if !test.stalled {
				sample.Applied = vsr.Index((now + time.Second) / period) // each change is executed as its wait ends
			}
			check.update(now, tuning, &sample, false)
		}
		if check.unanswered != test.stalled {
			t.Errorf("%s: stalled is %t", name, check.unanswered)
		}
	}
}

func TestEntriesThatAreExecutedNeitherMakeNorEndAStallOfOperations(t *testing.T) {
	for name, test := range map[string]struct {
		operationsUntil time.Duration
		stalled         bool
	}{
		"one checkpoint after another":                       {0, false},
		"the same after writes that other gateways answered": {3 * time.Second, false},
		"the same beside operations that wait":               {time.Minute, true},
	} {
		var check stallCheck
		for now := tick; now < 10*time.Second; now += tick {
			sample := Sample{GatewayWait: tick, OnlySettingsWait: now > test.operationsUntil, Applied: vsr.Index(now / (300 * ms))}
			check.update(now, TuningFor(time.Second), &sample, false)
		}
		if check.unanswered != test.stalled {
			t.Errorf("%s: stalled is %t", name, check.unanswered)
		}
	}
}

// The primary sees the writes of replica 1 wait, and only that replica sees their answers.
func TestTheLossOfTheOnlyBusyGatewayIsNoStall(t *testing.T) {
	for _, stuck := range []bool{false, true} {
		b := newBench(true)
		b.Progress = NewProgress(newMonitor(), TuningFor(time.Second))
		b.sample.HeldFor, b.state.Head.Index = ms, 1
		b.peers[1].Progress.Answering = true
		b.peers[1].Eligible, b.peers[2].Eligible = false, false
		b.run(3*b.tuning.Stall, func() {})
		b.dead = vsr.SetOf(1)
		if !stuck {
			b.sample.HeldFor = 0
		}
		stalled := false
		b.run(b.tuning.Stall+2*tick, func() { stalled = stalled || b.Stalled(b.now) })
		if stalled != stuck || b.reason != "" {
			t.Errorf("writes still wait: %t; stalled: %t; handover: %q", stuck, stalled, b.reason)
		}
	}
}

// Replica 1 has a very thin link. The beacons that it sent while it still answered writes go on arriving, often or now and then.
func TestOldBeaconsDoNotHideAStall(t *testing.T) {
	const start = time.Minute
	for _, interval := range []time.Duration{tick, 1500 * ms} {
		p := NewProgress(newMonitor(), TuningFor(time.Second))
		now := start
		for ; now < start+2*p.tuning.Stall; now += tick {
			if (now-start)%interval == 0 {
				p.peers.Receive(now, 1, Beacon{Echo: start, Progress: ProgressReport{Answering: true}})
			}
			p.Tick(now, Sample{State: &vsr.State{}, GatewayWait: ms})
		}
		if !p.Stalled(now) {
			t.Errorf("with an old beacon every %v, no stall shows", interval)
		}
	}
}
