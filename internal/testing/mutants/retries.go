package main

// These mutants break the rule that a replica answers a retry from its own history only while the cluster remembers the id.
func init() {
	add := func(name string, change patch) {
		mutants = append(mutants, mutant{name: name, tests: []string{"./internal/testing/sim", "-run=NoRetryFromAForgottenRecord"}, patches: []patch{change}})
	}
	add("precheck-sets-no-bound", patch{"gateway/precheck.go", `q.since == 0 && answered(place)`, `false && answered(place)`})
	add("stale-precheck-refuses-the-write", patch{"gateway/forward.go", `req.whole != nil`, `req.whole != nil && false`})
}
