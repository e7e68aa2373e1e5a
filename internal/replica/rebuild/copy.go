package rebuild

import (
	"errors"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

// This file makes the transitions that copy_phase.go lists.

// checkpointTime is about how long a checkpoint takes to be made, and to appear in inventories.
const checkpointTime = 2 * time.Second

// compactionBytesPerSecond is about how fast the id index compacts when a copy waits for it. It is only
// for estimates. One core compacts about 200 MB/s, and four share the work, but the disk must also
// read as much as it writes.
const compactionBytesPerSecond = 400e6

// secondIndexerBytes is the spare disk space from which two jobs may index at once. The disk's reserve covers only one.
const secondIndexerBytes = 1 << 30

// advanceCopy starts, continues or abandons the copy of a checkpoint.
func (r *Receiver) advanceCopy() {
	c := &r.copy
	switch {
	case !r.peers.polling: // without inventories there is nothing to decide by
	case c.phase == planning || c.phase == installing: // the job's completion makes the next transition
	case r.local.DiskFull:
		r.advanceCopyOnFullDisk()
	case c.phase == idle:
		r.startCopyIfNeeded()
	case r.shouldAbandonCopy():
		r.host.Probe("rebuild: the log overtook a copy")
		r.abandonCopy()
	default:
		r.updateHeldBlobs()
		r.nextCopyStep()
	}
}

func (r *Receiver) startCopyIfNeeded() {
	newest := r.newestUsefulCheckpoint()
	switch {
	case r.mustCompareLogFirst(newest):
	case newest != noCheckpoint && r.needsCheckpoint():
		r.setTarget(newest, false)
	case r.local.Blocked && r.repairs.empty() && r.nothingToCopy():
		// An earlier process may have left a target in the store. While the store has a target,
		// it doesn't list the segments that were deleted for that copy as needing repair.
		r.store.AbortInstall()
	}
}

// shouldAbandonCopy reports whether the log has overtaken the copy, or the copy can never finish.
// It is not enough that needsCheckpoint has become false: a view change can hide the need for a
// moment, and hours of work must not be lost to that.
func (r *Receiver) shouldAbandonCopy() bool {
	return r.copy.target.Base.Index <= r.usefulBeyond() || r.nothingToCopy() && r.targetUnavailable()
}

// updateHeldBlobs brings the copy up to date with the blobs that are on the disk.
func (r *Receiver) updateHeldBlobs() {
	c := &r.copy
	c.plan.dropHeld(r.blobs)
	r.startIndexing()
	r.releaseExpiredSegments()
	manifestVanished := c.awaitsPlan() && r.vanished(c.target.Manifest)
	queuedMore := !r.local.Store.IndexCrowded && c.plan.queueMore(len(r.downloads.list))
	if queuedMore || manifestVanished || !c.hasSegments() && r.vanished(c.plan.missing[0]) {
		r.refreshDownloads()
	}
}

// nextCopyStep makes the transition that is due, if any, from fetchingManifest,
// copyingSegments or copyingState.
func (r *Receiver) nextCopyStep() {
	c := &r.copy
	if c.phase == fetchingManifest {
		if r.blobs.Has(c.target.Manifest) {
			r.startPlanning()
			return
		}
		if leased := r.peers.leasedInstead(r.now, c.lease()); leased != noCheckpoint {
			r.host.Probe("rebuild: took the checkpoint that a donor had leased")
			r.setTarget(leased, c.pinned)
			return
		}
	}

	newest := r.newestUsefulCheckpoint()
	if replacement := r.replacementForLostTarget(newest); replacement != noCheckpoint {
		r.host.Probe("rebuild: the target became unavailable")
		c.lostTarget, c.everLostTarget = true, true
		c.tightDonors |= r.peers.lackingRoomFor(r.now, c.target)
		r.setTarget(replacement, false)
		return
	}

	newer := newest.Base.Index > c.target.Base.Index
	switch c.phase {
	case copyingSegments:
		r.recheckTightDonors()
		mayPin := c.hasSegments() && !r.awaitsCompaction()
		if newer {
			r.setTarget(newest, mayPin && !c.donorsLackRoom())
		} else if mayPin {
			r.pinPlanned()
		}
	case copyingState:
		// A pinned target gives way only to the checkpoint that this copy has just asked for.
		justRequested := c.target.Base.Index == c.requestedAfter && r.now-c.requestedAt < 2*checkpointTime
		if newer && justRequested {
			r.setTarget(newest, true)
		} else {
			r.installIfComplete()
		}
	default:
	}
}

// replacementForLostTarget returns the checkpoint to copy instead, if the target has become
// unavailable. Otherwise it returns noCheckpoint. newest is the newest useful checkpoint.
func (r *Receiver) replacementForLostTarget(newest storage.Checkpoint) storage.Checkpoint {
	if newest == noCheckpoint || !r.targetUnavailable() {
		return noCheckpoint
	}
	if newest == r.copy.target {
		// The best class of donors still lists the target, but a worse class may have a later checkpoint.
		return r.peers.newestCheckpoint(r.now, newest.Base.Index)
	}
	return newest
}

// usefulBeyond returns the entry that a checkpoint must be later than, to be worth copying.
func (r *Receiver) usefulBeyond() vsr.Index {
	if r.local.Blocked {
		return r.local.Store.Applied
	}
	return r.learned()
}

func (r *Receiver) newestUsefulCheckpoint() storage.Checkpoint {
	return r.peers.newestCheckpoint(r.now, r.usefulBeyond())
}

// needsCheckpoint reports whether neither a repair nor pulling the log can help the replica.
func (r *Receiver) needsCheckpoint() bool {
	if r.local.Blocked && (r.repairs.empty() || r.downloads.anyStuck(r.now, r.peers, r.repairs.contains)) {
		return true
	}
	return r.local.MustPull && r.pull.staging.empty() && r.peers.entryUnavailable(r.now, r.learned()+1)
}

// nothingToCopy reports whether no peer has a useful checkpoint, and even the primary (which may be
// this replica) has no more entries. After a roll call that can be permanent: the only holder of
// the target is gone, and nothing commits until this replica gives the target up.
func (r *Receiver) nothingToCopy() bool {
	leading := r.local.Leading && r.peers.allPolled(r.now)
	primaryWithNoMore := func(p *peer) bool { return p.inventory.Leading && p.inventory.Last <= r.learned() }
	return (leading || r.peers.any(r.now, primaryWithNoMore)) && r.newestUsefulCheckpoint() == noCheckpoint
}

// targetUnavailable reports whether no peer can supply the target, or the log that follows it.
func (r *Receiver) targetUnavailable() bool {
	c := &r.copy
	if c.awaitsPlan() && r.manifestDropped() {
		return true
	}
	if r.pull.awaitsInstall(&r.local) && r.pull.ranges.stuck(r.now, r.peers) {
		return true
	}
	return r.downloads.anyStuck(r.now, r.peers, func(ref blob.Ref) bool {
		if c.awaitsPlan() {
			return ref == c.target.Manifest
		}
		return !r.repairs.contains(ref) || c.plan.hasSegment(ref)
	})
}

// manifestDropped reports whether a peer has refused the target's manifest, and has moved on to a
// later checkpoint. There is then no point in waiting for slower peers to refuse too: all
// replicas drop a checkpoint at about the same time, unless they have leased it.
func (r *Receiver) manifestDropped() bool {
	target := r.copy.target
	d := r.downloads.find(target.Manifest)
	if d == nil || r.peers.anyLeased(r.now, target) {
		return false
	}
	return r.peers.any(r.now, func(p *peer) bool {
		return r.now < d.refusedUntil[p.slot] && p.inventory.Checkpoint.Base.Index > target.Base.Index
	})
}

// vanished reports whether a wanted blob is neither on the disk nor in the download queue. The
// blob was on the disk when the queue was made, and has since been found corrupt or deleted.
func (r *Receiver) vanished(ref blob.Ref) bool {
	return ref != blob.Ref{} && !r.blobs.Has(ref) && r.downloads.find(ref) == nil
}

// releaseExpiredSegments frees disk space, by giving up the replica's old segments that the plan
// shows to have expired. It waits until a quorum of peers has a checkpoint as late as the plan's.
// One donor's checkpoint is not enough: if that donor's disk were lost, the log would have to be
// executed again, and every replica that holds the log might have deleted the history that is
// needed to recognise duplicates.
func (r *Receiver) releaseExpiredSegments() {
	c := &r.copy
	if c.releaseAt == 0 {
		c.releaseBefore = c.plan.Oldest
		c.releaseAt = c.planned.Base.Index
	}
	if c.releaseAt != 0 && r.peers.quorumHasCheckpoint(r.now, c.releaseAt) {
		if c.releaseBefore > r.local.Store.Oldest && r.local.Store.HasHistory {
			r.host.Probe("rebuild: gave up expired segments")
			c.releasedFor = c.releaseAt
		}
		r.store.ReleaseBefore(c.releaseBefore)
		c.releaseAt = 0
	}
}

// requestCheckpoint decides whether this tick's polls ask the primary for a new checkpoint.
// The request of a copy that is nearly done is repeated for three poll intervals, in case of loss.
func (r *Receiver) requestCheckpoint() checkpointRequest {
	c := &r.copy
	blockedWithoutTarget := r.local.Blocked && !c.active()
	if blockedWithoutTarget && r.peers.allPolled(r.now) && r.needsCheckpoint() {
		return checkpointNeeded
	}
	if c.requestedAt == 0 && c.hasPlan() && !c.pinnedEarly && !c.donorsLackRoom() && r.copyNearlyDone() {
		c.requestedAt = r.now
		c.requestedAfter = c.planned.Base.Index
	}
	if c.requestedAt != 0 && r.now-c.requestedAt < 3*r.config.PollInterval {
		return checkpointWanted
	}
	return noCheckpointRequest
}

// copyNearlyDone reports whether the target is pinned, or is likely to be within checkpointTime.
// The segments that are being thinned do not count, since a fresh checkpoint may save copying them.
func (r *Receiver) copyNearlyDone() bool {
	left := r.blobBytesLeft() - r.copy.plan.thinningBytes
	return r.copy.pinned || float64(left) < r.progress.throughput.Rate()*checkpointTime.Seconds()
}

// setTarget starts to fetch the manifest of a new target.
func (r *Receiver) setTarget(target storage.Checkpoint, pinned bool) {
	r.copy.enter(fetchingManifest)
	r.copy.target = target
	r.copy.pinned = pinned
	r.copy.pinnedEarly = false
	r.announceNeeds()
}

// announceNeeds updates the download queue after the copy's needs have changed, and brings
// the next polls forward, since they carry the request for a lease.
func (r *Receiver) announceNeeds() {
	r.refreshDownloads()
	r.peers.pollSoon(r.now)
}

// startPlanning has the store read the target's manifest, on the Receive lane.
func (r *Receiver) startPlanning() {
	if err := checkViews(r.copy.target, &r.local); err != nil {
		r.refuseBranch()
		return
	}
	r.copy.enter(planning)
	target, earlier := r.copy.target, r.copy.plan.segments
	r.host.Go(work.Receive, func() func() {
		listed, err := r.store.BeginInstall(target)
		plan := newCopyPlan(listed, earlier, r.blobs)
		return func() { r.onPlanned(plan, err) }
	})
}

func (r *Receiver) onPlanned(plan copyPlan, err error) {
	c := &r.copy
	if err != nil {
		c.enter(fetchingManifest)
		r.onCopyError(err)
		return
	}
	// If the last target was lost, its plan is too old to judge by.
	follows := len(c.plan.Segments) > 0 && !c.lostTarget
	trailing := c.trail.stoppedGaining(r.now, plan.segments, plan.missing)
	if follows {
		r.host.Probe("rebuild: moved to a newer checkpoint")
		// Pin the target if the only missing segments are those that are new since the last plan.
		// Following the latest checkpoint can get no closer than that, and sometimes not so close: see [trail].
		// If donors keep no segments, the copy must first have them all.
		nearest := trailing || r.holdsAll(plan.overdue) && !c.donorsLackRoom()
		c.pinned = c.pinned || nearest && !r.awaitsCompaction()
	}
	c.plan = plan
	c.planned = c.target
	c.lostTarget = false
	c.indexer.due = true
	if !c.pinned {
		c.enter(copyingSegments)
		r.announceNeeds()
	}
	if follows && !c.pinned && !r.local.DiskFull {
		c.growth.observe(r.now, r.progress.totalBytes+r.checkpointBytesLeft(), r.progress.throughput.LogBytes())
		c.pinnedEarly = r.shouldPinEarly()
	} else {
		c.growth.interrupt()
	}
	if c.pinned || c.pinnedEarly {
		r.pinPlanned()
	}
	r.fillWindows()
}

// pinPlanned stops following the latest checkpoint. The copy will install the one that it has planned.
func (r *Receiver) pinPlanned() {
	c := &r.copy
	c.pinned = true
	c.plan.reverse(r.blobs)
	c.enter(copyingState)
	r.announceNeeds()
}

func (r *Receiver) holdsAll(refs []blob.Ref) bool {
	return !slices.ContainsFunc(refs, func(ref blob.Ref) bool { return !r.blobs.Has(ref) })
}

// onCopyError handles an error from planning, indexing or installing. If a copied blob is
// corrupt or missing, the copy plans the same target again, and fetches whatever is then missing.
func (r *Receiver) onCopyError(err error) {
	if errors.Is(err, storage.ErrReplaced) {
		r.refuseBranch()
		return
	}
	if !isDamage(err) {
		r.host.Fail(err)
		return
	}
	r.host.Probe("rebuild: a copied blob went bad")
	c := &r.copy
	if !c.active() {
		return
	}
	if !c.awaitsPlan() {
		c.enter(fetchingManifest)
	}
	r.refreshDownloads()
}

// startIndexing starts a job on the Index lane, if one is due and there is room for it.
// Each job starts the next as it ends.
func (r *Receiver) startIndexing() {
	x := &r.copy.indexer
	if !x.due || x.running == work.Index.Width() || x.running > 0 && r.credit.left() < secondIndexerBytes {
		return
	}
	if !r.copy.hasPlan() || r.local.DiskFull || r.local.Store.IndexCrowded {
		return
	}
	inMemory := x.inMemory
	x.inMemory = nil
	x.running++
	x.due = false
	r.host.Go(work.Index, func() func() {
		waiting, err := r.store.IndexCopied(inMemory)
		return func() {
			x.running--
			x.due = x.due || waiting > 0
			x.backlog = waiting
			if err != nil {
				r.onCopyError(err)
				return
			}
			r.startIndexing()
		}
	})
}

// indexReady reports whether the segments that have arrived are indexed, and compacted as well.
func (r *Receiver) indexReady() bool {
	return r.copy.indexer.running == 0 && !r.copy.indexer.due && !r.local.Store.IndexCrowded
}

// awaitsCompaction reports whether the id index needs a long time to compact the copied segments.
// A target that was pinned now would be old by the time of its install.
func (r *Receiver) awaitsCompaction() bool {
	return r.compactionTime() > checkpointTime
}

// compactionTime estimates how long the id index needs before a checkpoint can be installed.
func (r *Receiver) compactionTime() time.Duration {
	return time.Duration(float64(r.local.Store.IndexBacklogBytes) / compactionBytesPerSecond * float64(time.Second))
}

// installIfComplete has the host install the target, once all of it is on the disk and indexed.
// No indexing job is running then, and none starts during the install.
func (r *Receiver) installIfComplete() {
	c := &r.copy
	if !r.indexReady() || !c.plan.allQueued() || r.awaitsReplay() || r.local.StandingUnstored {
		return
	}
	if slices.ContainsFunc(r.downloads.list, func(d *download) bool { return !r.repairs.contains(d.ref) }) {
		return
	}
	if !r.holdsAll(c.wantedBlobs()) {
		if len(r.downloads.list) == 0 {
			r.onCopyError(blob.ErrMissing)
		}
		return
	}
	c.enter(installing)
	r.host.Install(c.target, func(err error) {
		if err != nil {
			c.enter(copyingState)
			r.onCopyError(err)
			return
		}
		r.host.Probe("rebuild: installed a checkpoint")
		r.pull.installed = c.target.Base.Index
		r.endCopy()
	})
}

func (r *Receiver) endCopy() {
	r.copy.reset()
	r.refreshDownloads()
}
