package main

// The promise check plants this mutant. With log-is-not-synced, the control file names a file of the log that a power
// cut leaves blank. Each replica then knows of its loss, and the cluster stalls. Here the control file hides the loss.
func init() {
	mutants = append(mutants, mutant{name: "log-is-not-synced-or-recorded", patches: []patch{
		{"storage/wal/wal.go", `if err := syncNamed(file); err != nil {`, `if err := error(nil); err != nil {`},
		{"storage/wal/wal.go", `state.newestFile != file.number || state.newestBytes != fileSize {`, `false {`},
	}})
}
