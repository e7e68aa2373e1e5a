package statemachine

import (
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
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

func TestOnlyALaterUUIDv7OrALaterPositionRulesOutAForgottenID(t *testing.T) {
	for _, versions := range [][2]vsr.Version{{4, 4}, {4, 5}, {5, 5}, {6, 6}} {
		l, dated, undated := forgetting(t, versions[0])
		if versions[1] > l.version {
			l.version = versions[1]
			applyAll(t, l.Machine, l.next(vsr.KindUpgrade, nil))
		}
		l.wait(time.Millisecond)
		f, hashLike := must(l.Forgotten()), datedID(l.rng, l.head.Time+int64(100*year))
		if !f.MayInclude(dated.ID, 0) || !f.MayInclude(undated.ID, 4) || !f.MayInclude(hashLike, 0) {
			t.Errorf("versions %v: %+v calls a forgotten id absent", versions, f)
		}
		if f.MayInclude(l.transfers(1)[0].ID, 0) || f.MayInclude(undated.ID, 5) {
			t.Errorf("versions %v: %+v doubts a new id", versions, f)
		}
	}
	l := newDatedLog(t, 6, Settings{RetainAge: time.Second})
	l.thinAll()
	if must(l.Forgotten()).MayInclude(numbered(9), 0) {
		t.Error("a log that keeps its receipts doubts a new id")
	}
}

func (l *datedLog) requireNoSecondRun(op ledger.Op) {
	if got := l.submit(op); !got.Duplicate && got.Outcome != ledger.IDExpired {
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

func TestAnUndatedIDWhoseReceiptWasDroppedDoesNotRunAgain(t *testing.T) {
	knownbug.Open(t, "storage-forgotten-id-pays-twice")
	l, _, undated := forgetting(t, 6)
	l.requireNoSecondRun(undated)
}

func TestAnIDThatExpiredAtVersion4DoesNotRunAgain(t *testing.T) {
	knownbug.Open(t, "client-late-single-call-pays-twice")
	l, dated, undated := forgetting(t, 4)
	l.requireNoSecondRun(dated)
	l.requireNoSecondRun(undated)
}

func TestAClientWhoseClockIsBehindByMoreThanRetentionCommits(t *testing.T) {
	knownbug.Open(t, "client-slow-clock-makes-expired-ids")
	l := newDatedLog(t, 6, Settings{RetainAge: time.Second})
	late := l.transfers(1)
	l.submit(l.transfers(10)...)
	l.thinAll()
	if got := l.submit(late...); got.Outcome != ledger.Applied {
		t.Errorf("the new transfer is %v", got.Outcome)
	}
}

func TestAForgottenUUIDv7FromAFastClockDoesNotLookAbsent(t *testing.T) {
	lookUpForgottenID(t, time.Hour, 0)
}

func TestAForgottenUUIDv7FromAClockOverAYearAheadDoesNotLookAbsent(t *testing.T) {
	knownbug.Open(t, "storage-forgotten-id-from-a-fast-clock-looks-absent")
	lookUpForgottenID(t, maxIDLag+time.Hour, 2*time.Hour)
}

func lookUpForgottenID(t *testing.T, lead, wait time.Duration) {
	l := newDatedLog(t, 6, Settings{RetainAge: MinRetainIDs, RetainIDs: MinRetainIDs})
	early := transfer(1, 0, 1)
	early.ID = datedID(l.rng, l.head.Time+int64(lead))
	paid := l.submit(early)
	l.checkpointAfter(0)
	l.wait(30*time.Minute + wait)
	l.submit(l.transfers(1)...)
	l.checkpointAfter(MinRetainIDs - 20*time.Minute)
	l.thinAll()
	l.disk = l.disk.Clone()
	l.Machine = open(t, l.disk, tiny)
	records, _, err := l.Lookup([]ledger.ID{early.ID})
	check(t, err)
	if records[0] == nil && !must(l.Forgotten()).MayInclude(early.ID, 0) {
		t.Errorf("the payment at position %d looks absent", paid.Position)
	}
	if must(l.Forgotten()).MayInclude(datedID(l.rng, l.head.Time+int64(time.Minute)), 0) {
		t.Error("an id of another second is doubted")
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
			if f := must(l.Forgotten()); f.through == 0 || f.MayInclude(datedID(l.rng, date), 0) != want {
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
