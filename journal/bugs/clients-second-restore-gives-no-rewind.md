# After a restore was done again with a better target, readers got no position to rewind to

**Status: fixed.**

**Found by** an independent check of the clients.

**How it showed.** Log A was restored as B, and the feed followed. A was then restored again, as C. The feed got a bare `WRONG_LOG`, and exited at every start.

**Cause.** A log told readers only of its nearest predecessor, and did not record the logs that it replaced.

**Fix.** A log answers for every earlier log of its cluster: the whole chain of predecessors, and from version 8 each other branch that the restore or salvage found in the bucket. So a feed that has slept through two restores rewinds too. Replicas, fronts, the Go client and `tail` all use that list. A salvage now also takes the cluster version from the archive.

**Test.** `TestANewLogKnowsWhatItSharesWithEveryLogBeforeIt`, `TestASalvageTakesTheVersionAndTheLaterLogsFromTheArchive` and `TestAClientOfAReplacedLogLearnsHowFarToRewind`.

**Cost.** About 20 bytes of settings for each replaced log, and `Health.forks`. A log that begins at version 7 cannot store replaced logs, and no restore knows of a log that never reached the bucket. Their readers get the bare `WRONG_LOG`, and must read again from the start.
