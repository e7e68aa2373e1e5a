# Status said "available" while every write was refused for its kept receipt

**Status: fixed.**

**Found by** [the last check of version 7](../checks/last-check-of-version-7.md), in seeds 7011 and 7012.

**How it showed.** The disks had room only for UUIDv7 ids, and the load had none. Nothing committed, and status exited with 0.

**Cause.** Status went by what the cluster would admit, and not by what became of the writes.

**Fix.** Once a replica has refused writes for space for two seconds while the log has not grown, status says "out of disk space". It still advises UUIDv7 ids. While such ids commit, the cluster is available.

**Test.** `TestKeptReceiptsStopUndatedIDsBeforeTheyFillTheDisks`. The two seeds were not run again.

**Cost.** None.
