package sim

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// These tests ask what no rule among the replicas can give. Only a witness outside the machines could make them pass.

func TestSnapshotsOfMachinesStartNoSecondCluster(t *testing.T) {
	knownbug.Open(t, "protocol-a-quorum-of-old-disks-forks")
	s := &script{t: t}
	s.playLines("cluster 5 short-wait", "await vouched all", "image 3,4", "replace-machine 2", "start 2", "await vouched all", "write w at 0", "wait 3")
	s.playLines("isolate 2,3,4", "restore-machine 3,4", "switch-machine 2", "start 2,3,4", "wait 30")
}

func TestResumeLosesNoWriteBesideASnapshot(t *testing.T) {
	knownbug.Open(t, "protocol-short-call-trusts-a-snapshot")
	s := &script{t: t}
	s.playLines("cluster 5", "wait 3", "image 2", "isolate 3,4", "write w at 0", "power-cut all", "mend", "restore-machine 2", "start 2,3,4", "wait 2")
	s.playAll(resumeAtEach + "wait 30")
}

func TestResumeLosesNoWriteBesideADamagedLastWrite(t *testing.T) {
	knownbug.Open(t, "core-one-bad-bit-in-the-log-loses-writes-at-resume")
	s := &script{t: t}
	s.playLines("cluster 5", "wait 3", "isolate 3,4", "write w at 0", "power-cut all", "mend")
	s.corruptInLogs("w", s.machines[2:3])
	s.playLines("start 2,3,4", "wait 2")
	s.playAll(resumeAtEach + "wait 30")
}
