package main

// The migration of format 1.
func init() {
	tests := []string{"./internal/archive/migrate"}
	mutants = append(mutants, []mutant{
		{name: "migration-takes-a-shorter-log", tests: tests, patches: []patch{{"archive/migrate/choose.go", `case best != own:`, `case false:`}}},
		{name: "migration-needs-no-quorum", tests: tests, patches: []patch{{"archive/migrate/choose.go", `case heard.Len() < quorum:`, `case false:`}}},
		{name: "migration-skips-a-damaged-entry", tests: tests, patches: []patch{{"archive/migrate/format1/log.go", `case damage == nil:`, `case false:`}}},
		{name: "migration-misplaces-checkpoints", tests: tests, patches: []patch{{"archive/migrate/format1/log.go", `cost += shortFormSavingBytes`, ``}}},
		{name: "migration-frees-ids", tests: tests, patches: []patch{{"archive/migrate/migrate.go", `unlimited.RetainBytes, unlimited.RetainAge = 0, 0`, ``}}},
		{name: "half-migrated-directory-starts", tests: tests, patches: []patch{{"storage/datadir/migration.go", `return ErrMigrating`, `return nil`}}},
	}...)
}
