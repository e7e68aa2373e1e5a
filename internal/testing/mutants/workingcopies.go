package main

// These mutants drop the checks of a replica's working copies of a call.
func init() {
	add := func(name, pkg, test string, changes ...patch) {
		mutants = append(mutants, mutant{name: name, tests: []string{"./internal/" + pkg, "-run=" + test}, patches: changes})
	}
	add("flipped-since-is-forwarded", "replica", "AWriteWithAFlippedBitInItsSince",
		patch{"replica/gateway/since.go", ` ^ ledger.Checksum(b.sinceCheck.Syndrome(b.since))`, ``}, patch{"replica/gateway/since.go", `ledger.Checksum(syndrome)`, `ledger.Checksum(syndrome & 0)`})
	add("flipped-since-is-proposed", "replica/sequencer", "FlipsInTheQueue", patch{"replica/sequencer/sequencer.go", `p.AfterSyndrome() != 0`, `false`})
	add("flipped-after-is-accepted", "replica", "AForwardWithAFlippedBit", patch{"replica/sequencer/sequencer.go", ` || m.AfterSyndrome() != 0`, ``})
	add("flipped-since-is-looked-up", "replica", "ALookUpWithAFlippedBitInItsSince", patch{"replica/read.go", `q.SinceCheck.Syndrome(q.Since) != 0`, `false`})
	add("flipped-position-is-answered", "replica", "ALookUpWithAFlippedBitInItsSince", patch{"replica/read.go", `q.answer.sealPositions()`, ``})
	add("flipped-statement-goes-on", "archive/history", "AFlippedBitInAStatement", patch{"archive/history/transit.go", `s.checksums.progress != s.progressChecksum()`, `false`})
}
