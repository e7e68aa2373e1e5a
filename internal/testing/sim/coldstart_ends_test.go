package sim

import (
	"fmt"
	"strings"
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

// powerCutWithTwoUnseated leaves 0 and 1 current, 2 blank, 3 one write behind, and 4 in need of a checkpoint.
const powerCutWithTwoUnseated = `
	cluster 5 tiny impatient
	kill 4
	load 200 at 0
	await roster 0,1,2,3
	wait 1
	kill 3
	await roster 0,1,2
	write a at 0
	wait 2
	power-cut all
	wipe 2
	hold copy Rebuild all -> 4
	`

func TestAColdStartUsesACurrentMemberThatBootsLate(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playAll(powerCutWithTwoUnseated + `start 0,1,2,4
		wait 15
		start 3
		expect votes 0,1,3`)
}

// No call awaits replica 3, which has no seat.
func TestAColdStartUsesACurrentMemberThatAnswersLast(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playAll(powerCutWithTwoUnseated + `hold answer RollAnswer 3 -> all
		start all
		await held answer
		settle
		settle
		lift answer
		expect votes 0,1,3`)
}

func TestAColdStartThatNeedsACopySaysSoAndEndsWithIt(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playAll(powerCutWithTwoUnseated + `start 0,1,2,4
		wait 15`)
	if notice := s.process("0").replica.Status().Notice; !strings.Contains(notice, "waits for replica 4") {
		t.Errorf("status says %q", notice)
	}
	s.playAll(`lift copy
		expect votes 0,1,2,4`)
}

// A list has room for 1,024 generations, and each call's entry opens one.
func TestAColdStartEndsAfterMoreFailedCallsThanAListHolds(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("a thousand roll calls take long")
	}
	s := &script{t: t}
	s.playAll(`
		cluster 3
		write a at 0
		wait 1
		power-cut all
		hold entries Entries all -> all
		hold copies LogEnd all -> all
		start all`)
	for range 1030 {
		s.playAll(`await probe roll call closes
			settle
			kill 0
			start 0`)
	}
	s.playAll(`lift entries copies
		expect votes all
		heal`)
}
