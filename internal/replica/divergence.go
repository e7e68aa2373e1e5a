package replica

import (
	"encoding/binary"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// disputeTimeouts is for how many election timeouts a dispute waits for a third replica, or for
// the wrong one's own checksums, to settle it. That is time for a slow disk to write a checkpoint.
const disputeTimeouts = 10

// copyTimeouts is for how many election timeouts a repair waits for a checkpoint to copy. The
// primary must first ask for one, and two replicas must write it. The wait needs a limit, because
// a replica that waits executes nothing, and may be the only one that could confirm that checkpoint.
const copyTimeouts = 25

// A divergence detects that this replica's state is wrong, and follows its repair.
//
// There are three detectors. Checksums in the store find corrupt memory with no help from peers.
// The running state hash finds a wrong outcome within a few entries. The hashes of checkpoints
// cover all of the state, idle accounts included.
//
// The repair is rollback recovery. The replica stops answering, returns to its last confirmed
// checkpoint, and executes its log again. It answers again once a peer confirms the result. Its
// log has checksums of its own and is not in doubt, so it keeps its vote throughout.
// If the log cannot be read, or gives a wrong state again, it copies a later checkpoint instead.
type divergence struct {
	hashes, checkpoints comparison
	disputedSince       time.Duration // zero unless there is a dispute

	phase repairPhase
	epoch repairEpoch
	// The repair ends when the state hash and the checkpoint are confirmed through these entries.
	wrongHash, wrongCheckpoint vsr.Index
	// skipLog says that executing the log again gave a wrong state too. The replica then
	// copies a later checkpoint from its peers, which costs only the files that differ.
	skipLog bool
	// copyIdleSince is when the replica began to wait for a checkpoint, or was last copying one.
	copyIdleSince time.Duration
	copyTimedOut  bool // the last such wait in this repair was in vain

	verifying  bool
	verifiedAt time.Duration // when the accounts' checksum was last checked

	lastApplied vsr.Index    // as of the last beacon
	accounts    accountCount // that awaits confirmation
}

// An accountCount is how many accounts had been opened by some entry.
type accountCount struct {
	index vsr.Index
	count int64
}

type repairPhase uint8

const (
	sound       repairPhase = iota
	draining                // it waits for the jobs that use the wrong state to end
	rollingBack             // the store is returning to the confirmed checkpoint
	copying                 // it waits for a later checkpoint from its peers
	replaying               // it executes the log, and waits for a peer to confirm the result
)

// repairing reports whether the state must not be used to answer anybody.
func (d *divergence) repairing() bool { return d.phase != sound }

// discarding reports whether the state is about to be replaced by an earlier one.
func (d *divergence) discarding() bool { return d.phase == draining || d.phase == rollingBack }

func (d *divergence) mayExecute() bool { return d.phase == sound || d.phase == replaying }

func (d *divergence) standing() standing { return max(d.hashes.standing(), d.checkpoints.standing()) }

func (d *divergence) hear(slot vsr.Slot, m Beacon) {
	d.hashes.hear(slot, m.Hashes)
	d.checkpoints.hear(slot, m.Checkpoints)
}

// announce puts this replica's marks in a beacon.
func (d *divergence) announce(m *Beacon, stored *statemachine.State) {
	if d.discarding() {
		return
	}
	// The replicas of a quiet cluster all rest at one entry, so that entry serves as a mark.
	if stored.Applied.Index == d.lastApplied {
		d.hashes.add(Mark{stored.Applied.Index, stored.Hash})
	}
	d.lastApplied = stored.Applied.Index
	m.Hashes, m.Checkpoints = d.hashes.marks(), d.checkpoints.marks()
}

func checkpointMark(c storage.Checkpoint) Mark {
	return Mark{c.Base.Index, binary.LittleEndian.Uint64(c.Manifest.Hash[:])}
}

// disputeIsOverdue reports whether to stop waiting for a dispute to be settled. To repair a sound
// replica does no harm, so both sides may. One that has just done so lets the other go first.
func (d *divergence) disputeIsOverdue(now, election time.Duration) bool {
	patience := disputeTimeouts * election
	if d.repairing() {
		patience *= 3
	}
	return d.disputedSince != 0 && now-d.disputedSince > patience
}

// compareState acts on the store's checksums and on the peers' marks.
func (r *Replica) compareState(stored *statemachine.State) {
	d := &r.divergence
	if d.discarding() || r.executor.installing {
		return
	}
	if stored.Corruption != nil {
		r.beginRepair(stored.Corruption.Error(), false)
		return
	}
	d.checkpoints.addConfirmed(checkpointMark(stored.Checkpoint))
	if written := checkpointMark(stored.Written); written.Index > d.checkpoints.latest().Index {
		d.checkpoints.add(written)
		d.verifiedAt, r.gossip.nextBeacon = r.now, r.now
	}
	d.hashes.compare()
	d.checkpoints.compare()
	if confirmed := d.checkpoints.confirmed.Index; confirmed > stored.Checkpoint.Base.Index {
		r.store.Confirm(confirmed)
	}

	switch standing := d.standing(); {
	case standing == outvoted:
		r.probe("replica is outvoted")
		r.beginRepair("two other replicas agree on a different state", d.repairing())
	case standing != disputed:
		d.disputedSince = 0
	case d.disputedSince == 0:
		d.disputedSince = r.now
		r.verifyAccounts()
	case d.disputeIsOverdue(r.now, r.tuning.Election):
		r.probe("dispute with no third replica ends in a repair")
		r.beginRepair("another replica has a different state, and no third has settled which is right", false)
	}
}

func (r *Replica) tickDivergence() {
	d, stored := &r.divergence, &r.executor.stored
	if r.now-d.verifiedAt > r.config.VerifyInterval {
		r.verifyAccounts()
	}
	if d.hashes.confirmed.Index >= d.accounts.index && !d.repairing() {
		r.store.ConfirmAccounts(d.accounts.count)
		d.accounts = accountCount{stored.Applied.Index, stored.Accounts}
	}
	// A corrupt schedule may have put a checkpoint where the right state has none.
	awaitedCheckpoint := min(d.wrongCheckpoint, stored.CheckpointBegun)
	confirmed := d.hashes.confirmed.Index >= d.wrongHash && stored.Checkpoint.Base.Index >= awaitedCheckpoint
	switch {
	case d.phase == draining:
		r.rollBack()
	case d.phase == copying && r.agent.Busy():
		d.copyIdleSince = r.now
	case d.phase == copying && r.now-d.copyIdleSince > copyTimeouts*r.tuning.Election:
		r.probe("diverged replica finds no checkpoint to copy")
		d.phase, d.copyTimedOut = replaying, true
	case d.phase == replaying && confirmed:
		d.phase = sound
		d.epoch.endRepair()
		r.probe("diverged replica is repaired")
		r.record("repaired its state", "entry", r.applied())
	}
	if d.repairing() && r.state.Leading {
		if successor := r.bestSuccessor(); successor != r.config.Slot {
			r.protocol.HandOver(successor, "its state has diverged")
		}
	}
}

// verifyAccounts checks the accounts in memory, for when no checkpoint is about to.
func (r *Replica) verifyAccounts() {
	d := &r.divergence
	if d.verifying {
		return
	}
	d.verifying = true
	r.env.Go(work.Scrub, func() func() {
		r.store.VerifyAccounts()
		return func() { d.verifying, d.verifiedAt = false, r.now }
	})
}

func (r *Replica) beginRepair(cause string, skipLog bool) {
	d := &r.divergence
	d.phase, d.skipLog, d.copyTimedOut, d.disputedSince = draining, skipLog, false, 0
	d.wrongHash = max(d.wrongHash, r.applied())
	d.wrongCheckpoint = max(d.wrongCheckpoint, d.checkpoints.latest().Index)
	d.epoch.beginRepair()
	r.counters.Divergences++
	r.probe("replica finds that it has diverged")
	r.logger.Error("this replica's state is in doubt; it answers no client until it has repaired it; check this machine's memory", "cause", cause)
	r.record("diverged", "entry", r.applied(), "cause", cause)
}

// rollBack starts the store's return to the confirmed checkpoint, once no job is in its way.
func (r *Replica) rollBack() {
	d, x := &r.divergence, &r.executor
	if x.jobs > 0 || x.fetching || x.installing || r.upkeep.compacting.busy {
		return
	}
	d.phase = rollingBack
	d.wrongHash = max(d.wrongHash, r.applied())
	r.env.Go(work.Apply, func() func() {
		return r.then("roll back to the confirmed checkpoint", r.store.RollBack(), func() {
			d.phase, d.hashes, d.checkpoints, d.accounts = replaying, comparison{}, comparison{}, accountCount{}
			if d.skipLog {
				r.probe("replica that diverges again copies a checkpoint")
				d.awaitCopy(r.now)
			}
			x.stored, x.expected, x.blocked, x.progressed = r.store.State(), 0, false, r.now
		})
	})
}

// awaitCopy stops execution until the peers supply a later checkpoint, or the wait times out.
func (d *divergence) awaitCopy(now time.Duration) { d.phase, d.copyIdleSince = copying, now }

// mayCopyPastDamage reports whether a repair should try a later checkpoint when its log is damaged.
func (d *divergence) mayCopyPastDamage() bool { return d.phase == replaying && !d.copyTimedOut }

// installed is told that the store has taken a checkpoint from the peers. The earlier marks
// are of a state that is gone.
func (d *divergence) installed() {
	d.hashes, d.checkpoints, d.copyTimedOut = comparison{}, comparison{}, false
	if d.phase == copying {
		d.phase = replaying
	}
}
