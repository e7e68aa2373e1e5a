# A replica that caught up on a nearly full disk could stop for lack of space

**Status: fixed.** Found by [the work on slow rebuilds](storage-catching-up-frees-no-space.md). It showed only in the simulator, and lost no write.

**How it showed.** A slow rebuild with random ids ran on a disk of 17 MiB. The replica stopped with "no space left on device", although no other program used its disk.

**Cause.** The first guess was a margin that is too small for thinnings. A trace of each directory's size showed instead that the same free bytes were granted twice: to the entries that the replica pulls, and to compactions of the id index.
A compaction under way also ignored a limit that had fallen, unless that limit was negative. At the last measurement 508 KiB were free, accepted entries could take 289, and compactions were allowed 363.

**Fix.** Each byte is granted once. Accepted entries come first, then compactions, and then further entries. A compaction that passes its limit is abandoned.

Of ten disks from 15.75 to 18 MiB, four ran out of space before. Now the rebuild ends on each of twelve from 14.5 to 17.25 MiB.
Keeping compactions out of an oversized ballast too was tried, and was not needed. It could have starved them on a disk that takes writes.

**Tests.** `TestASlowRebuildNeverRunsOutOfSpaceWithTheSimulatorsUsualMargin`, `TestEntriesAndCompactionsAreNotGrantedTheSameSpace` and `TestACompactionKeepsToALimitThatHasFallen`.

**Cost.** On a disk that is low, a replica pulls the log in smaller steps, and may repeat a compaction.
