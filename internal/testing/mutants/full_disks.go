package main

// These mutants break a rule by which a full disk has a way on, or by which a lost file of the log is noticed.
func init() {
	add := func(name, pkg, run, file, old, new string) {
		mutants = append(mutants, mutant{name: name, tests: []string{pkg, "-run=" + run}, patches: []patch{{file, old, new}}})
	}
	add("move-spends-the-only-label", "./internal/storage/move", "CompletelyFull", "storage/datadir/move.go", `spare = labelNames[0]`, `spare = labelNames[1]`)
	add("cut-has-no-surcharge", simulator, "ACutThatDoesNotFit", "execution/ledger/cost.go", `s.DiskBytes += cutBytes`, `s.DiskBytes += 0 * cutBytes`)
	add("refused-cut-takes-payments-with-it", "./internal/replica", "TakesNoOtherWrite", "replica/gateway/forward.go", `len(b.requests) > 1 && !b.inDoubt`, `false`)
	add("checkpoint-begins-without-room", simulator, "WaitsWithACut", "replica/upkeep/maintenance.go", `MayFlush(stored.NextStateBytes)`, `MayFlush(0)`)
	add("renamed-log-is-written", "./internal/storage/wal", "RenamedWhileOpen", "storage/wal/wal.go", `if l.misplaced(file) {`, `if l.misplaced(file) && false {`)
}
