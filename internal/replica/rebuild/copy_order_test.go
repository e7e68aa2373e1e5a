package rebuild

import (
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

func TestACopyTakesWhatIsBeingThinnedLastAndFirstAsksForACheckpoint(t *testing.T) {
	w := newWorld(t, 1, shape{entryBytes: 400, segmentEntries: 4, retained: 4, stateParts: 2}, 1)
	newer, thinned, newerKept, olderKept := w.randomBlob(100), w.randomBlob(1<<20), w.randomBlob(100), w.randomBlob(100)
	listed := storage.Plan{Segments: []blob.Ref{newer, thinned, newerKept, olderKept}, Kept: 2, Thinning: 1}
	r := w.nodes[3].agent.receiver
	r.copy.plan = newCopyPlan(listed, nil, r.blobs)
	if got := r.copy.plan.missing; !slices.Equal(got, []blob.Ref{olderKept, newerKept, newer, thinned}) {
		t.Errorf("the order is %v", got)
	}
	r.downloads.replace(r.copy.plan.missing)
	r.progress.throughput.Add(10_000)
	r.progress.throughput.Tick(w.now+checkpointTime, r.scheduler, true)
	if !r.copyNearlyDone() {
		t.Error("the copy waits for the segment that is being thinned")
	}
}
