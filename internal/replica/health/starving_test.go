package health

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// Follower 1 gets heartbeats but no entries, so every commit needs follower 2. The late links are no quorum.
func TestAPrimaryThatStarvesOneFollowerAndWaitsForASlowOneHandsOver(t *testing.T) {
	for name, c := range map[string]struct {
		fault     status.Fault  // of follower 2
		heldFor   time.Duration // at the primary
		silence   time.Duration // of follower 1
		trickle   int64         // the bytes that reach follower 1 in a tick
		fails     bool          // its trial
		dead      vsr.SlotSet
		wantTrial bool
		want      Reason
	}{
		"slow execution":          {fault: status.SlowExecution, heldFor: 700 * ms, wantTrial: true, want: LinksAreSlow},
		"slow disk":               {fault: status.SlowDisk, heldFor: 700 * ms, wantTrial: true, want: LinksAreSlow},
		"no better successor":     {fault: status.SlowDisk, heldFor: 700 * ms, fails: true, wantTrial: true},
		"the quorum is sound":     {heldFor: 700 * ms},
		"the quorum barely copes": {fault: status.SlowDisk, heldFor: 500 * ms, wantTrial: true, want: LinksAreSlow},
		"the quorum copes":        {fault: status.SlowDisk, heldFor: 200 * ms},
		"only its beacons pass":   {fault: status.SlowDisk, heldFor: 700 * ms, silence: time.Minute, wantTrial: true, want: LinksAreSlow},
		"the follower is dead":    {fault: status.SlowDisk, heldFor: 700 * ms, silence: time.Minute, dead: vsr.SetOf(1)},
		"entries trickle in":      {fault: status.SlowDisk, heldFor: 700 * ms, trickle: 100, wantTrial: true, want: LinksAreSlow},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(true)
			b.passes = func(vsr.Slot, TrialRequest) bool { return !c.fails }
			b.peers[2].Progress.Fault, b.dead = c.fault, c.dead
			starved := &b.sample.Streams[1]
			b.run(3*b.tuning.Patience, func() {
				b.sample.HeldFor = c.heldFor
				starved.Sent++
				starved.ReceivedBytes += c.trickle
				starved.Silence, starved.Unheard = c.silence, c.silence
			})
			if asked := len(b.requests) > 0; asked != c.wantTrial || b.reason != c.want || c.want != "" && b.successor != 1 {
				t.Errorf("the reason is %q, and the successor %d, after %+v", b.reason, b.successor, b.requests)
			}
		})
	}
}

// On TCP, heartbeats wait behind the first large segment that is lost. So follower 1's stream is silent, and only its beacons arrive.
func TestAPrimaryHandsOverIfTheStarvedFollowersHeartbeatsAreHeldUpToo(t *testing.T) {
	b := newBench(true)
	b.passes = func(vsr.Slot, TrialRequest) bool { return true }
	b.peers[2].Progress.Fault = status.SlowDisk
	starved := &b.sample.Streams[1]
	b.run(3*b.tuning.Patience, func() {
		b.sample.HeldFor = 700 * ms
		starved.Sent++
		starved.Silence = 18 * time.Second
	})
	if b.reason != LinksAreSlow {
		t.Errorf("the reason is %q, after %+v", b.reason, b.requests)
	}
}
