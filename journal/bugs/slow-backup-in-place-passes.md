# A backup that reads the stamp after the last write passes, although its log is older

**Status: open.** No fix has been tried yet.

**Found by** an independent check of [the stamp](../a-stamp-in-the-data-directory.md).

**How it shows.** A backup of running replicas read the watermark and the log, and then `wal/stamp`, as tar does on XFS. Payments came in between, and none afterwards.
Restored in place on all five, it served under the same log id without 30 of 40 payments, in three runs of three. One payment after the backup exposes it. a5bef346 has the bug too.

**Cause.** The stamp proves only that its own file was not put back, and an idle replica never renews it.

**Fix to try.** Store the committed point in the stamp, and count the disk as a copy if its log lacks that point.

**Test.** `TestABackupThatReadsTheStampAfterTheLastWriteCountsAsACopy` in `internal/replica` is expected to fail.
