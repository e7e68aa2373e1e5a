# A statement that begins in the quiet time just before a pruned archive's first record gets `EXPIRED`

**Status: open.**

**How it showed.** It remained after [the fix for retained history](storage-statement-within-retention-called-expired.md). Every record that the statement needs is in the archive.

**Cause.** A gap records positions and no time, so nothing shows that the last pruned record is older than the statement's start.

**Fix to try.** Store that record's time with the gap. Until then, begin at the position that the error names.

**Test.** `TestAStatementMayBeginInTheQuietSpellAfterPrunedHistory`, in `internal/history`, is marked as expected to fail.

**Cost.** None yet.
