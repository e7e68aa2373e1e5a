package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

const (
	// A bookmark costs a few syncs.
	bookmarkToil = 300 * time.Millisecond
	// A checkpoint writes every balance, on every replica. It is what a restart falls
	// back on when rot has spoiled its bookmarks.
	checkpointToil, checkpointToilPerAccount = 3 * time.Second, 2 * time.Microsecond
)

// toil is the time that a replica spends executing. Bytes are a poor measure of that: the
// same log is a tenth of a second's work or a minute's, depending on the index and the disk.
type toil struct {
	ticked                         time.Duration
	sinceBookmark, sinceCheckpoint time.Duration
	checkpoint                     vsr.Index
}

// tickToil samples it, which costs execution nothing.
func (r *Replica) tickToil() {
	spent := min(r.now-r.toil.ticked, r.tuning.Election) // more is a pause
	r.toil.ticked = r.now
	if r.applied() < r.state.Commit.Index || r.store.Prefetching() {
		r.sequencer.pipeline.age(spent, r.tuning.Election)
		r.boundReplay(spent)
	}
}

// boundReplay saves this replica's place once the toil since the last time would pay for
// that. A restart takes as long to do it again, and nobody is served meanwhile.
func (r *Replica) boundReplay(spent time.Duration) {
	t, x := &r.toil, &r.executor
	t.sinceBookmark += spent
	if t.sinceBookmark > bookmarkToil {
		t.sinceBookmark = 0
		r.store.Bookmark()
	}
	if newest := x.stored.Checkpoint.Base.Index; newest != t.checkpoint {
		t.checkpoint, t.sinceCheckpoint = newest, 0
	}
	t.sinceCheckpoint += spent
	stuck := r.now-x.progressed > r.tuning.Election // it would ask again and again
	if r.state.Leading && !stuck && t.sinceCheckpoint > checkpointToil+time.Duration(x.stored.Accounts)*checkpointToilPerAccount {
		r.probe("slow execution brings a checkpoint forward")
		t.sinceCheckpoint = 0
		r.askForCheckpoint()
	}
}
