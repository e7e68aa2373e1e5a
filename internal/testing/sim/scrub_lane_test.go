package sim

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// On any other lane, the repair would race with garbage collection.
func TestTheScrubberRepairsAMarkerOnTheLaneThatDeletesMarkers(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playAll(`
		cluster 3 tiny
		load 200 at 0
		wait 5`)
	p := s.process("1")
	markers, err := checkpoint.Markers(p.disk.fs)
	must(err)
	free := p.hang(work.Flush)
	must(p.disk.fs.Remove(markers[0].Path()))
	removedAt := s.now
	if !s.runUntil(livenessTimeout, func() bool { return p.replica.Status().Scrub.Age < s.now-removedAt }) {
		t.Fatal("the scrubber's round did not end")
	}
	if _, err := markers[0].ReadCopy(p.disk.fs); err == nil {
		t.Error("the marker was written on another lane")
	}
	free()
	s.playAll("wait 1")
	if _, err := markers[0].ReadCopy(p.disk.fs); err != nil {
		t.Errorf("the marker was not repaired: %v", err)
	}
}
