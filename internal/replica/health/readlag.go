package health

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// A ReadLag measures how much longer a read waits for execution at this replica than it would at the best peer.
//
// An answer needs two replicas to have executed an entry, so the comparison is with the second-furthest peer.
// The two furthest voters therefore never lag, however overloaded the cluster is.
type ReadLag struct {
	watch stopwatch
	late  bool
}

// Tick takes in how long a read may wait, and the last entry that this replica has executed.
func (l *ReadLag) Tick(now, readLifetime time.Duration, applied vsr.Index, peers *Monitor) {
	var furthest, second vsr.Index
	for slot := range peers.otherMembers().All {
		if peer := peers.Peer(slot); peers.Reachable(now, slot) && peer.Role.Votes() {
			furthest, second = max(furthest, peer.Applied), max(second, min(furthest, peer.Applied))
		}
	}
	// The stopwatch times one entry after another, so the true lag may be up to twice its reading.
	delay := l.watch.read(now, uint64(second), uint64(applied))
	l.late = delay > readLifetime/2 || l.late && delay > readLifetime/4
}

// Late reports whether reads may time out here because of the lag.
func (l *ReadLag) Late() bool { return l.late }
