# An activity token beyond the log's end was called damaged data

**Status: fixed.**

**Found by** an independent check of the clients.

**How it showed.** A home-made token got `NOT_READY`, "stored data is damaged", or cost a second of processor time.

**Cause.** A token's last position was compared with the log, but its next position with nothing.

**Fix.** `ParseToken` accepts only a next position within the token's own range.

A token with invented balances still fails its last page as lines that do not add up. A replica cannot tell that from a wrong posting list of its own, which another replica would not have.

**Test.** `TestATokenWhoseNextPageIsOutsideItsRangeIsRefused`.

**Cost.** None.
