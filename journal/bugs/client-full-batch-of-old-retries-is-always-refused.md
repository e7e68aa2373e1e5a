# On disks that take 2 ms for a read, an idle replica held a full batch of old retries for 3.5 s, finished every look-up, and then refused the batch as overloaded, every time

**Status: fixed.**

**How it showed.** 8,192 old transfers were sent again in one batch. Backing off could not help, and nothing told the caller that smaller batches would.

**Cause.** The gateway caps a request's deadline at 2 s, and did not check it during the look-ups. It then refused the empty remainder as late, and
threw the receipts away. The pre-check was also one first-in, first-out queue. So every other write that needed a look-up waited behind that batch, and
the writes of the batch's own certificate were refused meanwhile. That included new transfers which a Bloom filter had matched by chance.

**Fix.** Letting the batch run on would have broken the promise that no replica holds a write for more than 2 s, and would not help a caller with a shorter deadline.

- The pre-check refuses a request when its deadline passes, and keeps the receipts that it has found for a large request for up to a minute (`internal/replica/gateway/lookupcache.go`).
  The refusal has the new flag `partly_done`, on which the Go client sends the batch again, and the next attempt at that replica goes on from there. So the batch is answered after about the time that its look-ups take, whatever the deadline.
- Certificates take turns at the disk. Within a certificate, requests that are mostly new go first, then those with up to eight look-ups, and then the rest. Each of the three classes has its own quota.

**Tests.** `TestAFullBatchOfOldRetriesOnASlowDiskIsAnswered`, `TestWritesDoNotWaitBehindAStormOfOldRetries` and `TestACachedReceiptAnswersOnlyItsOwnOperationWithinTheHorizon`, in `internal/replica/gateway`, and `TestAClientSendsAWriteAgainForAsLongAsItIsPartlyDone` in `client`.
The first used to expect an answer to the first attempt, after 3.5 s. It now allows further attempts within 4 s, and also requires that none is held past its deadline.

**Review.** An independent review found that the cached receipts had no checksum, so one flipped bit gave a wrong receipt. Each now has a check word (`TestAFlippedBitInTheCacheGivesNoWrongReceipt`).
It also found that with nine or more certificates at once, each with a full batch, the cache lost every batch's receipts before that batch ended. None was ever answered.
When the cache is too small for all, half of each job now goes to the batch that is nearest its end (`TestFullBatchesOfOldRetriesFromManyTenantsAreAnswered`), and the certificates share the other half.
No stale receipt was found: an expired one is before the request's horizon, only confirmed receipts are cached, and a replica whose history is replaced restarts.

**Cost.** Up to about 7 MB for the cache, and a hash of each possible duplicate while the cache holds anything. Up to three times as many look-ups may be queued.
`Failure` has a new field. A caller that ignores it sees an ordinary overload, and succeeds when it tries again.
