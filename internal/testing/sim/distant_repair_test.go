package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/replica/flow"
	"github.com/ledgerlog/ledgerlog/internal/replica/rebuild"
)

// Replica 2 returns and needs a segment that has since expired everywhere, so it must copy a checkpoint.
// The protocol and the rebuild have their real timeouts, and not the simulator's.
func TestADistantReplicaGivesUpOnAnExpiredSegment(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		standbys  int
		roundTrip time.Duration
	}{{2, 12}, {2, 70}, {2, 100}, {2, 120}} {
		t.Run(fmt.Sprintf("%d standbys, %d ms", c.standbys, c.roundTrip), func(t *testing.T) {
			p := steadyPlan(5)
			p.addMachines(c.standbys, 0)
			p.settings.SegmentBytes, p.settings.CheckpointBytes, p.settings.RetainBytes = 128, 1<<10, 1821
			p.replica.Protocol, p.replica.Rebuild, p.replica.Flow, p.replica.StallAfter = vsr.Tuning{}, rebuild.Config{}, flow.Tuning{}, 0
			s := &script{t: t, world: newTestWorld(t, p, nil), writes: map[string]*operation{}, rules: map[string]*rule{}}
			for slot := range s.everyone().each {
				s.net.links[2][slot].delay = c.roundTrip * time.Millisecond / 2
				s.net.links[slot][2].delay = c.roundTrip * time.Millisecond / 2
			}
			for _, command := range [][]string{
				{"start", "all"},
				{"init", "0"},
				{"await", "votes", "all"},
				{"write", "w", "at", "0"},
				{"load", "25", "at", "0"},
				{"wait", "20"},
				{"power-cut", "2"},
				{"rot-history", "2", "25"},
				{"write", "w", "at", "0"}, // a retry, so executing it reads the old segment
			} {
				s.play(command)
			}
			// The segment expires before its repair has arrived. All faults end after that.
			repairs := s.intercept(func(p *packet) bool {
				m, ok := p.message.(replica.Rebuild)
				return ok && p.to == 2 && strings.HasSuffix(rebuild.Describe(m), "held true")
			})
			for _, command := range [][]string{{"start", "2"}, {"wait", "20"}, {"load", "200", "at", "0"}} {
				s.play(command)
			}
			s.removeRule(repairs)
			recovered := func() bool { return s.seated(2) && s.machines[2].process.replica.Position() > 150 }
			began := s.now
			for s.now-began < time.Minute && !recovered() {
				s.play([]string{"load", "1", "at", "0"})
				s.runFor(time.Second)
			}
			t.Log(s.now-began, s.probes["rebuild: installed a checkpoint"])
			if !recovered() {
				status := s.machines[2].process.replica.Status()
				t.Errorf("after a minute replica 2 has no vote; it has executed %d of %d entries, and its rebuild is in the phase %q",
					status.Applied, status.Commit, status.Rebuild.Phase)
			}
		})
	}
}
