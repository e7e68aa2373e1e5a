# An install kept the id index of a wrong execution for good

**Status: fixed.**

**How it showed.** A replica went wrong, indexed a segment at the wrong positions, and was killed before it could roll back. It later installed a checkpoint.
Its state hash then equalled its peers', but it called 5,000 committed transfers absent and paid their retries again.

**The cause.** Only a rollback truncated the index. A restart counted on executing the same positions again, and an install skips that execution.

**The fix** is one invariant, in `internal/storage/index_history.go`. Every id in the index comes from the committed checkpoint, from this process's own
execution, or from the latest target of a copy. Each event that ends one of those sources durably removes the ids that the new history does not list by
the hash of their segment. The events are a start, a new target, an install and a rollback. A salvage changes the log's id, which discards the whole index.
Each run records how far its ids came from the replica's own history, so a restart during a copy keeps what the copy has indexed.
An install also used to keep prefetched searches of the old history, and now drops them.

**The test** is `TestNoIDOfAnotherHistoryOutlivesAnInstall` in `internal/execution/statemachine`, with ten orders of events.

**The cost.** A restart indexes the records after its checkpoint again, from segments that it reads anyway. With one sealed segment, that [took about 0.1 s and 47 MiB](../cost-of-the-fixes.md#restarts). A restart during a copy may index copied segments again, if
a compaction had merged them with unconfirmed ids. The index's files have a new format, so the first start after the upgrade builds the index again from the segments. That takes an hour or
more at 2 TB, during which the replica does not vote. It also clears any index that this bug has already spoiled.

An `index/` directory that an operator copies in from another history [is checked at the start](storage-copied-index-pays-twice.md).

**Review.** An independent review found one more way: [a copy from a lost branch](storage-sound-replicas-set-their-data-aside.md) could replace the replica's own ids.
It also found that a replica [did vote while it indexed](storage-unindexed-replica-votes.md), if the cluster was quiet. An upgrade from the old format, and a rollback to it, paid no retry again.
