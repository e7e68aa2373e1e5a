package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

const (
	// A disk is late once an entry has waited for it this many times as long as for its
	// commit. Both are counted in ticks, so that takes 30 ms at the least.
	lateFactor = 3
	// Moving every client is dear, so a hiccup must not do it. Lateness adds up to
	// chronicLag, and wears off lagForgiveness times as slowly.
	chronicLag     = time.Second
	lagForgiveness = 8
)

// lag tells whether this replica's disk keeps falling behind a quorum's.
//
// Its clients' writes don't wait for that disk, but their reads do. A client can't tell
// that from a slow cluster without asking elsewhere, so the replica says that it is degraded.
// The log is written with or without clients, so the sign outlasts their leaving. And
// where all disks are slow, so are commits, and none is late.
type lag struct {
	entry               vsr.Index // the one being timed
	waited, uncommitted int       // ticks
	debt                time.Duration
	chronic             bool
}

func (r *Replica) tickLag() {
	l, was := &r.lag, r.lag.chronic
	l.waited++
	if r.state.Durable >= l.entry || !r.ready() {
		l.entry, l.waited, l.uncommitted = r.state.Head.Index, 0, 0
	}
	if r.state.Commit.Index < l.entry || l.waited == 0 {
		l.uncommitted++
	}
	// Where processors are short, all are late by turns.
	if l.waited >= lateFactor*l.uncommitted && !r.courtesy.starved(r.unrest()) {
		l.debt = min(l.debt+TickInterval, chronicLag)
	} else {
		l.debt = max(l.debt-TickInterval/lagForgiveness, 0)
	}
	l.chronic = l.debt == chronicLag || was && l.debt > 0
	switch {
	case l.chronic && !was:
		r.record("sending clients to other replicas: this one's disk is much slower than theirs")
	case was && !l.chronic:
		r.record("this replica's disk is keeping up again")
	}
}
