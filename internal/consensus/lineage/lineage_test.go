package lineage

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
)

// founded is a log in its first generation. restarted left that generation after entry 100 of view 32.
var (
	founded   = List("").Open(Opening{1, 0, 0, 7})
	restarted = founded.Open(Opening{2, 32, 100, 7})
)

func TestAListAdmitsOnlyTheStandingsThatItHasPassedOrMayYetReach(t *testing.T) {
	for name, c := range map[string]struct {
		standing Standing
		admitted bool
	}{
		"none":                             {Standing{}, true},
		"the end of an ended generation":   {Standing{1, 32, 100}, true},
		"an earlier view":                  {Standing{1, 16, 50}, true},
		"one entry beyond that end":        {Standing{1, 32, 101}, false},
		"a later view at an earlier index": {Standing{1, 33, 90}, false},
		"anything in the last generation":  {Standing{2, 999, 999}, true},
		"another cold start":               {Standing{3, 48, 101}, false},
		"a commit before the founding":     {Standing{0, 16, 1}, false},
	} {
		if got := restarted.Admits(c.standing); got != c.admitted {
			t.Errorf("%s: admitted is %v", name, got)
		}
	}
}

func TestAListProvesOnlyTheEntriesOfTheViewInWhichAGenerationEnded(t *testing.T) {
	for entry, held := range map[Standing]bool{{1, 32, 100}: true, {1, 32, 101}: false, {1, 16, 50}: false, {2, 48, 101}: false} {
		if got := restarted.Holds(entry); got != held {
			t.Errorf("%v: held is %v", entry, got)
		}
	}
}

func TestAFullListForgetsItsOldestGeneration(t *testing.T) {
	var list List
	for g := range uint64(1025) {
		list = list.Open(Opening{Generation(g + 1), 10*g + 5, 10*g + 5, 7})
	}
	if len(list) != MaxListBytes || !list.Admits(Standing{}) || !list.Admits(Standing{2, 25, 25}) {
		t.Error("the list is too long, or has forgotten too much")
	}
	if list.Admits(Standing{1, 6, 6}) || list.Admits(Standing{0, 1, 1}) {
		t.Error("the list admits a generation whose end it has forgotten")
	}
}

// afterFailedCalls returns the founded log after some cold starts, of which none is known to have committed.
func afterFailedCalls(count uint64) List {
	list := founded
	for i := range count {
		list = list.Thinned(100).Open(Opening{Generation(2 + i), 32 + i, 100 + i, 7})
	}
	return list
}

func TestFailedColdStartsPushOutNoCommittedGeneration(t *testing.T) {
	list := afterFailedCalls(3000)
	for standing, admitted := range map[Standing]bool{
		{1, 32, 100}:       true,
		{1, 32, 101}:       false,
		{2, 33, 101}:       true, // the first may have committed unnoticed
		{2, 33, 102}:       false,
		{3000, 3031, 3099}: true, // and so may a recent one
		{1500, 1531, 1600}: false,
		// The last generation before the gap must not seem to have lasted through the gap.
		{1 + keptFailures, 32 + keptFailures, 100 + keptFailures}: true,
		{1 + keptFailures, 32 + keptFailures, 101 + keptFailures}: false,
	} {
		if got := list.Admits(standing); got != admitted {
			t.Errorf("%v: admitted is %v", standing, got)
		}
	}
}

// afterColdStarts returns a list whose generation g ended after entry 100g of view g. Generation 50 was the last to seat slot 2.
func afterColdStarts(count uint64) List {
	list := founded
	for g := uint64(1); g <= count; g++ {
		opening := Opening{Generation(g + 1), g, 100 * g, 7}
		if g >= 50 {
			opening.Seated = 3
		}
		list = list.Thinned(100 * g).WithRoom().Open(opening)
	}
	return list
}

func TestAReplicaThatMissedManyColdStartsIsAdmitted(t *testing.T) {
	list := afterColdStarts(1500)
	for standing, admitted := range map[Standing]bool{
		{}:                   true,
		{50, 50, 5000}:       true,
		{50, 50, 5001}:       false,
		{49, 49, 4900}:       true, // it answered a call, and failed before it heard more
		{66, 66, 6600}:       true, // it rejoined after a cold start that went without it
		{66, 66, 6601}:       false,
		{1, 1, 100}:          false,
		{1000, 1000, 100000}: true,
		{1000, 1000, 100001}: false,
	} {
		if got := list.Admits(standing); got != admitted {
			t.Errorf("%v: admitted is %v", standing, got)
		}
	}
}

func TestAReplicaThatCopiedWithoutASeatAndMissedManyColdStartsIsAdmitted(t *testing.T) {
	knownbug.Open(t, "stall-replica-that-missed-1024-cold-starts")
	if !afterColdStarts(1500).Admits(Standing{100, 100, 10000}) {
		t.Error("a sound replica looks forked")
	}
}

func TestAStandingNeverFalls(t *testing.T) {
	for _, c := range [][3]Standing{
		{{1, 16, 90}, {2, 48, 10}, {2, 48, 90}},
		{{0, 16, 90}, {1, 16, 10}, {1, 16, 90}}, // an upgrade
	} {
		if a, b := c[0].Max(c[1]), c[1].Max(c[0]); a != c[2] || b != c[2] {
			t.Errorf("the later of %v and %v is %v or %v", c[0], c[1], a, b)
		}
	}
}

func TestWhichSideOfAForkYields(t *testing.T) {
	idle := Branch{List: restarted, LastWrite: Standing{1, 32, 100}}
	busy := Branch{List: restarted, Standing: Standing{2, 48, 105}, LastWrite: Standing{2, 48, 105}}
	other := func(view, index uint64, lastWrite Standing) Branch {
		return Branch{List: founded.Open(Opening{3, view, index, 7}), LastWrite: lastWrite}
	}
	for name, c := range map[string]struct {
		copied, real Branch
		realYields   bool
	}{
		"the real one has never restarted":    {busy, Branch{List: founded}, false},
		"it has restarted at a later entry":   {busy, other(32, 101, idle.LastWrite), false},
		"it has restarted in a later view":    {busy, other(33, 99, Standing{}), false},
		"only it has taken writes":            {idle, other(32, 100, Standing{3, 48, 105}), false},
		"both have taken writes":              {busy, other(32, 100, Standing{3, 48, 105}), true},
		"neither has":                         {idle, other(32, 100, idle.LastWrite), true},
		"the copy is from before the upgrade": {Branch{}, busy, false},
		"each has been upgraded":              {busy, Branch{List: List("").Open(Opening{9, 16, 7, 7}), Standing: Standing{9, 16, 8}}, true},
	} {
		if copied, real := c.copied.YieldsTo(c.real), c.real.YieldsTo(c.copied); !copied || real != c.realYields {
			t.Errorf("%s: the copy yields: %v; the real one yields: %v", name, copied, real)
		}
	}
}

func TestOnlyAnotherOriginReplacesADisk(t *testing.T) {
	const disk DiskID = 7<<32 | 1
	if disk.Replaced(0, disk.Renewed(9<<32|2)) || DiskID(0).Replaced(disk) || !disk.Replaced(disk, 8<<32|1) {
		t.Error("a renewed or an unknown id counts as another disk, or another origin does not")
	}
}
