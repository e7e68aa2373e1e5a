package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// fiveMinutes is the default wait, in a script's election timeouts.
const fiveMinutes = int(5 * time.Minute / election)

func TestFourSoundMembersRestartWithoutTheFifth(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playAll(fmt.Sprintf(`
		cluster 5 watermarks
		write w at 0
		await vouched all
		power-cut all
		start 0,1,2,3
		wait %d
		never leader all
		expect votes 0,1,2,3
		read w at 3`, fiveMinutes-40))
}

func TestTheStrictChoiceWaitsForTheFifth(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playAll("cluster 5 watermarks\nawait vouched all\npower-cut all")
	s.plan.replica.Protocol.ColdStart = vsr.Forever
	s.playAll(fmt.Sprintf("start 0,1,2,3\nwait %d\nnever leader all", fiveMinutes))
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
