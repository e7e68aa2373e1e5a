package vsr

import "fmt"

// State transfer, as in the paper. The primary pushes only the entries that it holds in
// memory. A replica that is further behind gets committed entries, or a whole checkpoint,
// from any peer. The host does that copying (see package rebuild), and reports the results
// here. A committed entry is the same everywhere and for ever, so it can be taken from any
// peer, in any view, with or without a vote.

// Learn takes consecutive committed entries from a peer that [Replica.RelyOn] has accepted. A primary and a roll
// call's caller ignore them, because their authority rests on the log that they have.
//
// It takes none, and returns [ErrReplaced], if they are from another branch of the log.
func (r *Replica) Learn(entries []*Entry) error {
	if len(entries) == 0 || r.lead != nil || r.call != nil {
		return nil
	}
	if err := r.checkSameBranch(entries); err != nil {
		return err
	}
	last := entries[len(entries)-1].Point
	if last.Index <= r.log.committed.Index || r.stopIfAnyUnsupported(entries) {
		return nil
	}
	r.campaign = nil // the votes so far were checked against a log and a roster that now change
	r.enterView(last.View)
	if r.merge(entries, r.kin.source.Generation) {
		r.commit(last.Index)
	}
	return nil
}

// CaughtUp reports that a peer had no more committed entries to give, so that
// the primary's stream is probably within reach.
func (r *Replica) CaughtUp() {
	if r.recovery.pulling && !r.diskFull {
		r.recovery.pulling = false
		r.upstream.pulled = r.upstream.outOfReach
		r.upstream.ackDue = true
	}
}

// Installed reports that the host has durably switched to a peer's checkpoint. Until this
// call the replica votes and reports by its old log, so a partial copy never affects the
// protocol. If the log holds the checkpoint's entry, the entries after it are kept: this
// replica may have acknowledged them.
func (r *Replica) Installed(base Base) {
	if base.Index <= r.log.committed.Index {
		return
	}
	if !r.log.has(base.Point) {
		r.probe("checkpoint replaces the log")
		if r.lead != nil || r.campaign != nil || r.call != nil {
			r.stepDown()
		}
		r.enterView(base.View)
		r.log.resetTo(base)
	}
	r.commit(base.Index)
}

// checkSameBranch returns [ErrReplaced] if some of a peer's committed entries are from another branch of the log.
func (r *Replica) checkSameBranch(entries []*Entry) error {
	own := r.log.committed.Point
	for _, e := range entries {
		if r.log.contradicts(e.Point) || e.Index == own.Index+1 && e.Parent != own.Hash {
			return r.forkAt(e.Point)
		}
	}
	return nil
}

// CheckInstall returns [ErrReplaced] if a peer's checkpoint must not be installed, because there is evidence of a fork.
func (r *Replica) CheckInstall(base Base) error {
	if r.log.contradicts(base.Point) {
		return r.forkAt(base.Point)
	}
	return nil
}

func (r *Replica) forkAt(theirs Point) error {
	return fmt.Errorf("%w: the cluster's entry %v contradicts this disk's log, which is committed through %v", ErrReplaced, theirs, r.log.committed.Point)
}
