package sim

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// The machines' cluster files go back with them, so they have never heard of the two new members.
func TestSnapshotsFromBeforeMembersWereAddedStartNoSecondCluster(t *testing.T) {
	knownbug.Open(t, "protocol-snapshots-from-before-growth-fork")
	(&script{t: t}).playAll(`cluster 3 late=2 short-wait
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
		restore-machine 0,1
		start 0,1
		never leader 0,1`)
}
