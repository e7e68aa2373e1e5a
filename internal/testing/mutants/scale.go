package main

func init() {
	mutants = append(mutants,
		mutant{name: "missing-segment-is-not-noticed", tests: []string{"./internal/storage", "-run=DamagedAgrees"}, patches: []patch{{"storage/resume.go", `s.markMissing(held[chosen])`, ``}}},
		mutant{name: "released-segment-is-not-missed", tests: []string{"./internal/execution/statemachine"}, patches: []patch{{"storage/checkpoints.go", `s.blobs.MarkReleased(released...)`, ``}}},
		mutant{name: "small-blob-is-not-verified", tests: []string{"./internal/storage/blob", "-run=SmallBlob"}, patches: []patch{{"storage/blob/batch.go", `if found != ref {`, `if found.Size != ref.Size {`}}},
		mutant{name: "donor-overlooks-its-slow-disk", tests: []string{"./internal/replica/rebuild", "-run=SlowDiskNoQueue"}, patches: []patch{{"replica/rebuild/donor.go", `slowRead = 20`, `slowRead = 100`}}},
		mutant{name: "replay-reads-the-log-again", tests: []string{"./internal/testing/sim", "-run=ReplayOfManyThinnings"}, patches: []patch{{"replica/executor/executor.go", `x.replay.after(x.offered)`, `nil`}}},
		mutant{name: "donor-overlooks-its-disks-queue", tests: []string{"./internal/replica/rebuild", "-run=FillsItsDisk"}, patches: []patch{{"replica/rebuild/rate/depth_limit.go", `> diskQueueTarget:`, `> time.Hour:`}}},
		mutant{name: "stall-excuses-a-later-copy", tests: []string{"./internal/replica/rebuild/rate", "-run=StallBeforeACopy"}, patches: []patch{{"replica/rebuild/rate/latency_guard.go", `median = min(median, g.baseline+2*g.allowance())`, ``}}},
		mutant{name: "alarm-is-never-tested", tests: []string{"./internal/replica/rebuild/rate", "-run=AnotherReason"}, patches: []patch{{"replica/rebuild/rate/pause.go", `now+pauseTime+trip`, `now`}}},
		mutant{name: "pause-excuses-any-latency", tests: []string{"./internal/replica/rebuild/rate", "-run=DoNotExcuse"}, patches: []patch{{"replica/rebuild/rate/latency_guard.go", `3*(median-g.baseline) > 2*(g.slowLatency-g.baseline)`, `true`}, {"replica/rebuild/rate/latency_guard.go", ` || median <= g.Limit()`, ``}}},
		mutant{name: "flipped-waiting-id-is-indexed", tests: []string{"./internal/storage", "-run=WaitingIDs"}, patches: []patch{{"storage/copied_ids.go", ` || crc32.ChecksumIEEE(entry.ids) != entry.checksum`, ``}}},
		mutant{name: "receiver-overlooks-its-stalls", tests: []string{"./internal/replica/rebuild/rate", "-run=OwnStalls"}, patches: []patch{{"replica/rebuild/rate/scheduler.go", `f.noteStalls(s.stalls)`, `f.noteStalls(stallMeter{tickedAt: now})`}}},
		mutant{name: "overload-starves-the-last-classes", tests: []string{"./internal/testing/sim", "-run=NoBackgroundWorkStarves"}, patches: []patch{{"replica/background/scheduler.go", `s.classes[class].bucket.repaidBy(now) {`, `false {`}, {"replica/background/scheduler.go", `return s.common.repaidBy(`, `return class == Lookup && s.common.repaidBy(`}}},
		mutant{name: "copy-forgets-the-rate-that-slowed-commits", tests: []string{"./internal/replica/rebuild/rate", "-run=DoesNotOvershoot"}, patches: []patch{{"replica/rebuild/rate/scheduler.go", `f.controller.lastMax = f.controller.rate`, ``}}},
		mutant{name: "faster-copy-is-not-tested-again", tests: []string{"./internal/replica/rebuild/rate", "-run=TestedAgain"}, patches: []patch{{"replica/rebuild/rate/pause.go", `rate > retestGrowth*p.rate`, `false`}}},
		mutant{name: "joined-segments-are-out-of-order", tests: []string{"./internal/storage", "-run=InGroups"}, patches: []patch{{"storage/joined_gaps.go", `slices.Backward(g.parts)`, `slices.All(g.parts)`}}},
	)
}
