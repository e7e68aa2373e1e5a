package main

// These mutants let a party move, use up or see what is another's, or let an end of day go too soon.
func init() {
	judgedBy := func(tests ...string) func(name, file, old, new string) {
		return func(name, file, old, new string) {
			mutants = append(mutants, mutant{name: name, tests: tests, patches: []patch{{file, old, new}}})
		}
	}
	served, simulated := judgedBy("./internal/server", "-run=APartyMoves"), judgedBy(simulator, "-run=TestPaymentSeeds")
	archived, wide := judgedBy("./internal/server", "-run=APartySees"), judgedBy("./internal/server", "-run=APartyFollowsAWideHold")
	imported := judgedBy("./internal/replica", "-run=WasImported")
	imported("party-pays-an-imported-payment-again", "replica/write.go", `len(w.MayRepeatImported) > 0`, `false`)
	imported("party-tests-guesses-at-imported-payments", "execution/statemachine/imported.go", ` && snap.ownsDebits(ops[i])`, ``)
	imported("party-shares-the-operators-ids", "execution/statemachine/imported.go", ` || first.Position > snap.imported()`, ``)
	served("party-debits-any-account", "execution/ledger/party.go", `a.ownerOf(o) == c.Writer.party`, `o != 0`)
	served("party-transfers-from-any-row", "execution/ledger/transfer.go", `debit.extra() != uint32(c.Writer.party)`, `debit.extra() > maxParty`)
	simulated("restart-loses-the-owners-in-rows", "execution/ledger/restore.go", `row.setOwner(a.directory.owner(o))`, `row.setOwner(0)`)
	served("party-ends-any-hold", "execution/ledger/party.go", `case !allowed:`, `case !allowed && false:`)
	served("party-learns-of-an-open-hold", "execution/ledger/party.go", `case !involved:`, `case !involved && false:`)
	served("party-learns-of-an-ending", "execution/ledger/party.go", `ending == 0 || hidden`, `ending == 0 || hidden && false`)
	served("party-probes-a-balance", "execution/ledger/party.go", `c.Writer.party != 0 && i < len(nets)`, `c == nil && i < len(nets)`)
	served("party-sees-every-leg", "execution/ledger/sight.go", `t.Legs = s.ownLegs(t.Legs)`, ``)
	served("party-sees-a-decline", "execution/ledger/sight.go", `case r.Outcome != Applied,`, `case r.Outcome == 0,`)
	last := &mutants[len(mutants)-1] // the prefilter would hide the record too
	last.patches = append(last.patches, patch{"execution/ledger/filter.go", `r.Outcome == Applied && (finder`, `(finder`})
	judgedBy("./internal/server", "-run=APartyIsToldTheState")("party-misses-the-end-of-a-spent-hold", "execution/ledger/ending.go", `c.Holds.NamesSpentLegs && `, `c == nil && `)
	judgedBy("./internal/testing/readmodel", "-run=AnEndingOfVersion7$")("party-misses-an-ending-of-version-7", "execution/ledger/filter.go", `return r.spent != nil`, `return false`)
	wide("party-misses-a-wide-extension", "execution/ledger/adjust_rules.go", ` && !extends)`, `)`)
	wide("party-gets-a-hidden-legs-index", "execution/ledger/sight.go", `c.Leg = len(changedLegs)`, ``)
	wide("listed-hold-is-never-partial", "front/api/lists_calls.go", `max(understands, streamcodec.AdjustVersion)`, `min(understands, streamcodec.AdjustVersion)`)
	judgedBy("./internal/server", "-run=APartysCutFails")("party-cut-spans-an-assignment", "front/api/cut.go", `if page.Ownership != 0 {`, `if page.Ownership == 1 {`)
	served("party-sees-any-balance", "replica/answer.go", `account.Party != q.Viewer`, `false`)
	served("party-looks-up-any-id", "front/api/parties.go", `*space != caller && !holds`, `*space != caller && !holds && false`)
	archived("party-sees-any-archived-hold", "front/api/archived_hold.go", `found.hold, found.end = sight.RedactHold(found.hold, found.end)`, ``)
	spent, reassigned := judgedBy("./internal/server", "-run=APartyIsToldTheState"), judgedBy("./internal/server", "-run=AnAssignmentEndsTheFeeds")
	spent("party-reads-an-ended-hold-as-open", "execution/ledger/sight.go", `case shownHold != nil || slices.ContainsFunc(end.endedLegs(), s.touches):`, `case false:`)
	spent("party-reads-an-open-hold-as-ended", "execution/ledger/sight.go", `own.Partial = all.Partial || `, `own.Partial = all.Partial && `)
	reassigned("former-owner-is-not-told", "execution/ledger/owners.go", `c.reassignments.add(from, o)`, ``)
	judgedBy("./internal/front/api", "-run=GivesAPartyNoPage")("party-follows-by-outdated-owners", "front/api/pages.go", `!q.follow || t.party != 0`, `!q.follow`)
	simulated("party-answers-for-an-equal-key", "execution/statemachine/search.go", `op.Party == party`, `(op.Party == party || true)`)
	simulated("party-tests-any-account", "execution/ledger/guarded.go", `!a.mayDebit(o, context)`, `context == nil`)
	judgedBy("./internal/execution/statemachine", "-run=NoGroupChanges")("party-adjusts-without-the-ended-legs", "execution/statemachine/endings.go", `e.plan.Kind(i).NamesHold()`, `e.plan.Kind(i) == ledger.Resolve`)
	simulated("writer-evicts-an-admins-cut", "execution/statemachine/cuts.go", ` || c.lasts && lasting <= KeptCuts`, ``)
}
