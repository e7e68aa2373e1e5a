package main

// These mutants break the rule that an id which the log may have forgotten does not run, and the answers about such an id.
func init() {
	add := func(name, pkg, test string, change patch) {
		mutants = append(mutants, mutant{name: name, tests: []string{"./internal/" + pkg, "-run=" + test}, patches: []patch{change}})
	}
	const machine, trial, fast = "execution/statemachine", "NoIDRunsTwiceUnderRetainIDs", "FromAFastClockNeither"
	add("forgotten-id-runs-again", "testing/sim", "PaymentSeeds", patch{"execution/statemachine/retries.go", `spent.forgottenThrough != 0`, `false`})
	add("version-6-refuses-ids-in-doubt", machine, "Version6RefusesNo", patch{"execution/statemachine/release.go", `executor: frozen}`, `executor: planned}`})
	add("old-after-proves-an-id-new", machine, "AForgottenIDDoesNotRunAgain", patch{"execution/statemachine/forgotten.go", `f.through >= max(since, 1)`, `f.through != 0 && since == 0`})
	add("date-stands-in-for-an-old-after", machine, "WithItsFirstAfter", patch{"execution/statemachine/forgotten.go", `f.hasUnnotedDates = true`, ``})
	add("copy-in-doubt-answers-a-proven-copy", machine, trial, patch{"execution/statemachine/retries.go", `x.answer(i, since, receipt)`, `x.answer(i, 0, receipt)`})
	add("second-proven-copy-runs-too", machine, trial, patch{"execution/statemachine/retries.go", `if receipt.Outcome == 0 {
		x.answerFromOpenSegment`, `if receipt.Outcome == 0 && !x.refuser.doubts {
		x.answerFromOpenSegment`})
	add("thinning-notes-no-date", machine, trial, patch{"execution/statemachine/thinned_dates.go", `d.latestMillis = max(d.latestMillis, millisOf(id))`, ``})
	add("fast-clocks-id-runs-again", machine, fast, patch{"execution/statemachine/forgotten.go", ` || f.ahead.covers(id)`, ``})
	add("unnoted-id-runs-again", machine, "DidNotNote", patch{"execution/statemachine/thinned_dates.go", ` && lastExpired == 0 && s.thinning == nil {`, ` {`})
	add("expired-cut-was-never-made", machine, "ToldFromAnExpiredCutWhile", patch{"execution/statemachine/sieve.go", ` || kind == ledger.Cut && s.keepsCuts`, ``})
	add("partys-dates-share-a-cover", machine, "APartysHashes", patch{"execution/statemachine/thinned_dates.go", `own.kind = farDates`, `own.kind = nearDates`})
	add("far-future-id-runs-again", machine, fast, patch{"execution/statemachine/forgotten.go", ` || f.far.covers(secondOf(id))`, ``})
	add("neighbours-after-proves-an-id-new", "replica", "JudgedByItsOwnAfter", patch{"replica/gateway/since.go", `run.Since = b.requests[i].since`, `run.Since = b.since`})
	add("precheck-proves-an-id-new", "replica/gateway", "PrechecksBoundIsNoAfter", patch{"replica/gateway/since.go", `b.requests[i].whole == nil`, `true`})
	add("earlier-clients-after-covers-its-batch", "front/api", "AnEarlierClientsAfterProves", patch{"front/api/session_writes.go", `count > 1 &&`, `false &&`})
	add("unproven-since-proves-an-id-new", "replica", "JudgedByItsOwnAfter", patch{"replica/gateway/since.go", ` && !b.requests[i].unproven`, ``})
	add("one-after-covers-a-batch", "front/api", "OneOperationsAfter", patch{"front/api/unary.go", `!allHaveOne && least <= most`, `!allHaveOne && false`})
	add("archive-adds-a-later-record", "archive/history", "NoRecordFromAfterALookUps", patch{"archive/history/lookup.go", ` && r.Position <= l.at`, ``})
	add("archive-denies-a-forgotten-id", "archive/history", "DeniesNoForgottenID", patch{"archive/history/lookup.go", `v.Retained.Forgotten().AnySince(l.Since)`, `v.Retained.ForgetsIDs()`})
	add("archive-lookup-ignores-after", "front/api", "InTheArchiveHonoursAfter", patch{"front/api/session_statement.go", `seenWith(r.request.GetSeen(), r.request.After)`, `r.request.GetSeen()`})
	add("earlier-client-gets-an-id-in-doubt", "front/api", "AnEarlierClientCannotMisread", patch{"front/api/expired.go", ` && understands >= streamcodec.DoubtVersion}`, `}`})
}
