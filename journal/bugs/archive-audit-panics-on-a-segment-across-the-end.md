# A test copy's segment made the audit panic, if the log held no record

**Status: fixed.** A test of [another fix](archive-test-copys-bucket-at-the-same-url-is-served.md) found it.

**How it showed.** All of a log's history had expired, and the bucket had another branch's segment that began before the log's end and ended after it. The audit panicked with an index out of range.

**Cause.** The comparison assumed that the checkpoint has a segment for any position before its end.

**Fix.** A segment with nothing to compare counts as ahead of the log.

**Test.** `TestAnotherBranchsSegmentMaySpanTheEndOfALogThatHoldsNoRecord`, in `internal/replica/archiver`.

**Cost.** None.
