# After a partition, a replica reported its sound disk as damaged

**Status: fixed.**

**Who found it.** An independent check of storage, in 4 of 24 long runs with faults.

**How it showed.** A former primary rejoined, logged up to 23 files as damaged, and counted their repair. That raises the alert for a failing disk.

**Cause.** The replica began a copy, and deleted the segments that its target had expired. The log then overtook the copy, so the replica needed those segments again.
Nothing told them from files that the disk had lost.

**Fix.** A segment's mark says whether it was deleted on purpose. Such a segment is fetched again, but is neither logged nor counted as a repair. Status and the metrics leave it out of the damaged files, which they did not at first.

**Tests.** `TestSegmentsThatAnAbandonedCopyReleasedAreNotTakenForDamage` and `TestAReleasedSegmentIsFetchedAgainButIsNoSignOfABadDisk`. Both fail without the fix. The original script saw no damage in 76 partitions, which is weak evidence for so rare a race.

**Cost.** None.
