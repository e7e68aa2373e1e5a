# After a batch was split, the Go client no longer kept to `MaxPending`

**Status: fixed.**

**Found by** an independent check of [an earlier fix](client-full-disks-refuse-a-retry-beside-a-new-write.md).

**How it showed.** After 5,000 refusals for space, over 5,000 calls could wait at once, in place of 100.

**Cause.** A call that moved to a batch of its own was counted once, and released by both batches.

**Fix.** Each batch counts the calls that it will release.

**Test.** `TestMaxPendingStillHoldsAfterABatchWasSplit`.

**Cost.** None.
