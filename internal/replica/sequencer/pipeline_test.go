package sequencer

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// A replaced entry would stand before the new view's entries, whose answers would wait until the log had passed its index.
func TestReplacedEntriesLeaveThePipeline(t *testing.T) {
	var p pipeline
	for index := range vsr.Index(5) {
		p.push(proposedEntry{point: vsr.Point{Index: index + 1, View: 1}, bytes: 10})
	}
	p.truncate(1)
	p.push(proposedEntry{point: vsr.Point{Index: 2, View: 2}, bytes: 7})
	if p.bytes != 17 {
		t.Errorf("the pipeline holds %d bytes", p.bytes)
	}
	if first, second := p.pop().point, p.pop().point; first.Index != 1 || second.View != 2 || p.reaches(5) {
		t.Errorf("the pipeline held %v, %v and then %v", first, second, p.entries)
	}
}
