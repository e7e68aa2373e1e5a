# Under a light load, a primary that misses many forwarded writes stays for long, and a few writes fail

**Status: open.** It has been seen only in the simulator. Nothing is lost, and a retry with the same id is safe.

**How it showed.** Seed 1000002005 at 861e61f8 broke the bound of 5 s. The protocol connections into the primary of seven lost 30% of their frames. The primary stayed, and commits never stopped.
But 19 of about 290 writes ended with an unknown outcome, and the last of those was sent after 5.28 s.

**Cause.** This is what remains of [an earlier bug](stall-lost-answers-depose-no-primary.md). A gateway sends a lost batch again only once one of its later batches has been answered. With few writes, that allows few attempts.
The seed's last failed write was forwarded after 0, 218 and 448 ms of a lifetime of 500 ms, and no copy was answered. Three losses in a row befall 2.7% of batches.
Nor is the primary soon replaced. A primary counts as failing only while most followers' writes are late at once, which few writes seldom bring about.

**When it can happen.** TCP mends lost packets, so a lossy link does not cause it. A frame is lost only if its send queue is full, or if its connection ends, and a new connection sends every batch again.

**Attempt.** A timer alone cannot tell a lost batch from one that waits on a full link, and eager resending once cut a flood's worst second to 36% of capacity. So only a batch that has once seemed lost now goes again on a timer, with exponential back-off (`TestALostCopyIsSentAgainWithoutAnotherWrite`).
That gives it one or two more attempts. Seed 2091, which failed in this way at c9701ecb, passes with it, although three of its writes still fail within the first 5 s.
The first loss still shows only when a later batch is answered, and the primary is replaced no sooner, so the bug stays open and a rare seed can still fail.
Seed 482 at 21238136 had the same resends and the same violation. Seed 1000000206 at 8930a7f8 had the same violation, and was not traced.

**Test.** `TestNoLateWriteFailsBesideAPrimaryThatMissesManyForwardedWrites` is expected to fail. With the default timeouts and 12 writes a second, the primary led for 21 s, and 5 of 312 late writes failed. With 100 calls a second, none failed.
