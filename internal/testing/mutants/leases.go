package main

// These mutants break what a donor keeps for a rebuild, or the limits on that.
func init() {
	rebuild := func(test string) []string { return []string{"./internal/replica/rebuild", "-run=" + test} }
	mutants = append(mutants,
		mutant{name: "lease-ignores-a-tight-disk", tests: rebuild("UntilTheDiskIsTight"), patches: []patch{{"replica/rebuild/lease.go", `segments > 0 && d.local.DiskTight`, `false`}}},
		mutant{name: "lacked-log-is-kept-for-ever", tests: rebuild("LackedEntry"), patches: []patch{{"replica/rebuild/donor.go", `max(r.lackedEntry-1, d.earlierCheckpoint.past)`, `r.lackedEntry-1`}}},
		mutant{name: "inherited-lease-never-ends", tests: rebuild("ItsOldLease"), patches: []patch{{"replica/rebuild/donor.go", `mayHaveInherited: true`, `mayHaveInherited: false`}}},
		mutant{name: "restart-ends-the-lease", tests: []string{"./internal/execution/statemachine", "-run=LeaseOutlasts"}, patches: []patch{{"storage/resume.go", `, s.resumeLease())`, `)`}}},
		mutant{name: "copy-slows-no-writes", tests: []string{"./internal/testing/sim", "-run=DonorsHaveNoRoom"}, patches: []patch{{"replica/flow/credit.go", `f.MaxLogRate > 0 &&`, `false &&`}}},
	)
}
