package main

func init() {
	mutants = append(mutants,
		mutant{name: "missing-segment-is-not-noticed", tests: []string{"./internal/storage", "-run=DamagedAgrees"}, patches: []patch{{"storage/resume.go", `s.markMissing(held[chosen])`, ``}}},
		mutant{name: "released-segment-is-not-missed", tests: []string{"./internal/statemachine"}, patches: []patch{{"storage/checkpoints.go", `s.blobs.MarkReleased(released...)`, ``}}},
		mutant{name: "small-blob-is-not-verified", tests: []string{"./internal/storage/blob", "-run=SmallBlob"}, patches: []patch{{"storage/blob/batch.go", `if found != ref {`, `if found.Size != ref.Size {`}}},
		mutant{name: "donor-overlooks-its-slow-disk", tests: []string{"./internal/rebuild", "-run=SlowDiskNoQueue"}, patches: []patch{{"rebuild/donor.go", `slowRead = 20`, `slowRead = 100`}}},
		mutant{name: "replay-reads-the-log-again", tests: []string{"./internal/testing/sim", "-run=ReplayOfManyThinnings"}, patches: []patch{{"replica/executor/executor.go", `x.replay.after(x.offered)`, `nil`}}},
		mutant{name: "alarm-is-never-tested", tests: []string{"./internal/rebuild/rate", "-run=AnotherReason"}, patches: []patch{{"rebuild/rate/pause.go", `now+pauseTime+trip`, `now`}}},
		mutant{name: "pause-excuses-any-latency", tests: []string{"./internal/rebuild/rate", "-run=DoNotExcuse"}, patches: []patch{{"rebuild/rate/latency_guard.go", `3*(median-g.baseline) > 2*(g.slowLatency-g.baseline)`, `true`}}},
		mutant{name: "receiver-overlooks-its-stalls", tests: []string{"./internal/rebuild/rate", "-run=OwnStalls"}, patches: []patch{{"rebuild/rate/scheduler.go", `f.noteStalls(s.stalls)`, `f.noteStalls(stallMeter{tickedAt: now})`}}},
		mutant{name: "overload-starves-the-last-classes", tests: []string{"./internal/testing/sim", "-run=NoBackgroundWorkStarves"}, patches: []patch{{"background/scheduler.go", `s.classes[class].bucket.repaidBy(now) {`, `false {`}, {"background/scheduler.go", `return s.common.repaidBy(`, `return class == Lookup && s.common.repaidBy(`}}},
		mutant{name: "copy-forgets-the-rate-that-slowed-commits", tests: []string{"./internal/rebuild/rate", "-run=DoesNotOvershoot"}, patches: []patch{{"rebuild/rate/scheduler.go", `f.controller.lastMax = f.controller.rate`, ``}}},
		mutant{name: "faster-copy-is-not-tested-again", tests: []string{"./internal/rebuild/rate", "-run=TestedAgain"}, patches: []patch{{"rebuild/rate/pause.go", `rate > retestGrowth*p.rate`, `false`}}},
		mutant{name: "joined-segments-are-out-of-order", tests: []string{"./internal/storage", "-run=InGroups"}, patches: []patch{{"storage/joined_gaps.go", `slices.Backward(g.parts)`, `slices.All(g.parts)`}}},
	)
}
