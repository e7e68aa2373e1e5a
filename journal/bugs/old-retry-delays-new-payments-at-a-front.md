# Through a front, a Go client's new payments wait for an old retry's read of the disk

**Status: open.**

**Found by** an independent check of the clients.

**How it shows.** Each read of the disk was delayed by 200 ms, and a Go client began ten calls together. If one was an old retry, the other nine took 204 ms in place of 2. At a replica, only the retry was slow.

**Cause.** `Front.Submit` relays the client's whole batch as one call, and drops `Write.Calls` and `Write.Partial`. So the replica cannot answer the batch in parts.

**Possible fix.** Relay the calls of a batch apart, or pass `Calls` on and return partial receipts. No fix has been tried yet.

**Test.** `TestAnOldRetryDelaysNoOtherCallOfItsBatch` in `internal/front` is expected to fail. Its half at a replica passes.
