package archiver

import (
	"errors"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	oldreads "github.com/ledgerlog/ledgerlog/internal/archive/history/archived"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
)

// loseSignaturesAndLastDescriptor leaves only the signatures within older descriptors.
func (f *fixture) loseSignaturesAndLastDescriptor() {
	found := f.inventory()
	f.lose(found.SegmentName(found.Segments[len(found.Segments)-1]))
	f.lose("/signatures/")
}

func TestALogKnowsItsBucketByTheSignatureOfAnExpiredSegment(t *testing.T) {
	f := newFixture(t, 1024)
	f.backUp()
	f.expireAll()
	f.pay(1)
	f.backUp()
	f.loseSignaturesAndLastDescriptor()
	f.expectID(2, alice, oldreads.NewCache())
	f.configure(func(a *statemachine.Archive) { a.Restarts++ })
	f.backUp()
	if problems := f.problems(); len(problems) > 0 {
		t.Errorf("the archive has %v", problems)
	}
}

func TestACopysBucketIsStillRefusedWithoutItsSignaturesAndLastDescriptor(t *testing.T) {
	live, other := withTestCopy(t, 5)
	other.pay(20)
	other.backUp()
	other.loseSignaturesAndLastDescriptor()
	live.pay(20)
	live.backUp()
	live.expireAll()
	live.bucket = other.bucket
	if err := live.catchUp(); !errors.Is(err, archive.ErrForked) {
		t.Errorf("archiving says %v", err)
	}
}
