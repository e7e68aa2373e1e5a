package replica

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/health"
	"github.com/ledgerlog/ledgerlog/internal/rebuild"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// disputeTimeouts is for how many election timeouts a dispute may last. Meanwhile a third replica,
// or the wrong replica's own checksums, may settle it. That is time for a slow disk to write a checkpoint.
const disputeTimeouts = 10

// copyTimeouts is for how many election timeouts a repair waits for a checkpoint to copy. The
// primary must first ask for a checkpoint, and two replicas must write it. The wait needs a limit,
// because a waiting replica executes nothing, and may be the only one that could confirm that checkpoint.
const copyTimeouts = 25

// A divergence detects that this replica's state is wrong, and carries out the repair.
//
// There are three detectors. Checksums in the store find corrupt memory with no help from peers.
// The running state hash finds a wrong outcome within a few entries. The hashes of checkpoints
// cover all of the state, idle accounts included.
//
// The repair is rollback recovery. The replica stops answering, returns to its last confirmed
// checkpoint, and executes its log again. It answers again once a peer confirms the result. Its
// log has checksums of its own and is not in doubt, so the replica keeps its vote throughout.
// If the log cannot be read, or gives a wrong state again, the replica copies a later checkpoint instead.
type divergence struct {
	*shared
	agent        *rebuild.Agent
	health       *health.Monitor
	crossCheck   *crossCheck
	onRolledBack func() // restarts execution from the earlier state

	hashes, checkpoints health.Comparison
	confirmedPosition   atomic.Uint64 // see [Replica.ConfirmedPosition]
	disputedSince       time.Duration // zero unless there is a dispute

	phase repairPhase
	epoch repairEpoch
	begun int64 // how many repairs have begun since the process started
	// The repair ends when the state hash and the checkpoint are confirmed through these entries.
	wrongHash, wrongCheckpoint vsr.Index
	// skipLog says that executing the log again gave a wrong state too. The replica then
	// copies a later checkpoint from its peers, which costs only the files that differ.
	skipLog bool
	// copyIdleSince is when the replica began to wait for a checkpoint, or was last copying one.
	copyIdleSince time.Duration
	copyTimedOut  bool // this repair's last wait for a checkpoint timed out

	verifying  bool          // a job is checking the accounts' checksum
	verifiedAt time.Duration // when that checksum was last checked

	lastApplied vsr.Index    // as of the last beacon
	accounts    accountCount // the count that awaits confirmation
}

// An accountCount is how many accounts had been opened by some entry.
type accountCount struct {
	index vsr.Index
	count int64
}

type repairPhase uint8

const (
	sound       repairPhase = iota
	draining                // waiting for the jobs that use the wrong state to end
	rollingBack             // the store is returning to the confirmed checkpoint
	copying                 // waiting for a later checkpoint from the peers
	replaying               // executing the log, and waiting for a peer to confirm the result
)

// unresolved reports whether the state must not be used to answer anybody.
func (d *divergence) unresolved() bool { return d.phase != sound }

// discarding reports whether the state is about to be replaced by an earlier state.
func (d *divergence) discarding() bool { return d.phase == draining || d.phase == rollingBack }

// rolledBack is [rebuild.Local.RolledBack]. executing says that committed entries remain, and that execution will get through them.
func (d *divergence) rolledBack(executing bool) bool {
	return d.discarding() || d.phase == copying && d.skipLog || d.phase == replaying && executing
}

func (d *divergence) mayExecute() bool { return d.phase == sound || d.phase == replaying }

func (d *divergence) agreement() health.Agreement {
	return max(d.hashes.Agreement(), d.checkpoints.Agreement())
}

func (d *divergence) onBeacon(from vsr.Slot, m *health.Beacon) {
	hashes, checkpoints := m.Hashes, m.Checkpoints
	if !m.CrossChecks {
		hashes, checkpoints = hashes.WithoutEras(), checkpoints.WithoutEras()
	}
	d.hashes.Receive(from, hashes)
	d.checkpoints.Receive(from, checkpoints)
}

// fillBeacon puts this replica's hash samples in a beacon.
func (d *divergence) fillBeacon(m *health.Beacon) {
	m.Diverged = d.unresolved()
	if d.discarding() {
		return
	}
	// The replicas of an idle cluster all stop at the same entry, so they can compare their hashes there.
	if d.applied() == d.lastApplied {
		d.hashes.Add(hashSample(d.machineState))
	}
	d.lastApplied = d.applied()
	m.Hashes, m.Checkpoints = d.hashes.Samples(), d.checkpoints.Samples()
}

func hashSample(s statemachine.State) health.HashSample {
	return health.HashSample{Index: s.Applied.Index, Hash: s.Hash, Position: s.Position, Era: s.Applied.View.Era()}
}

func checkpointSample(c storage.Checkpoint) health.HashSample {
	return health.HashSample{Index: c.Base.Index, Hash: binary.LittleEndian.Uint64(c.Manifest.Hash[:]), Position: c.Last, Era: c.Base.View.Era()}
}

// disputeIsOverdue reports whether to stop waiting for a dispute to be settled. Repairing a sound
// replica does no harm, so both sides may. A replica that is already in a repair lets the other go first.
func (d *divergence) disputeIsOverdue() bool {
	timeout := disputeTimeouts * d.tuning.Election
	if d.unresolved() {
		timeout *= 3
	}
	return d.disputedSince != 0 && d.now-d.disputedSince > timeout
}

// compare acts on the store's checksums and on the peers' samples, and may begin a repair.
func (d *divergence) compare(stored *statemachine.State) {
	if d.discarding() {
		return
	}
	if stored.Corruption != nil {
		d.beginRepair(stored.Corruption.Error(), false)
		return
	}
	d.checkpoints.AddConfirmed(checkpointSample(stored.Checkpoint))
	if written := checkpointSample(stored.Written); written.Index > d.checkpoints.Latest().Index {
		d.checkpoints.Add(written)
		d.verifiedAt = d.now         // writing a checkpoint checks the accounts
		d.health.HastenBeacon(d.now) // the peers need the sample to confirm their own checkpoints
	}
	d.hashes.Compare()
	d.checkpoints.Compare()
	d.confirmedPosition.Store(uint64(max(d.hashes.Confirmed().Position, d.checkpoints.Confirmed().Position)))
	d.crossCheck.confirm(d.hashes.Confirmed().Index) // a peer on an older build confirms only in its beacons
	if confirmed := d.checkpoints.Confirmed().Index; confirmed > stored.Checkpoint.Base.Index {
		d.machine.Confirm(confirmed)
	}

	switch agreement := d.agreement(); {
	case agreement == health.Outvoted:
		d.probe("replica is outvoted")
		d.beginRepair("two other replicas agree on a different state", d.unresolved())
	case agreement != health.Disputed:
		d.disputedSince = 0
	case d.disputedSince == 0:
		d.disputedSince = d.now
		d.verifyAccounts()
	case d.disputeIsOverdue():
		d.probe("dispute with no third replica ends in a repair")
		d.beginRepair("another replica has a different state, and no third has settled which is right", false)
	}
}

// tick advances a repair. drained says that no job is executing entries or compacting the index.
func (d *divergence) tick(drained bool) {
	if d.now-d.verifiedAt > d.config.VerifyInterval {
		d.verifyAccounts()
	}
	// The log's short form may name an account by its ordinal only once a peer has confirmed that ordinal.
	if d.hashes.Confirmed().Index >= d.accounts.index && !d.unresolved() {
		d.machine.ConfirmAccounts(d.accounts.count)
		d.accounts = accountCount{d.applied(), d.machineState.Accounts}
	}
	// A corrupt schedule may have put a checkpoint where the right state has none.
	awaitedCheckpoint := min(d.wrongCheckpoint, d.machineState.CheckpointBegun)
	confirmed := d.hashes.Confirmed().Index >= d.wrongHash && d.machineState.Checkpoint.Base.Index >= awaitedCheckpoint
	switch {
	case d.phase == draining && drained:
		d.rollBack()
	case d.phase == copying && d.skipLog && d.agent.AwaitsReplay():
		d.phase, d.skipLog = replaying, false
		d.onRolledBack()
	case d.phase == copying && d.agent.Copying():
		d.copyIdleSince = d.now
	case d.phase == copying && d.now-d.copyIdleSince > copyTimeouts*d.tuning.Election:
		d.probe("diverged replica finds no checkpoint to copy")
		d.phase = replaying
		d.copyTimedOut = true
	case d.phase == replaying && confirmed:
		d.phase = sound
		d.epoch.endRepair()
		d.probe("diverged replica is repaired")
		d.logEvent("repaired its state", "entry", d.applied())
	}
	if d.unresolved() && d.state.Leading {
		if successor := d.health.BestSuccessor(d.now); successor != d.config.Slot {
			d.protocol.HandOver(successor, "its state has diverged")
		}
	}
}

// verifyAccounts starts a check of the accounts in memory, without waiting for a checkpoint to do it.
func (d *divergence) verifyAccounts() {
	if d.verifying {
		return
	}
	d.verifying = true
	d.env.Go(work.Scrub, func() func() {
		d.machine.VerifyAccounts()
		return func() {
			d.verifying = false
			d.verifiedAt = d.now
		}
	})
}

func (d *divergence) beginRepair(cause string, skipLog bool) {
	d.phase = draining
	d.skipLog = skipLog
	d.copyTimedOut = false
	d.disputedSince = 0
	d.wrongHash = max(d.wrongHash, d.applied())
	d.wrongCheckpoint = max(d.wrongCheckpoint, d.checkpoints.Latest().Index)
	d.epoch.beginRepair()
	d.crossCheck.dropAll()
	d.begun++
	d.probe("replica finds that it has diverged")
	d.logger.Error("this replica's state is in doubt; it answers no client until it has repaired it; check this machine's memory", "cause", cause)
	d.logEvent("diverged", "entry", d.applied(), "cause", cause)
}

// rollBack starts the store's return to the confirmed checkpoint.
func (d *divergence) rollBack() {
	d.phase = rollingBack
	d.wrongHash = max(d.wrongHash, d.applied())
	d.env.Go(work.Apply, func() func() {
		return d.then("roll back to the confirmed checkpoint", d.machine.RollBack(), func() {
			d.phase = replaying
			d.hashes, d.checkpoints = health.Comparison{}, health.Comparison{}
			d.accounts = accountCount{}
			if d.skipLog {
				d.probe("replica that diverges again copies a checkpoint")
				d.awaitCopy()
			}
			d.onRolledBack()
		})
	})
}

// awaitCopy stops execution until the peers supply a later checkpoint, or the wait times out.
func (d *divergence) awaitCopy() {
	d.phase = copying
	d.copyIdleSince = d.now
}

// mayCopyPastDamage reports whether a repair should try a later checkpoint when its log is corrupt.
func (d *divergence) mayCopyPastDamage() bool { return d.phase == replaying && !d.copyTimedOut }

// onInstalled is told that the store has installed a checkpoint from the peers. The earlier
// samples describe a state that is gone.
func (d *divergence) onInstalled() {
	d.hashes, d.checkpoints = health.Comparison{}, health.Comparison{}
	d.copyTimedOut = false
	if d.phase == copying {
		d.phase = replaying
	}
}
