package sim

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

func TestFinalizeIsRefusedJustAfterAReplicaHasDied(t *testing.T) {
	s := &script{t: t}
	s.playLines("cluster 5", "upgrade all", "start all", "await votes all", "wait 2")
	primary := s.primary()
	s.kill(s.machines[(primary.slot+1)%5], killed)
	s.runFor(election / 4)

	var refusal error
	ended := false
	s.upgrades.requested = true
	primary.input(func() {
		primary.replica.ChangeMembership(vsr.Change{Version: s.plan.nextVersion()}, func(err error) { refusal, ended = err, true })
	})
	s.runUntil(livenessTimeout, func() bool { return ended })
	if version := s.oracle.committed.Roster.Version; refusal == nil || version == s.plan.nextVersion() {
		t.Errorf("a request for version %d got %v, and the cluster is at version %d", s.plan.nextVersion(), refusal, version)
	}
}
