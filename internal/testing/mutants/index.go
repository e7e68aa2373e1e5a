package main

func init() {
	index := func(name, test string, patches ...patch) mutant {
		return mutant{name: name, tests: []string{"./internal/storage/idindex", "-run=" + test}, patches: patches}
	}
	mutants = append(mutants,
		index("one-partition-covers-for-all", "LostPartition",
			patch{"storage/idindex/runs.go", `everyPartition.intersection(coverageOf(list))`, `everyPartition.union(coverageOf(list))`}),
		index("shortened-run-keeps-its-name", "TakingBack",
			patch{"storage/idindex/index.go", `x.runs.shortened = append(x.runs.shortened, r)`, ``}),
		index("compaction-outlives-its-input", "Outlive",
			patch{"storage/idindex/build.go", ` || slices.ContainsFunc(b.inputs, input.withdrawn)`, ``}),
		index("compaction-drops-retained-ids", "AgainstModel",
			patch{"storage/idindex/policy.go", `positions: r.span.from(next)}`, `positions: r.span.from(next + 1)}`}),
		index("widening-is-not-verified", "FlippedBitInAWidening",
			patch{"storage/idindex/widening.go", `w.sum != w.input.entrySum || w.ids != w.run.sections[random].ids`, `w.ids < 0`}),
		index("compaction-inherits-a-filter-that-lacks-ids", "WithAmpleMemory|OnlyWhen|Model",
			patch{"storage/idindex/widening.go", `!slices.ContainsFunc(inputs, lacks)`, `lacks != nil`}),
		index("shared-filter-lacks-ids", "WrittenOnce",
			patch{"storage/idindex/build.go", `b.run.shared.addConcurrently(fitting[:taken])`, `b.run.shared.addConcurrently(fitting[1:taken])`}),
		index("hash-has-no-secret", "CannotCrowd",
			patch{"storage/idindex/open.go", `setSeed(options.Secret)`, `setSeed(0)`}),
		index("descriptions-are-not-checked", "FlippedDescription",
			patch{"storage/idindex/checkword.go", `return r.check == r.sum() && (`, `return true || (`}),
		index("hash-is-computed-once", "OneWrongHash",
			patch{"storage/idindex/hasher.go", `if first == second {`, `if true {`}),
		index("search-trusts-any-description", "FromASearch",
			patch{"storage/idindex/find.go", ` || !s.trusts(&x.runs, within)`, ``}),
		index("flipped-run-is-compacted", "OutliveACrash",
			patch{"storage/idindex/checkword.go", `if !corrupt {`, `if true || !corrupt {`}),
		mutant{
			name: "install-does-not-wait-for-the-index", tests: []string{"./internal/replica/rebuild", "-run=Compaction"},
			patches: []patch{{"replica/rebuild/copy.go", `!r.copy.indexer.due && !r.local.Store.IndexCrowded`, `!r.copy.indexer.due`}},
		},
	)
}
