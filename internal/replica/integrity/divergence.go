package integrity

import (
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/health"
)

// disputeTimeouts is for how many election timeouts a dispute may last. Meanwhile a third replica,
// or the wrong replica's own checksums, may settle it. That is time for a slow disk to write a checkpoint.
const disputeTimeouts = 10

// copyTimeouts is for how many election timeouts a repair waits for a checkpoint to copy. The
// primary must first ask for a checkpoint, and two replicas must write it. The wait needs a limit,
// because a waiting replica executes nothing, and may be the only one that could confirm that checkpoint.
const copyTimeouts = 25

// A Divergence detects that this replica's state is wrong, and carries out the repair.
//
// There are three detectors. Checksums in the store find corrupt memory with no help from peers.
// The running state hash finds a wrong outcome within a few entries. The hashes of checkpoints
// cover all of the state, idle accounts included.
//
// The repair is rollback recovery. The replica stops answering, returns to its last confirmed
// checkpoint, and executes its log again. It answers again once a peer confirms the result. Its
// log has checksums of its own and is not in doubt, so the replica keeps its vote throughout.
// If the log cannot be read, or gives a wrong state again, the replica copies a later checkpoint instead.
type Divergence struct {
	host       Host
	config     Config
	store      Store
	copier     Copier
	peers      Peers
	crossCheck *CrossCheck

	hashes, checkpoints health.Comparison
	peerCheckpoints     [vsr.MaxSlots]health.HashSamples // see [Divergence.OnPeerCheckpoints]
	confirmedPosition   atomic.Uint64                    // see [Divergence.ConfirmedPosition]
	disputedSince       time.Duration                    // zero unless there is a dispute

	phase repairPhase
	epoch Epoch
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

// NewDivergence returns a Divergence for a state that is taken to be sound.
func NewDivergence(host Host, config Config, store Store, copier Copier, crossCheck *CrossCheck) *Divergence {
	return &Divergence{
		host: host, config: config, store: store, copier: copier, peers: crossCheck.peers, crossCheck: crossCheck, verifiedAt: host.Now(),
	}
}

// ConfirmedPosition returns the last position whose record a peer has computed too. Any goroutine may call it.
func (d *Divergence) ConfirmedPosition() ledger.Position {
	return ledger.Position(d.confirmedPosition.Load())
}

// Epoch returns what a reader of the store checks for a repair. Any goroutine may call it.
func (d *Divergence) Epoch() *Epoch { return &d.epoch }

// Repairs returns how many repairs have begun since the process started.
func (d *Divergence) Repairs() int64 { return d.begun }

// AwaitsCopy reports whether the repair needs a later checkpoint from the peers.
func (d *Divergence) AwaitsCopy() bool { return d.phase == copying }

// OnSamples takes in the samples of the state hash that execution has made.
func (d *Divergence) OnSamples(samples []health.HashSample) { d.hashes.Add(samples...) }

// Unresolved reports whether the state must not be used to answer anybody.
func (d *Divergence) Unresolved() bool { return d.phase != sound }

// Discarding reports whether the state is about to be replaced by an earlier state.
func (d *Divergence) Discarding() bool { return d.phase == draining || d.phase == rollingBack }

// RolledBack is the rebuild's Local.RolledBack. executing says that committed entries remain, and that execution will get through them.
func (d *Divergence) RolledBack(executing bool) bool {
	return d.Discarding() || d.phase == copying && d.skipLog || d.phase == replaying && executing
}

// MayExecute reports whether entries may be executed.
func (d *Divergence) MayExecute() bool { return d.phase == sound || d.phase == replaying }

// Agreement says how this replica's samples compare with its peers'.
func (d *Divergence) Agreement() health.Agreement {
	return max(d.hashes.Agreement(), d.checkpoints.Agreement())
}

// OnBeacon takes in a peer's samples.
func (d *Divergence) OnBeacon(from vsr.Slot, m *health.Beacon) {
	d.hashes.Receive(from, m.Hashes)
	d.checkpoints.Receive(from, m.Checkpoints)
	d.checkpoints.ReceiveAnswer(m.OldCheckpoint)
}

// OnPeerCheckpoints notes a peer's samples for OldCheckpointFor. They judge nothing here, so the peer may be a standby.
func (d *Divergence) OnPeerCheckpoints(from vsr.Slot, s health.HashSamples) {
	d.peerCheckpoints[from] = s
}

// OldCheckpointFor returns the [health.Beacon.OldCheckpoint] for a peer.
func (d *Divergence) OldCheckpointFor(to vsr.Slot) health.HashSample {
	return d.checkpoints.Answer(d.peerCheckpoints[to])
}

// FillBeacon puts this replica's hash samples in a beacon.
func (d *Divergence) FillBeacon(m *health.Beacon) {
	m.Diverged = d.Unresolved()
	if d.Discarding() {
		return
	}
	// The replicas of an idle cluster all stop at the same entry, so they can compare their hashes there.
	if d.host.Applied() == d.lastApplied {
		d.hashes.Add(SampleOf(*d.host.Stored()))
	}
	d.lastApplied = d.host.Applied()
	m.Hashes, m.Checkpoints = d.hashes.Samples(), d.checkpoints.Samples()
}

// disputeIsOverdue reports whether to stop waiting for a dispute to be settled. Repairing a sound
// replica does no harm, so both sides may. A replica that is already in a repair lets the other go first.
func (d *Divergence) disputeIsOverdue() bool {
	timeout := disputeTimeouts * d.config.Election
	if d.Unresolved() {
		timeout *= 3
	}
	return d.disputedSince != 0 && d.host.Now()-d.disputedSince > timeout
}

// Compare acts on the store's checksums and on the peers' samples, and may begin a repair.
func (d *Divergence) Compare(stored *statemachine.State) {
	if d.Discarding() {
		return
	}
	if stored.Corruption != nil {
		d.BeginRepair(stored.Corruption.Error(), false)
		return
	}
	d.checkpoints.AddConfirmed(checkpointSample(stored.Checkpoint))
	if written := checkpointSample(stored.Written); written.Index > d.checkpoints.Latest().Index {
		d.checkpoints.Add(written)
		d.verifiedAt = d.host.Now()        // writing a checkpoint checks a share of the accounts
		d.peers.HastenBeacon(d.host.Now()) // the peers need the sample to confirm their own checkpoints
	}
	d.hashes.Compare()
	d.checkpoints.Compare()
	d.confirmedPosition.Store(uint64(max(d.hashes.Confirmed().Position, d.checkpoints.Confirmed().Position)))
	d.crossCheck.confirm(d.hashes.Confirmed().Index) // beacons confirm answers too, if requests are being lost
	if confirmed := d.checkpoints.Confirmed().Index; confirmed > stored.Checkpoint.Base.Index && !d.host.State().StandingUnstored {
		d.store.Confirm(confirmed)
	}

	switch agreement := d.Agreement(); {
	case agreement == health.Outvoted:
		d.host.Probe("replica is outvoted")
		d.BeginRepair("two other replicas agree on a different state", d.Unresolved())
	case agreement != health.Disputed:
		d.disputedSince = 0
	case d.disputedSince == 0:
		d.disputedSince = d.host.Now()
		d.verifyAccounts(stored.AccountShares())
	case d.disputeIsOverdue():
		d.host.Probe("dispute with no third replica ends in a repair")
		d.BeginRepair("another replica has a different state, and no third has settled which is right", false)
	}
}

// Tick advances a repair. drained says that no job is executing entries or compacting the index.
func (d *Divergence) Tick(drained bool) {
	if d.host.Now()-d.verifiedAt > d.config.VerifyInterval/time.Duration(d.host.Stored().AccountShares()) {
		d.verifyAccounts(1)
	}
	// The log's short form may name an account by its ordinal only once a peer has confirmed that ordinal.
	if d.hashes.Confirmed().Index >= d.accounts.index && !d.Unresolved() {
		d.store.ConfirmAccounts(d.accounts.count)
		d.accounts = accountCount{d.host.Applied(), d.host.Stored().Accounts}
	}
	// A corrupt schedule may have put a checkpoint where the right state has none.
	awaitedCheckpoint := min(d.wrongCheckpoint, d.host.Stored().CheckpointBegun)
	confirmed := d.hashes.Confirmed().Index >= d.wrongHash && d.host.Stored().Checkpoint.Base.Index >= awaitedCheckpoint
	switch {
	case d.phase == draining && drained:
		d.rollBack()
	case d.phase == copying && d.skipLog && d.copier.AwaitsReplay():
		d.phase, d.skipLog = replaying, false
		d.host.OnRolledBack()
	case d.phase == copying && d.copier.Copying():
		d.copyIdleSince = d.host.Now()
	case d.phase == copying && d.host.Now()-d.copyIdleSince > copyTimeouts*d.config.Election:
		d.host.Probe("diverged replica finds no checkpoint to copy")
		d.phase = replaying
		d.copyTimedOut = true
	case d.phase == replaying && confirmed:
		d.phase = sound
		d.epoch.endRepair()
		d.host.Probe("diverged replica is repaired")
		d.host.LogEvent("repaired its state", "entry", d.host.Applied())
	}
	if d.Unresolved() && d.host.State().Leading {
		d.host.HandOver("its state has diverged")
	}
}

// verifyAccounts starts a check of some shares of the accounts in memory, without waiting for a checkpoint to do it.
func (d *Divergence) verifyAccounts(shares int) {
	if d.verifying {
		return
	}
	d.verifying = true
	d.host.Go(work.Scrub, func() func() {
		for range shares {
			d.store.VerifyAccounts()
		}
		return func() {
			d.verifying = false
			d.verifiedAt = d.host.Now()
		}
	})
}

// BeginRepair declares the state wrong. With skipLog, the repair copies a checkpoint and does not execute the log again.
func (d *Divergence) BeginRepair(cause string, skipLog bool) {
	d.phase = draining
	d.skipLog = skipLog
	d.copyTimedOut = false
	d.disputedSince = 0
	d.wrongHash = max(d.wrongHash, d.host.Applied())
	d.wrongCheckpoint = max(d.wrongCheckpoint, d.checkpoints.Latest().Index)
	d.epoch.beginRepair()
	d.crossCheck.DropAll()
	d.begun++
	d.host.Probe("replica finds that it has diverged")
	d.host.Logger().Error("this replica's state is in doubt; it answers no client until it has repaired it; check this machine's memory", "cause", cause)
	d.host.LogEvent("diverged", "entry", d.host.Applied(), "cause", cause)
}

// rollBack starts the store's return to the confirmed checkpoint.
func (d *Divergence) rollBack() {
	d.phase = rollingBack
	d.wrongHash = max(d.wrongHash, d.host.Applied())
	d.host.Go(work.Apply, func() func() {
		return d.host.Then("roll back to the confirmed checkpoint", d.store.RollBack(), func() {
			d.phase = replaying
			d.hashes, d.checkpoints = health.Comparison{}, health.Comparison{}
			d.accounts = accountCount{}
			if d.skipLog {
				d.host.Probe("replica that diverges again copies a checkpoint")
				d.AwaitCopy()
			}
			d.host.OnRolledBack()
		})
	})
}

// AwaitCopy stops execution until the peers supply a later checkpoint, or the wait times out.
func (d *Divergence) AwaitCopy() {
	d.phase = copying
	d.copyIdleSince = d.host.Now()
}

// MayCopyPastDamage reports whether a repair should try a later checkpoint when its log is corrupt.
func (d *Divergence) MayCopyPastDamage() bool { return d.phase == replaying && !d.copyTimedOut }

// OnInstalled is told that the store has installed a checkpoint from the peers. The earlier
// samples describe a state that is gone.
func (d *Divergence) OnInstalled() {
	d.hashes, d.checkpoints = health.Comparison{}, health.Comparison{}
	d.copyTimedOut = false
	if d.phase == copying {
		d.phase = replaying
	}
}
