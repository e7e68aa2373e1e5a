# After a partition, a replica reported its sound disk as damaged

**Status: fixed.**

**Who found it.** An independent check of storage, in 4 of 24 long runs with faults.

**How it showed.** A former primary rejoined, logged up to 23 files as damaged, and counted their repair. That raises the alert for a failing disk.

**Cause.** The replica began a copy, and deleted the segments that its target had expired. The log then overtook the copy, so the replica needed those segments again.
Nothing told them from files that the disk had lost.

**Fix.** A segment's mark says whether it was deleted on purpose. Such a segment is fetched again, but is neither logged nor counted as a repair. Until it is back, status still lists it among the files that await repair.

**Tests.** `TestSegmentsThatAnAbandonedCopyReleasedAreNotTakenForDamage` and `TestAReleasedSegmentIsFetchedAgainButIsNoSignOfABadDisk`.

**Cost.** None.
