# A quiet Go client that had left two replicas wasted handshakes on its way back, and a test failed now and then

**Status: fixed.**

**How it showed.** `TestFullBatchesAndPagesCrossAThinLink` counted one dial too many in up to one run of 160.

**Cause.** Ejections end at random times. If the second-best replica's ejection ended first, the client moved there, and moved again a moment later. If the first move fell during
the handshake with the best replica, the client also gave that handshake up, and dialled again.

**Fix.** A quiet client whose link is healthy gives a head start to any better replica whose ejection ends up to 2 s later. The test is unchanged.

**Test.** `TestAQuietClientThatHasLeftTwoReplicasReturnsInOneMove`.

**Cost.** If the better replica is still down, the client returns to the other up to 2.1 s later. Failover is not affected.
