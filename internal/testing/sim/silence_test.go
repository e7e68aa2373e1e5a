package sim

import "testing"

// reelect has replica 0 resign and win the election.
const reelect = `
	hold rivals StartViewChange 1,2,3 -> all
	stop-clock 1,2,3
	cut all -> 0
	await probe primary without a quorum steps down
	settle
	mend
	await leader 0
	start-clock 1,2,3
	lift rivals
	`

// A seat is vacated after 100 election timeouts of silence.
func TestAReelectedPrimaryGoesOnCountingASilence(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playAll(`
		cluster 5
		kill 4
		wait 60` + reelect + `wait 50
		power-cut all
		start 0,1,2,3
		expect votes 0,1,2,3`)
}

// Replica 4 runs and answers, but its requests for a seat are lost.
func TestElectionsDoNotPostponeTheSwapOfAMemberThatDoesNotVote(t *testing.T) {
	t.Parallel()
	for _, change := range []string{reelect, "\nkill 0\nstart 0\n"} {
		s := &script{t: t}
		s.playAll(`
			cluster 5 standbys=1
			hold requests SeatRequest 4 -> all
			kill 4
			start 4
			wait 60` + change + `wait 20`)
		if !s.members().has(4) {
			t.Errorf("replica 4 was swapped out early, after: %s", change)
		}
		s.playAll("wait 30")
		if s.members().has(4) {
			t.Errorf("replica 4 is still a member, after: %s", change)
		}
	}
}

// Replica 4 is cut off only while replica 0 wakes and is elected again.
func TestAPrimaryDoesNotCountItsOwnPauseAsSilence(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playAll(`
		cluster 5
		stop-clock 1,2,3,4
		pause 0
		wait 110
		isolate 4
		resume 0
		await probe view change
		await leader 0
		never probe vacate`)
}
