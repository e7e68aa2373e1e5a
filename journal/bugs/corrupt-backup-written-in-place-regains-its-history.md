# A backup with a corrupt log, written in place, regained its history

**Status: fixed.**

**Found by** an independent check of cold starts, in 7b952e43.

**How it showed.** Backups of three replicas were written over their files, and one had a flipped bit in its log. That replica mended itself from a member that was behind, and made a quorum with it and another. The cluster served without 200 of 310 acknowledged payments.

**Cause.** The restore was looked for after the log had been opened, and only on a disk with history. The hole had taken the history, but had left the means to regain it.

**Fix.** [A stamp in the data directory](../a-stamp-in-the-data-directory.md) is read with the control file. So the disk is a copy before any hole is judged, and a copy keeps no hole.

**Test.** `TestALogWithAnOverwrittenStampCannotMendAHole`, and the mutant `overwritten-stamp-passes`.

**Cost.** That of the stamp.
