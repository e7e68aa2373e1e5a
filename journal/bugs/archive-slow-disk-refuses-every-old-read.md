# A replica whose checkpoint was late refused every read of the archive

**Status: fixed.**

**Found by** the simulator, at seeds 2075 and 1000000569 of dd65523e. No release had it.

**How it showed.** An old read got `NOT_READY`, with "this replica has yet to write a checkpoint of that history", even for a position that had expired long before.

**Cause.** A segment's hash is in the checkpoints, and [an old read accepts only listed hashes](../the-log-holds-every-segments-hash.md). Execution does not wait for a checkpoint to be written and confirmed.
So a segment could expire before any committed checkpoint listed it, and the replica then refused all old reads until one did.

**Fix.** An old read takes the hashes from the last checkpoint that was written, if the last confirmed one is too old. Expired segments that no checkpoint lists have not been thinned, so the read takes those from the replica itself.

We did not teach the simulator to accept the refusal, although it was a safe answer. It remains for history that was thinned before any checkpoint listed it, and the simulator still fails on that.

**Test.** `TestAnOldReadDoesNotWaitForACheckpoint`.

**Cost.** None.
