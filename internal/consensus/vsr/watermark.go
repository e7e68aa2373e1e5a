package vsr

import (
	"cmp"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/lineage"
)

// A Watermark records how far a disk has got. The host stores it outside the data, so that a
// data disk which is put back from an old image no longer reaches it. It is a rollback detector,
// like a trusted monotonic counter, but it is written off the commit path. So it misses an image
// that was taken after its last write, and an image that includes the watermark itself.
//
// A watermark names only what is already durable on the data disk. So a disk that has forgotten
// nothing always reaches its watermark, whenever the power fails.
type Watermark struct {
	Log    LogID // the log that the disk holds
	View   View  // the view that the disk has stored
	Stored Point // the log is both durable and committed through this entry

	Generation lineage.Generation // that of Stored; zero before cluster version 5
}

// A DiskID tells apart the disks that have held one slot.
type DiskID = lineage.DiskID

// identifyDisk gives this process's disk its id. The first incarnation serves as the random number.
func (r *Replica) identifyDisk() {
	state, random := &r.hardState, DiskID(r.incarnation)
	switch {
	case state.EverSeated && (!state.LastingID || state.Disk == 0):
		state.Disk, state.LastingID = cmp.Or(r.idFromEarlierBuild(), random), true
	case !state.EverSeated && r.syncedHardState.EverSeated: // the id ends with the history
		state.Disk, state.LastingID = 0, false
	}
	switch {
	case state.Vouched:
		r.watermark.disk = state.Disk
	case state.LastingID:
		r.watermark.disk = state.Disk.Renewed(random)
	default:
		r.watermark.disk = random // stored with the first seat
	}
}

// idFromEarlierBuild returns the id that an earlier build gave this disk, or zero. While a watermark did not
// vouch for the disk, that build drew an id for each seat and did not store it, so only the log has the id.
//
// This is asked once. At a later start the log's seat could be a successor's, copied from a peer.
func (r *Replica) idFromEarlierBuild() DiskID {
	stored := r.syncedHardState
	if stored.Disk != 0 && (stored.Vouched || !r.watermark.vouches) {
		return stored.Disk
	}
	return cmp.Or(r.log.latestRoster().Disks[r.slot], r.log.committed.Roster.Disks[r.slot], stored.Disk)
}

// storeDiskID puts this process's id in the hard state. The disk keeps its origin from then on.
func (r *Replica) storeDiskID() { r.hardState.Disk, r.hardState.LastingID = r.watermark.disk, true }

// recordHistory notes that this disk is seated.
func (r *Replica) recordHistory() {
	if !r.hardState.EverSeated {
		r.hardState.EverSeated, r.hardState.Hole = true, Hole{}
		r.hardState.Copied, r.hardState.OriginalSeated = false, false
		r.storeDiskID()
	}
}

// A DiskState says how far a roll call may trust a disk.
type DiskState uint8

// The states of a disk.
const (
	NoHistory DiskState = iota // it has not been seated since it was last blank
	GoneBack                   // it fell short of its watermark or its stamp when the process started, and so has no history
	Copied                     // its files are copies of another disk's, so it has no history
	Replaced                   // another replica's log names a later disk in its slot, so it counts as having no history
	Unvouched                  // it has history, but no watermark shows that it is not an old image
	Vouched                    // it has history, and reaches a watermark that has been kept up to date
)

func (s DiskState) String() string {
	return [...]string{"no history", "gone back", "copied", "replaced", "unvouched", "vouched"}[s]
}

// watermarkPatience is how many of Tuning.Watermark a write of the watermark may take, retries
// included, before the watermark counts as out of date.
const watermarkPatience = 4

// A watermarkKeeper is the state behind a replica's watermark.
//
// Its invariant: HardState.Vouched becomes true only on a voter that has just stored a
// watermark, and becomes false once the watermark cannot be kept up to date.
type watermarkKeeper struct {
	kept     bool   // the host has a place for a watermark
	vouches  bool   // that place is not part of an image of the disk
	wentBack bool   // see GoneBack
	disk     DiskID // this disk's id

	startView View  // the disk's view when the process started
	startHead Point // the end of the disk's log when the process started

	stored  Watermark     // what the other device is known to hold
	writing *Watermark    // the write in flight, or nil
	began   time.Duration // when the latest write began
	nextAt  time.Duration // when the next routine write may begin

	pending      bool          // a write has begun, and none has succeeded since
	pendingSince time.Duration // when the first of those writes began

	barredUntil time.Duration // until when State.BarredByWatermark holds
}

// compareWithWatermark decides the state of the disk that a process starts on. Any change to the
// hard state goes into the first write, and so is stored before anything else.
func (r *Replica) compareWithWatermark(found *Watermark, wentBack bool) {
	state, keeper := &r.hardState, &r.watermark
	ours := found != nil && found.Log == r.log.roster().Log
	if ours && state.HadHistory() && !r.reaches(*found) {
		wentBack = true
	}
	if wentBack {
		// The disk has forgotten, so it counts as blank until it is seated again. Its data is
		// still a true prefix of the log, which saves copying.
		r.probe("disk has gone back")
		state.EverSeated, state.OriginalSeated = false, false
		keeper.wentBack = true
	}
	state.Vouched = state.Vouched && state.EverSeated && ours && keeper.vouches
	if found != nil {
		// A blank disk takes the view too. Otherwise it could vote in a lower view, lose power
		// before its first watermark, and then seem to have gone back.
		state.View = max(state.View, found.View)
		keeper.stored = *found
	}
	keeper.startView, keeper.startHead = state.View, r.log.head()
}

// reaches reports whether the disk holds all that a watermark names. An index would not show
// that, because an old image may end in a long run of entries that never committed.
func (r *Replica) reaches(mark Watermark) bool {
	return r.hardState.View >= mark.View && !r.lacks(mark.Stored)
}

// LacksCommitsOf reports whether a watermark of the disk's own log names a commit that the disk lacks, as a start would find.
func (d *Disk) LacksCommitsOf(mark Watermark) bool {
	r := Replica{log: newLogTail(d.Base, d.Tail)}
	return mark.Log == r.log.roster().Log && r.lacks(mark.Stored)
}

// contradictsWatermark reports whether a sender's log lacks the commit that this replica's watermark names. A disk
// with history has a standing that is as good. Any other disk would join a copy of the cluster, if it reached only that.
func (r *Replica) contradictsWatermark(from Sender) bool {
	return (from.Voter || from.Log == r.watermark.stored.Log) && r.OutsideWatermark(from)
}

// OutsideWatermark is like contradictsWatermark, but covers the founder of another log too. Such a
// sender can neither stop this process nor tell it where its peers are.
func (r *Replica) OutsideWatermark(from Sender) bool {
	if r.hardState.EverSeated {
		return false
	}
	list, known := r.generationsOf(from)
	return (known || from.Log != r.watermark.stored.Log) && r.watermarkExcludes(from.Log, list)
}

// watermarkExcludes reports whether this disk has no history, and its watermark names a commit that a log with these generations lacks.
func (r *Replica) watermarkExcludes(log LogID, list lineage.List) bool {
	mark := &r.watermark.stored
	switch {
	case r.hardState.EverSeated || log == LogID{}:
		return false
	case mark.Log != log:
		// A salvaged or restored log is founded with every slot, and its founding has then set logID.
		return r.logID == LogID{} && mark.Stored.Index > 0
	case mark.Generation == 0:
		return false
	}
	return !list.Admits(lineage.Standing{Generation: mark.Generation, View: uint64(mark.Stored.View), Index: uint64(mark.Stored.Index)})
}

// notePrimaryAgainstWatermark takes in a report, for [State.BarredByWatermark].
func (r *Replica) notePrimaryAgainstWatermark(from Sender, m Report) {
	if from.Voter && m.InTouch && r.contradictsWatermark(from) {
		r.watermark.barredUntil = r.now + evidenceTimeouts*r.tuning.Election
	}
}

// exposesOlderImages reports whether a watermark is beyond all that the disk held when this
// process started.
func (k *watermarkKeeper) exposesOlderImages(mark Watermark) bool {
	return mark.View > k.startView || mark.Stored.Beats(k.startHead)
}

// awaitsWatermark reports whether this process must not vote or acknowledge yet. The likeliest
// image is one that was taken while the replica was stopped, and that image reaches the last
// watermark. So a disk that is vouched for first moves its watermark on, or stops being vouched for.
func (r *Replica) awaitsWatermark() bool {
	return r.syncedHardState.Vouched && !r.watermark.exposesOlderImages(r.watermark.stored)
}

// Watermark returns the watermark to store now, or false if there is none or it is already stored.
// A host calls this itself only for one last write, when the process stops.
func (r *Replica) Watermark() (Watermark, bool) {
	// Only a voter knows that it has forgotten nothing. Any other replica may continue a
	// watermark that vouches for it, but must not begin one: it could be an old image.
	entitled := r.watermark.kept && !r.admission.pending && (r.voter || r.hardState.Vouched)
	through := r.readableThrough()
	// A disk may be vouched for and yet know of no commit, if the power failed just after the founding.
	// Its watermark's view must still rise, or a repeated founding would wait for ever.
	if !entitled || through == 0 && r.log.committed.Index > 0 {
		return Watermark{}, false
	}
	mark := Watermark{Log: r.log.roster().Log, View: r.syncedHardState.View, Stored: r.log.pointAt(through)}
	if last := r.watermark.stored; last.Stored.Index > through && r.log.has(last.Stored) {
		mark.Stored = last.Stored // a new process may know of fewer commits than the last one did
	}
	mark.Generation = r.log.standingAt(mark.Stored).Generation
	return mark, mark != r.watermark.stored
}

// NextWatermark returns a watermark to store, or nil. The host calls it before each Drain. There
// is one write at a time: the host calls [Replica.WatermarkWritten] when the write has ended.
func (r *Replica) NextWatermark() *Watermark {
	k := &r.watermark
	if k.pending && r.hardState.Vouched && r.now-k.pendingSince > watermarkPatience*r.tuning.Watermark {
		// The hard state is stored before any further entries, and so before their acknowledgement.
		r.probe("watermark is out of date")
		r.hardState.Vouched = false
	}
	// Until the watermark has moved on, a vote may be waiting for it.
	urgent := !k.pending && !k.exposesOlderImages(k.stored)
	if !k.kept || k.writing != nil || r.now < k.nextAt && !urgent {
		return nil
	}
	mark, due := r.Watermark()
	if !due || r.now < k.nextAt && !k.exposesOlderImages(mark) {
		return nil
	}
	k.writing, k.began, k.nextAt = new(mark), r.now, r.now+r.tuning.Watermark
	if !k.pending {
		k.pending, k.pendingSince = true, r.now
	}
	return k.writing
}

// WatermarkWritten reports the end of the write from [Replica.NextWatermark]. A write that has
// failed is tried again later.
func (r *Replica) WatermarkWritten(durable bool) {
	k := &r.watermark
	mark := *k.writing
	k.writing = nil
	if !durable {
		return
	}
	k.stored, k.pending = mark, false
	r.hardState.Watermarked = mark.Log == r.hardState.DataLog
	r.upstream.ackDue = r.upstream.ackDue || r.holdsOpening() // that acknowledgement may have been waiting
	// After a slow write the watermark is already out of date, so it vouches for nothing yet.
	_, movedOn := r.Watermark()
	if k.vouches && r.voter && (!movedOn || r.now-k.began <= watermarkPatience*r.tuning.Watermark) {
		r.hardState.Vouched, r.hardState.Disk = true, k.disk
	}
}

// DiskState says how far a roll call may trust this replica's disk.
func (r *Replica) DiskState() DiskState { return r.report(0).diskState() }

func (m Report) diskState() DiskState {
	switch {
	case m.History && m.Vouched:
		return Vouched
	case m.History:
		return Unvouched
	case m.WentBack:
		return GoneBack
	case m.Copied:
		return Copied
	}
	return NoHistory
}
