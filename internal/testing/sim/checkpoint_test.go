package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// Two unwritten checkpoints stop execution, so no replica may ask for a second one.
func TestNoReplicaAsksForACheckpointWhileOneIsUnwritten(t *testing.T) {
	t.Parallel()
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
			c := newOverloadCluster(t, func(p *plan) { p.replica.ScrubPause = time.Second })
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

// A replica executes nothing until it has indexed its history again, as after an upgrade to another format of the
// index. In a quiet cluster no lag shows that. If it voted, an operator would go on to restart the next replica.
func TestAReplicaDoesNotVoteUntilItsHistoryIsIndexed(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playLines("cluster 3 tiny unexpiring", "write w at 0", "load 40 at 0", "wait 2", "kill 2")
	disk := s.machines[2].disk.fs
	names, err := disk.List("index")
	for _, name := range names {
		err = errors.Join(err, disk.Remove("index/"+name))
	}
	if err != nil || len(names) == 0 {
		t.Fatalf("the index had %d files: %v", len(names), err)
	}
	s.playLines("start 2")
	p := s.process("2")
	free := p.hang(work.Compact)
	if s.runUntil(5*election, func() bool { return p.state.Voter }) {
		t.Error("the replica votes, although it can't tell a retry from a new operation")
	}
	free()
	s.playLines("expect votes all", "heal")
}
