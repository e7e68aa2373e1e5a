package sim

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

func TestFourSoundMembersRestartWithoutTheFifth(t *testing.T) {
	knownbug.Open(t, "stall-cold-start-awaits-every-seated-member")
	t.Parallel()
	s := &script{t: t}
	s.playAll(`
		cluster 5
		write w at 0
		power-cut all
		start 0,1,2,3
		expect votes 0,1,2,3`)
}

// powerCutAfterAWipe leaves an image of replica 0 from before its wipe.
const powerCutAfterAWipe = `
	write w at 0
	wait 2
	image 0
	wipe 0
	start 0
	await votes all
	wait 2
	power-cut all
	`

func TestOneSnapshotFromBeforeAWipeDoesNotBlockAColdStart(t *testing.T) {
	knownbug.Open(t, "stall-snapshot-from-before-a-wipe")
	t.Parallel()
	s := &script{t: t}
	s.playAll("cluster 5" + powerCutAfterAWipe + `restore 0
		start all
		expect votes all`)
}

func TestAWatermarkExposesASnapshotFromBeforeAWipe(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playAll("cluster 5 watermarks" + powerCutAfterAWipe + `restore 0
		start all
		expect votes all`)
}

func TestARandomRunReportsTheWaitForAReplacedDisk(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playAll("cluster 5" + powerCutAfterAWipe + "restore 0")
	s.hasOperator = true
	s.playAll("heal")
	if s.knownStall == nil {
		t.Error("the wait was ended, and not reported")
	}
}
