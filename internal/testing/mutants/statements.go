package main

// These are the mutants of statements, posting lists and old reads.
func init() {
	tested := func(name, pkg, test, file, old, replacement string) mutant {
		return mutant{name: name, tests: []string{"./internal/" + pkg, "-run=" + test}, patches: []patch{{file, old, replacement}}}
	}
	mutants = append(mutants,
		tested("list-of-another-history-is-adopted", "storage/postings", "ARestartAdopts", "storage/postings/files.go", `useful = stamp == d.Stamp`, `useful = stamp != 0`),
		tested("one-peer-passes-a-list-on", "replica/rebuild", "PassOnAWrongList", "replica/rebuild/lists.go", `minListOffers = 2`, `minListOffers = 1`),
		tested("downloaded-list-is-not-verified", "replica/rebuild", "ListsAreDownloaded", "storage/postings/download.go", `d.PieceSize(piece)/PageBytes); err != nil {`, `d.PieceSize(piece)/PageBytes); false && err != nil {`),
		tested("list-is-not-verified", "storage/postings", "ADamagedList", "storage/postings/list.go", `; l.checksum(first+i, page) !=`, `; false && l.checksum(first+i, page) !=`),
		tested("new-list-is-not-audited", "storage/postings", "Flips", "storage/postings/audit.go", `a.failed || a.digest+d.digest() != d.Digest`, `a.failed`),
		tested("records-are-decoded-once", "storage/postings", "DecodedRecord", "storage/postings/collector.go", `c.offered++`, `c.offered++; if c.digesting { return }; c.digest += digestOfSums(weightOf(key), sums) + digestOfPosition(weightOf(key), at)`),
		tested("decoded-block-is-not-checked-again", "archive/history", "AVerifiedBlock", "archive/history/source.go", `!b.Intact()`, `false`),
		tested("unaudited-part-is-stored", "archive/history/archived", "ASecondBuilder", "archive/history/archived/upload.go", `xxh3.Hash(part) != u.hashes[u.parts]`, `false`),
		tested("audit-checks-only-the-digest", "storage/postings", "Flips", "storage/postings/audit.go", `a.failed = true`, `a.failed = false`),
		tested("statement-need-not-add-up", "archive/history", "AListThatContradicts", "archive/history/statement.go", `!s.balanced()`, `false`),
		tested("expired-time-gives-a-short-statement", "archive/history", "StatementsAgree", "archive/history/point.go", `v.checkEarlier(found-1, time)`, `nil`),
		tested("pruned-time-is-a-later-one", "archive/history", "APrunedTime", "archive/history/point.go", `records[0].Time >= time`, `records[0].Time < 0`),
		tested("gap-proves-that-an-id-never-ran", "archive/history", "AGapInTheArchive", "archive/history/lookup.go", `!l.coveredAfter.After(statemachine.ClosedAfter(id.ID))`, `id.ID != (ledger.ID{})`),
		tested("lost-descriptor-is-a-gap", "archive/history", "ALostDescriptor", "archive/absence.go", `Holes(owed, own.Gaps)`, `Holes(owed, []Range{absent})`),
		tested("empty-bucket-is-believed", "archive/history", "AnOutage", "archive/history/archived/reader.go", `cmp.Or[error](r.checkGivenUp(p, noSegment), `, `cmp.Or[error](nil, `),
		tested("party-gets-a-page-read-ahead", "front/api", "APageThatIsReadAhead", "front/api/statement_ahead.go", `key.reader.party != 0 || `, ``),
		tested("hidden-hold-goes-unnoticed", "execution/ledger", "AScanOfHolds", "execution/ledger/holdsearch.go", `if naming != 0 {`, `if naming < 0 {`),
		tested("corrupt-leg-reaches-a-reader", "archive/history", "ACorruptID", "execution/statemachine/read.go", `snap.accounts.Corruption(); err != nil {`, `snap.accounts.Corruption(); false {`),
	)
}
