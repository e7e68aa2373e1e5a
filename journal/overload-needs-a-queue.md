# Only a queue shows an overload, and slowed writes must show it again

**Status: current.**

## The problem

During an overload, the primary slows writes so that a returning replica can catch up. In four runs of [the score](grey-score.md), a sound quorum had time to spare, and writes failed all the same.
b783b4bb [gave up on voters under 0.65 Mbit/s](what-a-slow-spare-may-cost.md#where-waiting-gained-nothing). That hid the cause in those runs, and left it for every faster voter.

We had blamed the slowing, which keeps writes queued and so sustains its own overload. Traces without the special case showed that this was only one of three faults, and not the one that began the trouble.

1. **Distance counted as a queue.** With sites 15 ms apart and 10 ms of jitter, every write waits for over 50 ms. The primary reported an overload before any fault had begun.
2. **The slowing sustains a true overload that has ended,** for as long as the load exceeds the limit.
3. **One report began a wait for a spare** that was 18 or 35 s behind, when its pace had just crossed the least pace.

## The rules

None of them depends on a rate.

1. The primary subtracts its window's base latency from the wait.
2. After 30 s of slowing, the overload must last for 2 s again with the limit lifted.
3. A spare that is over 10 s behind must have been fit to wait for as long as it had been unfit, up to the 3 s over which its pace is measured. Time before it was last level does not count.

Each cell gives the writes that failed after 5 s, with clients that hedge.

| Rule | Seed 1059 | 1074 | 1113 | 1126 |
|---|---|---|---|---|
| The special case | 0 | 0 | 0 | 0 |
| None | 1,335 | 1,655 | 1,708 | 7 |
| Judge a voter by its present pace, and not by its best | 1,335 | 0 | 1,708 | 7 |
| Help a voter for at most four times its absence | 309 | not finished | 622 | 7 |
| Rule 1 | 144 | 0 | 0 | 7 |
| Rule 1, with twice the base latency, or with the present pace | 144 | 0 | 0 | 7 |
| **All three rules** | 0 | 0 | 0 | 0 |

[The variants](overload-needs-a-queue-variants.patch) apply to 88c03a82. Rule 3 at first counted the 3 s from when the voter became the spare. That left a last spare at 20% so much further behind that a unit test failed.

Its next form, 07c9139a, demanded the whole 3 s after any unfit moment, even the follower's own start. Three points of the credit sweep failed: in a sudden overload, spares at 10% were left so far behind that they were still lagging after 90 s.
Applying the rule only to a spare whose oldest entry is 3 s old mended two of them, and the leaky bucket alone mended none. All three pass once being level empties that bucket.

## What each rule gains

1. In `TestADistantClusterWithTimeToSpareIsNotSlowedForAReturningReplica`, the follower does about 3 Mbit/s, so the special case never applied. 494 late writes failed, and now none does.
2. In `TestSlowingWritesForAReturningReplicaSustainsNoOverload`, the slowing ends within 30 s of the overload. In a true overload, the returning replica loses a sixteenth of its help. So by arithmetic it now needs 57% of the capacity to gain on the log, and no longer 54%.
3. Rule 3 mends 1059 and 1126, but it was chosen on those two, and in both the good report comes in the last four seconds. A spare that stays above the least pace is still waited for, [as intended](what-a-slow-spare-may-cost.md).

The score's 300 runs with faults give the same figures as with the special case: 8 misses, 1 stall and 224 late failures, and none with clients that hedge. New seeds were not scored, and real processes were not timed.
