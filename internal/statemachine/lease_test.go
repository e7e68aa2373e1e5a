package statemachine

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage"
)

func TestALeaseCanKeepSegmentsThatHaveBeenThinned(t *testing.T) {
	l := newExpiringLog(t, tiny)
	l.pay(10, false)
	l.checkpointAfter(0)
	leased, segment := l.State().Checkpoint, written(l.Machine)[0].Ref
	l.Pin(leased)
	l.KeepSegmentsOf(leased)
	l.thinAll()
	kept := l.Blobs().Has(segment)
	l.KeepSegmentsOf(storage.Checkpoint{})
	settle(t, l.Machine)
	if !kept || l.Blobs().Has(segment) {
		t.Errorf("the segment was held during the lease: %t, and afterwards: %t", kept, l.Blobs().Has(segment))
	}
}
