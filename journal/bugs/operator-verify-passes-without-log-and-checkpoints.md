# `verify` passed a directory that had lost both `wal/` and `checkpoints/`

**Status: fixed.**

**How it showed.** An independent check removed both from a stopped replica's directory. `verify` printed "No problem found", so an incomplete copy can pass for a sound one.

**Cause.** The command missed a log only if a checkpoint or the hard state referred to one. Without both, the directory looked blank, whatever `blobs/` held.

**Fix.** A start makes the log's control file before it stores any blob, so blobs without that file are a problem. So is an interrupted salvage, restore or migration, by the check that a start makes.

**Test.** `TestVerifyFailsADirectoryThatLacksItsLogAndItsCheckpoints` and `TestVerifyFailsADirectoryOnWhichNoReplicaMayStart`.

**Cost.** None.
