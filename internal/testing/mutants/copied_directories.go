package main

// A copy of a data directory has no history, and only a move keeps it.
func init() {
	mutants = append(mutants, []mutant{
		{name: "copy-keeps-its-history", tests: []string{"./internal/testing/sim", "-run=NothingExposes"}, patches: []patch{{"storage/wal/binding.go", `err == nil && copied {`, `err == nil && copied && false {`}}},
		copyMutant("copy-by-hard-links-passes", "ACopyOfAnyBoundFile", patch{"storage/wal/binding.go", `otherControl || otherDir ||`, `otherControl || otherDir && false ||`}),
		copyMutant("copy-writes-through-hard-links", "ACopyByHardLinks", patch{"storage/wal/binding.go", `if id.Linked {`, `if id.Linked && false {`}),
		copyMutant("copy-of-the-newest-file-passes", "ACopyOfAnyBoundFile", patch{"storage/wal/binding.go", ` || differ(b.newestBorn, present.newestBorn)`, ``}),
		copyMutant("copy-on-another-volume-passes", "AnImageOnAnotherVolume", patch{"storage/wal/binding.go", ` || differ(b.volume, present.volume)`, ``}),
		copyMutant("copy-in-place-passes", "WrittenOverTheOriginal", patch{"storage/wal/binding.go", `err = c.replaceFile()`, `err = c.rebind()`}),
		copyMutant("copy-over-a-retired-disk-passes", "WrittenOverTheOriginal", patch{"storage/wal/binding.go", `return c.renew()`, `return c.rebind()`}),
		copyMutant("copy-in-place-passes-until-a-stop", "ExposedAfterAMinute", patch{"storage/wal/renewal.go", `return l.control.renew()`, `return nil`}),
		copyMutant("copy-of-older-entries-passes", "UnderASealedControlFile", patch{"storage/wal/renewal.go", `last >= 0 {`, `last >= 0 && false {`}),
		copyMutant("copy-is-bound-by-a-renewal", "AStopBindsNoCopy", patch{"storage/wal/renewal.go", ` && id.Born == c.binding.controlBorn`, ` && id.Born != 0`}),
		{name: "copy-is-founded", tests: []string{"./internal/testing/sim", "-run=NoFoundingOnACopy"}, patches: []patch{{"consensus/vsr/founding.go", `if report.Copied {`, `if report.Copied && false {`}}},
		moveMutant("move-gives-a-copy-history", patch{"storage/move/move.go", `copied || err != nil {`, `copied && false || err != nil {`}),
		moveMutant("move-finishes-any-attempt", patch{"storage/move/move.go", `if begun == decided {`, `if begun != "" {`}),
		moveMutant("move-leaves-the-original-its-history", patch{"storage/move/move.go", `wal.Retire(m.From)`, `wal.Rebind(m.From)`}),
	}...)
}

func copyMutant(name, test string, change patch) mutant {
	return mutant{name: name, tests: []string{"./internal/storage/wal", "-run=" + test}, patches: []patch{change}}
}

func moveMutant(name string, change patch) mutant {
	return mutant{name: name, tests: []string{"./internal/storage/move"}, patches: []patch{change}}
}
