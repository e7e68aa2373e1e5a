package main

// These are the mutants of the recycling of segments' files.
func init() {
	tested := func(name, test, file, old, replacement string) mutant {
		return mutant{name: name, tests: []string{"./internal/storage/blob", "-run=" + test}, patches: []patch{{"storage/blob/" + file, old, replacement}}}
	}
	mutants = append(mutants,
		tested("recycled-file-may-regain-its-old-name", "WhileAFileIsRecycled", "recycle.go", `err := s.fs.SyncDir(dir); err`, `err := error(nil); err`),
		tested("recycled-file-has-a-reader", "AnybodyCanRead", "recycle.go", `|| file.Exclusive()`, `|| file != nil`),
		tested("recycled-file-keeps-its-tail", "EndsAsANewOne", "write.go", `err == nil && size > w.written`, `err == nil && size < 0`),
	)
}
