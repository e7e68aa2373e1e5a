package sim

import (
	"strings"
	"testing"
)

// These tests check the guarantees' limit L1 from both sides. Each plays one case twice. Copies must lose
// nothing. Images that nothing exposes are beyond the limit, and must lose a write, or the case shows nothing.

// requireLoss plays commands, of which one must make the cluster contradict what it has committed.
func (s *script) requireLoss(commands string) {
	violation := s.catchViolation(func() {
		for line := range strings.Lines(commands) {
			if words := strings.Fields(line); len(words) > 0 {
				s.command(words[0], words[1:])
			}
		}
	})
	if violation == nil || violation.Promise != durability {
		s.t.Errorf("the images have not lost a write: %v", violation)
	}
}

// resumeAtEach has an operator try `resume` without 0 and 1 at each other replica, since only the best log may call the roll.
const resumeAtEach = `
	plan-resume 2 without 0,1
	confirm-resume 2 without 0,1
	plan-resume 3 without 0,1
	confirm-resume 3 without 0,1
	plan-resume 4 without 0,1
	confirm-resume 4 without 0,1
`

// In each case at most f members are faulty, and a quorum of the members runs on. But images hold exactly what
// the machines would hold after a power cut. In all but one case, an operator has accepted that risk by name.
func TestOldDisksStartASecondClusterOnlyIfNothingExposesThem(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ before, old, started string }{
		"snapshots from before an addition": {old: "2,3,4", started: "2,3,4", before: `
			cluster 5 late=1 short-wait
			await vouched 0,1,2,3,4
			image 2,3,4
			admit
			await vouched all
			wait 1
			change at 0 promote=5 demote=4
			write w at 0
			isolate 2,3,4
			restore-machine 2,3,4`},
		"snapshots from before a shrinking": {old: "2,3,4", started: "2,3,4", before: `
			cluster 5 short-wait
			await vouched all
			image 2,3,4
			change at 0 demote=3,4 old-disks
			write w at 0
			isolate 2,3,4
			restore-machine 2,3,4`},
		"two snapshots and a replaced machine": {old: "3,4", started: "2,3,4", before: `
			cluster 5 short-wait
			await vouched all
			image 3,4
			replace-machine 2
			start 2
			await vouched all
			write w at 0
			isolate 2,3,4
			restore-machine 3,4
			switch-machine 2`},
		"images from before two swaps and a shrinking, with the default settings": {old: "0,1,2", started: "0,1,2,3,4", before: `
			cluster 5 standbys=2
			wait 2
			image 0,1,2
			change at 0 promote=5 demote=4
			change at 0 promote=6 demote=3
			change at 0 demote=1,2 old-disks
			write w at 0
			isolate 5,6
			wipe 3,4 over-budget
			restore 0,1,2`},
		"two images, a replaced machine and two blank ones, with the default settings": {old: "0,1", started: "all", before: `
			cluster 5
			wait 2
			image 0,1
			replace-machine 2
			start 2
			await votes all
			write w at 0
			restore 0,1
			switch-machine 2
			replace-machine 3,4`},
		"snapshots from before a growth, with their cluster files": {old: "0,1", started: "0,1", before: `
			cluster 3 late=2 short-wait
			await vouched 0,1,2
			wait 2
			image 0,1
			admit
			await vouched all
			wait 1
			change at 0 promote=3,4
			await members 0,1,2,3,4
			write w at 0
			isolate 0,1
			restore-machine 0,1`},
	} {
		t.Run(name+"/copies", func(t *testing.T) {
			s := &script{t: t}
			s.playAll(c.before)
			s.playLines("as-copy "+c.old, "start "+c.started, "never leader "+c.started)
		})
		t.Run(name+"/images", func(t *testing.T) {
			s := &script{t: t}
			s.playAll(c.before)
			s.requireLoss("start " + c.started + "\nwait 30")
		})
	}
}

// Only 0, 1 and 2 hold the write. The first two stay down, and the third is restored with its watermark.
func TestAShortColdStartLosesAWriteOnlyBesideAnImageThatNothingExposes(t *testing.T) {
	t.Parallel()
	const restore = `
		wait 3
		image 2
		isolate 3,4
		write w at 0
		power-cut all
		mend
		restore-machine 2`
	for cluster, operator := range map[string]string{
		"cluster 5 short-wait": "",
		"cluster 5":            resumeAtEach,
	} {
		t.Run(cluster+"/copy", func(t *testing.T) {
			s := &script{t: t}
			s.playAll(cluster + restore)
			s.playLines("as-copy 2", "start 2,3,4", "wait 2")
			s.playAll(operator)
			s.playLines("never leader 2,3,4", "start 0,1", "expect votes all", "heal")
		})
		t.Run(cluster+"/image", func(t *testing.T) {
			s := &script{t: t}
			s.playAll(cluster + restore)
			s.requireLoss("start 2,3,4\nwait 2\n" + operator + "\nwait 30")
		})
	}
}

// Only 0, 1 and 2 hold the write, and one bit of it is flipped on 2. That passes for a torn write unless another follows.
func TestDamageLosesAWriteOnlyIfItIsTheLastAndItsOtherHoldersAreLeftOut(t *testing.T) {
	t.Parallel()
	damaged := func(afterwards string) *script {
		s := &script{t: t}
		s.playLines("cluster 5", "wait 3", "isolate 3,4", "write w at 0", afterwards, "power-cut all", "mend")
		s.corruptInLogs("w", s.machines[2:3])
		s.playLines("start 2,3,4", "wait 2")
		return s
	}
	damaged("write later at 0").playAll(resumeAtEach + "never leader 2,3,4\nstart 0,1\nexpect votes all\nheal")
	damaged("").playAll("never leader 2,3,4\nstart 0,1\nexpect votes all\nheal")
	damaged("").requireLoss(resumeAtEach + "wait 30")
}
