# Transactions of many legs took gigabytes on every replica, again after each restart

**Status: fixed.**

**How it showed.** An independent check of storage sent 70,000 transactions of 256 legs, 78 MB in all. Each replica grew to 3 GB. With 2 GiB each, all crashed, and crashed again after a restart with no client.

**Cause.** A posting list of level 0 covers 65,536 positions, whatever they hold, and so up to 33 million postings. The collector sorted all of them in memory, in one step. The finished lists, of up to several hundred megabytes each, then stayed in memory until 32 could be merged. The archive's lists did the same.

**Fix.** The collector holds at most 16 postings for each position. If a range has more, it reads the range again for the next keys, in steps of about a million postings, and hands out pages as they are ready. A list of over 2 MiB goes to a file, or to the bucket, and not into memory.

| Other option | Why not |
|---|---|
| Give a dense range no list | No wider list could ever cover it, and statements would scan the costliest records. |
| Sort short runs, and merge them | That takes linear time. But it gives other rows under the same name in the bucket, where two builds may both write. It also needs temporary space, which the archive's builder lacks. |

**Tests.** `TestWideRecordsAreListedInBoundedMemoryAndSteps` held 1,326 MiB before, and allows 96. `TestALargeLeafIsAFileWithTheBytesOfASingleSort`, `TestALargeLeafGivesWayToAFullDiskAndToExpiry` and `TestLargeLeavesWaitInTheBucketAndNotInMemory` cover the stored lists.

**Cost.** Records that average over eight legs are read more often in the background: about 40 times if all have 256 legs.
