package main

// These mutants break the rules by which the API and the client serve transactions, holds, amendments and cuts.
func init() {
	add := func(name, pkg, test string, change patch) {
		mutants = append(mutants, mutant{name: name, tests: []string{pkg, "-run=" + test}, patches: []patch{change}})
	}
	add("any-writer-amends", "./internal/front/api", "AWritersAmendment", patch{"execution/ledger/request.go", `&& !client.Admin`, `&& false`})
	add("old-reader-gets-a-new-kind", "./internal/front/api", "AnOldReader", patch{"front/api/understands.go", `understands < versionOf(r)`, `false`})
	add("one-decoding-is-trusted", "./internal/front/api", "ItsIDFlipsAsItIsDecoded", patch{"front/api/decodetwice.go", "\t\treturn corruptRequest()", "\t\treturn nil"})
	add("waiting-body-is-trusted", "./internal/front/api", "ItsIDFlipsAsItIsDecoded", patch{"front/api/request.go", `checksumOfChunks(body) != received`, `checksumOfChunks(body) != received && false`})
	add("late-replica-denies-a-cut", "./internal/front/api", "ACutIsMissing", patch{"front/api/cut.go", "{q.id}})\n\tif err != nil {", "{q.id}})\n\tif false {"})
	add("hold-at-the-epoch-pays", "./client", "NoMistakeTurnsAHold", patch{"front/streamcodec/deadline.go", `!expires.After(time.Unix(0, 0))`, `expires.Before(time.Unix(0, 0))`})
}
