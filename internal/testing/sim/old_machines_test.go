package sim

import (
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// In each case at most f members are faulty, and a quorum of the members runs on. But the other machines hold
// exactly what they would hold after a power cut, so no rule of theirs can tell the difference.
func TestAQuorumOfOldDisksStartsNoSecondCluster(t *testing.T) {
	knownbug.Open(t, "protocol-a-quorum-of-old-disks-forks")
	for name, lines := range map[string]string{
		"snapshots from before an addition": `
			cluster 5 late=1 short-wait
			await vouched 0,1,2,3,4
			image 2,3,4
			admit
			await vouched all
			wait 1
			change at 0 promote=5 demote=4
			write w at 0
			isolate 2,3,4
			restore-machine 2,3,4
			start 2,3,4
			never leader 2,3,4`,
		"snapshots from before a shrinking": `
			cluster 5 short-wait
			await vouched all
			image 2,3,4
			change at 0 demote=3,4 old-disks
			write w at 0
			isolate 2,3,4
			restore-machine 2,3,4
			start 2,3,4
			never leader 2,3,4`,
		"two snapshots and a replaced machine": `
			cluster 5 short-wait
			await vouched all
			image 3,4
			replace-machine 2
			start 2
			await vouched all
			write w at 0
			isolate 2,3,4
			restore-machine 3,4
			switch-machine 2
			start 2,3,4
			never leader 2,3,4`,
		"images from before two swaps and a shrinking, with the default settings": `
			cluster 5 standbys=2
			wait 2
			image 0,1,2
			change at 0 promote=5 demote=4
			change at 0 promote=6 demote=3
			change at 0 demote=1,2
			write w at 0
			isolate 5,6
			wipe 3,4 over-budget
			restore 0,1,2
			start 0,1,2,3,4
			never leader 0,1,2,3,4`,
		"replaced machines, one of them in a vacant seat": `
			cluster 5 impatient
			replace-machine 4
			start 4
			await votes all
			power-cut 3,4
			await roster 0,1,2
			wait 2
			power-cut all
			replace-machine 1,2
			start all
			await votes all
			write w at 0
			switch-machine 1,2,4
			wipe 0 over-budget
			isolate 3
			start 0,1,2,4
			never leader 0,1,2,4`,
	} {
		t.Run(name, func(t *testing.T) {
			s := &script{t: t}
			for line := range strings.Lines(lines) {
				s.where = strings.TrimSpace(line)
				s.play(strings.Fields(line))
			}
		})
	}
}

// Three sound members come back after a power cut. Two members and a standby stay down. The three see what they
// see in TestOldDisksAwaitAStandbyThatMayHaveBecomeAMember, so the two tests cannot both pass.
func TestASilentStandbyDoesNotBlockAShortColdStart(t *testing.T) {
	knownbug.Open(t, "protocol-silent-standbys-block-a-short-cold-start")
	s := &script{t: t}
	s.playAll(powerCutWithAStandby + `
		start 2,3,4
		expect leader 2,3,4`)
}

func TestOldDisksAwaitAStandbyThatMayHaveBecomeAMember(t *testing.T) {
	s := &script{t: t}
	s.playAll(`cluster 5 standbys=1 short-wait impatient
		await vouched all
		wait 2
		image 2,3
		power-cut 4
		await members 0,1,2,3,5
		write w at 0
		isolate 2,3,4
		restore-machine 2,3
		start 2,3,4
		never leader 2,3,4
		heal`)
}

func TestStatusNamesTheStandbyThatAShortColdStartNeeds(t *testing.T) {
	s := &script{t: t}
	s.playAll(powerCutWithAStandby + `
		start 2,3,4
		wait 20`)
	if advice := strings.Join(s.askStatus().Advice, "\n"); !strings.Contains(advice, "or start replica 5") {
		t.Fatalf("the advice is:\n%s", advice)
	}
	s.playLines("start 5", "expect leader 2,3,4")
}

// All five members answer, and yet the three silent standbys are running the cluster. Only two of the old
// disks are those of present members, so this is within the budget.
func TestFiveOldDisksAwaitThreeStandbysThatMayHaveBecomeMembers(t *testing.T) {
	s := &script{t: t}
	s.playAll(`cluster 5 standbys=3 impatient
		wait 2
		image 0,1,2
		power-cut 3,4
		await members 0,1,2,5,6
		power-cut 2
		await members 0,1,5,6,7
		write w at 5
		isolate 0,1,2,3,4
		restore 0,1,2
		start 0,1,2,3,4
		never leader 0,1,2,3,4
		expect leader 5,6,7
		heal`)
}

func TestAShortColdStartGoesOnOnceTheStandbyAnswers(t *testing.T) {
	s := &script{t: t}
	s.playAll(powerCutWithAStandby + `
		start 2,3,4,5
		expect leader 2,3,4
		heal`)
}

// An earlier build put a new id in a disk's seat, but stored that id only once it had written a watermark.
func TestDisksWhoseIDsAnEarlierBuildNeverStoredRestartTheCluster(t *testing.T) {
	knownbug.Open(t, "protocol-upgraded-disks-look-replaced")
	s := &script{t: t}
	s.playLines("cluster 3", "write w at 0", "wait 2", "power-cut all")
	for _, m := range s.machines[:2] {
		log, found, err := wal.Open(m.disk.fs, vsr.Base{}, s.plan.replica.Log)
		must(err)
		found.HardState.Vouched, found.HardState.Disk = false, 0
		must(log.Write(vsr.Write{HardState: found.HardState}))
		must(log.Close())
	}
	s.playLines("start all", "expect votes all", "heal")
}

const powerCutWithAStandby = `cluster 5 standbys=1 short-wait
	await vouched all
	write w at 0
	power-cut all`
