package upkeep

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/background"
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

// A ReplayBound limits how long a restart spends replaying the log, during which the replica serves
// nobody. It saves progress after a set amount of busy time, which is time spent executing. Bytes
// would be a poor measure: the same log takes a tenth of a second or a minute, depending on the
// index and the disk.
type ReplayBound struct {
	host     Host
	bookmark func() // asks the store for a bookmark

	sinceBookmark   time.Duration // busy time
	sinceCheckpoint time.Duration // busy time
	checkpoint      vsr.Index     // the entry of the checkpoint that sinceCheckpoint counts from
}

// NewReplayBound returns a ReplayBound that calls bookmark to have the store save its progress.
func NewReplayBound(host Host, bookmark func()) *ReplayBound {
	return &ReplayBound{host: host, bookmark: bookmark}
}

// AddBusyTime asks for a bookmark or a checkpoint if one is due. While execution is stalled it
// asks for no checkpoint, since the requests would only pile up.
//
// A checkpoint may end a thinning, and every replica would wait there for the rest of that work.
// So the time during an urgent thinning does not count toward a checkpoint. A thinning that is on schedule is done before any checkpoint can end it.
func (b *ReplayBound) AddBusyTime(busy time.Duration, stalled bool) {
	b.sinceBookmark += busy
	if b.sinceBookmark > bookmarkInterval {
		b.sinceBookmark = 0
		b.bookmark()
	}
	if newest := b.host.Stored().Checkpoint.Base.Index; newest != b.checkpoint {
		b.checkpoint = newest
		b.sinceCheckpoint = 0
	}
	if b.host.Stored().ThinDue && !b.host.Background().OnSchedule(background.Thinning) {
		return
	}
	b.sinceCheckpoint += busy
	interval := checkpointInterval + time.Duration(b.host.Stored().Accounts)*checkpointIntervalPerAccount
	if b.host.State().Leading && !stalled && b.sinceCheckpoint > interval {
		b.host.Probe("slow execution brings a checkpoint forward")
		b.sinceCheckpoint = 0
		b.host.AskForCheckpoint()
	}
}
