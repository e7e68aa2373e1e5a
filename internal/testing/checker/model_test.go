package checker

import (
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

var harborline = recording.Shape{Seed: 1, Accounts: 10_000_000, Zipf: 1.1, RandomIDs: 0.5, Sessions: 40_000, MemoBytes: 32}

// A workload of refusals would be an easy one.
func TestMostTransfersMoveMoney(t *testing.T) {
	shape := harborline
	shape.Accounts = 100_000
	script := recording.NewScript(shape)
	model := newModel(script)
	var outcomes [recording.IDConflict]int
	const transfers = 1_000_000
	for n := range shape.Accounts + transfers {
		outcomes[model.apply(n, script.Terms(n, recording.Original))]++
	}
	if applied := outcomes[recording.Applied] - int(shape.Accounts); applied < transfers*97/100 || slices.Contains(outcomes[recording.Applied:recording.AccountExists], 0) {
		t.Errorf("outcomes are %v; want 97%% applied, and some of each", outcomes[1:])
	}
}
