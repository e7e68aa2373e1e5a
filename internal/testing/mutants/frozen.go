package main

// These mutants change what a frozen cluster version computes, or which executor computes it.
func init() {
	add := func(name, test, file, from, to string) {
		mutants = append(mutants, mutant{name: "frozen-" + name, tests: []string{"./internal/execution/statemachine", "-run=" + test}, patches: []patch{{file, from, to}}})
	}
	const replay, executors = "FrozenVersionsReplay", "ExecutorSeesOnly"
	add("hold-ignores-idle-time", replay, "execution/legacy/expiry_v4.go", `x.latestHorizon(x.Applied.Age + elapsed)`, `x.latestHorizon(x.Applied.Age)`)
	add("upgrade-closes-fewer-dates", replay, "execution/legacy/upgrade_v4.go", `(now-oldest)/2`, `(now-oldest)/3`)
	add("seconds-close-later", replay, "execution/statemachine/sieve.go", `minIDsToClose = 8`, `minIDsToClose = 9`)
	add("entry-expires-more-holds", replay, "execution/legacy/decide.go", `< minExpiryBytes+x.BodyBytes`, `< 2*minExpiryBytes+x.BodyBytes`)
	add("version-6-dates-forgotten-ids", replay, "execution/statemachine/thinned_dates.go", `if !s.rules().RefusesIDsInDoubt {`, `if false {`)
	add("executor-runs-past-an-upgrade", executors, "execution/statemachine/apply.go", `entries[:own]`, `entries[:max(own, len(entries))]`)
	add("executor-is-never-replaced", executors, "execution/statemachine/apply.go", `kind != m.executorKind`, `m.executor == nil`)
}
