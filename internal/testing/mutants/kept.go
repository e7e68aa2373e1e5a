package main

// These mutants break the rule that an id runs at most once, or what keeps its cost down.
func init() {
	machine := func(name, test string, patches ...patch) mutant {
		return mutant{name: name, tests: []string{"./internal/execution/statemachine", "-run=" + test}, patches: patches}
	}
	index := func(name, test string, patches ...patch) mutant {
		return mutant{name: name, tests: []string{"./internal/storage/idindex", "-run=" + test}, patches: patches}
	}
	const model = "SpentIDsAgainstModel"
	mutants = append(mutants,
		mutant{name: "kept-receipts-are-dropped", patches: []patch{{"execution/statemachine/sieve.go", "} else {\n\t\t\tkeep(&r.Receipt)", "} else {"}}},
		machine("closed-second-reopens", model,
			patch{"execution/statemachine/thinning.go", `&thinning{closed: s.closed, `, `&thinning{`}),
		machine("stragglers-leave-no-receipt", model,
			patch{"execution/statemachine/sieve.go", ` || s.counts[secondOf(r.ID)] < minIDsToClose`, ``}),
		machine("fast-clock-closes-the-future", model,
			patch{"execution/statemachine/sieve.go", ` && second <= unixSecond(at, maxIDLead)`, ``}),
		machine("closed-second-gives-a-conflict", model,
			patch{"execution/statemachine/spent.go", `!receipt.Duplicate {`, `receipt.Outcome == 0 {`}),
		machine("upgrade-closes-nothing", model,
			patch{"execution/statemachine/legacy_v4.go", `if history.Oldest() > 1 {`, `if false {`}),
		machine("prefetch-outlives-a-thinning", model,
			patch{"execution/statemachine/searched_plan.go", `p.firstRecord <= at && at < h.FirstRecord()`, `false`}),
		machine("new-receipts-are-collected", model,
			patch{"storage/checkpoints.go", `if h.thinning != nil {`, `if false {`}),
		machine("merge-drops-dated-receipts", model,
			patch{"storage/thinning.go", `done = t.section == kept.Dated`, `done = true`}),
		machine("checkpoint-does-not-wait-for-its-thinning", "ExecutionGoesOnBeside",
			patch{"execution/statemachine/thinning.go", `case !s.checkpointDue(e)`, `case true || !s.checkpointDue(e)`}),
		machine("thinned-index-outlives-its-checkpoint", "FallingBack",
			patch{"storage/resume.go", `s.forgetThinnedSince(held[chosen])`, ``}),
		machine("thinned-history-is-taken-as-shared", "AnotherHistoryHidesAKept",
			patch{"storage/index_history.go", `sharedEnd := c.Contents.FirstID()`, `sharedEnd := c.Contents.Oldest`}),
		machine("earlier-copy-outlives-an-install", "AnotherHistoryHidesAKept",
			patch{"storage/index_history.go", `if from < confirmedEnd {`, `if false {`}),
		machine("receipts-are-dropped-early", "RetainIDs",
			patch{"execution/statemachine/thinning.go", `s.applied.Age-s.settings.RetainIDs)`, `s.applied.Age-s.settings.RetainIDs/2)`}),
		index("thinning-drops-kept-ids", "NeverLosesAKeptID",
			patch{"storage/idindex/thinning.go", `if t.dirty.contains(position) {`, `if false {`}),
		index("thinning-goes-past-what-it-has-read", "ThinnedInParts",
			patch{"storage/idindex/thinning.go", `min(t.dirty.end, t.next)`, `t.dirty.end`}),
		index("wide-run-has-narrow-entries", "AnyNumberOfThinned",
			patch{"storage/idindex/page.go", `size = wideEntryBytes`, ``}),
		mutant{
			name: "kept-receipts-fill-the-disks", tests: []string{"./internal/testing/sim", "-run=KeptReceiptsStop"},
			patches: []patch{{"replica/headroom/headroom.go", `g.crowded = needs.crowds(`, `g.crowded = false && needs.crowds(`}},
		},
		mutant{
			name: "receipts-count-only-once-kept", tests: []string{"./internal/replica/headroom", "-run=BeforeHistoryOwes"},
			patches: []patch{{"replica/headroom/headroom.go", `; owesForGood &&`, `; n.KeptBytes > 0 && owesForGood &&`}},
		},
	)
}
