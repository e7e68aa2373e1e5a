# Falling back on the previous checkpoint stalled the cluster, although every damaged file had intact copies

**Status: fixed.**

**Who found it.** An independent check of storage.

**How it showed.** With retention on, the three replicas that were up to date each got one bad bit in another file of the newest checkpoint. After a cold start they all awaited a segment that no replica had.

**Cause.** A checkpoint that ends a thinning deletes the thinned segments, which the checkpoint before still lists. A start fell back on that earlier checkpoint all the same, and forgot the newest.
So the newest was neither repaired nor offered, and the next garbage collection would have deleted it, with the only copies of its kept receipts.

**Fix.** A start [does not fall back](../a-start-never-shortens-the-log.md) on a checkpoint that lacks a segment. When it does fall back, the newest checkpoint keeps its marker and its files until it has been made again.

**Tests.** `TestOneBadBitInTheNewestCheckpointLosesNoWrite/segments_have_been_thinned` in the simulator, and `TestACheckpointThatIsPassedOverKeepsItsIntactFiles`.

**Cost.** A start that finds its newest checkpoint damaged reads the log once more.
