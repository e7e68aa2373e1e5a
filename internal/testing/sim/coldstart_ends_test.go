package sim

import (
	"fmt"
	"testing"
)

// Replica 0 hears every peer on its own connections, but only replica 1 could acknowledge its entry.
func TestAReplicaThatAQuorumCannotDialLeavesTheRollCallToAnother(t *testing.T) {
	t.Parallel()
	for _, peers := range []string{"2,3,4", "4"} {
		s := &script{t: t}
		s.playAll(fmt.Sprintf(`
			cluster 5
			write a at 0
			wait 1
			power-cut all
			refuse %s -> 0
			start all`, peers))
		called := false
		s.intercept(func(p *packet) bool {
			called = called || p.from.slot == 0 && kindOf(p.message) == "RollCall"
			return false
		})
		s.playAll("expect commit")
		if called {
			t.Errorf("replica 0 called the roll although %s could not dial it", peers)
		}
	}
}

// Polls and their answers pass, so nothing warns replica 0 that no acknowledgement will.
func TestACallerWhoseEntriesFailLetsAnotherCall(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playAll(`
		cluster 5
		write a at 0
		wait 1
		power-cut all
		hold acks PrepareOK,Progress,KeepaliveOK 2,3,4 -> 0
		start all
		expect commit`)
}

// Replica 4 is the third site. Replica 0 reaches two voters, and needs the word of three.
func TestAReplicaRegainsItsVoteWhileTwoSitesAreCutFromEachOther(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill", "wipe"} {
		s := &script{t: t}
		s.playAll(`
			cluster 5
			write a at 0
			cut 0,1 -> 2,3
			cut 2,3 -> 0,1
			await leader 4
			wait 2
			` + fault + ` 0
			start 0
			expect votes all`)
	}
}
