# `verify` and `salvage` missed a loss at the end of the log that a start found

**Status: fixed.**

**How it showed.** A synced write at the end of a write-ahead log was corrupt. `verify` passed, although a start then gave up the disk's history. After a start had cut the log, `salvage` reported no damage either.

**Cause.** The tools looked only for intact entries past a hole, and a start removes those.

**Fix.** The scan of the log reaches one verdict, which a start and both tools use. A start that finds a loss always leaves a `.stranded` file, if only an empty one. The tools report that file, which goes when the disk is seated again. On a full disk the file may be missing.

**Test.** `TestOfflineToolsReportALostEndOfTheLogBeforeAndAfterAStart`.

**Cost.** A salvage of any log that has lost a synced write needs `--from-checkpoint`.
