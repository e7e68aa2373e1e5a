# A replica on a disk barely above its headroom stayed full after retention was lowered

**Status: fixed.** The fault was in the test, and the product has not changed: the disk was smaller than the data that the cluster must keep.

**Who found it.** A review of the tests found that two scenarios had come to enlarge that disk just before they demand the recovery.

**How it showed.** In `hostile/barely-enough-disk` and `hostile/no-ballast`, a disk of 80 MB fills, and retention is then lowered to 28 MB. Before version 5, the replica then caught up within 10 s.
Now it stays full, unless its disk grows.

**Cause.** Six in ten of those ids leave [kept receipts](../kept-receipts-are-thinned-segments.md), which no retention frees. A sound replica then holds 59 MB of blobs and 23 MB of index, apart from its log and its floor.
As a control, the small replica of `barely-enough-disk` was wiped after retention had been lowered. It did not fit in 80 MB either. Only dropping receipts could make it fit, and then their ids could pay twice.

The review had also seen [80 MB fail with UUIDv7 ids](../checks/review-of-the-tests-for-version-5.md). That did not repeat: in one run of `barely-enough-disk` with only such ids, the replica voted 4.6 s after retention was lowered.
So the earlier failure has no known cause.

**Test.** `TestLowerRetentionAloneFreesASmallDisk` demanded that the data fit in 80 MB, and is gone. In its place, `TestLowerRetentionFreesADiskAsSmallAsABlankReplicaNeeds` enlarges a simulated disk in steps of 256 KiB,
and demands that the full replica serve as soon as a blank one does. `TestAFullReplicaCatchesUpOnTheSameDiskIfNoReceiptsAreKept` covers UUIDv7 ids.

**Cost.** None.
