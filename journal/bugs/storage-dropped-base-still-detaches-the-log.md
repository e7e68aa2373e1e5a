# A replica exited if it had lost the checkpoint that ended a discard

**Status: fixed.** Found by an independent check of e66f00a6, which caused it.

**How it showed.** A full replica had discarded its state and installed a checkpoint. At its next start no manifest was intact. It exited with "the entry has been trimmed". A second start rebuilt it.

**Cause.** e66f00a6 dropped `wal/base` only after the log's scan. With no checkpoint loaded, that scan continued the stored base, but the replica no longer knew that it awaited a checkpoint.

**Fix.** A scan that rests on the dropped base is made again.

**Test.** `TestADiscardedReplicaThatLosesItsNewCheckpointsIsRebuilt`, in the simulator.

**Cost.** One more scan of the log, in that case alone.
