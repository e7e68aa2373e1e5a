# A backup that reads the stamp after the last write passes, although its log is older

**Status: fixed.**

**Found by** an independent check of [the stamp](../a-stamp-in-the-data-directory.md).

**How it shows.** A backup of running replicas read the watermark and the log, and then `wal/stamp`, as tar does on XFS. Payments came in between, and none afterwards.
Restored in place on all five, it served under the same log id without 30 of 40 payments, in three runs of three. One payment after the backup exposes it. a5bef346 has the bug too.

**Cause.** The stamp proves only that its own file was not put back, and an idle replica never renews it.

**Fix.** The stamp also holds the view and the commit that the disk has reached. A disk that falls short of either has gone back, and so counts as blank. So [every order of reading](../a-stamp-in-the-data-directory.md#the-order-in-which-a-backup-reads) is exposed.
With the stamp read last, the finder's script now ends with five disks that are `gone back`, which serve nothing.

**Tests.** `TestABackupThatReadsTheStampAfterTheLastWriteHasGoneBack` and `TestABackupInPlaceIsExposedWheneverItReadsEachFile` in `internal/replica`, and `stamp_test.go` in `internal/storage/wal`.

**Cost.** One more stamp at each start, off the commit path. A log whose last write is damaged after it was stamped loses its history, where without a watermark that damage passed for a power cut.
