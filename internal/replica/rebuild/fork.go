package rebuild

import (
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// Committed history is the same on every replica, unless a cold start has lost writes. [Host.RelyOn] keeps out the donors
// of another branch. The checks in this file are a second line of defence, which compares the data itself. A donor
// that fails one is reported to the host, and treated as silent for a while.

// excludeTimeouts is for how many timeouts a donor on another branch is treated as silent.
const excludeTimeouts = 40

// exclude stops using a peer whose history contradicts this replica's.
func (s *peerSet) exclude(now time.Duration, p *peer) {
	p.inventory = inventory{}
	p.excludedUntil = now + excludeTimeouts*s.timeout
}

// withoutHistory returns an inventory that offers no entries and no checkpoint.
func (m inventory) withoutHistory() inventory {
	m.Leading = false
	return inventory{Report: m.Report}
}

// offering returns the peers whose inventories name a checkpoint.
func (s *peerSet) offering(c storage.Checkpoint) (slots vsr.SlotSet) {
	for _, p := range s.all {
		if p.inventory.Checkpoint == c || p.inventory.Leased == c {
			slots |= vsr.SetOf(p.slot)
		}
	}
	return slots
}

// refuseBranch gives up the copy, whose target contradicts this replica's history.
func (r *Receiver) refuseBranch() {
	r.host.Probe("rebuild: refused a checkpoint of another branch")
	donors := r.peers.offering(r.copy.target)
	for _, p := range r.peers.all {
		if donors.Has(p.slot) {
			r.peers.exclude(r.now, p)
			r.host.Contradicted(p.slot)
		}
	}
	r.abandonCopy()
}

// mustCompareLogFirst reports whether the copy of a checkpoint has to wait until the log has reached that checkpoint.
// A replica on a lost branch can be outvoted, and roll back. Its store then has no records left to compare.
func (r *Receiver) mustCompareLogFirst(c storage.Checkpoint) bool {
	return r.local.Diverged && c.Base.Index > r.learned() && !r.peers.entryUnavailable(r.now, r.learned()+1)
}

// awaitsReplay reports whether the install has to wait until the store has its records back. The log no longer
// reaches the target, so only those records can show that the target is of another branch.
func (r *Receiver) awaitsReplay() bool {
	return r.local.RolledBack && r.copy.target.Base.Index > r.learned()
}

// checkViews returns [storage.ErrReplaced] if a checkpoint is later than the last committed entry, but of an earlier
// view, since views never fall along a log.
func checkViews(c storage.Checkpoint, local *Local) error {
	committed := local.Commit
	if c.Base.Index > committed && c.Base.View < local.CommitView {
		return fmt.Errorf("%w: the cluster's checkpoint at entry %v is of an earlier view than this disk's entry %d", storage.ErrReplaced, c.Base.Point, committed)
	}
	return nil
}

func (r *Receiver) abandonCopy() {
	r.endCopy()
	r.host.Go(work.Receive, func() func() { r.store.AbortInstall(); return nil })
}
