package main

func init() {
	mutants = append(mutants,
		mutant{name: "missing-segment-is-not-noticed", tests: []string{"./internal/storage", "-run=DamagedAgrees"}, patches: []patch{{"storage/resume.go", `s.markMissing(held[chosen])`, ``}}},
		mutant{name: "released-segment-is-not-missed", tests: []string{"./internal/statemachine"}, patches: []patch{{"storage/checkpoints.go", `s.blobs.MarkReleased(released...)`, ``}}},
		mutant{name: "small-blob-is-not-verified", tests: []string{"./internal/storage/blob", "-run=SmallBlob"}, patches: []patch{{"storage/blob/batch.go", `if found != ref {`, `if found.Size != ref.Size {`}}},
		mutant{name: "donor-overlooks-its-slow-disk", tests: []string{"./internal/rebuild", "-run=SlowDiskNoQueue"}, patches: []patch{{"rebuild/donor.go", `slowRead = 20`, `slowRead = 100`}}},
		mutant{name: "replay-reads-the-log-again", tests: []string{"./internal/testing/sim", "-run=ReplayOfManyThinnings"}, patches: []patch{{"replica/executor/executor.go", `x.replay.after(x.offered)`, `nil`}}},
		mutant{name: "joined-segments-are-out-of-order", tests: []string{"./internal/storage", "-run=InGroups"}, patches: []patch{{"storage/joined_gaps.go", `slices.Backward(g.parts)`, `slices.All(g.parts)`}}},
	)
}
