package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
)

// A follower needs about 8 s for the writes that it missed while it was slow, and an operator keeps asking it to change the settings.
// Each change that commits forces a checkpoint, which puts the follower further behind.
func TestAReplicaThatIsFarBehindCommitsNoChangeOfSettingsInVain(t *testing.T) {
	t.Parallel()
	const rate = linkCapacity / 10
	c := newCreditCluster(t, 3, flow.DefaultMaxFollowerLag)
	behind := c.follower(1)
	behind.executeRate = largeOpBytes
	c.offer(rate, 8*time.Second)
	behind.executeRate = rate * largeOpBytes

	before, attempts := c.committedSettings().Version, 0
	answered := c.retryUntilAnswered(behind.slot, func(p *process) *request {
		attempts++
		r, change := c.begin(p), c.newSettingsChange(func(*statemachine.Settings) {})
		p.input(func() { p.replica.Configure(change.next, func(err error) { c.end(r, err, func() {}) }) })
		return r
	})
	for began := c.now; !answered(); c.runFor(tick) {
		if c.now-began > 10*time.Second {
			t.Fatalf("no change was answered\n  %s", c.describeAll())
		}
	}
	if changes := c.committedSettings().Version - before; changes != 1 || attempts < 3 {
		t.Errorf("%d attempts committed %d changes", attempts, changes)
	}
}
