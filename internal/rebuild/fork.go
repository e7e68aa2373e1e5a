package rebuild

import (
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// Committed history is the same on every replica, unless a cold start has lost writes. Either this replica or a
// donor may then be on the lost branch. The Receiver does not judge which. It tells the host, and treats the donor
// as silent for a while. A replica on the lost branch so runs out of other donors, and is contradicted by the primary.

// excludeTimeouts is for how many timeouts a donor on another branch is treated as silent.
const excludeTimeouts = 40

// requestEntryToCompare asks the primary for one entry. The request is outside the primary's window, and so has no number.
func (r *Receiver) requestEntryToCompare() {
	if index := r.local.ToCompare; index != 0 && r.now >= r.compareAt {
		r.compareAt = r.now + r.config.Timeout
		r.host.Send(r.local.Primary, encode(logRequest{First: index, Last: index, Bytes: 1}))
	}
}

func (r *Receiver) onEntryToCompare(donor vsr.Slot, m logReply) {
	if entries, err := vsr.DecodeEntries(m.Entries); err == nil && len(entries) > 0 {
		r.host.Compare(donor, entries[0])
	}
}

// exclude stops using a peer whose history contradicts this replica's. The peer remains a witness of its cold start.
func (s *peerSet) exclude(now time.Duration, p *peer) {
	p.inventory = inventory{ColdStart: p.inventory.ColdStart}
	p.excludedUntil = now + excludeTimeouts*s.timeout
}

// usableBy returns an inventory without its entries and checkpoints, if the donor is shunned or its log ends in too early an era. That
// log may be a lost branch, and a replica that is behind the fork could not tell. Blobs are asked for by their
// hashes, so the donor may still serve those. A replica that has a primary does without an unchecked donor too, unless it is starved.
func (m inventory) usableBy(local *Local, donor vsr.Slot, starved bool) inventory {
	suspect := local.Shunned.Has(donor) || m.Unchecked && local.HasPrimary && !starved
	if !suspect && (m.HeadView == 0 || m.HeadView.Era() >= local.DonorEra) {
		return m
	}
	return m.withoutHistory()
}

// starvedTimeouts is for how many timeouts a replica waits for data, before it turns to unchecked donors.
const starvedTimeouts = 20

// starvation detects that the checked donors cannot help. An unchecked donor may then hold the only sound copy.
type starvation struct {
	since   time.Duration // when the replica last had no need of data, or no means to take it
	starved bool          // stays set until nothing is left to fetch
}

func (r *Receiver) watchForStarvation() {
	s := &r.starvation
	switch {
	case !r.peers.polling:
		*s = starvation{since: r.now}
	case !r.local.HasPrimary || r.copy.phase == installing:
		s.since = r.now
	case r.now-max(s.since, r.progress.receivedAt) > starvedTimeouts*r.config.Timeout:
		s.starved = true
	}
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

// targetIsShunned reports whether the copy's target came only from peers that have since been shunned. A donor's
// inventory may arrive before the report that shows its branch.
func (r *Receiver) targetIsShunned() bool {
	return r.copy.donors != 0 && r.copy.donors&^r.local.Shunned == 0
}

// refuseBranch gives up the copy, whose target contradicts this replica's history.
func (r *Receiver) refuseBranch(cause error) {
	r.host.Probe("rebuild: refused a checkpoint of another branch")
	donors := r.peers.offering(r.copy.target)
	for _, p := range r.peers.all {
		if donors.Has(p.slot) {
			r.peers.exclude(r.now, p)
			r.host.Contradicted(p.slot, cause)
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
	return (r.local.RolledBack || r.local.Replaying) && r.copy.target.Base.Index > r.learned()
}

// checkViews returns [storage.ErrReplaced] if a checkpoint is later than the last committed entry, but of an earlier
// view, since views never fall along a log. It does so too if the checkpoint's era began without that entry.
func checkViews(c storage.Checkpoint, local *Local) error {
	committed := local.Commit
	if local.ExcludedFrom != 0 && c.Base.View.Era() >= local.ExcludedFrom {
		return fmt.Errorf("%w: the cluster's checkpoint at entry %v follows a cold start that lacked this disk's entry %d", storage.ErrReplaced, c.Base.Point, committed)
	}
	if c.Base.Index > committed && c.Base.View < local.CommitView {
		return fmt.Errorf("%w: the cluster's checkpoint at entry %v is of an earlier view than this disk's entry %d", storage.ErrReplaced, c.Base.Point, committed)
	}
	return nil
}

// UncertainLoss is part of the text of a [storage.ErrReplaced] that is only a precaution. The text outlives the process.
const UncertainLoss = "or else it has lost nothing"

// checkComparable returns [storage.ErrReplaced] if nothing can show that a checkpoint continues this replica's history.
// That is so if it retains none of this replica's records, and no peer remembers where this replica's era ended.
func checkComparable(c storage.Checkpoint, oldest storage.Position, local *Local) error {
	if local.UnprovenFrom == 0 || c.Base.View.Era() < local.UnprovenFrom || oldest <= max(local.Store.Last, 1) {
		return nil
	}
	return fmt.Errorf("%w, %s: no peer remembers the first cold start after this disk's entry %d", storage.ErrReplaced, UncertainLoss, local.Commit)
}

func (r *Receiver) abandonCopy() {
	r.endCopy()
	r.host.Go(work.Receive, func() func() { r.store.AbortInstall(); return nil })
}
