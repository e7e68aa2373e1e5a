package main

// These mutants give a new log something other than the state at its point, and the latest revocations.
func init() {
	restore := func(name, test string, patches ...patch) mutant {
		return mutant{name: name, tests: []string{"./internal/replica/archiver", "-run=" + test}, patches: patches}
	}
	mutants = append(mutants,
		restore("restore-reopens-closed-seconds", "InAnyHistory",
			patch{"execution/statemachine/timeline_redo.go", `after, now.ClosedThrough)`, `after, 0)`}),
		restore("restore-of-version-5-reopens-closed-seconds", "ExpiredBetweenSnapshots",
			patch{"execution/statemachine/timeline_redo.go", `through = each.End() - 1`, `through = 0`}),
		restore("restore-of-version-5-trusts-its-snapshots-retention", "AnUnrecordedChange",
			patch{"archive/restore/terms.go", `p.Target, len(p.redone) > 0,`, `p.Target, false,`}),
		restore("thinning-after-a-restore-reopens-closed-seconds", "InAnyHistory",
			patch{"execution/statemachine/timeline_redo.go", `s.thinning.closed.with(closed)`, `s.thinning.closed.with(nil)`}),
		restore("segments-lack-their-changes", "SettingsInAnOutage",
			patch{"archive/write.go", `statemachine.Timeline(changes).At(s.First - 1)`, `nil`}),
		restore("point-has-no-time", "InAnyHistory",
			patch{"archive/target.go", `time <= p.Time`, `true`}),
		restore("revocations-wait-for-a-snapshot", "ABacklogIsNotRestored",
			patch{"replica/archiver/batch.go", `now.Revoked != archived.Revoked ||`, ``}),
		restore("restore-overlooks-later-logs", "ASecondRestore",
			patch{"archive/family.go", `if log == v.Log || `, `if true || `}),
		restore("new-log-forgets-replaced-logs", "ANewLogKnowsWhatItShares",
			patch{"execution/statemachine/predecessors.go", `if version < vsr.Version8 {`, `if true {`}),
		restore("replaced-log-shares-too-much", "ANewLogKnowsWhatItShares",
			patch{"execution/statemachine/predecessors.go", `min(p.Position, s.Predecessor.Position)`, `p.Position`}),
		restore("old-segment-is-served-before-its-hash", "FinalisingTakesInTheHashes",
			patch{"archive/listed.go", `return a.serves && `, `return false && `}),
		mutant{name: "overwritten-stamp-passes", tests: []string{"./internal/storage/wal", "-run=Stamp"}, patches: []patch{{"storage/wal/binding.go", `c.stampIsSpent || c.binding`, `c.binding`}}},
		mutant{name: "log-behind-its-stamp-passes", tests: []string{"./internal/storage/wal", "-run=Stamp"}, patches: []patch{{"storage/wal/stamp.go", `!lacksCommits && disk.View`, `(true || lacksCommits) && disk.View`}}},
		mutant{name: "view-behind-its-stamp-passes", tests: []string{"./internal/storage/wal", "-run=Stamp"}, patches: []patch{{"storage/wal/stamp.go", ` && disk.View >= mark.View`, ``}}},
		mutant{name: "hole-behind-its-stamp-is-mended", tests: []string{"./internal/storage/wal", "-run=Stamp"}, patches: []patch{{"storage/wal/stamp.go", `mark.Stored.Beats(hole.Ended)`, `false`}}},
		mutant{name: "stamp-outlasts-its-evidence", tests: []string{"./internal/storage/wal", "-run=Stamp"}, patches: []patch{{"storage/wal/binding.go", `return removeStamp(c.disk)`, `return nil`}}},
		restore("drill-passes-for-a-later-log", "ADrillInTheRealBucket",
			patch{"archive/family.go", `return line[:i]`, `_ = i`}),
		restore("upgrade-waits-for-a-snapshot", "ARestoreKeepsAnUpgrade",
			patch{"replica/archiver/batch.go", `return upgraded || `, `return upgraded && false || `}),
		restore("restore-overlooks-an-upgrade-in-a-segment", "ARestoreKeepsAnUpgrade",
			patch{"archive/restore/present.go", `max(t.present.Version, terms.Version)`, `min(t.present.Version, terms.Version)`}),
		restore("restore-trusts-a-successors-clocks", "ClocksAreBehind",
			patch{"archive/restore/present.go", `slices.Concat(successors, []*tip{own}`, `slices.Concat(successors[:0], []*tip{own}`}),
		restore("drill-revives-an-old-token", "NeitherRevives",
			patch{"archive/restore/present.go", `list = list.Minus(had)`, `_ = had`}),
		restore("new-log-forgets-earlier-logs", "NeverArchived|ANewLogIsRestoredToAPointBeforeItsFirstSnapshot",
			patch{"execution/statemachine/predecessors.go", `encodeEarlierLogs(s.Predecessors(), replaced)`, `encodeEarlierLogs(nil, replaced)`}),
	)
}
