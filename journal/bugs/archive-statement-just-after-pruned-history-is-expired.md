# A statement that began in the quiet time just before a pruned archive's first record got `EXPIRED`

**Status: partly fixed.**

**How it showed.** It remained after [the fix for retained history](storage-statement-within-retention-called-expired.md). Every record that the statement needed was in the archive.

**Cause.** A gap recorded positions and no time, so nothing showed that the last pruned record was older than the statement's start.

**Fix.** A pruning stores that record's time with its gap. A search by time reads the gap, also from an earlier log.
The gap of a skip, or of a pruning by an earlier release, has no time. A statement from before the next record may need what such a gap covers, and is refused as before.

**Test.** `TestAStatementMayBeginInTheQuietSpellAfterPrunedHistory` in `internal/history`, and `TestAPruningRecordsTheTimeOfItsLastRecord` in `internal/replica/archiver`.
`TestAStatementMayBeginInTheQuietSpellAfterAnEarlierReleasesPruning` shows what remains, and is expected to fail.

**Cost.** Three more requests for a time just before the archive's first record.
