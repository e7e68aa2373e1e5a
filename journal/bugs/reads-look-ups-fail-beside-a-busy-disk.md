# Look-ups failed while a copy, a merge or an overload kept the disk busy

**Status: fixed.** The runs of `sale` on a disk, and of an overload on capped volumes, found it.

**How it showed.** `sale` failed from 23,000 to 870,000 reads during its rebuild. With three times as many transfers offered as the volumes could store, a fifth to a quarter of all reads failed.
Every failure was a look-up that was refused as `OVERLOADED`, although memory held the answer to five in six of them.

**Causes.**

1. All look-ups shared one queue, so those in memory waited behind those on the disk, and were refused with them.
2. A job had 16 reads in flight, and took at most 128 ids once the disk was slow. So the lane's throughput fell in proportion as other work lengthened the disk's queue.
3. Under overload only 256 ids could be pending. That counted the ids in memory, and those that waited for execution, which then lags by some hundred milliseconds.

**Fix.** A look-up goes to the disk's own queue only if memory cannot answer it, and counts there only with the ids that need the disk. A job's reads all overlap, unless they delay another certificate's commits.
The limit of 256 is gone. [The design's entry](../reads-beside-a-busy-disk.md) has the measurements.

**Tests.** `TestAStalledDiskFailsNoLookUpThatMemoryCanAnswer`, `TestADeepLookUpWaitsForTheDiskAsOftenAsOneIDDoes` and `TestLookUpsGoOnWhileWritesAreRefused` each fail without their part of the fix.

**Cost.** Each id is sought in the index's memory once more, and a look-up on the disk takes one more job.
