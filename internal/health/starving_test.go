package health

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/status"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// Follower 1 gets heartbeats but no entries, so every commit needs follower 2. The late links are no quorum.
func TestAPrimaryThatStarvesOneFollowerAndWaitsForASlowOneHandsOver(t *testing.T) {
	for name, c := range map[string]struct {
		fault     status.Fault  // of follower 2
		heldFor   time.Duration // at the primary
		silence   time.Duration // of follower 1
		trickle   int64         // the bytes that reach follower 1 in a tick
		fails     bool          // its trial
		wantTrial bool
		want      Reason
	}{
		"slow execution":         {fault: status.SlowExecution, heldFor: 700 * ms, wantTrial: true, want: LinksAreSlow},
		"slow disk":              {fault: status.SlowDisk, heldFor: 700 * ms, wantTrial: true, want: LinksAreSlow},
		"no better successor":    {fault: status.SlowDisk, heldFor: 700 * ms, fails: true, wantTrial: true},
		"the quorum is sound":    {heldFor: 700 * ms},
		"the quorum copes":       {fault: status.SlowDisk, heldFor: 500 * ms},
		"the follower is silent": {fault: status.SlowDisk, heldFor: 700 * ms, silence: time.Minute},
		"entries trickle in":     {fault: status.SlowDisk, heldFor: 700 * ms, trickle: 100},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(true)
			b.passes = func(vsr.Slot, TrialRequest) bool { return !c.fails }
			b.peers[2].Progress.Fault = c.fault
			starved := &b.sample.Streams[1]
			b.run(3*b.tuning.Patience, func() {
				b.sample.HeldFor = c.heldFor
				starved.Sent++
				starved.ReceivedBytes += c.trickle
				starved.Silence = c.silence
			})
			if asked := len(b.requests) > 0; asked != c.wantTrial || b.reason != c.want || c.want != "" && b.successor != 1 {
				t.Errorf("the reason is %q, and the successor %d, after %+v", b.reason, b.successor, b.requests)
			}
		})
	}
}
