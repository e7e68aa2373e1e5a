package sim

import (
	"flag"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var focus = flag.String("focus", "", "TestFocusedSeeds injects only these faults, given by name and separated by commas")

// TestFocusedSeeds is TestSeeds with the same few kinds of fault in every run. A bug that needs those
// faults shows within a few seeds, however the seeds are drawn. So this is the killer of the mutants
// that few ordinary seeds catch.
func TestFocusedSeeds(t *testing.T) {
	if *focus == "" {
		t.Skip("needs -focus")
	}
	all := slices.Concat(faults, upgradeFaults)
	var chosen []*fault
	for name := range strings.SplitSeq(*focus, ",") {
		i := slices.IndexFunc(all, func(f *fault) bool { return f.name == name })
		if i < 0 {
			t.Fatalf("no fault is named %q", name)
		}
		chosen = append(chosen, all[i])
	}
	quarry := regexp.MustCompile(*hunted)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		r := runAdjusted(seed, func(p *plan) { p.faults = slices.Clone(chosen) }, nil, Events)
		if r.Violation == nil {
			continue
		}
		t.Errorf("seed %d: %v", seed, r.Violation)
		if quarry.MatchString(string(r.Violation.Promise)) {
			return
		}
	}
}
