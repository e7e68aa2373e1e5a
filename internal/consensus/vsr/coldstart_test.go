package vsr

import (
	"math/rand/v2"
	"testing"
	"time"
)

// branch returns count entries of one view that follow a point.
func branch(after Point, view View, count int) (entries []*Entry) {
	for range count {
		e := Entry{Point: Point{Index: after.Index + 1, View: view}, Parent: after.Hash, Kind: KindOperations}.Seal(nil)
		entries, after = append(entries, e), e.Point
	}
	return entries
}

const earlierView, ownView, laterView View = MaxSlots, 2 * MaxSlots, 3 * MaxSlots

var (
	sharedEntries = branch(Point{}, earlierView, 2)
	ownEntries    = branch(sharedEntries[1].Point, ownView, 5) // 3 to 7
	newerEntries  = branch(sharedEntries[1].Point, laterView, 6)
	olderEntries  = branch(sharedEntries[1].Point, earlierView, 6)
)

var oldBuild, newBuild = Versions{FirstVersion, FirstVersion}, Versions{FirstVersion, vacanciesNameDisks}

// afterAnUpgrade returns slot 0 of three, after a power cut. It holds ownEntries, in a version that oldBuild lacks.
func afterAnUpgrade() *Replica {
	disk := Disk{HardState: HardState{EverSeated: true}, Base: Base{Point: ownEntries[1].Point}, Tail: ownEntries[2:]}
	disk.Base.Roster = Roster{Members: FirstSlots(3), Version: vacanciesNameDisks}
	for slot := range Slot(3) {
		disk.Base.Roster.seat(slot, 1, 0)
	}
	r := New(Config{Versions: newBuild, Founding: Membership{Members: FirstSlots(3)}, Rand: rand.New(rand.NewPCG(1, 1))}, disk, 0)
	r.tuning.ColdStart, r.tuning.BareQuorum = time.Minute, true
	r.hardState.Vouched, r.watermark.disk = true, 0
	return r
}

// vouchedAnswer is from a disk that holds a part of ownEntries.
func vouchedAnswer(slot Slot, build Versions) peerReport {
	report := Report{History: true, Vouched: true, Head: ownEntries[2].Point, Commit: ownEntries[1].Point}
	return peerReport{from: Sender{Slot: slot, Incarnation: 2, Versions: build}, Report: report}
}

// hearThroughoutTheWait repeats some answers for longer than the wait.
func (r *Replica) hearThroughoutTheWait(answers ...peerReport) {
	for end := r.now + 2*r.tuning.ColdStart; r.now < end; {
		r.now += r.tuning.Election
		r.witnessedTime = r.now
		for _, answer := range answers {
			r.recordAttendance(answer)
		}
	}
}

func TestTheWaitGivesUpOnAnOldBuildOnlyIfItsDiskAddsNothing(t *testing.T) {
	for name, change := range map[string]func(*peerReport){
		"nothing":           func(*peerReport) {},
		"the right build":   func(a *peerReport) { a.from.Versions = newBuild },
		"a better log":      func(a *peerReport) { a.Head = newerEntries[0].Point },
		"a later commit":    func(a *peerReport) { a.Commit = olderEntries[5].Point },
		"a vote":            func(a *peerReport) { a.from.Voter = true },
		"a working primary": func(a *peerReport) { a.InTouch = true },
		"an unknown slot":   func(a *peerReport) { a.Contacts = SetOf(5) },
	} {
		r, answer := afterAnUpgrade(), vouchedAnswer(2, oldBuild)
		change(&answer)
		r.hearThroughoutTheWait(vouchedAnswer(1, newBuild), answer)
		short := r.shortCallAfterWait()
		if givesUp := short != nil && !short.awaited.Has(2); givesUp != (name == "nothing") {
			t.Errorf("if the answer shows %s, the wait allows the call %+v", name, short)
		}
	}
}

func TestTheWaitGivesUpOnABlankOldBuildUnlessItsWatermarkNamesAMissingCommit(t *testing.T) {
	for stored, want := range map[Point]bool{{}: true, ownEntries[2].Point: true, olderEntries[5].Point: false} {
		r, next := afterAnUpgrade(), Versions{FirstVersion, 5}
		r.log.committed.Roster.Version, r.versions = next.Newest, next
		blank := peerReport{from: Sender{Slot: 2, Incarnation: 2, Versions: Versions{FirstVersion, 4}}}
		blank.Watermark.Stored = stored
		r.hearThroughoutTheWait(vouchedAnswer(1, next), blank)
		if givesUp := !r.shortCallAfterWait().awaited.Has(2); givesUp != want {
			t.Errorf("with a watermark at %v, the wait gives up: %v", stored, givesUp)
		}
	}
}

func TestAnOldBuildDoesNotHideAnEarlierAnswerThatMatters(t *testing.T) {
	r, better := afterAnUpgrade(), vouchedAnswer(2, oldBuild)
	better.Head = newerEntries[0].Point
	r.hearThroughoutTheWait(vouchedAnswer(1, newBuild), better)
	r.recordAttendance(vouchedAnswer(2, oldBuild))
	if !r.shortCallAfterWait().awaited.Has(2) {
		t.Error("the call would go without a slot that has just shown a better log")
	}
}

func TestAnOldBuildIsAwaitedAgainOnceItsLogIsTheBetterOne(t *testing.T) {
	r := afterAnUpgrade()
	r.hearThroughoutTheWait(vouchedAnswer(1, newBuild), vouchedAnswer(2, oldBuild))
	r.log.resetTo(Base{Point: ownEntries[1].Point, Roster: r.log.roster()})
	if !r.shortCallAfterWait().awaited.Has(2) {
		t.Error("the call would go without a slot that holds more than this replica")
	}
}

func TestAnOldBuildDoesNotCompleteTheQuorumThatRunsTheWait(t *testing.T) {
	r := afterAnUpgrade()
	r.hearThroughoutTheWait(vouchedAnswer(2, oldBuild))
	if r.waitingOut() {
		t.Error("the wait runs, although only one disk of three could be seated")
	}
}
