# A test copy's payments were served for history that was pruned before the upgrade

**Status: fixed.** Found by [an independent check](../checks/check-of-hashes-and-backups.md).

**How it showed.** A cluster of 862f73da pruned its archive, was upgraded, and was later restored. A test copy's objects were then mixed into the bucket. Reads of the pruned positions returned the copy's payments. A restore to such a position took them too.

**Cause.** No backfill can give hashes to segments that are gone. Only signatures judged those positions, and a log forgets old signatures and knows none of its predecessors'.

**Fix.** From cluster version 7, reads and restores refuse a segment that has no hash and lies in a gap of its own archive. The read fails, and does not call that history expired, since the gap too may be a copy's.

**Test.** `TestNoCopysSegmentIsServedForHistoryThatWasPrunedBeforeTheUpgrade`, in `internal/replica/archiver`.

**Cost.** A log that lacks some hashes lists its gaps when it looks for such a segment. Whoever undoes an old pruning from the bucket's versions must also delete its gap, as the error says.
