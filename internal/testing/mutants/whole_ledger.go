package main

import "slices"

// Each of these mutants takes out the fix of a bug that a release had. The test of every read must catch it, without the fix's own tests.
// They are the ones that the test meets in its first stages, because each later stage costs CI more.
func init() {
	add := func(name string, patches ...patch) {
		tests := []string{"./internal/testing/readmodel", "-run=TestEveryRead/imported"}
		mutants = append(mutants, mutant{name: "model-" + name, tests: tests, patches: patches})
	}
	for _, name := range []string{ // of files that sort before this one
		"import-drops-a-carriage-return", "imported-date-is-local-midnight", "imported-payment-is-no-partys",
		"party-reads-an-ended-hold-as-open",
	} {
		add(name, mutants[slices.IndexFunc(mutants, func(m mutant) bool { return m.name == name })].patches...)
	}
	add("party-reads-an-open-hold-as-ended", patch{"execution/ledger/sight.go", `own.Partial = all.Partial || `, `own.Partial = all.Partial || false && `})
	add("feed-outlasts-an-assignment", patch{"front/api/feed.go", `|| next <= 1 {`, `|| next >= 1 {`})
	add("statement-omits-assignments",
		patch{"execution/ledger/effect.go", `case Amend, Assign:`, `case Amend:`},
		patch{"execution/ledger/filter.go", `case r.Outcome != Applied:`, `case r.Outcome != Applied, r.Op.Kind == Assign:`})
	add("filter-misses-declines",
		patch{"execution/ledger/filter.go", ` || r.DeclinedAccount == account ||`, ` ||`},
		patch{"execution/ledger/filter.go", `return c.Account == account }`, `return c.Account == account && r.Outcome == Applied }`})
}
