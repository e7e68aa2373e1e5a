package vsr

import (
	"fmt"
	"slices"
	"time"
)

// A committed entry is never replaced while the fault budget holds. But a short call can go on from an old
// image, and so lose committed entries. The log has then forked, and a replica that returns with those entries
// can never join the cluster's log. This file only detects that. The replica stops, and an operator sets the disk's
// data aside, so to the protocol the outcome is a wipe of a disk that the cluster had already gone on without.
//
// A contradiction does not show which side is the cluster's. The lost branch may be the longer, may have the later
// view despite era_v4.go, and may even have a primary that has yet to resign. A flipped bit in a primary's memory contradicts every
// follower at once. So a replica that its primary contradicts only stops acknowledging. It gives way once the
// primary has kept its office for longer than is possible without a quorum, which is then a quorum of other replicas.

// contradictionTimeouts is for how many election timeouts a primary must outlast a contradiction.
// A primary without a quorum resigns after one of its own, which may have grown to three of this replica's.
// It then sends until its next tick, and a wait of up to one more does not count as a pause.
const contradictionTimeouts = 4

// A contradiction is evidence that the primary's committed history lacks some of this replica's.
type contradiction struct {
	cause error // matches ErrReplaced; nil if there is no evidence
	view  View  // of the entry in a Prepare that is the evidence; zero if the evidence came some other way
	rival bool  // the primary has committed an entry of an era that this log has skipped
	// outlasted says that the primary has outlasted the evidence, and so has a quorum on another branch.
	outlasted bool
	// holdsWrites says that the primary's log has left this one only after all of this one's operations.
	holdsWrites bool
	// These say since when the primary has been heard, as a voter and without a break, despite the evidence.
	since     time.Duration // on this replica's clock
	sinceSent time.Duration // on the primary's clock
}

// Contradicted reports that a peer's committed history lacks some of this replica's. The cause must match
// [ErrReplaced]. It counts only if the peer is this replica's primary.
func (r *Replica) Contradicted(peer Slot, cause error) {
	u := &r.upstream
	if r.usesEras() && peer == r.primaryOf(r.hardState.View) && u.incarnation != 0 && u.contradiction.cause == nil {
		u.contradiction = contradiction{cause: cause, since: r.now, sinceSent: u.sent}
	}
}

// compareWithPrimary looks in a Prepare for evidence of a fork, or against one. It stops this replica
// once the primary has outlasted the evidence.
func (r *Replica) compareWithPrimary(from Sender, m Prepare) {
	u := &r.upstream
	c := &u.contradiction
	if theirs := r.comparableCommit(m); theirs.Index <= m.Commit && r.log.contradicts(theirs) {
		r.Contradicted(from.Slot, r.forkAt(theirs))
		c.view = theirs.View
		c.rival = c.rival || r.eraPath().skips(theirs.View.Era())
	} else if r.departed(r.branches.peers[from.Slot]) {
		r.Contradicted(from.Slot, r.errDeparted())
	} else if theirs.Index >= r.log.committed.Index && r.log.has(theirs) {
		*c, r.excludedFrom = contradiction{}, 0 // the primary holds all that this replica has committed
	}
	if c.cause == nil {
		return
	}
	if r.defendsBranch() {
		r.loseContact()
	}
	if paused := m.Sent-u.sent > r.tuning.Election; paused || !from.Voter || r.branches.withstands.Has(from.Slot) {
		c.since, c.sinceSent = r.now, m.Sent
	}
	if min(r.now-c.since, m.Sent-c.sinceSent) > contradictionTimeouts*r.tuning.Election {
		r.giveWay(m)
	}
}

// giveWay stops this replica. But a primary of a later era, or a rival, may lead a second cluster, and a
// voter cannot object. The voter gives up its seat first, and the primary must outlast the evidence once more.
// So does a voter that may lose writes, because their receipts are at stake whichever side is real.
// A replica without a seat stays for as long as its branch may have a quorum too: see withstands.
func (r *Replica) giveWay(m Prepare) {
	c := &r.upstream.contradiction
	rival := c.rival || r.branches.shunned.Has(r.primaryOf(m.View)) // a voter may have had no report
	mayBeSecond := rival || m.View.Era() > r.log.committed.View.Era()
	if r.voter && (mayBeSecond || r.mayLoseWrites() || !c.holdsWrites) {
		r.reincarnate()
		c.since, c.sinceSent = r.now, m.Sent
		return
	}
	c.outlasted = true
	r.compareLineages()
	if r.branches.withstands.Has(r.primaryOf(m.View)) {
		return
	}
	r.probe("replica finds its committed entries replaced")
	r.err = c.cause
}

// mayLoseWrites reports whether this log may hold operations that the primary's log lacks. It takes
// the eras through that of the contradicting entry as shared, except this log's latest. Entries that have left memory may
// have been operations. And a pull or a checkpoint that contradicts this log does not show which eras are shared.
func (r *Replica) mayLoseWrites() bool {
	theirs, own := r.upstream.contradiction.view, r.log.committed.View.Era()
	first := min(theirs.Era()+1, own)
	served := func(e *Entry) bool { return e.Kind == KindOperations && e.View.Era() >= first }
	return theirs == 0 || r.log.start.View.Era() >= first || slices.ContainsFunc(r.log.entries, served)
}

// entryToCompare returns the index of the entry that the host should fetch from the primary, or zero. An era without
// writes does not show that nothing is at stake, since the fork may have come before that era.
func (r *Replica) entryToCompare() Index {
	if c := &r.upstream.contradiction; c.cause == nil || c.holdsWrites || !r.voter || r.mayLoseWrites() {
		return 0
	}
	return r.log.endOfWrites().Index + 1
}

// Compare takes a peer's committed entry, which the host has fetched for [State.ToCompare].
// The entry must differ from this log's, because a machine of this branch may answer in the primary's slot too.
func (r *Replica) Compare(peer Slot, e *Entry) {
	if peer == r.primaryOf(r.hardState.View) && e.Index == r.entryToCompare() {
		r.upstream.contradiction.holdsWrites = e.Follows(r.log.endOfWrites()) && r.log.contradicts(e.Point)
	}
}

// endOfWrites returns a point after which this log holds no operations. It looks no further back than the entry
// before the latest era, because a peer is less likely to have kept an earlier entry.
func (w *logTail) endOfWrites() Point {
	for _, e := range slices.Backward(w.entries) {
		if e.Kind == KindOperations || e.View.Era() < w.committed.View.Era() {
			return e.Point
		}
	}
	return w.start
}

// defendsBranch reports whether this voter should try to replace a primary that contradicts it, because that
// primary has committed less. Old disks that start a second cluster get the later era, and so the higher view. But
// the real cluster still has a quorum of voters, and so can elect a primary in a yet higher view. A lost branch cannot.
func (r *Replica) defendsBranch() bool {
	return r.voter && r.upstream.contradiction.cause != nil && r.upstream.commit < r.log.committed.Index
}

// comparableCommit returns a Prepare's last entry that both replicas call committed, or else the entry before its
// first. An uncommitted entry proves nothing, since its roll call may yet fail.
func (r *Replica) comparableCommit(m Prepare) Point {
	last := m.Previous
	for _, e := range m.Entries {
		if e.Index <= min(m.Commit, r.log.committed.Index) {
			last = e.Point
		}
	}
	return last
}

// compareLength looks for evidence of a fork in the answer to a poll. A primary has made every entry of its view, so
// its log cannot end before one of them. Without an era both branches may use one view, and the primary's entries
// may be too early for contradicts to compare. The report is newer than the poll, but perhaps not than a later commit.
func (r *Replica) compareLength(peer Slot, m Report) {
	own := r.log.committed.Point
	leadsOwnView := m.Leading && m.Log == r.logID && m.View == own.View && m.View == r.hardState.View
	endsEarlier := max(m.Head.Index, m.Commit.Index) < own.Index // one flipped bit cannot lower both
	if leadsOwnView && endsEarlier && own == r.poll.commit {
		r.Contradicted(peer, fmt.Errorf("%w: the primary's log ends at entry %v, and this disk's is committed through %v", ErrReplaced, m.Head, own))
	}
}
