# Long canaries met at a slow spare, and the rate of writes dipped every ten seconds

**Status: partly fixed.**

**How it showed.** The point "7 replicas, processor at 66%" of `-credit-sweep` swung between 40 and 58% of the capacity. It had passed at 862f73da, but that commit failed too, at one starting moment of eight. So later changes only moved the timing.

**Cause.** A backlog appears to all followers at once, so their long canaries began together, and their intervals differed by only 0.7 s. Ten seconds later three senders renewed within a second, with 100 kB each.
That put the spare further behind, so its backlog outgrew the new proofs, and all three sent again. The spare lost about 0.7 MB of work, and the primary slowed writes to make up for that.

**Fix.** Each member has its own turn in a period of ten seconds, by the primary's clock (`longCanaryTurn`). This replaces the intervals that differed by slot. A proof is renewed within eleven seconds, and its strength is the same.

| Of 40 starting moments, 214 ms apart | Before | After |
|---|---|---|
| The point fails | 8 | 1 |
| Median swing in the last twelve seconds, in percent of the capacity | 11.5 | 8 |

The figures after the fix include [the repeat of a short canary](flow-one-slow-canary-hides-a-spare.md). The two changes were not measured apart.

**Test.** `TestMembersTakeTurnsWithLongCanaries`, and that point of the sweep.

**Cost.** The first renewal comes early, at the member's turn.

**What remains.** A canary that a grown backlog calls for does not wait for a turn. A slow processor's long turns make a canary show under half of what the follower can take, so a proof may barely cover the backlog, and such canaries can still follow each other.
That is part of [the open issue of slow spares](known-slow-spares-swing-and-stop-counting.md).
