package main

func init() {
	cached := func(name, pkg, test, file string) mutant {
		return mutant{name: name, tests: []string{pkg, "-run=" + test}, patches: []patch{{file, `|vfs.Recovering`, ``}}}
	}
	mutants = append(mutants,
		cached("log-trusts-the-page-cache", "./internal/storage/wal", "FailedSyncs", "storage/wal/files.go"),
		cached("hard-state-trusts-the-page-cache", "./internal/storage/wal", "FailedSyncs", "storage/wal/control.go"),
		cached("download-trusts-the-page-cache", "./internal/storage/blob", "FailedSync", "storage/blob/download.go"),
	)
}
