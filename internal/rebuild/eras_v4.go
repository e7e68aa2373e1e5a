package rebuild

import (
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// Until cluster version 5 the host has no verdict on a donor, and the Receiver goes by eras.

// Eras is the part of [Local] that those rules need.
type Eras struct {
	vsr.EraState
	CommitTime int64      // of the last committed entry, in Unix nanoseconds
	ColdStarts ColdStarts // those that the replica remembers
	HeadView   vsr.View   // the view of the log's last entry
	Primary    vsr.Slot   // see [vsr.State]
	HasPrimary bool       // see [vsr.State]
	// AwaitsPrimary says that a poll has found the primary, but the primary has yet to send anything else.
	AwaitsPrimary bool
	// Voter is the replica's incarnation, if it has a vote.
	Voter vsr.Incarnation
	// Replaying says that the store is executing the log up to a write which must be sought in a checkpoint.
	Replaying bool
}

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

// usableBy returns an inventory without its entries and checkpoints, if the donor is shunned or its log ends in too early an era. That
// log may be a lost branch, and a replica that is behind the fork could not tell. Blobs are asked for by their
// hashes, so the donor may still serve those. A replica that has a primary does without an unchecked donor too, unless it is starved.
func (m inventory) usableBy(local *Local, donor vsr.Slot, starved bool) inventory {
	suspect := local.Shunned.Has(donor) || m.Unchecked && local.HasPrimary && !starved
	if local.ErasEnded || !suspect && m.HeadView.Era() >= local.DonorEra {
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

// targetIsShunned reports whether the copy's target came only from peers that have since been shunned. A donor's
// inventory may arrive before the report that shows its branch.
func (r *Receiver) targetIsShunned() bool {
	return r.copy.donors != 0 && r.copy.donors&^r.local.Shunned == 0
}

// checkEras returns [storage.ErrReplaced] if a checkpoint's era began without the last committed entry.
func checkEras(c storage.Checkpoint, local *Local) error {
	if local.ExcludedFrom != 0 && c.Base.View.Era() >= local.ExcludedFrom {
		return fmt.Errorf("%w: the cluster's checkpoint at entry %v follows a cold start that lacked this disk's entry %d", storage.ErrReplaced, c.Base.Point, local.Commit)
	}
	return nil
}

// ErrUncertainLoss marks a [storage.ErrReplaced] that is only a precaution. Its text outlives the process.
var ErrUncertainLoss = errors.New("or else it has lost nothing")

// checkComparable returns [storage.ErrReplaced] if nothing can show that a checkpoint continues this replica's history.
// That is so if it retains none of this replica's records, and no peer remembers where this replica's era ended.
// Nor does a quorum of disks from before version 5 give up its log for a later one that it cannot compare.
func (r *Receiver) checkComparable(oldest storage.Position) error {
	c, local := r.copy.target, &r.local
	if local.OutnumbersUpgrade && r.mustKeepOldState(oldest) {
		return fmt.Errorf("%w, %w: a quorum of the disks lack the upgrade that the cluster's checkpoint follows", storage.ErrReplaced, ErrUncertainLoss)
	}
	if r.targetFollowsUpgrade() {
		return nil // peers at version 5 no longer copy the starts of eras, so mustKeepOldState is the precaution
	}
	if local.UnprovenFrom == 0 || c.Base.View.Era() < local.UnprovenFrom || oldest <= max(local.Store.Last, 1) {
		return nil
	}
	return fmt.Errorf("%w, %w: no peer remembers the first cold start after this disk's entry %d", storage.ErrReplaced, ErrUncertainLoss, local.Commit)
}

// mustKeepOldState reports whether the copy's target is of version 5, and nothing shows that it continues this replica's
// earlier log. The target's records would show that, and so would a seat for this voter.
func (r *Receiver) mustKeepOldState(oldest storage.Position) bool {
	own, target := &r.local, &r.copy.target.Base
	hasRecords := own.Store.HasHistory || own.Replaying
	comparable := oldest <= max(own.Store.Last, 1) || target.Roster.Has(r.config.Self, own.Voter)
	return r.targetFollowsUpgrade() && hasRecords && !comparable
}

// targetFollowsUpgrade reports whether this replica's log is from before version 5, and the copy's target is not.
func (r *Receiver) targetFollowsUpgrade() bool {
	return r.local.MeetsGenerations && r.copy.target.Base.Generations != ""
}
