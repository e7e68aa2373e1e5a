package main

// These mutants break the rules that keep a forgotten record from answering a retry under retain_ids.
func init() {
	add := func(name string, change patch) {
		mutants = append(mutants, mutant{name: name, tests: []string{"./internal/testing/sim", "-run=NoRetryFromAForgottenRecord"}, patches: []patch{change}})
	}
	add("precheck-sets-no-bound", patch{"replica/gateway/precheck.go", `q.since == 0 && q.answered(place)`, `false && q.answered(place)`})
	add("stale-precheck-refuses-the-write", patch{"replica/gateway/forward.go", `req.whole != nil`, `req.whole != nil && false`})
	mutants = append(mutants, mutant{
		name: "earlier-attempt-answers-an-unbounded-write", tests: []string{"./internal/replica/gateway", "-run=OnlyTheLatestAttempt"},
		patches: []patch{{"replica/gateway/forward.go", `g.host.DropsReceipts()`, `false`}},
	})
}
