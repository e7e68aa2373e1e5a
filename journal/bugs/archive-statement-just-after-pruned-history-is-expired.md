# A statement that began in the quiet time just before a pruned archive's first record got `EXPIRED`

**Status: open.** It remains only for a gap that an earlier release has written.

**How it showed.** It remained after [the fix for retained history](storage-statement-within-retention-called-expired.md). Every record that the statement needed was in the archive.

**Cause.** A gap recorded positions and no time, so nothing showed that the last pruned record was older than the statement's start.

**Fix.** A pruning stores that record's time with its gap. A search by time reads the gap, also from an earlier log.
A skip now stores the time too, which the log knows of its last thinned record.
The gap of e27a0155's pruning, or of a skip by a5bef346 or earlier, has no time. A statement from before the next record may need what such a gap covers, and is refused as before.

**Why the rest cannot be fixed.** Take two logs that differ only in the time of the last pruned record, a payment with a UUIDv7 in a closed second: just before the statement's start in one, and just after it in the other.
The first statement is whole, and the second lacks a payment. That time was stored in the segment and its descriptor, and e27a0155's pruning has deleted both. Such an id leaves no kept receipt, and a snapshot of version 5 has no time of an expired record.
So the two archives differ only in hashes, and a rule that served the first statement would serve the second with a payment missing. Begin such a statement at the error's `oldest` position instead.

**Test.** `TestAStatementMayBeginInTheQuietSpellAfterPrunedHistory` in `internal/archive/history`, and `TestAPruningRecordsTheTimeOfItsLastRecord` in `internal/replica/archiver`.
`TestAStatementMayNotBeginInTheQuietSpellAfterAnEarlierReleasesPruning` shows the refusal, and `TestAWholeStatementIsServedAfterAnEarlierReleasesPruning` is expected to fail. For a skip, see `TestASkipRecordsTheTimeOfItsLastRecord`.

**Cost.** Three more requests for a time just before the archive's first record.
