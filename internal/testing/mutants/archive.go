package main

// These mutants let history expire that no archive holds, or make a restore or a rebuild go wrong.
func init() {
	archiver := func(name, test string, patches ...patch) mutant {
		return mutant{name: name, tests: []string{"./internal/replica/archiver", "-run=" + test}, patches: patches}
	}
	mutants = append(mutants,
		archiver("expiry-ignores-the-archive", "NothingExpires",
			patch{"statemachine/retention.go", `s.Archive.KeepFrom()`, `0`}),
		archiver("snapshot-is-not-read-back", "AnyOneDamagedWrite",
			patch{"replica/archiver/batch.go", `j.archive.CheckBlob(ctx, ref); err != nil`, `j.archive.CheckBlob(ctx, ref); false`}),
		archiver("late-archive-progress-counts", "BeforeAChangeOfBucket",
			patch{"statemachine/archive.go", `next.Serial == a.Progress.Serial+1`, `true`}),
		archiver("archive-is-scattered", "OwnDirectory",
			patch{"replica/archiver/batch.go", `origin.Mark != mark`, `origin.Mark == 0`}),
		archiver("overlapping-branch-is-archived", "AnotherBranch",
			patch{"archive/write.go", `other != s.Range &&`, `false &&`}),
		archiver("pruning-takes-retained-segments", "Pruning",
			patch{"archive/prune.go", `range BlobsOf(m) {`, `range m.State() {`}, patch{"archive/prune.go", `return claimed[name]`, `return claimed == nil`}),
		archiver("pruning-ignores-claims", "RacesASnapshot",
			patch{"archive/claim.go", `claimed[a.BlobName(ref)] = true`, `claimed[a.BlobName(ref)] = false`}),
		archiver("snapshot-ignores-a-pruning", "RacesASnapshot",
			patch{"archive/claim.go", `exposed[ref] = true`, `exposed[ref] = false`}),
		archiver("lost-end-goes-unnoticed", "ALostEnd",
			patch{"archive/inventory.go", `range v.batches {`, `range v.batches[:0] {`}),
		mutant{name: "rebuild-waits-for-the-archive", tests: []string{"./internal/rebuild", "-run=BadArchive"}, patches: []patch{
			{"rebuild/archive.go", `r.now-min(a.keptUpAt, a.repliedAt) > r.config.Timeout`, `false`},
		}},
	)
}
