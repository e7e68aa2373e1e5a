# A repair marked lost history as given up, and verification then passed

**Status: fixed.**

**How it showed.** An independent check of the archive deleted the descriptor just before the oldest retained position, and ran `archive repair`. Verification passed, and readers were told that two payments had expired.

**Cause.** A repair resets the log's progress. The next batch took all that followed the last listed descriptor for history that had expired unarchived, and wrote a gap.

**Fix.** A repair first records the log's progress in the bucket. No batch writes a gap below the furthest position that the bucket shows any trace of. That covers an emptied bucket, and `set archive off` followed by the same URL. The command lists what is still lost, and exits with 0 since the cluster has done its part. A pruning is the one way to give such history up, and its plan names that history. [The decision](../absence-in-the-archive.md) has the options, and the limits.

**Test.** `TestARepairGivesUpNoLostHistory` and `TestAPruningGivesUpWhatIsLostBeforeItsPoint` in `internal/replica/archiver`, and `archive_losses.txtar`.

**Cost.** Verification and reads of lost history fail until the objects are put back or pruned.
