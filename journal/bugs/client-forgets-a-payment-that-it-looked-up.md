# A running Go client accepted a cluster that had lost a payment which the client had read

**Status: fixed.** Found by an independent check of the Go client.

**How it showed.** Clients saw a payment by `Lookup`, `GetHold` or `Statement`. The cluster went back to old disks and filled the same positions again. Each client was told that the payment did not exist, with no error.

**Cause.** Only receipts and pages of the log left a time in the client's evidence. Every other answer left a bare position, which a log that has grown again satisfies.

**Fix.** Every record in any answer is evidence. A response to a read also carries the log's time, by which its position had been written, and a replica refuses a client if its own record at that position is later. That covers balances and empty pages. The record's own time would have cost a read of the disk for each response.

**Test.** `TestWhatAnyReadHasShownExposesALogThatGrewAgain`.

**Cost.** Protocol: three optional fields in the batch stream, and up to one more read of history when a client changes replica.

The original script passed with this fix. It no longer runs as written, because [the default watermark](../a-watermark-by-default.md) now keeps its old directories from restarting the cluster.
