# A test copy's segment outside the verified history made reads call intact history expired

**Status: fixed.** An independent check of the archive found the first case, and a search for the same mistake found the others.

**How it showed.** A test copy's objects were added to the real bucket, and nothing was overwritten. Reads of intact history then got `EXPIRED`, which is final:

- by time, if the copy had written more positions than the log had archived;
- by time, if the copy had a segment in a range that the log had skipped;
- by position, just after a skipped range, if a segment of the copy began within that range and ended after it.

**Cause.** Signatures were judged only within verified history, because no record is read elsewhere. But the search by time probes other segments too. It believed the copy's early times, and so passed over the log's own segments.
In the third case, the first listed name decided that a position was skipped, although a later name was the log's own segment with that position.

**Fix.** The search takes no time from a descriptor that only other branches have signed. It passes over such a segment in a skipped range, and takes one beyond the progress for the end of the archive.
A verified segment that has a position is preferred to any other name.

A descriptor that is not signed, or whose signature the log cannot judge, is still believed: see [the open cases](archive-test-copys-bucket-at-the-same-url-is-served.md).

**Test.** `TestASearchByTimeBelievesNoCopysSegmentBeyondTheProgress`, `TestASearchByTimeBelievesNoCopysSegmentInASkippedRange` and `TestACopysSegmentThatOutlastsASkippedRangeHidesNothingAfterIt` in `internal/replica/archiver`.
The case that first showed the bug gives the right answers at three real replicas.

**Cost.** None unless another branch's segments are in the bucket.
