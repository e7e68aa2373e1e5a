package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// playAll runs the commands of a script, one to a line.
func (s *script) playAll(commands string) {
	for line := range strings.Lines(commands) {
		s.where = strings.TrimSpace(line)
		s.play(strings.Fields(line))
	}
}

// A replica that nobody can dial still gets answers to its polls, on its own connections. The answers
// to a roll call would not reach it, and nor would anyone else's call.
func TestAReplicaThatNobodyCanDialBeginsNoRollCall(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playAll(`
		cluster 5
		write a at 0
		wait 1
		kill 4
		cut 0,1 -> 2,3
		cut 2,3 -> 0,1`)
	s.intercept(func(p *packet) bool { return p.to == 4 && p.target == nil })
	s.playAll(`
		start 4
		never probe roll call begins
		mend
		expect commit`)
}

// No three voters reach each other, so the restarted replica must call the roll. The call takes the voters' seats.
func TestFourReplicasGoOnIfTheFifthDiesDuringANeededRollCall(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playAll(`
		cluster 5
		write a at 0
		cut 0,1 -> 2,3
		cut 2,3 -> 0,1
		kill 4
		start 4
		await probe roll call begins
		kill 3
		mend
		expect leader 0,1,2,4`)
}

// Replicas 1, 2 and 4 reach each other, but every replica is at one end of a broken link.
func TestAColdStartEndsAlthoughNoReplicaReachesAllOthers(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playAll(`
		cluster 5
		write a at 0
		power-cut all
		cut 0 -> 1,4
		cut 2 -> 3
		start all
		expect leader all`)
}

// Each case lists the links that work, in both directions. Replica 0 alone holds the last entry.
func TestAColdStartEndsOverAnyLinksThatConnectFiveReplicas(t *testing.T) {
	t.Parallel()
	for _, links := range []string{"01 12 23 34", "01 02 13 24", "04 14 24 34", "04 14 34 23", "02 23 34 13", "01 12 23 34 04"} {
		for _, fault := range []string{"settle", "wipe 4"} {
			if fault == "wipe 4" && strings.Count(links, "4") > 2 {
				continue // no replica with history would reach a quorum
			}
			t.Run(links+", "+fault, func(t *testing.T) {
				s := &script{t: t}
				s.playAll(`
					cluster 5
					write a at 0
					isolate 0
					send b at 0
					settle
					power-cut all
					mend
					` + fault)
				for from := range 5 {
					for to := range 5 {
						if from != to && !strings.Contains(links, fmt.Sprintf("%d%d", min(from, to), max(from, to))) {
							s.playAll(fmt.Sprintf("cut %d -> %d", from, to))
						}
					}
				}
				s.playAll(`
					start all
					expect leader all
					wait 10
					never probe roll call begins
					expect leader all
					heal`)
				if calls := s.probes["roll call closes"]; calls != 1 {
					t.Errorf("%d calls closed, so some caller could not commit its entry", calls)
				}
			})
		}
	}
}

// Two machines have been removed, and are gone. The entry that strikes their addresses is the last on every disk.
func TestARestartAwaitsNoMachineThatTheLogsLastEntryRetires(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playAll(`
		cluster 3 standbys=2
		write a at 0
		change at 0 remove=3,4
		isolate 3,4
		hold acknowledgements PrepareOK,Stored all -> all`)
	s.sendSettingsChange(s.primary(), s.newSettingsChange(func(next *statemachine.Settings) {
		next.Directory = next.Directory.With(3, statemachine.Location{Removed: true}).With(4, statemachine.Location{Removed: true})
	}))
	s.playAll(`
		settle
		power-cut all
		lift acknowledgements
		start 0,1,2
		expect votes 0,1,2`)
}

func TestStatusNamesTheLinksThatAColdStartAwaits(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playAll(`
		cluster 3
		write a at 0
		power-cut all
		cut 0 -> 1
		cut 1 -> 2
		cut 2 -> 0
		start all
		never commit`)
	o := s.askStatus()
	named := slices.ContainsFunc(o.Advice, func(advice string) bool { return strings.Contains(advice, "Replica 1 hears nothing from replica 0") })
	if all := strings.Join(o.Advice, "\n"); !named || strings.Contains(all, "start what is stopped") {
		t.Errorf("all three replicas run, and the advice is:\n%s", all)
	}
}

// Replica 4 has been paused for a minute, and the primary has just begun to vacate its seat. Replica 4
// wakes, and only then do two machines lose power.
func TestThreeVotersElectAPrimaryDespiteAHalfVacatedSeat(t *testing.T) {
	knownbug.Open(t, "known-half-vacated-seat-stalls-three-voters")
	t.Parallel()
	s := &script{t: t}
	s.playAll(`
		cluster 5
		write w at 0
		pause 4
		cut all -> 4
		wait 90
		hold entry Entries 0 -> 2,3
		await held entry
		settle
		mend
		resume 4
		power-cut 0,2
		lift entry
		expect leader 1,3,4`)
}

func TestAStandbyThatOnlyThePrimaryCannotReachGetsItsSeat(t *testing.T) {
	t.Parallel()
	for _, cut := range []string{"0 -> 5", "5 -> 0"} {
		s := &script{t: t}
		s.playAll(`cluster 5 standbys=1
			write a at 0
			cut ` + cut + `
			kill 5
			start 5
			expect votes all`)
	}
}

// Whichever members are cut off from a standby, the primary must come to rest.
func TestABrokenLinkToAStandbyMovesThePrimaryAtMostOnce(t *testing.T) {
	t.Parallel()
	for cuts, want := range map[string]int{
		"cut 0 -> 5":                   1,
		"cut 0,1,2,3 -> 5":             1,
		"cut 0 -> 5\ncut 1 -> 6":       1,
		"cut all -> 5":                 0,
		"cut 0 -> 5\ncut 1,2,3,4 -> 6": 0,
	} {
		s := &script{t: t}
		s.playAll("cluster 5 standbys=2\nwrite a at 0\n" + cuts + "\nwait 100")
		if got := s.probes["view change"]; got != want {
			t.Errorf("after %q the primary changed %d times, and not %d", cuts, got, want)
		}
	}
}

// With the link between two sites down, only replica 4 reaches everyone.
func TestARestartWhileTwoSitesAreCutOffStallsNothing(t *testing.T) {
	t.Parallel()
	for _, restarted := range []string{"0", "1", "2", "4"} {
		for _, cutFor := range []string{"0", "30"} {
			s := &script{t: t}
			s.playLines("cluster 5 sites=A,A,B,B,C", "write a at 0", "wait 1", "cut 0,1 -> 2,3", "cut 2,3 -> 0,1", "wait "+cutFor,
				"kill "+restarted, "start "+restarted, "wait 40", "write b at 4", "expect committed b", "heal")
		}
	}
}
