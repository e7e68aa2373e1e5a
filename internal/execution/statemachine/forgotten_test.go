package statemachine

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// forgetting returns a log that has forgotten two transfers, of which the first has a UUIDv7. The log restarts
// before it drops their receipts. At version 4, expiry alone forgets them.
func forgetting(t *testing.T, version vsr.Version) (l *datedLog, dated, undated ledger.Op) {
	l = newDatedLog(t, version, Settings{RetainAge: time.Second})
	dated, undated = l.transfers(1)[0], transfer(9, 0, 1)
	l.submit(dated, undated)
	l.thinAll()
	l.disk = l.disk.Clone()
	l.Machine = open(t, l.disk, tiny)
	if settings := l.State().Settings.Successor(1); version > 4 {
		settings.RetainIDs = MinRetainIDs
		applyAll(t, l.Machine, l.next(vsr.KindSettings, settings.Encode()))
		l.checkpointAfter(MinRetainIDs)
	}
	return l, dated, undated
}

func (l *datedLog) upgradeTo(version vsr.Version) {
	for l.version < version {
		l.version++
		applyAll(l.t, l.Machine, l.next(vsr.KindUpgrade, nil))
	}
}

// submitAfter executes an operation whose caller has given a position as its "after".
func (l *datedLog) submitAfter(after ledger.Position, op ledger.Op) ledger.Receipt {
	return applyAll(l.t, l.Machine, l.next(vsr.KindOperations, op.Append(ledger.Afters{{Count: 1, Since: after + 1}}.Encode())))[0]
}

func TestOnlyALaterUUIDv7OrALaterPositionRulesOutAForgottenID(t *testing.T) {
	for _, versions := range [][2]vsr.Version{{4, 5}, {4, 7}, {5, 5}, {5, 7}, {6, 6}, {6, 7}, {7, 7}} {
		l, dated, undated := forgetting(t, versions[0])
		l.upgradeTo(versions[1])
		l.wait(time.Millisecond)
		f, hashLike := l.Forgotten(), datedID(l.rng, l.head.Time+int64(100*year))
		if !f.MayInclude(ledger.ScopedID{ID: dated.ID}, 0) || !f.MayInclude(ledger.ScopedID{ID: undated.ID}, 4) || !f.MayInclude(ledger.ScopedID{ID: hashLike}, 0) {
			t.Errorf("versions %v: %+v calls a forgotten id absent", versions, f)
		}
		if f.MayInclude(ledger.ScopedID{ID: l.transfers(1)[0].ID}, 0) || f.MayInclude(ledger.ScopedID{ID: undated.ID}, 5) {
			t.Errorf("versions %v: %+v doubts a new id", versions, f)
		}
	}
	l := newDatedLog(t, 6, Settings{RetainAge: time.Second})
	l.thinAll()
	if l.Forgotten().MayInclude(ledger.ScopedID{ID: numbered(9)}, 0) {
		t.Error("a log that keeps its receipts doubts a new id")
	}
}

func (l *datedLog) requireNoSecondRun(op ledger.Op) {
	if got := l.submit(op); !got.Duplicate && !got.Outcome.Unknown() {
		l.t.Errorf("the retry has run at position %d", got.Position)
	}
}

func TestAUUIDv7WhoseReceiptWasDroppedDoesNotRunAgain(t *testing.T) {
	l, dated, _ := forgetting(t, 6)
	l.requireNoSecondRun(dated)
	if got := l.submit(l.transfers(1)...); got.Outcome != ledger.Applied {
		t.Errorf("a new transfer is %v", got.Outcome)
	}
}

func TestAForgottenIDDoesNotRunAgain(t *testing.T) {
	for _, forgottenAt := range []vsr.Version{4, 5, 6, 7} {
		l, dated, undated := forgetting(t, forgottenAt)
		l.upgradeTo(7)
		l.wait(time.Millisecond)
		l.requireNoSecondRun(dated)
		l.requireNoSecondRun(undated)
		l.requireNoSecondRun(opening(0))
		fresh, last := transfer(10, 0, 1), l.Last()
		got := []ledger.Outcome{l.submitAfter(3, undated).Outcome, l.submit(fresh).Outcome, l.submitAfter(last, fresh).Outcome, l.submit(l.transfers(1)...).Outcome}
		if want := []ledger.Outcome{ledger.IDInDoubt, ledger.IDInDoubt, ledger.Applied, ledger.Applied}; !slices.Equal(got, want) || !l.submit(fresh).Duplicate {
			t.Errorf("with ids forgotten at version %d, got %v, want %v", forgottenAt, got, want)
		}
	}
}

// Replicas of 862f73da run such an id again, so this build must too.
func TestVersion6RefusesNoIDInDoubt(t *testing.T) {
	l, _, undated := forgetting(t, 6)
	if got := l.submit(undated); got.Outcome != ledger.Applied {
		t.Errorf("the retry is %v", got.Outcome)
	}
	withAfter := l.next(vsr.KindOperations, undated.Append(ledger.Afters{{Count: 1, Since: 9}}.Encode()))
	if _, _, err := l.Apply([]*vsr.Entry{withAfter}, false); err == nil {
		t.Error(`an entry with an "after" has been executed`)
	}
}

func TestASlowClockIsRefusedOnlyOnceTheHistoryOfItsSecondHasExpired(t *testing.T) {
	l := newDatedLog(t, 7, Settings{RetainAge: time.Hour})
	late := l.transfers(2)
	l.submit(l.transfers(10)...)
	l.thinAll()
	if got := l.submit(late[0]); got.Outcome != ledger.Applied {
		t.Errorf("within retention, the new transfer is %v", got.Outcome)
	}
	l.wait(time.Hour)
	l.thinAll()
	if got := l.submitAfter(l.Last(), late[1]); got.Outcome != ledger.IDExpired {
		t.Errorf("beyond retention, the new transfer is %v", got.Outcome)
	}
}

func TestANewIDFromASlowClockRunsAlthoughItsSecondHasExpired(t *testing.T) {
	knownbug.Open(t, "client-slow-clock-makes-expired-ids")
	l := newDatedLog(t, 8, Settings{RetainAge: time.Second})
	late := l.transfers(1)[0]
	l.submit(l.transfers(10)...)
	l.thinAll()
	if got := l.submitAfter(l.Last(), late); got.Position == 0 {
		t.Errorf("the new transfer is %v", got.Outcome)
	}
}

// forgetFromAFastClock pays with an id that is dated ahead, forgets the id, and upgrades.
func forgetFromAFastClock(t *testing.T, version, upgradeTo vsr.Version, lead time.Duration) (l *datedLog, early ledger.Op) {
	l = newDatedLog(t, version, Settings{RetainAge: time.Second, RetainIDs: MinRetainIDs})
	early = transfer(1, 0, 1)
	early.ID = datedID(l.rng, l.head.Time+int64(lead))
	l.submit(early)
	l.thinAll()
	l.checkpointAfter(MinRetainIDs)
	l.upgradeTo(upgradeTo)
	l.disk = l.disk.Clone()
	l.Machine = open(t, l.disk, tiny)
	return l, early
}

func TestAForgottenUUIDv7FromAFastClockNeitherLooksAbsentNorRunsAgain(t *testing.T) {
	for version, leads := range map[vsr.Version][]time.Duration{
		5: {4 * time.Second}, 6: {4 * time.Second, time.Hour, maxIDLag}, 7: {4 * time.Second, time.Hour, maxIDLag, maxIDLag + time.Hour, 30 * year},
	} {
		for _, lead := range leads {
			l, early := forgetFromAFastClock(t, version, 7, lead)
			l.checkpointAfter(lead)
			if !l.Forgotten().MayInclude(ledger.ScopedID{ID: early.ID}, 0) || l.Forgotten().MayInclude(ledger.ScopedID{ID: l.transfers(1)[0].ID}, 0) {
				t.Errorf("version %d, %v ahead: the payment looks absent, or an id of another second is in doubt", version, lead)
			}
			l.requireNoSecondRun(early)
		}
	}
}

// unnotedLeads are leads of which each version has stored nothing.
var unnotedLeads = map[vsr.Version]time.Duration{4: 48 * time.Hour, 5: 48 * time.Hour, 6: maxIDLag + 48*time.Hour}

func (l *datedLog) waitUntil(date time.Time) { l.checkpointAfter(date.Sub(time.Unix(0, l.head.Time))) }

func TestAnIDWhoseLeadAnEarlierVersionDidNotNoteDoesNotRunAgain(t *testing.T) {
	for version, lead := range unnotedLeads {
		l, early := forgetFromAFastClock(t, version, 8, lead)
		for _, late := range []time.Duration{-PunctualWithin - time.Second, PunctualWithin + time.Second, year} {
			l.waitUntil(DateOf(early.ID).Add(late))
			if !l.Forgotten().MayInclude(ledger.ScopedID{ID: early.ID}, 0) {
				t.Errorf("version %d: %v after its date, the payment looks absent", version, late)
			}
			l.requireNoSecondRun(early)
			backlog := transfer(1, 0, 1)
			backlog.ID = datedID(l.rng, l.head.Time-int64(2*PunctualWithin))
			if fresh, proven := l.submit(l.transfers(1)...), l.submitAfter(l.Last(), backlog); fresh.Position == 0 || proven.Position == 0 {
				t.Errorf("version %d: a punctual id is %v, and an old one with after is %v", version, fresh.Outcome, proven.Outcome)
			}
		}
	}
}

func TestAnUnnotedIDDoesNotRunAgainAtItsOwnDate(t *testing.T) {
	knownbug.Open(t, "storage-forgotten-id-from-a-fast-clock-looks-absent")
	for version, lead := range unnotedLeads {
		l, early := forgetFromAFastClock(t, version, 8, lead)
		l.waitUntil(DateOf(early.ID))
		l.requireNoSecondRun(early)
	}
}

func TestALookUpWithItsFirstAfterDeniesNoUnnotedID(t *testing.T) {
	for version, lead := range unnotedLeads {
		l, early := forgetFromAFastClock(t, version, 8, lead)
		l.waitUntil(DateOf(early.ID))
		f, fresh := l.Forgotten(), ledger.ScopedID{ID: l.transfers(1)[0].ID}
		if !f.DoubtsAbsence(ledger.ScopedID{ID: early.ID}, 1) {
			t.Errorf("version %d: at its date, the payment looks absent", version)
		}
		if f.DoubtsAbsence(fresh, 0) || f.DoubtsAbsence(fresh, l.Last()+1) {
			t.Errorf("version %d: a new id is in doubt without after, or with a recent one", version)
		}
	}
	l, _ := forgetFromAFastClock(t, 8, 8, time.Second)
	if l.Forgotten().DoubtsAbsence(ledger.ScopedID{ID: l.transfers(1)[0].ID}, 1) {
		t.Error("a log that has noted every date doubts a new id")
	}
}

// The upgrade follows the expiry at once, so it closes no later date.
func TestAnIDThatVersion4LostMayBeFiveSecondsAhead(t *testing.T) {
	l := newDatedLog(t, 4, Settings{RetainAge: time.Second})
	l.thinAll()
	l.upgradeTo(8)
	ahead := func(lead time.Duration) bool {
		return l.Forgotten().MayInclude(ledger.ScopedID{ID: datedID(l.rng, l.head.Time+int64(lead))}, 0)
	}
	if !ahead(maxIDLead-time.Second) || ahead(maxIDLead+time.Second) {
		t.Errorf("the forgotten ids are %+v", l.Forgotten())
	}
}

func TestALogThatHasNotedEveryDateNeedsNoPunctualIDs(t *testing.T) {
	l, _ := forgetFromAFastClock(t, 8, 8, time.Second)
	op := l.transfers(1)[0]
	l.wait(2 * PunctualWithin)
	if got := l.submit(op); l.LastUntraced() == 0 || got.Position == 0 {
		t.Errorf("with ids forgotten through position %d, a late new id is %v", l.LastUntraced(), got.Outcome)
	}
}

func TestACoverOfSecondsIsBoundedAndLosesNone(t *testing.T) {
	rng := newDatedLog(t, 7, Settings{}).rng
	var cover secondsCover
	var all []secondRange
	for i := range 500 {
		second := rng.Int64N(1 << 38)
		all = append(all, secondRange{second, second})
		cover = cover.with(all[i:])
		if i < maxCoverRanges && cover.covers(second+1) || len(cover) > maxCoverRanges || slices.ContainsFunc(all, func(r secondRange) bool { return !cover.covers(r.first) }) {
			t.Fatalf("after %d seconds, the cover is %v", i+1, cover)
		}
	}
}

func TestAnExpiredIDIsToldFromAnExpiredCutWhileAnythingIsLeftOfIt(t *testing.T) {
	checkExpiredCuts(t, 7, ErrNoCut, ErrNoCut)
	checkExpiredCuts(t, 8, ErrCutGone, ErrNeverCut)
}

func TestAnIDThatVersion7ThinnedIsToldFromAnExpiredCut(t *testing.T) {
	knownbug.Open(t, "api-expired-id-reads-as-an-expired-cut")
	checkExpiredCuts(t, 7, ErrCutGone, ErrNeverCut)
}

// checkExpiredCuts is given the answers for a cut and for a transfer whose second has closed, once that cut has gone.
func checkExpiredCuts(t *testing.T, version vsr.Version, closedCut, closedTransfer error) {
	l := newDatedLog(t, version, Settings{RetainAge: time.Second})
	closed, kept := l.transfers(10), transfer(9, 0, 1)
	first := ledger.Op{Kind: ledger.Cut, ID: datedID(l.rng, l.head.Time)}
	l.submit(slices.Concat(closed, []ledger.Op{kept, first})...)
	makeCut := func(n uint64) {
		l.submit(ledger.Op{Kind: ledger.Cut, ID: numbered(n)})
		l.thinAll()
	}
	expect := func(id ledger.ID, want error) {
		t.Helper()
		if _, err := l.ReadCut(id, 0, 1); !errors.Is(want, err) || !errors.Is(err, want) {
			t.Errorf("at version %d, for %v, got %v, want %v", version, id, err, want)
		}
	}
	for n := range uint64(KeptCuts - 1) {
		makeCut(100 + n)
		expect(closed[0].ID, ErrNeverCut)
	}
	makeCut(200)
	makeCut(201)
	expect(numbered(100), ErrCutGone)
	expect(kept.ID, ErrNeverCut)
	expect(first.ID, closedCut)
	expect(closed[0].ID, closedTransfer)
}

func TestAPartysHashesAndFastClockLeaveItsPresentIDsOutOfDoubt(t *testing.T) {
	l := newDatedLog(t, 8, Settings{RetainAge: time.Second, RetainIDs: MinRetainIDs})
	ids := []ledger.ID{datedID(l.rng, l.head.Time+int64(time.Minute))}
	for i := range int64(2 * maxCoverRanges) { // the first gap is the narrowest
		ids = append(ids, datedID(l.rng, l.head.Time+int64(year+year/10)+i*int64(year+year/5)))
	}
	var body []byte
	for _, id := range ids {
		op := transfer(1, 0, 1)
		op.ID = id
		body = op.Append(body)
	}
	applyAll(t, l.Machine, l.next(vsr.KindOperations, l.Past().Directory().Shorten(body, l.Sign(ledger.Writer{Name: "bank", Party: 7}, 0))))
	l.thinAll()
	l.checkpointAfter(MinRetainIDs)
	l.disk = l.disk.Clone()
	l.Machine = open(t, l.disk, tiny)
	l.checkpointAfter(year / 2) // so that the first hash is dated within a year
	doubts := func(id ledger.ID) bool { return l.Forgotten().MayInclude(ledger.ScopedID{ID: id, Party: 7}, 0) }
	if !doubts(ids[0]) || !doubts(ids[1]) || doubts(datedID(l.rng, l.head.Time)) {
		t.Errorf("the party's dates are %v", l.Forgotten().ofParties)
	}
}

// Each id is dated two days after its record. The first is dropped, while the receipts of the others are still kept.
func TestAFastClockPutsNoSecondInDoubtWhileItsReceiptIsKept(t *testing.T) {
	l := newDatedLog(t, 6, Settings{RetainAge: time.Second, RetainIDs: MinRetainIDs})
	pay := func() (date int64) {
		op, date := transfer(1, 0, 1), l.head.Time+int64(2*MinRetainIDs)
		op.ID = datedID(l.rng, date)
		l.submit(op)
		l.thinAll()
		return date
	}
	expectDoubted := func(want bool, dates ...int64) {
		t.Helper()
		l.disk = l.disk.Clone()
		l.Machine = open(t, l.disk, tiny)
		for i, date := range dates {
			if f := l.Forgotten(); f.through == 0 || f.MayInclude(ledger.ScopedID{ID: datedID(l.rng, date)}, 0) != want {
				t.Errorf("ids are forgotten through position %d; want doubt of second %d to be %t", f.through, i, want)
			}
		}
	}
	first := pay()
	l.wait(MinRetainIDs / 2)
	later := []int64{pay(), pay(), pay()}
	if groups, files := len(l.state.spent.keptAhead), 2; groups != files {
		t.Errorf("%d files of receipts have %d groups of seconds", files, groups)
	}
	l.checkpointAfter(MinRetainIDs / 2)
	expectDoubted(true, first)
	expectDoubted(false, later...)
	l.checkpointAfter(MinRetainIDs / 2)
	expectDoubted(true, append(later, first)...)
}

// The openings leave receipts and the later transfers leave none, but one file stands for the positions of both.
func TestAnAfterThatIsYoungerThanRetainIDsProvesAnIDNew(t *testing.T) {
	l := newDatedLog(t, 7, Settings{RetainAge: time.Hour, RetainIDs: MinRetainIDs})
	l.checkpointAfter(time.Second)
	l.submit(l.transfers(20)...)
	l.checkpointAfter(10 * time.Minute)
	l.submit(l.transfers(20)...)
	after := l.Last()
	l.submit(l.transfers(20)...)
	l.checkpointAfter(2 * time.Hour)
	l.thinAll()
	l.checkpointAfter(MinRetainIDs - 2*time.Hour - 8*time.Minute)
	if got := l.submitAfter(after, transfer(9, 0, 1)); got.Outcome != ledger.Applied {
		t.Errorf("five minutes before its position is a day old, a new id is %v", got.Outcome)
	}
	l.checkpointAfter(time.Hour)
	if got := l.submitAfter(after, transfer(10, 0, 1)); got.Outcome != ledger.IDInDoubt {
		t.Errorf("after that day, a new id is %v", got.Outcome)
	}
}
