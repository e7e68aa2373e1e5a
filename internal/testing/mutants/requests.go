package main

// These break the rules by which a request is shortened, and by which an overload is told from a slowdown and refused in time.
func init() {
	add := func(name, pkg, test, file, old, replacement string) {
		mutants = append(mutants, mutant{name: name, tests: []string{pkg, "-run=" + test}, patches: []patch{{file, old, replacement}}})
	}
	add("request-corrupt-writer-is-shortened", "./internal/execution/ledger", "NoFlippedBitIn", "execution/ledger/shorten.go", ` || !decoder.Writer().equal(writer)`, ``)
	add("request-seen-check-outlasts-its-deadline", "./internal/front/api", "IsBehindItsCaller", "front/api/seen.go", `timeout/2, errBehindCaller`, `timeout*2, errBehindCaller`)
	add("request-late-replica-holds-a-seen-check", "./internal/front/api", "IsBehindItsCaller", "front/api/seen.go", `s.backend.Status().ReadsLate`, `false`)
	add("request-decode-queue-stands", "./internal/front/api", "OnceATenantIsRefused", "front/api/turns.go", ` && !t.overloaded()`, ``)
	add("request-surge-is-a-slowdown", "./client", "ASurgeOfAClientsOwnCalls", "front/clientflow/slowdown.go", `if s.lasts(now) && now >= s.anyUntil`, `if false && now >= s.anyUntil`)
	add("request-starved-client-stays-patient", "./client", "RefusalsThatGoOn", "front/clientflow/slowdown.go", `gap *= starvedWeight`, ``)
	add("request-new-load-has-no-patience", "./client", "ALoadThatHasJustBegun", "front/clientflow/slowdown.go", `s.anyUntil = s.startedAt + startUp`, ``)
}
