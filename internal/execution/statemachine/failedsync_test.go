package statemachine

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// Each sync of a segment, a checkpoint, a bookmark and the index fails in turn. The next process finishes
// the work with what it finds, and then the power is cut.
func TestNothingThatFollowsAFailedSyncIsOnlyInMemory(t *testing.T) {
	entries, rng := payments(&chain{}, small, 30), rand.New(rand.NewPCG(1, 1))
	whole := memfs.New()
	undisturbed := open(t, whole, tiny)
	applyAll(t, undisturbed, entries...)
	settle(t, undisturbed)
	want := undisturbed.State()
	for calls := range whole.Calls() {
		fs := memfs.New()
		fs.FailAfter(calls, errPowerCut)
		s, err := Open(fs, tiny)
		for err == nil && (s.State().Applied != want.Applied || s.State().FlushDue) {
			_, _, err = s.Apply(entries, false)
			err = errors.Join(err, s.Flush(), s.Compact())
		}
		fs = fs.CloneAfterFailedSync()
		s = restart(t, fs, map[string]int{})
		applyAll(t, s, entries...)
		settle(t, s)

		fs = fs.Crash(rng)
		if report := must(Verify(fs.Clone())); len(report.Problems) > 0 {
			t.Fatalf("failure at call %d: %v", calls, report.Problems)
		}
		if got := open(t, fs, tiny).State(); got.Checkpoint != want.Checkpoint || got.Damaged > 0 {
			t.Fatalf("failure at call %d: resumed as %+v", calls, got)
		}
	}
}
