package replica

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

const (
	// A replica is late while it has not executed what a majority had, lateAfter ago.
	lateAfter = 200 * time.Millisecond
	// Moving every client is dear, so a hiccup must not do it. Lateness adds up, and
	// wears off lagForgiveness times as slowly.
	chronicLag     = time.Second
	lagForgiveness = 20
)

// lag tells whether this replica keeps falling behind the others, as on a failing disk.
//
// Writes don't wait for its execution, but reads do. A client can't tell that from a slow
// cluster without asking elsewhere, so the replica says it: it is hampered. The measure is
// a majority, so the slowest minority at most can send its clients away.
type lag struct {
	goal    vsr.Index
	set     time.Duration
	debt    time.Duration
	chronic bool
}

// review takes how far this replica and a majority have executed, once in each period.
func (l *lag) review(now, period time.Duration, own, majority vsr.Index) {
	if now-l.set >= lateAfter && own < l.goal {
		l.debt = min(l.debt+period, chronicLag)
	} else {
		l.debt = max(l.debt-period/lagForgiveness, 0)
	}
	if own >= l.goal || majority == 0 {
		l.goal, l.set = majority, now
	}
	l.chronic = l.debt == chronicLag || l.chronic && l.debt > 0
}

func (r *Replica) reviewLag() {
	var applied [vsr.MaxSlots]vsr.Index
	// One that is catching up has no clients. Where processors are short, all lag by turns.
	if r.ready() && !r.courtesy.starved(r.unrest()) {
		for slot := range r.gossip.peers {
			if p := &r.gossip.peers[slot]; r.reachable(p) && p.Eligible {
				applied[slot] = p.Applied
			}
		}
	}
	slices.Sort(applied[:])
	l := &r.gossip.lag
	was := l.chronic
	l.review(r.now, 2*r.tuning.Heartbeat, r.applied(), applied[len(applied)-1-len(r.config.Sites)/2])
	switch {
	case l.chronic && !was:
		r.record("sending clients to other replicas: this one keeps falling behind them, so look at its disk")
	case was && !l.chronic:
		r.record("keeping up with the other replicas again")
	}
}
