package main

// These mutants let a copy's object pass for the log's, or lose a segment's hash.
func init() {
	hashes := func(name, test string, patches ...patch) mutant {
		return mutant{name: "hashes-" + name, tests: []string{"./internal/replica/archiver", "-run=" + test}, patches: patches}
	}
	mutants = append(mutants,
		hashes("are-not-compared", "NoSignatureCanJudge",
			patch{"archive/listed.go", `if verdict == checkpoint.Foreign || err == nil`, `if err == nil`}),
		hashes("do-not-judge-an-earlier-log", "AnEarlierLogsHistory",
			patch{"archive/listed.go", `judgedThrough: log.Shared}`, `judgedThrough: 0}`}),
		hashes("do-not-judge-names", "PassOverACopysSegments",
			patch{"archive/listed.go", `if verdict != checkpoint.Foreign {`, `if verdict != checkpoint.Foreign || true {`}),
		hashes("do-not-judge-gaps", "ACopysGap",
			patch{"archive/listed.go", `gap.EndsIn.IsBlank() ||`, `true ||`}),
		hashes("leave-pruned-history-to-a-copy", "PrunedBeforeTheUpgrade",
			patch{"archive/listed.go", `return nil, naming(a.SegmentName(r), ErrInGap)`, `return segments, nil`}),
		hashes("hide-that-signatures-are-not-compared", "BeforeHashes",
			patch{"archive/listed.go", `a.reader != nil && s.displacesOwn(a.reader)`, `false`}),
		hashes("hide-that-the-bucket-is-not-confirmed", "BeforeHashes",
			patch{"archive/history/archived/confirm.go", `if hashes.IsComplete() {`, `if true {`}),
		hashes("let-a-restore-redo-pruned-history", "PrunedBeforeTheUpgrade",
			patch{"archive/restore/mixture.go", `n := len(p.redone); n > 0 {`, `n := len(p.redone); n < 0 {`}),
		hashes("leave-a-dispute-in-force", "ADisputeEnds",
			patch{"archive/branch.go", `return r.First <= after })`, `return false })`}),
		hashes("do-not-judge-a-skip", "AfterASkipTheHashes",
			patch{"archive/listed.go", `return last.Last, nil`, `return 0, nil`}),
		hashes("are-filled-in-against-the-chain", "TakesInNoCopysSegment",
			patch{"archive/backfill.go", `case successor.FollowsAnother(s.Anchor()) || `, `case `}),
		hashes("are-filled-in-despite-an-overlap", "TakesInNoCopysSegment",
			patch{"archive/backfill.go", `case name.Last >= next || i+1 < len(names) && names[i+1].Last >= name.First:`, `case name.Last >= next:`}),
		hashes("do-not-judge-a-restore", "ALaterSnapshotHasThinned",
			patch{"archive/restore/mixture.go", `verdict != checkpoint.Foreign {`, `verdict != checkpoint.Foreign || true {`}),
		hashes("do-not-judge-the-next-segment", "TakesNoCopysSettings|BelievesNoCopysTimes",
			patch{"archive/restore/plan.go", `newest.End()-1 <= maxFrom {`, `newest.End() == 0 {`}),
		hashes("do-not-judge-undone-payments", "CountsNoPaymentOfACopy",
			patch{"archive/restore/mixture.go", `foreign[p.segment.Anchor()] = true`, `own = append(own, p)`}),
		hashes("do-not-judge-a-pruning", "APruningKeepsNoCopys",
			patch{"archive/listed.go", `if contradicted {`, `if contradicted && false {`}),
		hashes("are-not-verified", "HasNoChainToTheLogs",
			patch{"archive/verify.go", `if w.newest == nil || s.IsBlank() {`, `if true {`}),
		hashes("leave-a-skip-in-doubt-adopted", "BeforeVersion6WithoutReceipts",
			patch{"archive/receipts.go", `|| c.own == c.segment.Last {`, `|| true {`}),
		mutant{name: "hashes-take-any-backfill", tests: []string{"./internal/execution/statemachine", "-run=OnlyIfItAdjoins"}, patches: []patch{
			{"storage/checkpoint/hashes.go", `.Last()+1 == earlier.FirstHashed()`, `.Last()+1 <= earlier.FirstHashed()`},
		}},
	)
}
