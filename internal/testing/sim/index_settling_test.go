package sim

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
)

// The cold start needs replica 4, whose id index never finishes the compaction that makes look-ups cheap.
func TestAColdStartDoesNotWaitForAnIndexToSettle(t *testing.T) {
	t.Parallel()
	s := &script{t: t}
	s.playAll(powerCutWithTwoUnseated + `start 0,1,2,4
		wait 15`)
	s.process("4").hang(work.Compact)
	s.playAll(`lift copy
		expect votes 0,1,2,4`)
}
