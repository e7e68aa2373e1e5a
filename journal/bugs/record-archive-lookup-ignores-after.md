# `VERB_ARCHIVE_LOOKUPS` ignored `after`

**Status: fixed.** Found by an independent check of clients' records.

**How it showed.** With an `after` beyond the log's end, the verb called an id absent, where other look-ups answer `WRONG_LOG`. With a fresh `after`, it called a new id in doubt.

**Cause.** `session.lookUpInArchive` never read the field.

**Fix.** It treats the field as `VERB_LOOKUPS` does.

**Test.** `TestALookUpInTheArchiveHonoursAfter` in `internal/front/api`. `TestAfterReachesTheLookUpInTheArchive` in `internal/front` shows that the Go client and a front pass the field on.

**Cost.** None.
