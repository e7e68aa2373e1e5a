# A replica whose checkpoint was late refused every read of the archive

**Status: fixed.**

**Found by** the simulator, at seeds 2075 and 1000000569 of dd65523e. No release had it.

**How it showed.** An old read got `NOT_READY`, with "this replica has yet to write a checkpoint of that history", even for a position that had expired long before.

**Cause.** A segment's hash is in the checkpoints, and [an old read accepts only listed hashes](../the-log-holds-every-segments-hash.md). Execution does not wait for a checkpoint to be written and confirmed.
So a segment could expire before any committed checkpoint listed it, and the replica then refused all old reads until one did.

**Fix.** An old read takes the hashes from the last checkpoint that was written, if the last confirmed one is too old. Expired segments that no checkpoint lists have not been thinned, so the read takes those from the replica itself.

We did not teach the simulator to accept the refusal, although it was a safe answer.

**The first fix was too narrow.** Seed 3958 then failed, with a disk that was two checkpoints behind, so that some history had been thinned before any checkpoint listed it. The replica again refused every old read.
Now it refuses only a read that meets those very positions, since it has neither their records nor their hashes. The simulator would still fail on such a read, and no seed of CI makes one.
Making execution wait for that checkpoint would end the case, but commits would then wait for the sake of old reads.

**Tests.** `TestAnOldReadDoesNotWaitForACheckpoint` and `TestOnlyHistoryThatWasThinnedBeforeAnyCheckpointListedItIsPending`.

**Cost.** None.
