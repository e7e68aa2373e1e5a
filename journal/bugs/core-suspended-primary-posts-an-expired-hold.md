# A primary that had been suspended with its clocks posted an expired hold

**Status: partly fixed.** Found by reading [an earlier fix](core-outdated-bound-on-the-time-posts-an-expired-hold.md).

**How it showed.** In a test, two replicas were cut off, so no other primary could be elected. The primary was suspended for 30 s with both its clocks. A post that reached it as it woke was applied 20 s late.

**Cause.** A reading's age is measured by the machine's own monotonic clock, so the old readings seemed fresh. Until a peer's message arrives, such a machine is in the very state of one that was never suspended. So no fix can do without a round trip.

**Fix.** Neither part needs a new message, so both work at cluster version 5.

- A write with posts first waits for an empty quorum read. The answers carry readings that are newer than the write. In a bare quorum, a follower's request also carries its reading to the primary.
- A reading stops bounding the time once f peers' monotonic clocks have leapt since it arrived. Otherwise two peers that failed during the suspension would outvote the new readings.

**Still open.** The last messages of those two peers may be delayed by the whole suspension, and arrive between the leaps and the dating of the entry. Their readings then count as new.
To count only the answers to the read would close that gap. But a read hears only three clocks, so one wrong clock among five running replicas would then hold up posts. That was not built.

**Test.** `TestAPrimaryThatWasSuspendedPostsNoExpiredHold` and `TestAPrimaryThatWasSuspendedAsTwoPeersFailedPostsNoExpiredHold`, in `internal/replica`, pass. `TestReadingsThatWaitedOutASuspensionDoNotBoundTheTime`, in `internal/clock`, is expected to fail. No script shows the bug on real processes.

**Cost.** Every write with a post takes one more round trip, and waits until its replica has executed what the read must reflect. Other writes may overtake it. Every write is scanned for posts, outside the replica's loop.
