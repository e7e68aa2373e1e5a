# `archive prune --before TIME` deleted what a restore to that time needed

**Status: fixed.**

**Found by** an independent check of the archive.

**How it showed.** A log was quiet from the time until its history had expired. After the pruning, the restore failed with "that time is not in the archive", and the payments that had been retained then were gone.

**Cause.** The time became a position, and the pruning kept the last snapshot at that position, whatever its time. Also, only a record counted as proof of the position at a time, so a time at which nothing was retained could not be restored.

**Fix.** A target resolves to an `archive.Point`, which keeps its time. Pruning and restore both ask `SnapshotsUpTo` for the snapshot of a point. That snapshot also proves the position.

**Test.** `TestPruningBeforeATimeKeepsTheRestoreToThatTime`.

**Cost.** A plan reads a few more descriptors.
