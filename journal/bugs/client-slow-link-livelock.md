# On a link of 8 Mbit/s or less, the Go client never finishes a full page of the log or a full batch: `Tail` and `ledgerlog tail` hang for ever, and a large `Submit` never commits

**Status: fixed.**

**How it showed.** A page or a batch of 0.5 MB takes half a second on such a link. In 20 s the client moves 20 MB, dials about 90 times, and finishes
nothing.

**Cause.** The failure detector counts only whole messages as a sign of life, and its ping waits behind the large frame. It drops the link after 280
ms, and the frame starts again on the next.

**Fix.** Bytes of a large response count as progress. The client can't see how much of a request has arrived, so for requests [the timeouts back off](../slow-is-not-failed.md), and stay long while answers are slow.

**Tests.** `TestTailCatchesUpOverAModestLink` and `TestLargeBatchCommitsOverAModestLink` in `internal/testing/endtoend`. `TestFullBatchesAndPagesCrossAThinLink` in `client` goes down to 200 kbit/s.

**Cost.** The first large batch on a thin link is sent in part several times, and takes three to four times as long as the link needs. Until the next prompt answer, or 10 s without calls,
a failover takes up to twice as long as that batch did. The back-off ends at two minutes for one request, which is 70 kbit/s for the largest.

**Review.** An independent review found that the fix kept a client for ever on one replica whose responses trickled, with all its other calls behind them, although the other replicas were quick.
A response now counts as progress for one second, and for longer only after two replicas have been as slow. That costs a client whose own link is thin about 3 s, once for each spell of large responses.
`TestAReplicaWhoseResponseTricklesIsLeftForOneThatIsQuick` and `TestAClientWhoseOwnLinkIsThinStaysForItsResponses` show both sides. The test of a replica that freezes in the middle of a response now uses a large response, which it did not before.
