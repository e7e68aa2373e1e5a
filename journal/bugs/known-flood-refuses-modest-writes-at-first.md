# In the first two seconds of another certificate's flood, a certificate that asked for less than its share was refused

**Status: fixed.**

**How it showed.** A certificate that asked for a third of the capacity got 172 of its 667 operations in the first second of a flood. The tests of floods missed it, because they skipped the first 2.5 or 3.5 s.

**Cause.** Admission has a burst allowance of 3 MiB or more, since a cluster that is keeping up does not know its capacity. The flood took the allowance, and the gateways sent it all on at once.
On slow links that was 1.4 s of work, in first-in, first-out queues: the links to the primary, the primary's queue, and the log. The modest certificate's writes waited behind it, and missed their deadlines.

**Fix.** A burst is still admitted, but it waits at the gateway, in a queue for each certificate (`internal/replica/gateway/sendqueue.go`). Only a send window goes on: what the cluster has lately committed in
one `queue_delay_target`, plus 128 KiB. The window is divided among certificates as the limit is, and grows with the throughput. A write that can no longer be answered in time is refused when it leaves its queue.
Turns in the primary's queue would have needed a new field in each forward, and would have left the queues on the links and in the log.

**Tests.** `TestAModestCertificateIsServedFromTheStartOfAFlood` in the simulator, and those in `internal/replica/gateway/sendqueue_test.go`. These weakened tests are restored:

- `TestCertificatesShareCapacityFairly` and `TestClientsThatResendAtOnceCauseNoCollapse` judge a flood from its first moment, at every point of `-sweep-admission`. So does `TestAFloodOnSharedLinksCostsModestCertificatesNothing`.
- `TestATenantMayHoldThreeQuartersOfWhatALargerOneHolds` has the holding of 900,000 bytes that the test of equal shares had lost, and states the allowance that applies there.
- `TestNewTransfersSurviveTheirOwnCertificatesOldRetries` passes because [the pre-check serves requests that are mostly new first](client-full-batch-of-old-retries-is-always-refused.md).
  A request is still refused whole, and what that leaves unprotected is [an open bug](client-old-retries-crowd-out-some-new-transfers.md).

On real processes, one run of `noisy-neighbour` met all five targets, and its modest certificates lost no transfer in the first two seconds.

**Cost.** After an idle spell or a pause, a burst starts at 128 KiB for each round trip, and the window grows every 50 ms. So the end of a large burst is answered somewhat later, the more so on long routes.
No format or protocol changes.
