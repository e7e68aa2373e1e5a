# A copy could follow the latest checkpoint for ever, on a link that was faster than the log

**Status: fixed.**

**How it showed.** An independent review tried [the admitted limits of a copy](../receiver-driven-rebuild.md#limits) in the rebuild's test network, with a round trip of 80 ms.
With a checkpoint every 40 ms, a link ten times as fast as the log never finished a copy. With two checkpoints a second, and a link about 1.4 times as fast as the log, the second of two copies never did.
No segment had expired. The receiver stayed a few segments behind, and never began on the balances.

**The cause.** A copy pinned its target only if it held every segment of the plan before. A segment takes two round trips, and its time on the link. If that was longer than the time between two plans, it was never so.
The default interval of 256 MiB leaves room for that, unless the link is only just faster than the log.

**The fix.** The copy samples its plan every two seconds. It also pins its target if it lacks nothing that the last sample listed, and yet lacks no fewer segments than it did then.
With over two seconds between checkpoints, the old rule holds whenever the new one does, so nothing changes there.

**Why the tests missed it.** It depends on how the checkpoints and the round trips line up, and the rebuild's tests tried one such case.

**The tests** are `TestACopyEndsThoughItNeverHoldsEverySegmentOfTheLastCheckpoint` and `TestTwoCopiesEndOnLinksBarelyFasterThanTheLog` in `internal/replica/rebuild`.

**The cost.** A target that is pinned by the new rule is lost more often. Of 72 cases, one ended later than before, after 28 s and not 19. Nineteen that had not ended in a minute now do.
With 25 checkpoints a second and a barely sufficient link, a copy may still lose its target hundreds of times before it ends. [Segments that expire too soon](stall-segments-expire-before-they-are-copied.md) are a bug of their own.
