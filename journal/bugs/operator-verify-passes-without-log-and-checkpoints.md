# `verify` passes a directory that has lost both `wal/` and `checkpoints/`

**Status: open.**

**How it showed.** An independent check removed both from a stopped replica's directory. `verify` printed "No problem found", so an incomplete copy can pass for a sound one.

**Cause.** `examine` misses a log only if a checkpoint or the hard state refers to it. Without both, the directory looks blank, whatever `blobs/` holds.

**Fix to try.** Report blobs that neither a checkpoint nor a copy in progress explains. Until then, look for "checkpoint none" in the output.

**Test.** `TestVerifyFailsADirectoryThatLacksItsLogAndItsCheckpoints`, in `cmd/ledgerlog`, is marked as expected to fail.

**Cost.** None yet.
