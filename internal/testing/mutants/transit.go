package main

func init() {
	request := func(name string, change patch) mutant {
		return mutant{name: name, tests: []string{"./internal/replica", "-run=FlippedBitIn"}, patches: []patch{change}}
	}
	stream := func(name string, change patch) mutant {
		return mutant{name: name, tests: []string{"./internal/front/api", "-run=TestFlipped"}, patches: []patch{change}}
	}
	mutants = append(mutants,
		stream("corrupt-fields-are-accepted", patch{"front/api/session.go", `ok && !s.acceptFields(request)`, `ok && !s.acceptFields(request) && false`}),
		stream("corrupt-fields-reach-the-client", patch{"../client/internal/balancer/connection.go", `return ErrCorruptResponse`, `return nil`}),
		stream("waiting-write-is-trusted", patch{"front/api/session_writes.go", `!fieldsIntact(request)`, `false`}),
		stream("waiting-read-is-trusted", patch{"front/api/session_reply.go", `!requestIntact(r.request)`, `false`}),
		stream("waiting-query-is-trusted", patch{"front/api/session_reads.go", `DeepEqual(query, again)`, `DeepEqual(again, again)`}),
		stream("waiting-page-is-trusted", patch{"front/api/session_reads.go", `r.pageSum = r.sumOfPage()`, ``}),
		stream("id-of-a-page-is-trusted", patch{"front/api/seen.go", `sumOfIDs() != asked`, `sumOfIDs() != asked && false`}),
		request("corrupt-write-is-shortened", patch{"execution/ledger/shorten.go", `shortSum ^ syndrome`, `shortSum ^ syndrome&0`}),
		request("corrupt-write-leaves-the-precheck", patch{"replica/gateway/divide.go", `r.checksum ^= syndrome`, `_ = syndrome`}),
		request("corrupt-write-joins-a-batch", patch{"replica/gateway/forward.go", ` ^ req.checksum.Syndrome(req.ops)`, ``}),
		mutant{
			name: "corrupt-advice-is-accepted", tests: []string{"./internal/front/streamcodec", "-run=CoverEveryField"},
			patches: []patch{{"front/streamcodec/checksum.go", `advice.GetNext(), `, ``}},
		},
		mutant{
			name: "corrupt-result-is-sent", tests: []string{"./internal/front/api", "-run=FlippedBitInPassing"},
			patches: []patch{{"front/api/session_reply.go", `if !r.intact() {`, `if false {`}},
		},
	)
}
