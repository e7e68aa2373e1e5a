# A stale note makes a start refuse a damaged disk of the right log

**Status: open.** Found by an independent check of 33828575, which caused it.

**How it shows.** An upgrade is rolled back, and e27a0155 salvages the directory. The directory then loses `checkpoints/` before the new build has voted there again. The start says that it holds the old log, and refuses it. Nothing is lost, and an emptied directory is rebuilt.

**Cause.** `logCheck.identify` goes by `WATERMARKED`, which e27a0155 neither rewrites nor removes.

**Why it is not fixed.** No fix was built. The change stays, because [the bug that it fixed](operator-wrong-directory-without-checkpoints-is-overwritten.md) destroyed data.
The fix to try is to name the log in the hard state of every seated disk, as a vouched one does. e27a0155 zeroes that field.

**Test.** `TestADiskOfThisLogWithNoCheckpointsIsRebuiltDespiteAStaleNote`, in `internal/node`, is expected to fail.

**Cost.** None, since nothing has changed.
