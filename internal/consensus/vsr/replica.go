package vsr

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/lineage"
)

// Tuning holds the protocol's timeouts and bounds. But for the last two, they affect only how soon
// things happen, and never whether they are safe. A zero field takes its default.
type Tuning struct {
	Heartbeat time.Duration // interval between heartbeats, and between resends (default 50 ms)
	Election  time.Duration // how long a primary may be silent before it is replaced (default 400 ms)
	Stall     time.Duration // how long one disk write may take before the replica stops sending (default 2 s)
	Vacate    time.Duration // how long a voter may be silent before its unclaimed seat is vacated, and a standby takes its place (default 60 s)
	Taken     time.Duration // how long a process hears that its slot is taken before it exits (default 5 s, or 12 election timeouts if that is longer)
	Watermark time.Duration // interval between writes of the watermark (default 1 s)

	WindowBytes  int64 // bytes of the log kept in memory (default 64 MiB)
	FlightBytes  int64 // flow control: bytes sent to one follower and not yet on its disk (default 4 MiB)
	MessageBytes int64 // approximate limit on the bytes of entries in one message (default 512 KiB)

	// ColdStart is how long a roll call waits for a silent member, before it goes on with the vouched disks of all
	// the others. It may be [Forever]. The default of 5 minutes lets a slow server test its memory and boot.
	ColdStart time.Duration
	// BareQuorum lets that call go on with any quorum of vouched disks.
	// Off by default: see Protocol.ColdStartWait in internal/server/config.
	BareQuorum bool
}

// Forever is the Tuning.ColdStart that never ends.
const Forever time.Duration = -1

// WithDefaults fills in the fields that are zero.
func (t Tuning) WithDefaults() Tuning {
	election := cmp.Or(t.Election, 400*time.Millisecond)
	return Tuning{
		Heartbeat:    cmp.Or(t.Heartbeat, 50*time.Millisecond),
		Election:     election,
		Stall:        cmp.Or(t.Stall, 2*time.Second),
		Vacate:       cmp.Or(t.Vacate, time.Minute),
		Taken:        cmp.Or(t.Taken, max(5*time.Second, 12*election)),
		Watermark:    cmp.Or(t.Watermark, time.Second),
		ColdStart:    cmp.Or(t.ColdStart, 5*time.Minute),
		BareQuorum:   t.BareQuorum,
		WindowBytes:  cmp.Or(t.WindowBytes, 64<<20),
		FlightBytes:  cmp.Or(t.FlightBytes, 4<<20),
		MessageBytes: cmp.Or(t.MessageBytes, 512<<10),
	}
}

// Config is a replica's fixed configuration.
type Config struct {
	Slot Slot // this replica's slot
	// Founding is the membership with which [Replica.Found] creates the cluster. Otherwise it
	// only tells a replica where to look for the cluster, whose true membership is in the log.
	Founding Membership
	Tuning   Tuning
	Rand     *rand.Rand        // the source of incarnations, nonces, log ids and jitter; must differ in every process
	Probe    func(name string) // the coverage hook, called when a rare path is taken; may be nil

	Versions Versions // what this build supports; by default, only FirstVersion

	// The watermark is off by default: see startVerb in cmd/ledgerlog.
	KeepsWatermark bool // the host stores what [Replica.NextWatermark] returns
	// WatermarkCannotVouch says that an image of the disk may hold the watermark too. Falling short
	// of such a watermark exposes a disk or a peer as usual, but reaching it proves nothing.
	WatermarkCannotVouch bool

	// Revoked, if set, returns the slots whose certificates may be revoked, now or once the log has
	// been executed. A change of members does not rely on those slots, though they may still answer.
	Revoked func() SlotSet
}

// A Send is an outgoing message. It is addressed to a slot, and goes to whichever
// process runs there.
type Send struct {
	To      Slot
	From    Sender
	Message Message
}

// A Replica is the protocol's state machine for one process, like etcd/raft's
// RawNode: deterministic, and without I/O. It is not safe for concurrent use.
//
// Its invariants:
//   - the view never falls, and a committed entry is never dropped;
//   - a vote, an acknowledgement or an answer to a roll call is sent only after the
//     state that it reports is on disk;
//   - an incarnation that has given up its vote never gets a vote again.
type Replica struct {
	slot    Slot
	tuning  Tuning
	rand    *rand.Rand
	probe   func(string)
	revoked func() SlotSet // see Config

	versions        Versions   // see Config.Versions
	foundingMembers Membership // see Config.Founding
	contacts        SlotSet    // see SetContacts
	sites           Sites      // see SetContacts
	pollersWithLog  SlotSet    // the slots whose latest poll, or a later frame, came from a process with a log; see awaitedByFounder
	banned          SlotSet    // see SetBanned
	retired         SlotSet    // see SetRetired
	moved           bool       // see SetMoved
	shortOfSpace    SlotSet    // see SetShortOfSpace

	hints     Hints                  // what Tick was last given
	toldTaken [MaxSlots]takenReports // see reportTaken

	// The times that SetTime last gave.
	now      time.Duration // monotonic time, for timeouts
	wall     int64         // cluster time in Unix nanoseconds, for stamping entries
	ageClock time.Duration // the host's clock for the log's age, which stops while the cluster does

	witnessedTime time.Duration // what SetWitnessedTime last gave

	kin     kinship
	meeting meeting

	// The replica's identity. A process starts as a non-voter, whatever its disk says.
	incarnation Incarnation
	voter       bool
	tenure      Tenure
	logID       LogID

	// The durable state.
	hardState       HardState     // the current hard state, which may not be on disk yet
	syncedHardState HardState     // the hard state that is on disk
	log             logTail       // the end of the log
	write           *pendingWrite // the disk write in flight, or nil
	lastWrite       pendingWrite  // what write points to, which saves an allocation for each write
	dropped         []*Entry      // for the next [Write.Dropped]
	mending         mending       // see HardState.Hole

	// The replica's role. At most one of the first three is set; a follower has none.
	lead     *leadership    // set on a primary
	campaign *campaign      // set on a candidate
	call     *rollCall      // set on a roll call's caller, until the call closes
	poll     *poll          // the poll in progress, or nil
	founding *founding      // the operator's init in progress, or nil
	change   *changeRequest // the operator's change of membership in progress, or nil
	held     []heldChange   // the requests that have reached this replica as the primary, and await its decision
	resigned string         // see State.Resigned

	admission admission
	upstream  upstream
	election  electionTimer
	recovery  recovery
	hearing   hearing
	diskCheck diskCheck
	reads     reads

	watermark      watermarkKeeper
	attendance     attendance
	failedOpenings int // this process's roll calls since the last commit that closed and then failed

	diskFull      bool          // the disk is too full for more entries; see SetDiskFull
	diskFullSince time.Duration // when diskFull last became true

	outbox        []Send // messages for the next Drain
	awaitingWrite []Send // messages that wait for a write that has not begun
	err           error  // why the process must stop, or nil
}

// A pendingWrite is the one disk write in flight, and the messages that wait for it.
type pendingWrite struct {
	hardState HardState     // the hard state being written
	resets    bool          // the write discards the log; see Write.Reset
	began     time.Duration // when the write was handed to the host
	afterSync []Send        // messages to send once the write is durable
}

// New starts a new incarnation, without a vote, on what its disk holds.
func New(config Config, disk Disk, now time.Duration) *Replica {
	r := &Replica{
		slot: config.Slot, foundingMembers: config.Founding, tuning: config.Tuning.WithDefaults(),
		rand: config.Rand, probe: config.Probe, now: now, versions: cmp.Or(config.Versions, Versions{FirstVersion, FirstVersion}),
		hardState: disk.HardState, syncedHardState: disk.HardState,
		log: newLogTail(disk.Base, disk.Tail), logID: disk.Base.Roster.Log,
	}
	if r.probe == nil {
		r.probe = func(string) {}
	}
	r.revoked = config.Revoked
	if r.revoked == nil {
		r.revoked = func() SlotSet { return 0 }
	}
	// A crash can come after a checkpoint is durable and before its view is.
	r.hardState.View = max(r.hardState.View, r.log.head().View)
	// A disk whose whole log was lost to corruption counts as blank.
	r.hardState.EverSeated = disk.EverSeated && r.log.head().Index > 0
	if r.log.head().Index == 0 {
		r.hardState.Copied, r.hardState.OriginalSeated = false, false
	}
	if r.log.has(disk.NewDiskAt) {
		r.log.commit(disk.NewDiskAt.Index)
		r.logID = r.log.committed.Roster.Log
	}
	if r.log.committed.Index == 0 { // nothing on this disk relies on any commit, and its next log may be another
		r.hardState.Standing = lineage.Standing{}
	}
	r.kin.taken = r.hardState.Standing
	r.watermark.kept = config.KeepsWatermark
	r.watermark.vouches = config.KeepsWatermark && !config.WatermarkCannotVouch
	r.compareWithWatermark(disk.Watermark, disk.WentBack)
	r.rememberHole(disk)
	r.logID = cmp.Or(disk.Unconfirmed, r.logID)
	r.admission = admission{pending: disk.Unconfirmed != LogID{}}
	r.election.contactEnds = now
	r.hearing.receivedAt = now
	r.reincarnate()
	r.identifyDisk()
	return r
}

// reincarnate makes this replica a new incarnation, without a vote. The old
// incarnation never sends again, exactly as if the process had restarted.
func (r *Replica) reincarnate() {
	r.stepDown()
	r.incarnation = Incarnation(r.nonce())
	r.voter = false
	r.tenure = Tenure{}
	r.recovery = recovery{began: r.now, pulling: true, readyToVote: r.recovery.readyToVote}
}

// stepDown ends any role or poll that this replica has, and leaves it a follower
// without a primary.
func (r *Replica) stepDown() {
	if r.lead != nil {
		r.keepSilences()
	}
	r.lead, r.campaign, r.call, r.poll = nil, nil, nil, nil
	r.loseContact()
}

// enterView moves to a higher view, and so promises to take no part in any lower
// view. The promise becomes durable with the next write.
func (r *Replica) enterView(view View) {
	if view > r.hardState.View {
		r.hardState.View = view
		r.upstream = upstream{}
		r.stepDown()
	}
}

// primaryOf returns the only slot that can be the primary of a view.
func (r *Replica) primaryOf(view View) Slot { return Slot(view % MaxSlots) }

// ownViewAbove returns the lowest view that belongs to this slot and is above both
// the current view and the given view.
func (r *Replica) ownViewAbove(view View) View {
	view = max(view, r.hardState.View) + 1
	for r.primaryOf(view) != r.slot {
		view++
	}
	return view
}

// nonce returns a random number that is not zero.
func (r *Replica) nonce() uint64 { return r.rand.Uint64N(math.MaxUint64) + 1 }

// SetTime tells the replica the time of the inputs that follow.
//
// now is a monotonic clock, for timeouts. wall is in Unix nanoseconds, and stamps new
// entries. running is a stopwatch that never goes back: while this replica is the
// primary, the log ages as fast as that stopwatch runs.
func (r *Replica) SetTime(now time.Duration, wall int64, running time.Duration) {
	r.now, r.wall, r.ageClock = now, wall, running
}

// SetWitnessedTime gives the reading of a stopwatch that counts only time which f peers have
// seen pass too. It times the one wait that ends the process, so that a fast local clock
// cannot make the replica exit.
func (r *Replica) SetWitnessedTime(elapsed time.Duration) { r.witnessedTime = elapsed }

// Tick runs the timers. Call it several times a heartbeat.
func (r *Replica) Tick(hints Hints) {
	r.takeHints(hints)
	r.tickFounding()
	r.tickChange()
	r.tickFullDisk()
	switch {
	case r.lead != nil:
		r.tickPrimary()
	case r.campaign != nil:
		r.tickCampaign()
	case r.call != nil:
		r.tickRollCall()
	default:
		r.tickPoll()
	}
}

// Receive handles a message. The host must have authenticated the sender's slot.
func (r *Replica) Receive(from Sender, message Message) {
	if from.Slot >= MaxSlots || from.Slot == r.slot || from.Incarnation == 0 {
		return
	}
	r.noteGenerations(from)
	if from.Log != (LogID{}) && r.logID != (LogID{}) && from.Log != r.logID {
		r.noteOpponent(from)
		r.onForeignLog(from, message)
		return
	}
	r.hearing.receivedAt = r.now
	if r.admission.pending {
		r.admission.delay(from, message, r.now)
	} else if r.screen(from, message) {
		message.deliver(r, from)
	}
}

// Drain returns the messages to send now, and a disk write if one is due, like
// etcd/raft's Ready. There is one write at a time: the host calls [Replica.Written]
// when that write is durable. The slice is valid until the next call of any method.
func (r *Replica) Drain() ([]Send, *Write) {
	r.takeOrLoseSeat()
	r.Settle()
	r.advanceReads()
	if r.lead != nil {
		r.drainPrimary()
	} else {
		r.countReports()
		r.reportToPrimary()
	}
	r.reportStored()
	r.recordStanding()
	r.recordLog()
	write := r.nextWrite()
	r.log.shrink(r.tuning.WindowBytes, r.pinnedIndex())

	sends := r.outbox
	r.outbox = r.outbox[:0]
	if r.writingFor() > r.tuning.Stall {
		r.probe("hung disk silences a replica")
		sends = nil // the peers then treat this replica as failed, and replace it
	}
	return sends, write
}

// nextWrite begins a write of everything that has changed since the last write. Changes
// collect while a write is in flight, which gives group commit.
func (r *Replica) nextWrite() *Write {
	if r.write != nil || r.admission.pending {
		return nil
	}
	head := r.log.head().Index
	if r.hardState == r.syncedHardState && r.log.writing == head && r.log.reset == nil && !r.diskCheck.due {
		// Everything is already on disk, so the waiting messages can go now.
		r.outbox = append(r.outbox, r.awaitingWrite...)
		r.awaitingWrite = nil
		return nil
	}
	write := &Write{HardState: r.hardState, Rewrite: r.diskCheck.due, Reset: r.log.reset, Entries: r.log.slice(r.log.writing, head, math.MaxInt64)}
	r.lastWrite = pendingWrite{hardState: r.hardState, resets: write.Reset != nil, began: r.now, afterSync: r.awaitingWrite}
	r.write = &r.lastWrite
	r.log.writing = head
	r.log.reset = nil
	write.Dropped, r.dropped = r.dropped, nil
	r.diskCheck.due = false
	r.awaitingWrite = nil
	return write
}

// Written reports that the last write from [Replica.Drain] is durable.
func (r *Replica) Written() {
	r.syncedHardState = r.write.hardState
	r.log.durable = r.log.writing
	r.outbox = append(r.outbox, r.write.afterSync...)
	r.write = nil
	r.diskCheck.passedUntil = r.now + diskCheckLasts*r.tuning.Election
	r.upstream.ackDue = true
	// A candidate's own vote, and a caller's own answer, were waiting for this write.
	if r.campaign != nil {
		r.countVotes()
	}
	if r.call != nil {
		r.advanceRollCall()
	}
}

// writingFor returns how long the write in flight has taken so far.
func (r *Replica) writingFor() time.Duration {
	if r.write == nil {
		return 0
	}
	return r.now - r.write.began
}

// Self returns the identity that this replica puts on its messages.
func (r *Replica) Self() Sender {
	return Sender{
		Slot: r.slot, Incarnation: r.incarnation, Voter: r.voter, Log: r.logID, Versions: r.versions,
		Standing: r.standing(), Generation: r.log.generations.Last(),
	}
}

func (r *Replica) send(to Slot, m Message) {
	r.outbox = append(r.outbox, Send{to, r.senderTo(to, m), m})
}

// sendDurably sends m once everything that this replica now holds is on disk. Use it
// for a promise that a crash must not undo.
func (r *Replica) sendDurably(to Slot, m Message) {
	// These messages are all repeated until they are answered, or on request. So it is
	// enough to keep the latest for each slot, which bounds the list on a slow disk.
	for i, earlier := range r.awaitingWrite {
		if earlier.To == to {
			r.awaitingWrite[i] = Send{to, r.senderTo(to, m), m}
			return
		}
	}
	r.awaitingWrite = append(r.awaitingWrite, Send{to, r.senderTo(to, m), m})
}

// others yields every slot of the cluster but this replica's.
func (r *Replica) others(yield func(Slot) bool) {
	(r.Membership().Slots() &^ SetOf(r.slot)).All(yield)
}

// Err returns why this process must stop, or nil: [ErrSlotTaken], [ErrWrongLog], [ErrRemoved],
// [ErrMoved], [ErrReplaced] or [ErrUnsupportedVersion].
func (r *Replica) Err() error { return r.err }
