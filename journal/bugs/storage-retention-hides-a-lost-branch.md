# A returning disk silently discarded lost writes, once retention had passed them

**Status: fixed.** The fix needs more than f peers that remember the cold start that lost the writes. At first it believed one, which [caused a bug](stall-stale-cold-start-condemns-a-sound-replica.md). [The earlier bug](stall-lost-branch-without-an-era-lingers.md) stays open for the rest.

**How it showed.** An independent check of [the fix for a restored cluster](stall-lost-branch-without-an-era-lingers.md) restored all five machines from images, on real processes, and let the cluster's retention pass the lost positions. A disk then returned with 15,000 lost writes.
It installed the cluster's checkpoint and voted within a second. It set nothing aside, and logged no warning.

**The cause.** Such a cold start begins no era. The cluster had trimmed the entries and expired the records that could have been compared, so nothing that it stored told this disk from one that had only been away.
Our tests of retention after a fork had all begun an era.

**The fix.** Each replica stores the index and the time of every cold start's opening entry, in the file `cold-starts`. An inventory has the last of them at or before the receiver's commit.
Times never fall along a log. So if that opening is later than the receiver's last committed entry, the log has forked. The receiver refuses the checkpoint before it copies any segment, and sets its data aside by the usual rules.
A record's checksum covers the log's id, and is checked by the receiver. The specification needs no change, since the rule needs a fork.

We rejected two other fixes. If every cold start began an era, a second cluster on copies of all the disks would outrank the real one. If every replica that retention has passed set its data aside, an ordinary rebuild would need twice the disk.

**The tests** are `TestAReturningReplicaKeepsALostBranchThatRetentionHasPassed`, and for the harmless twins `TestAnOldImageThatRetentionHasPassedSetsNothingAside` and `TestOnlyAnIntactColdStartOfTheSameLogShowsAFork`.

**The cost.** One small file, written once after each cold start, which nothing waits for. An inventory gains three fields, and its request one. An earlier build ignores all of them.
A disk whose lost branch has committed entries but no writes is now set aside too, as it already was after a `resume`.

**The limits.** A replica remembers only the cold starts that it has executed on this build. A checkpoint does not carry them, and a damaged file is not repaired. The rule also fails if the clocks went back with the images.
