package books

import (
	"slices"
	"testing"
)

func TestACutMayShareThePreviousCutsTimeOnlyIfTimeStoodStillAtVersion6(t *testing.T) {
	b := New()
	b.opened, b.cutRows, b.cutTime = slices.Grow(b.opened, 2000)[:2000], 2000, 1
	for terms, allowed := range map[Terms]bool{
		{Version: 6, TimeStoodStill: true}: true,
		{Version: 6}:                       false,
		{Version: 5, TimeStoodStill: true}: false,
	} {
		results := b.Results(&Record{Time: 1, Op: Op{Kind: Cut}}, terms)
		if slices.Contains(results, Result{Outcome: Applied}) != allowed {
			t.Errorf("%+v allow %v", terms, results)
		}
	}
}
