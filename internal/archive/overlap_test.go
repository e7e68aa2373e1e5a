package archive

import (
	"errors"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
)

// The other branch has published after this branch's batch began, so only the last check can see it.
func TestASegmentThatOverlapsAnotherBranchIsNotPublished(t *testing.T) {
	b, err := bucket.Open("file://" + t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	err = Archive{Bucket: b}.publishSegment(t.Context(), nil, Segment{Range: Range{First: 1, Last: 20}}, []Range{{First: 1, Last: 10}})
	if !errors.Is(err, ErrForked) {
		t.Errorf("got %v", err)
	}
}
