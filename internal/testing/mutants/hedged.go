package main

func init() {
	tested := func(name, pkg, test string, change patch) mutant {
		return mutant{name: name, tests: []string{pkg, "-run=" + test}, patches: []patch{change}}
	}
	mutants = append(mutants,
		tested("one-member-rules-an-id-out", "./internal/testing/sim", "OneMembersWord",
			patch{"replica/hedge/hedge.go", `p.twice |= p.once & m.Absent`, `p.twice |= m.Absent`}),
		tested("false-positive-asks-no-peer", "./internal/testing/sim", "FalsePositiveNeedsNoRead",
			patch{"replica/hedge/hedge.go", `		s.ask(s.unasked[0])`, ``}),
		tested("storm-never-yields", "./internal/replica", "YieldsOnlyToOthers",
			patch{"replica/lookupguard.go", `case slow:`, `case slow && false:`}),
		tested("storm-yields-to-itself", "./internal/replica", "YieldsOnlyToOthers",
			patch{"replica/lookupguard.go", `return g.heavyAt[t] == 0`, `return true`}),
		tested("one-member-makes-a-note", "./internal/execution/ledger", "TwoMembersAgree",
			patch{"execution/ledger/note.go", `own.Claims[i] == peer.Claims[i] && `, ``}),
		tested("corrupt-note-is-trusted", "./internal/execution/ledger", "VoidsANote",
			patch{"execution/ledger/note.go", `ok && check == note.check()`, `ok || check == 0`}),
		tested("thinned-peer-rules-an-id-out", "./internal/execution/statemachine", "PeerRulesOutOnly",
			patch{"execution/statemachine/deferred.go", ` || h.FirstRecord() > q.FirstRecord`, ``}),
		tested("deferred-search-is-not-awaited", "./internal/execution/statemachine", "WaitsForItsDeferredSearch",
			patch{"execution/statemachine/prefetch.go", `!p.isSettled(each.awaits)`, `false`}),
		tested("note-covers-later-endings", "./internal/execution/statemachine", "NoteSparesTheRead",
			patch{"execution/statemachine/endings.go", `min(notedThrough, claim.through)`, `max(notedThrough, claim.through)`}),
		tested("note-holds-for-earlier-resolves", "./internal/execution/statemachine", "NoteChangesNoEarlier",
			patch{"execution/statemachine/endings.go", `if x.receipts[op].Outcome != 0 || seen[hold] {`, `if _, noted := x.notedEndings()[op]; !noted && len(x.notedEndings()) > 0 {`}),
		tested("fast-part-proves-any-receipt", "./internal/replica/gateway", "FastPartProves",
			patch{"replica/gateway/divide.go", `r.Position < d.since`, `r.Position == 0`}),
	)
}
