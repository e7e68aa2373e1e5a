package executor

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// A catchUpRound tells whether execution keeps up with a commit index that moves, as Raft's
// dissertation does for a new server (section 4.2.1). Each round executes what was committed when the
// round began. Rounds get shorter as a replica gains on the log, whatever the size of its entries.
type catchUpRound struct {
	began  time.Duration
	target vsr.Index // the commit index when the round began
	quick  bool      // the last round took at most caughtUpTime, and so has this round so far
}

func (r *catchUpRound) advance(now time.Duration, applied, commit vsr.Index) {
	inTime := r.target != 0 && now-r.began <= caughtUpTime
	if applied >= r.target {
		*r = catchUpRound{began: now, target: commit, quick: inTime}
	} else if !inTime {
		r.quick = false
	}
}
