# On disks that take 2 ms for a read, an idle replica holds a full batch of old retries for 3.5 s, finishes every look-up, and then refuses the batch as overloaded, every time

**Status: open.**

**How it showed.** 8,192 old transfers are sent again in one batch. Backing off cannot help, and nothing tells the caller that smaller batches would.

**Cause.** The gateway caps a request's deadline at 2 s, and does not check it during the look-ups. It then refuses the empty remainder as late, and
throws the receipts away.

**Fix.** None has been tried yet. Let the empty remainder go on, or refuse at once with advice to split the batch.

**Test.** `TestAFullBatchOfOldRetriesOnASlowDiskIsAnswered` in `internal/gateway`, which is expected to fail: `scripts/known-bugs -v
client-full-batch-of-old-retries-is-always-refused`.
