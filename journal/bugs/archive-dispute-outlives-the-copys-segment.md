# A sound archive was refused after a copy's segment had been moved away

**Status: fixed.** Found by [an independent check](../checks/check-of-hashes-and-backups.md).

**How it showed.** A test copy's segment lay in the bucket, and reached beyond the log's end. The operator moved it away, and backups went on. But `archive verify` still named that segment. In a test, archiving then stopped for good once those positions were thinned.

**Cause.** The log had recorded a dispute, which counted until the log had verified the segment's *last* position. A quiet log may not get there for days.

**Fix.** A dispute ends for a branch that has verified its *first* position. No branch gets that far while the foreign segment is in place.

**Test.** `TestADisputeEndsOnceTheCopysSegmentIsMovedAway`, in `internal/replica/archiver`.

**Cost.** None. The commands still warn that two branches have used the archive.
