# `backup` and `archive repair` succeeded although the archive was damaged

**Status: fixed.**

**How it showed.** With one flipped bit in a file of kept receipts, `backup` exited with 0 and `restore` failed. After a pruning, no snapshot could be restored. `archive repair` exited with 0 while an older snapshot's manifest was lost, and on a bucket with a copy's objects, both of which `archive verify` rejects.

**Cause.** A snapshot took older blobs over if their last bytes existed. The archiver had its own list of what a restore needs, and the repair had its own, shorter, list of what can be wrong.

**Fix.** [A snapshot counts only if a restore to it would succeed](../a-backup-means-a-restore.md). The repair ends with the checks of `archive verify`, without the execution.

**Test.** `TestABackupOrARepairSucceedsOnlyIfARestoreWould`, in `internal/replica/archiver`, harms each object in seven ways and compares the verdict with a real restore's. `archive.txtar` has the exit codes.

**Cost.** The cluster downloads all that it retains once in each `scrub_period`. A repair downloads the whole archive.
