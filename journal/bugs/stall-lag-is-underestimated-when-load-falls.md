# After a peak, status counted a follower that was 17 s behind as a spare

**Status: fixed.**

**How it showed.** A follower fell behind in a peak, and the load then became light. Twenty seconds later status said that the follower needed 261 ms. Two failures then stopped writes for 17 s.

**Cause.** `flow.LagMeter` kept 20 s of marks of the log's length, and guessed an older backlog from the size of recent entries. Entries are batches, whose size follows the load.
The meter's tests used entries of one size.

**Fix.** Old marks are thinned out and not dropped, so that any backlog is known to within a sixteenth. The same mistake was possible on a replica that had installed a checkpoint, whose
index jumps over entries of unknown size. The meter now starts again there. A follower that is behind the first mark is taken to need at least the time since that mark.

**Test.** `TestAFollowerThatIsStillBehindAfterAPeakIsNoSpare` in the simulator; `TestABacklogIsMeasuredInTrueBytesHoweverOldItIs` and `TestAFollowerBehindAnInstalledCheckpointIsLagging`.

**Cost.** None.
