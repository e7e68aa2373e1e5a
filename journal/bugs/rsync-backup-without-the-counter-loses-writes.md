# An rsync backup missed the counter, and its restore in place lost writes

**Status: fixed.**

**Found by** an independent check of cold starts, in 7b952e43.

**How it showed.** Five running machines were backed up with `rsync -a`, and later restored with `--inplace --delete`. They served the same log without 230 of 349 acknowledged payments.

**Cause.** rsync lists files before it copies them, and the watermark's counter was renamed meanwhile. The restore then deleted the live counter, and a missing counter proved nothing.

**Fix.** [A stamp in the data directory](../a-stamp-in-the-data-directory.md), whose name never changes, replaces the counter.

**Test.** `TestASlowBackupThatIsRestoredInPlaceCountsAsACopy`.

**Cost.** Two syncs a second on the data disk, off the commit path: 2.3 to 2.9 ms on a busy machine. A watermark's write is 1 ms shorter.
