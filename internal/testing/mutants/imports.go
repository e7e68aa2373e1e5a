package main

// These mutants let a retry land in another space of ids, or misread imported history.
func init() {
	add := func(name, pkg, test string, change patch) {
		mutants = append(mutants, mutant{name: name, tests: []string{"./internal/" + pkg, "-run=" + test}, patches: []patch{change}})
	}
	add("renewal-changes-the-space-of-ids", "server/pki", "ARenewalMayChange", patch{"server/pki/credentials.go", ` && id.Role.SharesIDsWith(next.Role)`, ``})
	add("imported-payment-is-no-partys", "archive/importer", "StoredAsTheRequest", patch{"archive/importer/importer.go", `Importer(e.party)`, `Importer(0)`})
	add("import-splits-a-thousand", "archive/importer", "TheFirstBadLine", patch{"archive/importer/csvfile/numbers.go", `if isSum(number) &&`, `if false && isSum(number) &&`})
	add("import-hides-a-row-without-a-date", "archive/importer", "TheFirstBadLine", patch{"archive/importer/payments.go", `h.hasADate, h.hasALeg`, `h.hasADate`})
	add("import-drops-a-carriage-return", "archive/importer", "AsSpreadsheets", patch{"archive/importer/csvfile/reader.go", `parts[j] += "\r"`, `parts[j] += ""`})
	add("imported-date-is-local-midnight", "archive/importer", "KeptOrRefused", patch{"archive/importer/times.go", `[]time.Time{day, earliest}`, `[]time.Time{earliest}`})
	add("import-is-traffic", "archive/importer", "IsNoTraffic", patch{"execution/statemachine/growth.go", `max(snap.applied.Age-paceWindow, time.Millisecond)`, `snap.applied.Age - paceWindow`})
	add("imported-day-lies-in-one-segment", "archive/history", "AnImportedDay", patch{"archive/history/point.go", `!first[0].MayBeImported()`, `len(first) > 0`})
	add("restore-cuts-an-imported-day", "archive/history", "AnImportedDay", patch{"archive/target.go", `v.SearchTime(ctx, at, sideBySide)`, `v.SearchTime(ctx, at-1, sideBySide)`})
}
