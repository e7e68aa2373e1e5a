package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// These are amounts of busy time. The scenario "worst-restart" called for them.
const (
	// A bookmark costs a few syncs, so it can be frequent.
	bookmarkInterval = 300 * time.Millisecond
	// A checkpoint writes every balance, on every replica, so its interval grows with the number
	// of accounts. A restart falls back on the checkpoint if its bookmarks are corrupt.
	checkpointInterval           = 3 * time.Second
	checkpointIntervalPerAccount = 2 * time.Microsecond
)

// A replayBound limits how long a restart spends replaying the log, during which the replica serves
// nobody. It saves progress after a set amount of busy time, which is time spent executing. Bytes
// would be a poor measure: the same log takes a tenth of a second or a minute, depending on the
// index and the disk.
type replayBound struct {
	*shared
	askForCheckpoint func()

	sinceBookmark   time.Duration // busy time
	sinceCheckpoint time.Duration // busy time
	checkpoint      vsr.Index     // the entry of the checkpoint that sinceCheckpoint counts from
}

// addBusyTime asks for a bookmark or a checkpoint if one is due. While execution is stalled it
// asks for no checkpoint, since the requests would only pile up.
func (b *replayBound) addBusyTime(busy time.Duration, stalled bool) {
	b.sinceBookmark += busy
	if b.sinceBookmark > bookmarkInterval {
		b.sinceBookmark = 0
		b.machine.Bookmark()
	}
	if newest := b.machineState.Checkpoint.Base.Index; newest != b.checkpoint {
		b.checkpoint = newest
		b.sinceCheckpoint = 0
	}
	b.sinceCheckpoint += busy
	interval := checkpointInterval + time.Duration(b.machineState.Accounts)*checkpointIntervalPerAccount
	if b.state.Leading && !stalled && b.sinceCheckpoint > interval {
		b.probe("slow execution brings a checkpoint forward")
		b.sinceCheckpoint = 0
		b.askForCheckpoint()
	}
}
