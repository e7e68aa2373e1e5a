# Under a light load, a primary that misses many forwarded writes stays for long, and a few writes fail

**Status: open.** It has been seen only in the simulator. Nothing is lost, and a retry with the same id is safe.

**How it showed.** Seed 1000002005 at 861e61f8 broke the bound of 5 s. The protocol connections into the primary of seven lost 30% of their frames. The primary stayed, and commits never stopped.
But 19 of about 290 writes ended with an unknown outcome, and the last of those was sent after 5.28 s.

**Cause.** This is what remains of [an earlier bug](stall-lost-answers-depose-no-primary.md). A gateway sends a lost batch again only once one of its later batches has been answered. With few writes, that allows few attempts.
The seed's last failed write was forwarded after 0, 218 and 448 ms of a lifetime of 500 ms, and no copy was answered. Three losses in a row befall 2.7% of batches.
Nor is the primary soon replaced. A primary counts as failing only while most followers' writes are late at once, which few writes seldom bring about.

**When it can happen.** TCP mends lost packets, so a lossy link does not cause it. A frame is lost only if its send queue is full, or if its connection ends, and a new connection sends every batch again.

**Why it is not fixed.** A retransmission timer would give more attempts. But a timer cannot tell a lost batch from one that waits on a full link, and eager resending once cut a flood's worst second to 36% of capacity. No timer was tried.

**Test.** `TestNoLateWriteFailsBesideAPrimaryThatMissesManyForwardedWrites` is expected to fail. With the default timeouts and 12 writes a second, the primary led for 21 s, and 5 of 312 late writes failed. With 100 calls a second, none failed.
