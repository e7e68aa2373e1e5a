package sim

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// Two unwritten checkpoints stop execution, so no replica may ask for a second one.
func TestNoReplicaAsksForACheckpointWhileOneIsUnwritten(t *testing.T) {
	slowExecution := func(c *overloadCluster) { c.plan.jobTime[work.Apply] = 20 * time.Millisecond }
	for name, test := range map[string]struct {
		strike      func(*overloadCluster)
		checkpoints int // entries that ask for one
	}{
		"slow execution": {slowExecution, 1},
		"corrupt log": {func(c *overloadCluster) {
			c.offer(100, time.Second)
			for range 20 {
				c.corruptSector(c.machines[1], "wal/0")
			}
		}, 1},
		"slow execution after a change of settings": {func(c *overloadCluster) {
			slowExecution(c)
			c.sendSettingsChange(c.primary(), c.newSettingsChange(func(*statemachine.Settings) {}))
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := newOverloadCluster(func(p *plan) { p.replica.ScrubPause = time.Second })
			for _, m := range c.machines {
				m.process.hang(work.Flush)
			}
			test.strike(c)
			if g := c.offer(100, 15*time.Second); g.lost() > 0 {
				t.Errorf("writes were held up: %+v", g)
			}
			checkpoints := 0
			for _, e := range c.oracle.log {
				if e.Kind == vsr.KindCheckpoint {
					checkpoints++
				}
			}
			if checkpoints != test.checkpoints {
				t.Errorf("the log asks for %d checkpoints, want %d", checkpoints, test.checkpoints)
			}
			if c.probes["checkpoint is not asked for while another is under way"] == 0 {
				t.Error("nothing wanted a second checkpoint")
			}
		})
	}
}
