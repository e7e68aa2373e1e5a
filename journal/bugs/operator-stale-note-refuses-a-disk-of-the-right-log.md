# A stale note makes a start refuse a damaged disk of the right log

**Status: fixed.** Found by an independent check of 33828575, which caused it.

**How it shows.** An upgrade is rolled back, and e27a0155 salvages the directory. The directory then loses `checkpoints/` before the new build has voted there again. The start says that it holds the old log, and refuses it. Nothing is lost, and an emptied directory is rebuilt.

**Cause.** The start went by the file `WATERMARKED`, which e27a0155 neither rewrites nor removes.

**Fix.** Nothing reads that file. [The hard state names the log](../name-the-log-first.md), in bytes that every earlier release zeroes.

**Test.** `TestADiskOfThisLogWithNoCheckpointsIsRebuiltDespiteAStaleNote`, in `internal/server/node`.

**Cost.** None.
