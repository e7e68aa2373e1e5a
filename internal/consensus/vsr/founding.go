package vsr

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

// A founding bootstraps a new cluster. It is a roll call that every slot must answer, and in
// which nobody may know of a committed entry. Only an operator starts a founding, because blank
// disks cannot tell a new cluster from a cluster that has lost its data.
//
// An interrupted founding may have left its entry on some disks, and that entry may even have
// committed unnoticed. So the next founding builds on the best log, as any roll call does, and
// keeps that log's id and membership. A founding on old history works in the same way: package salvage
// leaves one disk with a log that has a new id and seats nobody, and the blank disks copy that log.
type founding struct {
	body     FoundingBody   // supplies the founding entry's body
	mayBegin bool           // the operator has asked for an empty ledger
	deadline time.Duration  // when to give up
	done     func(error)    // reports the outcome to the operator
	heard    [MaxSlots]bool // the slots that have answered any poll, for IncompleteError
	awaited  SlotSet        // the slots that must answer a poll before the roll is called
	entry    Point          // the founding entry; zero until it is appended
}

// A FoundingBody returns the body of a founding entry that will follow a committed prefix, or false if the
// host cannot tell what that body must be. It is called only when the entry is appended, because a
// founder that began blank may have copied a salvaged log by then.
type FoundingBody func(committed Base) (body []byte, ok bool)

// ErrFounded reports an attempt to found a cluster that already has a log.
var ErrFounded = errors.New("the cluster is already founded")

// ErrNoLedger reports a founding that would begin an empty ledger, which the operator has not asked for.
var ErrNoLedger = errors.New("no replica holds a ledger, and an empty one was not asked for")

// errWatermarked refuses to found an empty log where a watermark shows that there has been a log.
func errWatermarked(slot Slot, mark Watermark) error {
	return fmt.Errorf("%w: replica %d has no data, but its watermark names log %s; check that the data disks are mounted, "+
		"and look for a replica that still has that log; to begin an empty ledger all the same, delete the watermarks, restart, and give init --new-ledger", ErrFounded, slot, mark.Log)
}

// A WrongFounderError says that an earlier, interrupted founding left a better log in
// another slot. That slot must finish the founding.
type WrongFounderError struct{ Slot Slot }

func (e *WrongFounderError) Error() string {
	return fmt.Sprintf("an interrupted init got furthest on replica %d; send init there", e.Slot)
}

// An UnlistedError says that a founding was refused, because a slot has no address for the founder.
type UnlistedError struct{ Founder, By Slot }

func (e *UnlistedError) Error() string {
	return fmt.Sprintf("the cluster file of replica %d does not list replica %d; give every replica the same file, and run init again", e.By, e.Founder)
}

// A CopyError says that a founding was refused, because a slot runs on a copy of the log that was to be founded.
// The original, or another copy, may be founded too, and the two clusters would then share a log id.
type CopyError struct{ Slot Slot }

func (e *CopyError) Error() string {
	return fmt.Sprintf("the directory of replica %d is a copy, and its original could found a second cluster with the same log id; stop every replica, "+
		"run `ledgerlog salvage` on the copy, which gives it an id of its own, and start the others on empty directories", e.Slot)
}

// An IncompleteError says that a founding timed out, or that another is in progress. It is
// safe to try again. Silent lists the slots that never answered.
type IncompleteError struct{ Silent []Slot }

func (e *IncompleteError) Error() string {
	if len(e.Silent) == 0 {
		return "init did not finish; run it again"
	}
	return fmt.Sprintf("init needs every replica running, and has not heard from %d; start them and run it again", e.Silent)
}

// Found founds the cluster with the first settings that body supplies. It calls done once: at once
// if it refuses to begin, and otherwise from a later Tick or Receive.
//
// Unless mayBegin is set, it founds only on salvaged history. Replicas that have lost their data and their
// watermarks, and reach no survivor, hold just what a new cluster holds. Only the operator can tell the two apart.
func (r *Replica) Found(body FoundingBody, mayBegin bool, done func(error)) {
	switch {
	case r.log.founded():
		done(ErrFounded)
	case r.founding != nil:
		done(&IncompleteError{})
	default:
		r.poll = nil // its reports may be from processes that have since been stopped for a salvage
		r.founding = &founding{body: body, mayBegin: mayBegin, deadline: r.now + electionsFailAfter*r.tuning.Election, done: done}
	}
}

func (r *Replica) endFounding(err error) {
	done := r.founding.done
	r.founding = nil
	done(err)
}

// tickFounding ends the founding once it has succeeded, been overtaken by another, or timed out.
func (r *Replica) tickFounding() {
	switch f := r.founding; {
	case f == nil:
	case f.entry.Index > 0 && r.log.committed.Index > f.entry.Index:
		// The next entry's header records that the founding entry committed. Once that next entry is
		// on a quorum of disks, the cluster can restart by itself after a power cut.
		r.endFounding(nil)
	case f.entry.Index == 0 && r.log.founded():
		r.endFounding(ErrFounded)
	case r.now >= f.deadline:
		incomplete := &IncompleteError{}
		for slot := range ((r.Membership().Slots() | f.awaited) &^ SetOf(r.slot)).All {
			if !f.heard[slot] {
				incomplete.Silent = append(incomplete.Silent, slot)
			}
		}
		r.endFounding(incomplete)
	}
}

// advanceFounding calls the roll once the poll shows that a founding can finish, and reports
// whether it has done so. It ends a founding that the poll shows to be wrong.
func (r *Replica) advanceFounding() bool {
	reports := &r.poll.reports
	for slot, report := range reports {
		r.founding.heard[slot] = r.founding.heard[slot] || report.received()
	}
	r.founding.awaited = r.awaitedByFounder(reports)
	complete := r.founding.awaited&^reports.where(peerReport.received) == 0
	err := r.foundingError(reports)
	if err == nil && complete {
		err = cmp.Or(r.watermarkError(reports), r.remainsError(reports), r.copyError(reports), r.unlistedError(reports), r.emptyLedgerError())
	}
	switch {
	case r.founding.entry.Index > 0 && r.log.founded():
		return false // the founding entry has committed, so this is an ordinary poll
	case errors.Is(err, ErrFounded) || err != nil && r.allAnswered(reports):
		r.endFounding(err)
		return false
	case err != nil || !complete || !r.mayCampaign():
		return false
	}
	r.callRoll(reports.highestView(), true)
	return true
}

// awaitedByFounder returns the slots that must answer a founder's poll. A blank founder has only its
// cluster file, which may omit the very replicas that hold the log. So it awaits every slot it has heard of.
func (r *Replica) awaitedByFounder(reports *peerReports) SlotSet {
	if r.log.head().Index > 0 {
		return r.Membership().Slots()
	}
	return r.knownSlots(reports) | r.pollersWithLog
}

// watermarkError refuses an empty log if any watermark names a commit. A salvaged log is not
// empty, and its founding is not refused.
func (r *Replica) watermarkError(reports *peerReports) error {
	for slot, report := range reports {
		if r.log.head().Index == 0 && report.Watermark.Stored.Index > 0 {
			return errWatermarked(Slot(slot), report.Watermark)
		}
	}
	return nil
}

// remainsError refuses an empty log beside a replica that names a log but reports no commit, because its disk is damaged or in mid-copy.
// An interrupted founding of that very log may be repeated.
func (r *Replica) remainsError(reports *peerReports) error {
	for slot, report := range reports {
		if r.log.committed.Index == 0 && report.from.Log != (LogID{}) && report.from.Log != r.log.roster().Log {
			return fmt.Errorf("%w: replica %d holds a part of log %s; look for a replica that has all of it; "+
				"to begin another log all the same, start replica %[2]d on a new directory", ErrFounded, slot, report.from.Log)
		}
	}
	return nil
}

// emptyLedgerError refuses an empty ledger that was not asked for. An interrupted founding's
// entry is no exception, because a log that is damaged from its second entry looks the same.
func (r *Replica) emptyLedgerError() error {
	if r.log.committed.Index == 0 && !r.founding.mayBegin {
		return ErrNoLedger
	}
	return nil
}

// copyError refuses a founding whose log may come from a copy alone. Even a founder that began blank may have its log from that copy.
// A disk with history is an original that an earlier founding of this log has seated. Beside such a disk, a copy is as harmless as a blank disk.
func (r *Replica) copyError(reports *peerReports) error {
	if r.founding.entry.Index > 0 {
		return nil // that entry may yet commit, so it is too late to refuse
	}
	if reports.where(func(report peerReport) bool { return report.History && report.Log == r.log.roster().Log }) != 0 {
		return nil
	}
	for slot, report := range reports {
		if report.Copied {
			return &CopyError{Slot(slot)}
		}
	}
	return nil
}

// unlistedError refuses a founding that cannot finish, because a slot that must answer the roll call has no
// address for this replica. That slot can still answer a poll, on the poll's own connection.
func (r *Replica) unlistedError(reports *peerReports) error {
	if r.founding.entry.Index > 0 {
		return nil // that entry may yet commit, so it is too late to refuse
	}
	for slot := range r.others {
		if reports[slot].received() && !reports[slot].Contacts.Has(r.slot) {
			return &UnlistedError{Founder: r.slot, By: slot}
		}
	}
	return nil
}

// notePoller records whether a process that has polled this replica belongs to a log.
func (r *Replica) notePoller(from Sender) {
	r.pollersWithLog &^= SetOf(from.Slot)
	if from.Log != (LogID{}) {
		r.pollersWithLog |= SetOf(from.Slot)
	}
}

// survivorsFor returns the holders of a log that this blank replica must name to a blank asker, which may be a founder that has not heard them.
func (r *Replica) survivorsFor(asker Sender) SlotSet {
	if asker.Log != (LogID{}) || r.log.head().Index > 0 {
		return 0
	}
	return r.pollersWithLog &^ SetOf(asker.Slot)
}

// HeardOfLog reports whether a peer or a watermark shows that the cluster has had a log.
func (r *Replica) HeardOfLog() bool {
	recent := r.recentReports()
	return r.pollersWithLog|recent.where(func(report peerReport) bool { return report.Watermark.Stored.Index > 0 }) != 0
}

// allAnswered reports whether every slot has answered.
func (r *Replica) allAnswered(reports *peerReports) bool {
	return r.Membership().Slots()&^reports.where(peerReport.received) == 0
}

// foundingError returns why this replica must not found the cluster, or nil.
func (r *Replica) foundingError(reports *peerReports) error {
	best := r.slot
	for slot, report := range reports {
		if report.Commit.Index > 0 {
			return ErrFounded
		}
		if report.Head.Beats(reports[best].Head) {
			best = Slot(slot)
		}
	}
	if best != r.slot {
		return &WrongFounderError{best}
	}
	return nil
}

// appendFounding closes a founding's roll call. The caller becomes the primary, with an entry
// that seats every slot.
func (r *Replica) appendFounding(answers *peerReports) {
	if r.founding == nil {
		r.stepDown() // the operator has already been told that the founding failed
		return
	}
	body, ok := r.founding.body(r.log.committed)
	if !ok {
		r.endFounding(&IncompleteError{})
		r.stepDown()
		return
	}
	membership := r.Membership()
	roster := Roster{Log: r.log.roster().Log, Members: membership.Members, Standbys: membership.Standbys, Version: r.foundingVersion(answers)}
	if roster.Log == (LogID{}) {
		binary.LittleEndian.PutUint64(roster.Log[:8], r.nonce())
		binary.LittleEndian.PutUint64(roster.Log[8:], r.nonce())
	} else {
		r.probe("founding is repeated")
	}
	for slot := range roster.Slots().All {
		roster.seat(slot, answers[slot].from.Incarnation, answers[slot].Disk)
	}
	r.becomePrimary(Entry{Kind: KindFounding, Roster: &roster}, body)
	r.founding.entry = r.log.head()
}
