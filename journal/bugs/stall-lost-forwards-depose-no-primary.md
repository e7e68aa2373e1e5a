# Under a light load, a primary that misses many forwarded writes stays for long, and a few writes fail

**Status: partly fixed.** It was seen only in the simulator. Nothing is lost, and a retry with the same id is safe.

**How it showed.** Seed 1000002005 at 861e61f8 broke the bound of 5 s. The protocol connections into the primary of seven lost 30% of their frames. The primary stayed, and commits never stopped.
But 19 of about 290 writes ended with an unknown outcome, and the last of those was sent after 5.28 s.

**Cause.** This is what remains of [an earlier bug](stall-lost-answers-depose-no-primary.md). A gateway sent a lost batch again only once one of its later batches had been answered. With few writes, that allowed few attempts.
The seed's last failed write was forwarded after 0, 218 and 448 ms of a lifetime of 500 ms, and no copy was answered. Three losses in a row befall 2.7% of batches.
Nor is the primary soon replaced. A primary counts as failing only while most followers' writes are late at once, which few writes seldom bring about.

**When it can happen.** TCP mends lost packets, so a lossy link does not cause it. A frame is lost only if its send queue is full, or if its connection ends, and a new connection sends every batch again.

**First attempt.** Each resend restarted the wait that a gateway reports, and so hid the primary's fault. The wait now runs from the first lost attempt (`TestResendingALostBatchDoesNotHideItsWait`).
We also tried a retransmission timer for batches that have once seemed lost. It made seed 2091 pass and seed 1795 fail, and the table shows that it gains nothing, so it was taken out again.
These are 60 simulated runs of 3, 5 and 7 replicas, with 12 writes a second, and 30% of the frames lost into the primary, out of it, or both. They count writes sent 15 to 25 s after the fault began.

| | Runs with a failed write | Failed writes |
|---|---|---|
| Before | 30 | 97 |
| The timer | 32 | 92 |
| The true wait, which was kept | 20 | 39 |
| Both | 18 | 50 |

So a rare seed could still fail. Seed 2091 did at c9701ecb, and probably seed 482 at 21238136. Seed 1000000206 had the same violation at 8930a7f8, and was not traced.

**Fix.** A tail loss probe, in `internal/replica/gateway/recall.go`. A quiet gateway *recalls* an attempt of which it has heard nothing for a round trip and 30 ms. It sends the attempt's number again, with no body and no view, and repeats that about every 40 ms.
The primary acts on each number once. If the attempt was lost, the primary refuses the recall, and the gateway sends the batch again at once. If the attempt has been answered, the primary says so, behind that answer.
If the attempt still waits, the primary says nothing. So no timer has to tell a loss from a full link, and a full link gets no copy.

No message has a new form. An older primary refuses the recall of a lost attempt in the same way, and ignores any other.

**Tests.** `TestALoneWriteOutlastsALostFrame` and `TestNoLateWriteFailsBesideAPrimaryThatLosesManyAnswers` fail without the fix. `internal/replica/gateway/recall_test.go` checks that a slow answer brings no copy, and that only a refusal ends the doubt about an attempt.
`TestNoLateWriteFailsBesideAPrimaryThatMissesManyForwardedWrites` passed with 16 random streams of 16, with seven replicas. Its own stream had come to pass without the fix too.
Three runs of [the score](../grey-score.md) had failed a few writes beside such losses, up to 37 s after the fault began, and now fail none.

**Cost.** While a primary pauses, or holds writes back, each quiet gateway sends it 25 small frames a second.

**Limits.** The primary still stays, since it now serves its writes in time. Losses are random, so enough of them in a row can still use up any deadline. How rare that is among random seeds has not been measured.

**A gap in the first fix.** Under overload, a slow spare whose gateway was full sent a recall at every tick. One point of the sweep of slow spares then swung between 28 and 42% of capacity, and failed: seven replicas, with processors at 50%. Sparing only the gateways that keep refusing writes mended that point, and broke two others. Sending no recall while the cluster had 16 KiB of unanswered writes mended all three. But that size was fitted to the sweep, and a quiet gateway of a busy cluster never recalls.

**Two attempts to remove the threshold were undone.** The primary proposes in order of arrival, so f8143647 recalled a batch once the log had grown by the queue that the batch joined, or once that queue was gone.
Counting only the other gateways' writes failed two points of the sweep, on the status of the spares. The gateway's own earlier batches are in that queue too, and with those counted the sweep passed.
`TestInABusyClusterABatchIsRecalledOnceItsTurnHasPassed` and `TestALargeBatchIsRecalled` passed with that rule, and are now expected to fail.
But with the primary's inbound link at 100% of the load, batches were recalled after about 60 ms, while writes took 60 to 140 ms. Writes then failed for 6.9 s in the sweep of grey primaries.
5fab7403 also waited for twice the last write's latency. That sweep passed, but seed 1059 of the score with hedging clients failed writes for 40 s, beside one hung and one slow follower. How the recalls' timing brings that about was not traced.

A handover also drew needless recalls, after which seed 40 of the score of loads had a needless change of view. No recall is sent within a heartbeat (`TestNoBatchIsRecalledWithinAHeartbeat`). Why that run's primary took its disk for slow was not traced.

**Older primaries.** Recalls were fed, as frames, to a primary in the simulator of e27a0155, at version 5. That primary refused the recall of a lost attempt, and ignored the attempt when it came late.
It also ignored a second recall, and the recall of an attempt that it had proposed. So during an upgrade a lost batch is sent again, but a lost answer is still found only by a later batch.
