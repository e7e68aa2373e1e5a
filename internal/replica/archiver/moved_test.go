package archiver

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

func TestAMovedArchiveNoticesTheLossOfItsNewestExpiredSegment(t *testing.T) {
	f := archived(t)
	f.expireAll()
	f.bucket = f.mirror()
	f.configure(func(a *statemachine.Archive) { a.URL = "other:" })
	f.must(f.catchUp())
	found := f.inventory()
	f.lose(found.SegmentName(found.Segments[len(found.Segments)-1]))
	f.configure(func(*statemachine.Archive) {})
	if err := f.catchUp(); !strings.Contains(fmt.Sprint(err), "archive repair") {
		t.Errorf("the backup says %v", err)
	}
	f.configure(func(a *statemachine.Archive) { a.Restarts++ })
	f.must(f.catchUp())
}

func TestWhatAMoveHasLeftBehindIsLostAndNotGivenUp(t *testing.T) {
	f := newFixture(t, 1024)
	f.backUp()
	early := f.mirror()
	f.pay(30)
	f.backUp()
	f.expireAll()
	f.bucket = early
	f.configure(func(a *statemachine.Archive) { a.URL = "other:" })
	f.must(f.catchUp())
	if problems := f.problems(); !strings.Contains(fmt.Sprint(problems), "positions 3 to 302") {
		t.Errorf("the problems are %v", problems)
	}
}
