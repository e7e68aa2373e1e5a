# Status called a working cluster stalled while it freed history or backed up

**Status: fixed.** Found by an independent check of the runbooks, and by `archive.txtar` on a busy machine.

**How it showed.** After `set retention` or `backup` on a quiet cluster, status said "writes are not committing" and exited with 1. A write sent then committed at once.

**Cause.** One wait was kept for every kind of entry, and only the answer to an operation at this replica's own gateway ended it. So a series of checkpoints made a stall, or prolonged a primary's wait for operations that other gateways had answered. An earlier fix excused only brief waits.

**Fix.** Operations and other entries have separate waits. Any executed entry ends the second, and none touches the first. The special case for brief waits is gone.

**Test.** `TestEntriesThatAreExecutedNeitherMakeNorEndAStallOfOperations`. The older test of prompt changes now executes each change, as a replica does.

**Cost.** None.
