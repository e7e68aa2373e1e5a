package main

// Followers that count a quorum, and answer their own clients.
func init() {
	counting := func(name, old, changed string) mutant {
		tests := []string{"./internal/consensus/vsr", "-run=AFollowerCommitsOnly|AVoterReportsOnly"}
		return mutant{name: name, tests: tests, patches: []patch{{"consensus/vsr/learner.go", old, changed}}}
	}
	mutants = append(mutants,
		counting("reports-after-a-later-vote", ` || durable.View != r.hardState.View`, ``),
		counting("counts-reports-of-any-view", `m.View == r.hardState.View && `, ``),
		counting("follower-commits-a-roster", `len(r.log.rosters) > 0 || `, ``),
		mutant{
			name: "replaced-entry-answers", tests: []string{"./internal/testing/sim", "-run=AReplacedEntryAnswersNobody"},
			patches: []patch{{"replica/gateway/answer.go", ` && entries[i].Point == b.placement.Entry`, ``}},
		},
	)
}
