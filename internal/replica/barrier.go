package replica

import "github.com/ledgerlog/ledgerlog/internal/consensus/vsr"

// longPauseStalls is the longest pause, in units of [Config.StallAfter], after which a process may serve at once.
const longPauseStalls = 4

// A catchUpBarrier is a read barrier that keeps a replica from serving after a long pause, until it
// has executed everything that was committed when it woke.
//
// After a pause, the replica's sockets are full of requests that their clients have since committed
// elsewhere. The replica has not executed those yet, so its duplicate pre-check would let them all
// into the log. Every replica would then read its disk for each of them, while all commits waited.
type catchUpBarrier struct {
	ticket vsr.Ticket // of a read begun on waking; zero when the barrier is open
	index  vsr.Index  // what that read must wait for; zero until the primary has said
}

func (b *catchUpBarrier) closed() bool { return b.ticket != 0 }

// advance takes in the latest ticket that the primary has answered, its answer, and the last entry executed.
func (b *catchUpBarrier) advance(answered vsr.Ticket, index, applied vsr.Index) {
	if b.closed() && b.ticket <= answered && b.index == 0 {
		b.index = index
	}
	if b.index != 0 && b.index <= applied {
		*b = catchUpBarrier{}
	}
}
