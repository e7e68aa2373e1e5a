# Under a light load, a primary that misses many forwarded writes stays for long, and a few writes fail

**Status: open.** It has been seen only in the simulator. Nothing is lost, and a retry with the same id is safe.

**How it showed.** Seed 1000002005 at 861e61f8 broke the bound of 5 s. The protocol connections into the primary of seven lost 30% of their frames. The primary stayed, and commits never stopped.
But 19 of about 290 writes ended with an unknown outcome, and the last of those was sent after 5.28 s.

**Cause.** This is what remains of [an earlier bug](stall-lost-answers-depose-no-primary.md). A gateway sends a lost batch again only once one of its later batches has been answered. With few writes, that allows few attempts.
The seed's last failed write was forwarded after 0, 218 and 448 ms of a lifetime of 500 ms, and no copy was answered. Three losses in a row befall 2.7% of batches.
Nor is the primary soon replaced. A primary counts as failing only while most followers' writes are late at once, which few writes seldom bring about.

**When it can happen.** TCP mends lost packets, so a lossy link does not cause it. A frame is lost only if its send queue is full, or if its connection ends, and a new connection sends every batch again.

**Attempt.** Each resend restarted the wait that a gateway reports, and so hid the primary's fault. The wait now runs from the first lost attempt (`TestResendingALostBatchDoesNotHideItsWait`).
We also tried a retransmission timer for batches that have once seemed lost. It made seed 2091 pass and seed 1795 fail, and the table shows that it gains nothing, so it was taken out again.
These are 60 simulated runs of 3, 5 and 7 replicas, with 12 writes a second, and 30% of the frames lost into the primary, out of it, or both. They count writes sent 15 to 25 s after the fault began.

| | Runs with a failed write | Failed writes |
|---|---|---|
| Before | 30 | 97 |
| The timer | 32 | 92 |
| The true wait, which was kept | 20 | 39 |
| Both | 18 | 50 |

So the bug stays open, and a rare seed can still fail by it. Seed 2091 did at c9701ecb, and probably seed 482 at 21238136. Seed 1000000206 had the same violation at 8930a7f8, and was not traced.

**Test.** `TestNoLateWriteFailsBesideAPrimaryThatMissesManyForwardedWrites` is expected to fail. With the default timeouts and 12 writes a second, the primary led for 21 s, and 5 of 312 late writes failed. With 100 calls a second, none failed.
