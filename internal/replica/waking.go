package replica

import "github.com/ledgerlog/ledgerlog/internal/vsr"

// longPause is how many election timeouts a process may miss, and serve at once.
const longPause = 4

// waking keeps a replica that was long frozen from serving until it has caught up.
//
// Its sockets are full of requests whose clients have left, and have had them committed
// elsewhere. It has yet to execute those, so its screen would let them all through, and
// every replica would read its disk for each while all commits waited. What it must
// catch up with is what a read would, begun when it woke.
type waking struct {
	ticket vsr.Ticket // zero if it is awake
	index  vsr.Index  // zero until the ticket is answered
}

func (r *Replica) wake() {
	r.probe("replica wakes from a long pause")
	r.waking = waking{ticket: r.protocol.BeginRead()}
}

func (w *waking) review(answered vsr.Ticket, index, applied vsr.Index) {
	if w.ticket != 0 && w.ticket <= answered && w.index == 0 {
		w.index = index
	}
	if w.index != 0 && w.index <= applied {
		*w = waking{}
	}
}
