package main

func init() {
	request := func(name string, change patch) mutant {
		return mutant{name: name, tests: []string{"./internal/replica", "-run=FlippedBitIn"}, patches: []patch{change}}
	}
	mutants = append(mutants,
		request("corrupt-write-is-shortened", patch{"statemachine/gateway.go", `shortSum ^ syndrome`, `shortSum ^ syndrome&0`}),
		request("corrupt-write-leaves-the-precheck", patch{"gateway/precheck.go", `rest.checksum ^= q.checksum.Syndrome(q.ops)`, ``}),
		request("corrupt-write-joins-a-batch", patch{"gateway/forward.go", ` ^ req.checksum.Syndrome(req.ops)`, ``}),
		mutant{
			name: "corrupt-result-is-sent", tests: []string{"./internal/api", "-run=FlippedBitInPassing"},
			patches: []patch{{"api/session.go", `if !r.intact() {`, `if false {`}},
		},
	)
}
