package replica

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// The strays' service manager restarts them whenever they stop.
func TestInVersion4ACopyTakesNoMemberThatReachesOnlyTheCopy(t *testing.T) {
	t.Parallel()
	for name, goOn := range map[string]func(*restartable){"at version 4": payments, "that has been upgraded": (*restartable).upgrade} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCopiedCluster(t, func(c *restartable) {
				c.release = statemachine.ThisRelease()
				c.restart(c.images(), 0)
				c.pay(1)
			})
			goOn(c.copy)
			c.runFor(time.Second)
			acknowledged := c.real.primary().replica.state.Commit
			supervise := func(span time.Duration) {
				for end := c.real.now + span; c.real.now < end; c.runFor(0) {
					(&forked{restartable: c.real}).supervise(10 * ms)
				}
			}

			c.strays, c.real.cutOff = leftOut, leftOut
			supervise(30 * time.Second)
			if serving := c.real.serving(); serving != vsr.FirstSlots(3) {
				t.Fatalf("the real replicas %v serve", serving)
			}
			c.strays, c.real.cutOff = 0, 0
			supervise(10 * time.Second)
			for _, m := range c.real.machines {
				if !m.replica.Ready() || !m.replica.log.Has(acknowledged) {
					t.Errorf("the links are mended, and replica %d does not serve the real log", m.slot)
				}
			}
		})
	}
}
