# A follower whose disk had just regained room took entries until the disk was full, and stopped

**Status: fixed.**

**How it showed.** After a change to thinning's pace, a replica in `TestLowerRetentionFreesADiskAsSmallAsABlankReplicaNeeds` stopped because a write of its log found no space.

**Cause.** The replica decided only at ticks whether its disk was full. It had 450 KB above its floor, and the primary sent it 1.6 MB of missed entries within 3 ms.
A server's margin is 8 MiB, which a link of 10 Gbit/s can also deliver within one tick.

**Fix.** The replica decides again at each write of its log, so it overshoots by one write at most.

**Test.** That test, and the mutant `fullness-is-decided-only-at-ticks`.

**Cost.** None.
