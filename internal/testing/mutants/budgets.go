package main

// These mutants change no answer. Each adds the least work that the budgets must notice.
func init() {
	add := func(name string, change patch) {
		mutants = append(mutants, mutant{
			name: name, alone: true, tests: []string{"./internal/testing/budget", "-run=TestBudgets/one-transfer"}, patches: []patch{change},
		})
	}
	add("entry-costs-one-more-allocation", patch{"replica/sequencer/sequencer.go", `batches: batches}`, `batches: slices.Clone(batches)}`})
	add("entry-costs-one-more-message", patch{
		"replica/sequencer/answers.go", `offset += p.Count`,
		`s.sendResult(p, gateway.Result{Verdict: gateway.Proposed, Placement: gateway.Placement{Entry: entry, Offset: offset}}); offset += p.Count`,
	})
}
