package main

func init() {
	simulated := func(name, test string, change patch) mutant {
		return mutant{name: name, tests: []string{"./internal/testing/sim", "-run=" + test}, patches: []patch{change}}
	}
	mutants = append(mutants,
		simulated("absence-needs-no-reply", "AbsenceNeedsOnePeer",
			patch{"replica/absence.go", `s.onRead(q, ErrNotReady)`, `s.onRead(q, nil)`}),
		simulated("missed-account-is-ignored", "HidesNoAccount",
			patch{"replica/absence.go", `ordinal != 0 && int(ordinal) <= q.answer.accountsOpened`, `false`}),
		simulated("missed-payment-is-ignored", "HidesNoPayment",
			patch{"replica/absence.go", `position == 0 || position > q.answer.OperationsAt`, `true`}),
		simulated("absence-has-no-window", "StayWithinAWindow",
			patch{"replica/integrity/absence.go", ` && w.sentIDs < windowIDs`, ``}),
		simulated("absence-is-asked-too-late", "StayWithinAWindow",
			patch{"replica/integrity/absence.go", `a.host.Now()-q.since > a.crossCheck.lifetime/2`, `false`}),
		simulated("absence-is-asked-again-too-soon", "DoNotCongest",
			patch{"replica/integrity/absence.go", `2*q.window.replyTime, time.Duration(q.ids())*timePerID`, `0`}),
		mutant{
			name: "records-are-not-hashed", tests: []string{"./internal/execution/statemachine", "-run=BeforeItIsRecorded"},
			patches: []patch{{"execution/legacy/decide.go", `x.AddToHash(record)`, `_ = record`}},
		},
		mutant{
			name: "blocks-are-not-hashed", tests: []string{"./internal/execution/statemachine", "-run=FlipsInARunningPlan"},
			patches: []patch{{"execution/statemachine/execute.go", `	s.hash.add(uint64(x.open.Checksum()))`, `x.open.Checksum()`}},
		},
		mutant{
			name: "corrupt-plan-is-executed", tests: []string{"./internal/execution/statemachine", "-run=InAWaitingPlan"},
			patches: []patch{{"execution/statemachine/group.go", `!ready.plan.Intact()`, `false`}},
		},
		mutant{
			name: "key-is-computed-once", tests: []string{"./internal/execution/statemachine", "-run=AFlippedKey"},
			patches: []patch{{"storage/idindex/inserter.go", ` || k != keyOf(in.seed, id)`, ``}},
		},
	)
}
