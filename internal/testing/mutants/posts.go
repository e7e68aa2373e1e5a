package main

// These mutants break the rules that keep a wrong or stopped clock from letting an expired hold be posted.
func init() {
	add := func(name, test string, change patch) {
		mutants = append(mutants, mutant{name: name, tests: []string{"./internal/replica", "-run=" + test}, patches: []patch{change}})
	}
	add("post-waits-for-no-clocks", "APrimaryThatWasSuspended", patch{"replica/deadlines.go", `r.readBefore(w, Query{}, done, func(Answer) { r.submitPosts(w, done) })`, `r.submitPosts(w, done)`})
	add("readings-outlive-a-suspension", "SuspendedAsTwoPeersFailed", patch{"clock/clock.go", ` && p.outdatedBy.Len() < c.peersNeeded()`, ``})
	add("slow-clock-is-told-no-time", "TestAHalfCutPrimary", patch{"replica/clock.go", `r.clock.ReachedFor(to)`, `0`})
}
