package main

func init() {
	mutants = append(mutants,
		mutant{name: "missing-segment-is-not-noticed", tests: []string{"./internal/storage", "-run=DamagedAgrees"}, patches: []patch{{"storage/resume.go", `s.markMissing(held[chosen])`, ``}}},
		mutant{name: "released-segment-is-not-missed", tests: []string{"./internal/statemachine"}, patches: []patch{{"storage/checkpoints.go", `s.blobs.MarkDamaged(released...)`, ``}}},
	)
}
