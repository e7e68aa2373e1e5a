package main

// These mutants let history expire that no archive holds, or make a restore or a rebuild go wrong.
func init() {
	archiver := func(name, test string, patches ...patch) mutant {
		return mutant{name: name, tests: []string{"./internal/replica/archiver", "-run=" + test}, patches: patches}
	}
	mutants = append(mutants,
		archiver("expiry-ignores-the-archive", "NothingExpires",
			patch{"execution/statemachine/retention.go", `s.Archive.retainedFrom(rules)`, `0`}),
		archiver("snapshot-is-not-read-back", "AnyOneDamagedWrite",
			patch{"replica/archiver/batch.go", `ref.In.CheckBlob(ctx, ref.Ref); err != nil`, `ref.In.CheckBlob(ctx, ref.Ref); false`}),
		archiver("late-archive-progress-counts", "BeforeAChangeOfBucket",
			patch{"execution/statemachine/archive.go", `next.Serial == a.Progress.Serial+1`, `true`}),
		archiver("archive-is-scattered", "OwnDirectory",
			patch{"replica/archiver/batch.go", `origin.Mark != mark`, `origin.Mark == 0`}),
		mutant{
			name: "overlapping-branch-is-archived", tests: []string{"./internal/archive", "-run=OverlapsAnotherBranch"},
			patches: []patch{{"archive/write.go", `other != s.Range &&`, `false &&`}},
		},
		archiver("pruning-takes-retained-segments", "Pruning",
			patch{"archive/prune.go", `spared[s.Ref] = true`, `spared[s.Ref] = false`}),
		archiver("pruning-takes-a-day-that-is-kept", "RacesASnapshot",
			patch{"archive/state.go", `end := statePrefixAt(age)`, `end := statePrefixAt(age + statePeriod)`}),
		archiver("lost-end-goes-unnoticed", "ALostEnd",
			patch{"archive/inventory.go", `range v.batches {`, `range v.batches[:0] {`}),
		archiver("snapshot-counts-without-a-plan", "SucceedsOnlyIfARestoreWould",
			patch{"replica/archiver/batch.go", `return after, j.planRestore(ctx, archive.Target{Position: end.Position})`, `return after, nil`}),
		archiver("snapshot-does-not-await-the-scrubber", "SucceedsOnlyIfARestoreWould",
			patch{"replica/archiver/audit.go", `beforeSnapshot && !s.finished`, `false`}),
		archiver("changed-blob-is-taken-over", "SucceedsOnlyIfARestoreWould",
			patch{"archive/scrub.go", `known[b.key()] == hashOf(now[i])`, `known.Has(b)`}),
		archiver("archived-blob-is-never-due", "SucceedsOnlyIfARestoreWould",
			patch{"replica/archiver/scrub.go", `return turn > s.cursor.Done`, `return false`}),
		archiver("repair-trusts-the-old-stamps", "SucceedsOnlyIfARestoreWould",
			patch{"archive/scrub.go", `c.Restarts != fresh.Restarts`, `false`}),
		archiver("listed-object-vanishes-silently", "JustSeenChangesNoPlan",
			patch{"archive/bucket/steady.go", `len(names) < limit || len(names) > 0 && name < names[len(names)-1]`, `false`}),
		mutant{
			name: "gateways-404-is-an-absence", tests: []string{"./internal/archive/bucket", "-run=AGatewaysAnswer"},
			patches: []patch{{"archive/bucket/s3.go", `if !exists {`, `if !exists || object.Size < 0 {`}},
		},
		mutant{
			name: "mount-point-is-an-empty-bucket", tests: []string{"./internal/archive/bucket", "-run=AnOutageIsNever"},
			patches: []patch{{"archive/bucket/directory.go", `[]string{ReadmeName, LogsDir}`, `[]string{"."}`}},
		},
		mutant{name: "rebuild-waits-for-the-archive", tests: []string{"./internal/replica/rebuild", "-run=BadArchive"}, patches: []patch{
			{"replica/rebuild/archive.go", `r.now-a.keptUpAt > r.config.Timeout || r.archiveIsOverdue()`, `false`},
		}},
	)
}
