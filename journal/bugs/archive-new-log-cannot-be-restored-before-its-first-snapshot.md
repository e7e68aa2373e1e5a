# A restored or salvaged log could not be restored to a point before its first snapshot

**Status: fixed.**

**Found by** the test that restores random histories to random points.

**How it showed.** A log with expired history was restored while its bucket was away, and took payments. After a `backup`, a restore to any of those payments but the last failed: "positions 1 to 62 were pruned or never archived". The bucket held them all.

**Cause.** A restore started only from a snapshot of its own log, or from the empty log.

**Fix.** It may also start from an earlier log's snapshot from before the fork, and redo the records of both logs. This first fix [failed after an upgrade or a pruning](archive-upgraded-log-cannot-be-restored-before-its-first-snapshot.md).

**Test.** `TestANewLogIsRestoredToAPointBeforeItsFirstSnapshot` and `TestARestoreGivesTheStateAtItsPointInAnyHistory`.

**Cost.** None.
